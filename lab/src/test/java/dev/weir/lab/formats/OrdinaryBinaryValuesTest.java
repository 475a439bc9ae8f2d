package dev.weir.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a new job reads in Avro and Protobuf, and a stored one does not. */
class OrdinaryBinaryValuesTest {

  private static final String AVRO =
      """
      {"type":"record","name":"Win","fields":[
        {"name":"cost","aliases":["price","id"],"type":"double"},
        {"name":"id","type":"string"},
        {"name":"at","type":{"type":"long","logicalType":"local-timestamp-millis"}},
        {"name":"day","type":{"type":"int","logicalType":"date"}},
        {"name":"tags","type":{"type":"map","values":"string"}},
        {"name":"bids","aliases":["offers"],"type":{"type":"array","items":
          {"type":"record","name":"Bid","fields":[{"name":"cents","aliases":["c"],"type":"int"}]}}}]}""";

  private static final byte[] WIN =
      Events.avro(
          AVRO,
          """
          {"cost":0.30000000000000004,"id":"47","at":3600000,"day":1,"tags":{"dc":"eu"},"bids":[{"cents":5},{"cents":6}]}""");

  private static final String PROTO =
      """
      syntax = "proto2";
      message Win {
        enum Kind { FIRST = 1; SECOND = 2; }
        optional Kind auction = 1 [default = SECOND];
        optional string cur = 2 [deprecated = true, default = "US\\x44"];
        optional double floor = 3 [default = -0.5];
        optional int32 plain = 4;
        optional int32 set = 5 [default = 9];
        repeated int32 sizes = 6 [packed = true];
        repeated Win earlier = 7;
      }""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          type: decimal, scale: 2, path: price             | 0.30
          type: integer, path: id                          | 47
          type: timestamp, path: at, zone: Europe/Oslo     | 0
          type: timestamp, path: day, zone: Europe/Oslo    | 82800000
          type: text, path: tags.dc                        | eu
          type: text, path: "offers[1].c"                  | 6
          type: integer, path: bids.2.cents, optional: true | null
          """)
  void inAvro(String field, String expected) {
    Events events = Events.ofNewJob("format: avro\nschema: |\n" + AVRO.indent(2), field);

    assertThat(events.read(WIN)).isEqualTo(expected);
    events.readGarbled(WIN);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          type: text, path: auction                  | SECOND
          type: text, path: cur                      | USD
          type: decimal, scale: 1, path: floor       | -0.5
          type: integer, path: plain, optional: true | null
          type: integer, path: set                   | 1
          type: integer, path: "sizes[1]"            | 8
          type: integer, path: "earlier[0].set"      | 9
          """)
  void inProtobuf(String field, String expected) {
    Events events = Events.ofNewJob("format: protobuf\nschema: |\n" + PROTO.indent(2), field);
    byte[] win = HexFormat.of().parseHex("2801" + "32020708" + "3a022003");

    assertThat(events.read(win)).isEqualTo(expected);
    events.readGarbled(win);
  }

  @Test
  void aMemberThatALaterSchemaRenamesIsStillRead() throws Exception {
    String first =
        "{'type':'record','name':'Win','fields':[{'name':'price','type':'int'}]}"
            .replace('\'', '"');
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "AVRO", first);
      registry.register(2, "AVRO", AVRO);
      Events events =
          Events.ofNewJob(
              "format: avro\nregistry: " + registry.address(),
              "type: decimal, scale: 1, path: price");

      assertThat(events.read(LocalRegistry.framed(1, Events.avro(first, "{\"price\":2}"))))
          .isEqualTo("2.0");
      assertThat(events.read(LocalRegistry.framed(2, WIN))).isEqualTo("0.3");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "double" | -1.0      | type: decimal, scale: 2 | null
          "double" | -1.5      | type: decimal, scale: 2 | -1.50
          "float"  | -1.0      | type: integer           | null
          "string" | "-1.00"   | type: integer           | null
          "string" | "-1.00"   | type: text              | -1.00
          "float"  | 123456792 | type: integer           | 123456790
          {"type":"long","logicalType":"timestamp-micros"} | -1   | type: timestamp | null
          {"type":"long","logicalType":"timestamp-millis"} | -1   | type: timestamp | null
          {"type":"long","logicalType":"timestamp-micros"} | 7000 | type: timestamp | 7
          """)
  void aNumberIsReadByItsValueOnAnyJava(String type, String value, String field, String expected) {
    String schema =
        "{\"type\":\"record\",\"name\":\"E\",\"fields\":[{\"name\":\"v\",\"type\":%s}]}"
            .formatted(type);
    Events events =
        Events.ofNewJob(
            "format: avro\nschema: |\n" + schema.indent(2),
            field + ", optional: true, null_if: [-1]");

    assertThat(events.read(Events.avro(schema, "{\"v\":" + value + "}"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0a00, ''", "0a020a00, ''", "1001, null"})
  void anEmptyStringValueIsNotNull(String hex, String expected) {
    String schema =
        "syntax = \"proto3\"; import \"google/protobuf/wrappers.proto\";"
            + " message E { google.protobuf.StringValue v = 1; int32 other = 2; }";
    String settings = "format: protobuf\nschema: |\n" + schema.indent(2);
    byte[] event = HexFormat.of().parseHex(hex);

    assertThat(Events.ofNewJob(settings, "type: text, optional: true").read(event))
        .isEqualTo(expected);
    assertThat(new Events(settings, "v: {type: text, optional: true}").read(event))
        .isEqualTo("null");
  }
}

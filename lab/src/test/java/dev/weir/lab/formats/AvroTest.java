package dev.weir.lab.formats;

import static dev.weir.lab.formats.Events.avro;
import static dev.weir.lab.formats.LocalRegistry.framed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.core.job.Event;
import dev.weir.core.job.SetupException;
import dev.weir.query.JobFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroTest {

  private static final String SHOP = record("Shop", "country", "\"string\"");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "string"                                             | "é"           | text                    | é
          "string"                                             | ""            | text                    | v must be text that is not empty:
          {"type":"enum","name":"E","symbols":["A","B"]}       | "B"           | text                    | B
          "int"                                                | -7            | integer                 | -7
          "long"                                               | 12            | decimal, scale: 2       | 12.00
          "long"                                               | 12            | integer, max: 9         | v must be an integer, at most 9: 12
          "float"                                              | 0.1           | decimal, scale: 2       | 0.10
          "double"                                             | 12.505        | decimal, scale: 2       | v must be a decimal of scale 2 that fits in 64 bits: 12.505
          "double"                                             | 3.0           | integer                 | 3
          {"type":"bytes","logicalType":"decimal","precision":9,"scale":3} | "\\u00ff\\u0006" | decimal, scale: 2 | -0.25
          "boolean"                                            | true          | boolean                 | true
          "int"                                                | 1             | boolean                 | v must be true or false: 1
          {"type":"long","logicalType":"timestamp-micros"}     | 1800000000000999 | timestamp            | 1800000000000
          {"type":"long","logicalType":"local-timestamp-millis"} | 1800000000000 | timestamp             | 1800000000000
          {"type":"int","logicalType":"date"}                  | 20833         | timestamp               | 1799971200000
          {"type":"int","logicalType":"date"}                  | 20833         | integer                 | 20833
          "string"                                             | "2027-01-15T08:00:00Z" | timestamp      | 1800000000000
          ["null","long"]                                      | {"long":5}    | integer                 | 5
          ["null","long"]                                      | null          | integer, optional: true | null
          ["null","long"]                                      | null          | integer                 | v is missing
          {"type":"array","items":"int"}                       | [1]           | integer                 | v must be an integer that fits in 64 bits: an array or a map
          """)
  void aValueIsReadExactlyOrNotAtAll(String avroType, String json, String type, String expected) {
    String schema = record("R", "v", avroType);
    Events events = new Events("format: avro\nschema: '" + schema + "'", "v: {type: " + type + "}");

    assertThat(events.read(avro(schema, "{\"v\":" + json + "}")).strip()).isEqualTo(expected);
  }

  @Test
  void garbledEventsAreReadAsAvrosOwnReaderReadsThem() {
    String schema =
        record(
            "Order",
            "tags",
            "{\"type\":\"map\",\"values\":{\"type\":\"array\",\"items\":\"string\"}}",
            "shop",
            "[\"null\"," + SHOP + "]",
            "hash",
            "{\"type\":\"fixed\",\"name\":\"Hash\",\"size\":2}",
            "cents",
            "\"long\"");
    Events events =
        new Events(
            "format: avro\nschema: '" + schema + "'",
            "country: {type: text, path: shop.country, optional: true}, cents: {type: integer}");
    byte[] order =
        avro(
            schema,
            """
            {"tags":{"a":["x","yz"]},"shop":{"Shop":{"country":"no"}},"hash":"ab","cents":1250}""");

    assertThat(events.read(order)).isEqualTo("no 1250");
    events.readGarbled(order);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "string"                        | feffffff0f         | 1
          {"type":"array","items":"null"} | feffffffffffffff7f | 1
          ["null","R"]                    | 02                 | 100000
          """)
  void anEventCannotAskForEndlessMemoryTimeOrStack(String type, String hex, int times) {
    Events events =
        new Events("format: avro\nschema: '" + record("R", "v", type) + "'", "v: {type: text}");

    assertThat(events.decode(HexFormat.of().parseHex(hex.repeat(times)), new Event(1)))
        .isEqualTo("malformed Avro");
  }

  @Test
  void aBlockWithANegativeSizeIsReadAlike() {
    String schema = record("R", "tags", "{\"type\":\"array\",\"items\":\"int\"}", "v", "\"int\"");
    Events events = Events.ofNewJob("format: avro\nschema: '" + schema + "'", "type: integer");

    assertThat(events.read(HexFormat.of().parseHex("031f0204000e"))).isEqualTo("7");
  }

  @Test
  void garbledNumbersAndTimesAreReadAlike() {
    String schema =
        record(
            "Order",
            "day",
            "{\"type\":\"int\",\"logicalType\":\"date\"}",
            "at",
            "{\"type\":\"long\",\"logicalType\":\"timestamp-micros\"}",
            "price",
            "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":18,\"scale\":2}",
            "kind",
            "{\"type\":\"enum\",\"name\":\"E\",\"symbols\":[\"A\",\"B\"]}",
            "rate",
            "\"float\"");
    Events events =
        new Events(
            "format: avro\nschema: '" + schema + "'",
            "day: {type: timestamp}, at: {type: timestamp}, price: {type: decimal, scale: 2}, kind: {type: text}, rate: {type: decimal, scale: 6}");

    events.readGarbled(
        avro(
            schema,
            "{\"day\":20833,\"at\":1800000000000999,\"price\":\"ab\",\"kind\":\"B\",\"rate\":0.5}"));
  }

  @Test
  void aRecordMayRecurHundredsOfTimes() {
    String schema = record("R", "next", "[\"null\",\"R\"]", "v", "\"int\"");
    Events events = new Events("format: avro\nschema: '" + schema + "'", "v: {type: integer}");

    assertThat(events.read(HexFormat.of().parseHex("02".repeat(300) + "00" + "0e".repeat(301))))
        .isEqualTo("7");
  }

  @Test
  void eachEventIsReadByTheSchemaThatItNames() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      String first = record("Order", "cents", "\"int\"");
      registry.register(1, "AVRO", first);
      registry.registerSubject("Shop", SHOP);
      registry.register(
          2, "AVRO", record("Order", "shop", "\"Shop\"", "cents", "\"long\""), "Shop");
      registry.register(3, "PROTOBUF", "message Order {}");
      registry.register(4, "AVRO", "{");
      Events events =
          new Events(
              "format: avro\nregistry: " + registry.address(),
              "cents: {type: integer}, country: {type: text, path: shop.country, optional: true}");
      byte[] old = avro(first, "{\"cents\":5}");
      byte[] newer =
          avro(
              record("Order", "shop", SHOP, "cents", "\"long\""),
              "{\"shop\":{\"country\":\"no\"},\"cents\":6}");

      assertThat(events.read(framed(1, old))).isEqualTo("5 null");
      assertThat(events.read(framed(2, newer))).isEqualTo("6 no");
      assertThat(events.read(framed(3, old))).isEqualTo("schema 3 is PROTOBUF, and not AVRO");
      assertThat(events.read(framed(4, old))).startsWith("schema 4 cannot be read");
      assertThat(events.read(framed(5, old))).isEqualTo("the registry has no schema 5");
      assertThat(events.read(newer)).isEqualTo("no schema id at the start");

      registry.register(5, "AVRO", first);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> events.decode(framed(5, old), new Event(2)) == null);
    }
  }

  @Test
  void aReferenceThatIsNotFoundIsAskedForAgain() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "AVRO", record("Order", "shop", "\"Shop\""), "Shop");
      Events events =
          new Events(
              "format: avro\nregistry: " + registry.address(),
              "country: {type: text, path: shop.country}");
      byte[] order = framed(1, avro(SHOP, "{\"country\":\"no\"}"));

      assertThat(events.decode(order, new Event(1))).isEqualTo("the registry has no schema 1");
      registry.registerSubject("Shop", SHOP);
      await().atMost(Duration.ofMinutes(1)).until(() -> events.decode(order, new Event(1)) == null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 404, 503})
  void aRegistryThatFailsMakesNoEventInvalid(int status) throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "AVRO", SHOP);
      registry.failWith(status);
      Events events =
          new Events("format: avro\nregistry: " + registry.address(), "country: {type: text}");
      var read =
          CompletableFuture.supplyAsync(
              () -> events.read(framed(1, avro(SHOP, "{\"country\":\"no\"}"))));

      await().atMost(Duration.ofMinutes(1)).until(() -> registry.refusals() > 1);
      assertThat(read).isNotDone();
      registry.failWith(0);
      assertThat(read.get()).isEqualTo("no");
    }
  }

  @Test
  void aSchemaFileBecomesPartOfTheJobsText(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("shop.avsc"), SHOP);
    String fields = "country: {type: text, values: [NO, 'true', '1']}";
    Path job =
        Files.writeString(
            folder.resolve("job.yaml"),
            Events.jobText("format: avro\nschema_file: shop.avsc", fields));

    assertThat(JobFile.parse(JobFile.read(job)))
        .isEqualTo(JobFile.parse(Events.jobText("format: avro\nschema: '" + SHOP + "'", fields)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          format: xml  |                           | use json, avro or protobuf
          format: avro |                           | just one of
          format: json | registry: http://a        | JSON is read without one
          format: avro | registry: localhost:8081  | an address such as
          format: avro | registry: http://me:pw@a  | WEIR_REGISTRY_LOGIN
          format: avro | schema: '{'               | at schema:
          format: avro | schema: '"string"'        | it has no member country
          """)
  void aMistakeIsExplained(String format, String setting, String explanation) {
    String job =
        Events.jobText(format + "\n" + (setting == null ? "" : setting), "country: {type: text}");

    assertThatThrownBy(() -> JobFile.parse(job))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(explanation);
  }

  private static String record(String name, String... namesAndTypes) {
    StringBuilder fields = new StringBuilder();
    for (int i = 0; i < namesAndTypes.length; i += 2) {
      fields.append(i == 0 ? "" : ",");
      fields.append(
          "{\"name\":\"%s\",\"type\":%s}".formatted(namesAndTypes[i], namesAndTypes[i + 1]));
    }
    return "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[%s]}".formatted(name, fields);
  }
}

package dev.weir.lab.formats;

import static dev.weir.lab.formats.LocalRegistry.framed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.weir.core.job.Event;
import dev.weir.query.binary.SavedSchema;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The events are written out in bytes, so that no parser of schemas has a hand in them. */
class ProtobufTest {

  private static final String ORDER =
      """
      syntax = "proto3";
      package shop;
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      option java_package = "com.example.shop";
      enum Kind { SALE = 0; REFUND = 1; }
      message Shop { string country = 1; }
      message Order {
        %s v = 1;
        map<string, int32> tags = 2;
        oneof payer { string card = 3; Shop shop = 4; }
        repeated int32 items = 5 [packed = true];
        reserved 9;
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          string                      | 0a02c3a9               | text                    | é
          string                      | 2801                   | text, optional: true    | null
          string                      | 0a01ff                 | text                    | malformed Protobuf
          int32                       | 2801                   | integer                 | 0
          optional int32              | 2801                   | integer                 | v is missing
          optional int32              | 0800                   | integer                 | 0
          sint64                      | 080d                   | integer                 | -7
          uint32                      | 08ffffffff0f           | integer                 | 4294967295
          uint64                      | 08ffffffffffffffffff01 | integer                 | v must be an integer that fits in 64 bits: 18446744073709551615
          double                      | 090000000000002940     | decimal, scale: 2       | 12.50
          float                       | 0d0000c07f             | decimal, scale: 2, min: 0 | v must be a decimal of scale 2, at least 0.00: NaN
          bool                        | 0801                   | boolean                 | true
          Kind                        | 0801                   | text                    | REFUND
          Kind                        | 0807                   | text                    | 7
          google.protobuf.Timestamp   | 0a07080210c0843d00     | timestamp               | malformed Protobuf
          google.protobuf.Timestamp   | 0a06080210c0843d       | timestamp               | 2001
          google.protobuf.Int64Value  | 0a00                   | integer                 | 0
          google.protobuf.Int64Value  | 2801                   | integer, optional: true | null
          google.protobuf.Int64Value  | 0a02082a               | integer, path: v.value  | 42
          google.protobuf.Timestamp   | 0a06080210c0843d       | integer, path: v.seconds | 2
          Shop                        | 0a030a01610a00         | text, path: v.country   | a
          int32                       | 22030a01611a0162       | text, path: shop.country | v is missing
          Shop                        | 0a040a026e6f           | text, path: v.country   | no
          repeated string             | 0a0161                 | text                    | v must be text that is not empty: a repeated field
          """)
  void aValueIsReadExactlyOrNotAtAll(String protoType, String hex, String type, String expected) {
    Events events = new Events(settings(protoType, "message: Order"), "v: {type: " + type + "}");

    assertThat(events.read(bytes(hex))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int64                      | 09000000000000f03f | integer
          int64                      | 0a0105             | integer
          int64                      | 08050d00000000     | integer
          string                     | 0805               | text, optional: true
          Kind                       | 0a0101             | text
          Shop                       | 0805               | text, optional: true, path: v.country
          Shop                       | 0a020805           | text, optional: true, path: v.country
          google.protobuf.Int64Value | 0a030a0105         | integer
          google.protobuf.Timestamp  | 0a030a0105         | timestamp
          """)
  void aWantedMemberOfAnotherWireTypeIsNotTakenForAbsent(
      String protoType, String hex, String type) {
    Events events = new Events(settings(protoType, "message: Order"), "v: {type: " + type + "}");

    assertThat(events.read(bytes(hex))).endsWith("written with another type than its schema's");
  }

  @Test
  void anUnwantedOneDoesNoHarm() {
    Events events = new Events(settings("int32", "message: Order"), "v: {type: integer}");

    assertThat(events.read(bytes("0807" + "1805"))).isEqualTo("7");
  }

  @Test
  void garbledEventsAreReadAlike() {
    Events events =
        new Events(
            settings("sint64", "message: shop.Order"),
            "v: {type: integer}, country: {type: text, path: shop.country, optional: true}");
    byte[] order = bytes("08c413" + "12050a01611002" + "22040a026e6f" + "2a020102");

    assertThat(events.read(order)).isEqualTo("1250 no");
    events.readGarbled(order);
  }

  @ParameterizedTest
  @CsvSource({"0a02c3a9, é", "0a03efbfbd, \uFFFD", "0a01e9, v must be text", "0a01611201e9, a"})
  void anUncheckedStringThatIsNotUtf8IsNoText(String hex, String expected) {
    Events events =
        new Events(
            "format: protobuf\nschema: 'syntax = \"proto2\";"
                + " message E { optional string v = 1; optional string unread = 2; }'",
            "v: {type: text}");

    assertThat(events.read(bytes(hex))).startsWith(expected);
  }

  @Test
  void garbledEventsOfAClosedSchemaAreReadAlike() {
    Events events =
        new Events(
            """
            format: protobuf
            schema: |
              syntax = "proto2";
              message Node {
                enum Kind { A = 1; B = 2; }
                required int32 id = 1;
                optional Kind kind = 2;
                optional string name = 3 [default = "none"];
                optional Node next = 4;
                repeated Node more = 5;
                repeated fixed32 marks = 6;
              }""",
            "id: {type: integer, path: next.id, optional: true}, kind: {type: text, optional: true},"
                + " name: {type: text, optional: true}");
    byte[] node =
        bytes("0801" + "1002" + "1a0161" + "22020807" + "2a020803" + "320401020304" + "4b48014c");

    assertThat(events.read(node)).isEqualTo("7 B a");
    events.readGarbled(node);
  }

  @Test
  void garbledEventsOfEveryTypeAreReadAlike() {
    Events events =
        new Events(
            """
            format: protobuf
            schema: |
              syntax = "proto3";
              import "google/protobuf/timestamp.proto";
              import "google/protobuf/wrappers.proto";
              message All {
                enum Kind { A = 0; B = 1; }
                oneof choice { google.protobuf.Timestamp at = 1; All inner = 2; }
                google.protobuf.StringValue note = 3;
                Kind kind = 4;
                uint64 big = 5;
                sfixed32 small = 6;
                optional bool paid = 7;
                repeated Kind kinds = 8;
                map<string, All> others = 9;
                bytes blob = 10;
              }""",
            """
            at: {type: timestamp, optional: true}, nanos: {type: integer, path: at.nanos, optional: true},
              note: {type: text, optional: true}, kind: {type: text}, big: {type: integer}, small: {type: integer},
              paid: {type: boolean, optional: true}, deep: {type: integer, path: inner.big, optional: true}""");
    byte[] all =
        bytes(
            "12022809"
                + "0a0408021005"
                + "1a030a0161"
                + "2001"
                + "28ff01"
                + "35feffffff"
                + "3801"
                + "42020001"
                + "4a070a016b12022001"
                + "5202ffff");

    assertThat(events.read(all)).isEqualTo("2000 5 a B 255 -2 true null");
    events.readGarbled(all);
  }

  @Test
  void anySchemaThatARegistryAcceptsIsRead() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "PROTOBUF", "edition = '2023'; message Order { int32 cents = 1; }");
      Events events =
          new Events("format: protobuf\nregistry: " + registry.address(), "cents: {type: integer}");

      assertThat(events.decode(framed(1, bytes("00" + "0805")), new Event(1))).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          edition = '2023'; message O { int32 v = 1; int32 w = 2; } | 1001 | v | null
          edition = '2023'; option features.field_presence = IMPLICIT; message O { int32 v = 1; } | 1001 | v | 0
          edition = '2023'; message O { reserved a; int32 v = 1 [features = { field_presence: LEGACY_REQUIRED }]; } | 1001 | v | malformed Protobuf
          edition = '2024'; export message O { local message I { int32 n = 1; } I v = 1 [features.message_encoding = DELIMITED]; } | 0b08050c | v.n | 5
          edition = '2023'; option features.message_encoding = DELIMITED; message O { int32 v = 1; map<int32, O> m = 2; } | 120208010805 | v | 5
          edition = '2023'; option features.(pb.java).legacy_closed_enum = true; message O { int32 v = 1; } | 0805 | v | 5
          message O { optional group V = 1 { oneof c { group In = 2 { required int32 n = 3; } } } } | 0b131805140c | v.in.n | 5
          syntax = 'proto3'; import 'confluent/meta.proto'; message O { int32 v = 1 [(confluent.field_meta) = { doc: 'a;]' tags: ['b', 'c'] }]; } | 0805 | v | 5
          syntax = 'proto3'; import 'google/type/money.proto'; message O { int32 v = 1; google.type.Money m = 2; } | 080512021001 | v | 5
          syntax = 'proto3'; import 'google/rpc/status.proto'; message O { google.rpc.Status m = 2; } | 12021001 | m.units | the type of O.m cannot be read: no file defines it
          /* a */ package a . b; service S { rpc F (O) returns (O) { option x = 1; } } message O { extensions 9 to max; optional .a.b.O o = 2; optional int32 v = 0x1 [default = -1]; }; extend O { optional int32 e = 9; } // z | 0805 | v | 5
          """)
  void editionsGroupsAndARegistrysOwnImportsAreRead(
      String schema, String hex, String path, String expected) throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "PROTOBUF", schema);
      Events events =
          new Events(
              "format: protobuf\nregistry: " + registry.address(),
              "v: {type: integer, optional: true, path: " + path + "}");
      Event event = new Event(1);

      String problem = events.decode(framed(1, bytes("00" + hex)), event);

      assertThat(problem == null ? "" + event.text(0) : problem).isEqualTo(expected);
      events.read(framed(1, bytes("00" + hex))); // The verifier must agree.
    }
  }

  @Test
  void theVerifierReadsByTheCopyOfASchemaThatTheRegistryHasLost() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(7001, "PROTOBUF", "syntax = 'proto3'; message O { int32 v = 1; }");
      String settings = "format: protobuf\nregistry: " + registry.address();
      byte[] event = framed(7001, bytes("000805"));
      new Events(settings, "v: {type: integer}").read(event);
      SavedSchema.unsavedAt(registry.address()).forEach(SavedSchema::restore);

      registry.forget(7001);

      assertThat(new Events(settings, "v: {type: integer}").verifies(event)).isTrue();
    }
  }

  @Test
  void theVerifierReadsByTheCopyWhileTheRegistryIsAway() throws Exception {
    byte[] event = framed(7002, bytes("000805"));
    String settings;
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(7002, "PROTOBUF", "syntax = 'proto3'; message O { int32 v = 1; }");
      settings = "format: protobuf\nregistry: " + registry.address();
      new Events(settings, "v: {type: integer}").read(event);
      SavedSchema.unsavedAt(registry.address()).forEach(SavedSchema::restore);
    }

    assertThat(new Events(settings, "v: {type: integer}").verifies(event)).isTrue();
  }

  @Test
  void theVerifierReadsAnEditionToo() {
    String schema = "edition = '2023'; message Order { int32 v = 1; }";

    assertThat(
            new Events("format: protobuf\nschema: " + schema, "v: {type: integer}")
                .verifies(bytes("0805")))
        .isTrue();
  }

  /** The limit only ends a test that would otherwise run for hours. */
  @ParameterizedTest
  @CsvSource({"4b4b4b4c4c4c", "22024801", "1200"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void whatAJobDoesNotReadIsNotKept(String repeatedHex) {
    Events events =
        new Events(
            settings("int32", "message: Order"),
            "v: {type: integer}, country: {type: text, path: shop.country, optional: true}");
    byte[] order = bytes("0807" + repeatedHex.repeat(2_000_000));
    Event event = new Event(2);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(events.decode(order, event)).isNull();
    assertThat(event.number(0)).isEqualTo(7);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200 * 2_000_000L);
  }

  /** A verifier that runs out of memory on an event calls it invalid. */
  @Test
  @ExpectedToFail(
      value = "Known issue: QUERY-1, the verifier builds every known message of an event",
      withExceptions = AssertionError.class)
  void theVerifierKeepsNoMoreThanANodeOfWhatAJobDoesNotRead() {
    Events events = new Events(settings("int32", "message: Order"), "v: {type: integer}");
    int entries = 100_000;
    byte[] order = bytes("0807" + "1200".repeat(entries));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(events.verifies(order)).isTrue();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200L * entries);
  }

  @ParameterizedTest
  @CsvSource({"100, 7", "101, malformed Protobuf"})
  void unknownGroupsNestAsDeeplyAsTheLibraryAllows(int depth, String expected) {
    Events events = new Events(settings("int32", "message: Order"), "v: {type: integer}");

    assertThat(events.read(bytes("0807" + "4b".repeat(depth) + "4c".repeat(depth))))
        .isEqualTo(expected);
  }

  @Test
  void aFramedEventNamesItsSchemaAndItsMessage() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.registerSubject(
          "my/shop.proto", "syntax = 'proto3'; message Shop { string country = 7; }");
      registry.register(
          1,
          "PROTOBUF",
          """
          syntax = "proto2";
          import "my/shop.proto";
          message First { required int32 cents = 1; }
          message Second {
            map<string, string> tags = 9;
            message Inner { optional Shop shop = 1; optional int64 cents = 2; }
          }
          message Third {
            map<string, string> tags = 9;
            message Fee { optional int32 cents = 1; }
            message Tip { optional int32 other = 1; optional int32 cents = 2; }
          }""",
          "my/shop.proto");
      Events events =
          new Events(
              "format: protobuf\nregistry: " + registry.address(),
              "cents: {type: integer}, country: {type: text, path: shop.country, optional: true}");

      assertThat(events.read(framed(1, bytes("00" + "0805")))).isEqualTo("5 null");
      assertThat(events.read(framed(1, bytes("040200" + "0a043a026e6f1006")))).isEqualTo("6 no");
      assertThat(events.read(framed(1, bytes("040202" + "1006"))))
          .as("counting the map")
          .isEqualTo("6 null");
      assertThat(events.read(framed(1, bytes("040402" + "0806")))).contains("it is Tip or Fee");
      assertThat(events.read(framed(1, bytes("00")))).isEqualTo("malformed Protobuf");
      assertThat(events.read(framed(1, bytes("0208")))).isEqualTo("no such message in the schema");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int32   | peek: true     | v | Say which is an event
          int32   | message: Ordr  | v | Did you mean 'Order'?
          int32   | message: Order | w | it has no member w
          Nothing | message: Order | v | Nothing
          """)
  void aMistakeIsExplained(String protoType, String setting, String field, String explanation) {
    assertThatThrownBy(() -> new Events(settings(protoType, setting), field + ": {type: integer}"))
        .hasMessageContaining("at schema")
        .hasMessageContaining(explanation);
  }

  private static String settings(String type, String more) {
    return "format: protobuf\n" + more + "\nschema: |\n" + ORDER.formatted(type).indent(2);
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex);
  }
}

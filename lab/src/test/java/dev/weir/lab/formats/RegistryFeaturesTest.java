package dev.weir.lab.formats;

import static dev.weir.lab.formats.LocalRegistry.framed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.JobFile;
import dev.weir.query.binary.RegistryPatience;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.decode.Decoders;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Confluent's registry and clients can do, read by the decoder and by the verifier. */
@Timeout(60)
class RegistryFeaturesTest {

  private static final String PROTO = "{'schemaType':'PROTOBUF'}";
  private static final String OF_TOPIC = "/schemas/ids/1?subject=t-value";
  private static final String IN_EAST = "{'schemaType':'PROTOBUF','subject':':.east:t-value'%s}";
  private static final String FIRST = "syntax = 'proto3'; message M { int32 v = 1; }";
  private static final String SECOND = "syntax = 'proto3'; message M { int32 v = 2; }";

  /** Its first field is 5, and its second 7. */
  private static final byte[] EVENT = event("00" + "0805" + "1007");

  private static final String HIDDEN = "changed by a rule of its schema";

  private final LocalRegistry registry = new LocalRegistry();

  RegistryFeaturesTest() throws IOException {}

  @AfterEach
  void stop() {
    registry.close();
  }

  private static byte[] event(String hex) {
    return framed(1, HexFormat.of().parseHex(hex));
  }

  private Events reading(String format, String field) {
    return Events.ofNewJob("format: " + format + "\nregistry: " + registry.address(), field);
  }

  private String integerOf(byte[] event) {
    return reading("protobuf", "type: integer").read(event);
  }

  @Test
  void anIdIsLookedUpInTheContextOfItsTopicsSubject() throws IOException {
    registry.register(1, "PROTOBUF", SECOND);
    registry.serve(OF_TOPIC, IN_EAST.formatted(""), FIRST);

    assertThat(integerOf(EVENT)).isEqualTo("5");
  }

  @ParameterizedTest
  @CsvSource({"com.shop.M, false", "t-value, true"})
  void anIdOfTwoContextsIsReadOnlyIfTheTopicsSubjectHasIt(String user, boolean isRead)
      throws IOException {
    registry.list("/contexts", ".", ".east");
    registry.register(1, "PROTOBUF", SECOND);
    registry.list("/schemas/ids/1/subjects?subject=:.:", user);
    registry.serve("/schemas/ids/1?subject=:.east:", PROTO, FIRST);
    registry.list("/schemas/ids/1/subjects?subject=:.east:", ":.east:com.shop.M");
    Events events = reading("protobuf", "type: integer");
    SavedSchema.setPatience(registry.address(), RegistryPatience.OF_COMMAND);

    String problem = events.decode(EVENT, new Event(1));

    assertThat(problem).matches(why -> isRead ? why == null : why.contains("the contexts [.east]"));
  }

  @Test
  void anEventThatIsWellFormedWithAndWithoutZigzagIsRefused() {
    registry.register(
        1,
        "PROTOBUF",
        """
        syntax = 'proto3';
        message A {}
        message B { int32 v = 1; int32 w = 2; }
        message C { message N0 {} message N1 {} message N2 {} message N3 {} message N4 {}
          message N5 {} message N6 {} message N7 {} message N8 { int32 v = 2; bytes more = 3; } }""");
    Events events = reading("protobuf", "type: integer");

    assertThat(events.read(event("0202" + "0805" + "1007"))).isEqualTo("5");
    // It is N8 with v = 26 and 25 more bytes, or B with v = 16 and an unknown field of 26 bytes.
    assertThat(events.read(event("020208" + "101a" + "1a19" + "07".repeat(25))))
        .contains("older client");
    assertThat(events.read(event("0202" + "0806"))).isEqualTo("6");
  }

  @Test
  void aReferenceIsInTheContextOfTheSchemaThatMakesIt() throws IOException {
    registry.registerSubject("m", SECOND);
    registry.registerSubject(":.east:m", FIRST);
    registry.serve(
        OF_TOPIC,
        IN_EAST.formatted(",'references':[{'name':'m.proto','subject':'m','version':1}]"),
        "syntax = 'proto3'; import 'm.proto'; message O { M m = 1; }");

    assertThat(reading("protobuf", "type: integer, path: m.v").read(event("000a0408051007")))
        .isEqualTo("5");
  }

  @Test
  void twoSourcesMayMeanDifferentSchemasByOneId() throws IOException {
    registry.register(1, "PROTOBUF", SECOND);
    registry.serve(OF_TOPIC, IN_EAST.formatted(""), FIRST);
    Job job =
        JobFile.parse(
            """
            sources:
              t: {topic: t, format: protobuf, registry: "%1$s", fields: {v: {type: integer}}}
              u: {topic: u, format: protobuf, registry: "%1$s", fields: {v: {type: integer}}}
            queries:
              q:
                sql: >
                  SELECT SUM(v) AS v FROM (SELECT v FROM t UNION ALL SELECT v FROM u)
                  GROUP BY TUMBLE(INTERVAL '1' SECOND)
            """
                .formatted(registry.address()));
    assertThat(sumOf(job, 0)).isEqualTo(5);
    assertThat(sumOf(job, 1)).isEqualTo(7);

    SavedSchema.unsavedAt(registry.address())
        .forEach(copy -> SavedSchema.parse(copy.toBytes()).orElseThrow().restore());

    assertThat(SavedSchema.unsavedAt(registry.address())).isEmpty();
    assertThat(SavedSchema.isReused(registry.address(), 1)).isFalse();
    assertThat(sumOf(job, 0)).isEqualTo(5);
  }

  private static long sumOf(Job job, int source) {
    Decoder decoder = Decoders.of(job);
    decoder.beginSource(source);
    Event read = new Event(job.fields().size());
    byte[] padded = Arrays.copyOf(EVENT, EVENT.length + Decoder.PADDING);
    assertThat(decoder.decode(padded, 0, EVENT.length, read)).isNull();
    return read.number(job.summedFields().get(0));
  }

  private void restoreCopyOfNoSubject(String schema) {
    var copy = new WireWriter().number(1).text(registry.address()).number(1).text("PROTOBUF");
    SavedSchema.parse(copy.text(schema).number(0).seal()).orElseThrow().restore();
  }

  @Test
  void aCopyOfNoSubjectServesIfTheRegistryHasLostTheSchema() {
    restoreCopyOfNoSubject(SECOND);

    assertThat(integerOf(EVENT)).isEqualTo("7");
  }

  @Test
  void aCopyOfNoSubjectIsNoRivalOfASchemaInAnotherContext() throws IOException {
    restoreCopyOfNoSubject(SECOND);
    registry.serve(OF_TOPIC, IN_EAST.formatted(""), FIRST);

    assertThat(integerOf(EVENT)).isEqualTo("5");
  }

  @ParameterizedTest
  @CsvSource({"0204, 5", "0102, 5", "0101, 7", "0100, 0", "03000001, 7", "06000002, 7"})
  void messageIndexesAreReadWithOrWithoutZigzag(String indexes, String value) {
    registry.register(
        1,
        "PROTOBUF",
        """
        syntax = 'proto3';
        message A { int32 v = 3; message B { message C {} message D { int32 v = 2; } } }
        message E { int32 v = 2; }
        message F { int32 v = 1; }""");

    assertThat(integerOf(event(indexes + "08051007"))).isEqualTo(value);
  }

  private static String rules(String more, String list, String rule) {
    return "{%s'ruleSet':{'%s':[{'name':'r','type':'ENCRYPT',%s}]}}".formatted(more, list, rule);
  }

  private void serveAvro(String answer, String inlineTags) throws IOException {
    String schema =
        """
        {'type':'record','name':'R','namespace':'a.b','fields':[
          {'name':'v','type':'string','confluent:tags':[%s]}, {'name':'n','type':'long'}]}""";
    registry.serve("/schemas/ids/1", answer, schema.formatted(inlineTags).replace('\'', '"'));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'PII' | other", "'SAFE' | a.b.R.v", "'SAFE' | **.v", "'SAFE' | a.*.?.v"})
  void onlyAFieldThatARuleMustTransformIsUnusable(String inline, String tagged) throws IOException {
    String metadata = "'metadata':{'tags':{'%s':['PII'],'*.n':['PII']}},".formatted(tagged);
    serveAvro(rules(metadata, "domainRules", "'mode':'WRITEREAD','tags':['PII']"), inline);
    byte[] event = event("027806");

    assertThat(reading("avro", "type: text").read(event)).endsWith(HIDDEN);
    assertThat(reading("avro", "type: text, optional: true, path: v.inner").read(event))
        .endsWith(HIDDEN);
    assertThat(reading("avro", "type: integer, path: n").read(event)).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'mode':'WRITE','type':'CEL_FIELD'",
        "'mode':'READ','kind':'CONDITION'",
        "'mode':'READ','disabled':true"
      })
  void aRuleThatChangesNothingAsItIsReadDoesNoHarm(String rule) throws IOException {
    serveAvro(rules("", "domainRules", rule + ",'tags':['PII']"), "'PII'");

    assertThat(reading("avro", "type: text").read(event("027806"))).isEqualTo("x");
  }

  @Test
  void aFieldThatIsEncryptedOnlyAsItIsWrittenIsUnusableToo() throws IOException {
    serveAvro(rules("", "domainRules", "'mode':'WRITE','tags':['PII']"), "'PII'");

    assertThat(reading("avro", "type: text").read(event("027806"))).endsWith(HIDDEN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"domainRules", "encodingRules"})
  void aRuleWithoutTagsMakesItsSchemaUnreadableEvenByACopy(String list) throws IOException {
    serveAvro(rules("", list, "'mode':'WRITEREAD'"), "");
    String why = reading("avro", "type: text").read(event("027806"));
    SavedSchema copy = SavedSchema.unsavedAt(registry.address()).get(0);

    assertThat(why).matches(Decoder::isUnreadable);
    assertThat(SavedSchema.parse(copy.toBytes()).orElseThrow().rules()).contains(list);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(confluent.field_meta).tags = 'PII'",
        "deprecated = true, (.confluent.field_meta) = { tags: ['A', 'PII'] }"
      })
  void aProtobufFieldIsTaggedByAnOption(String option) throws IOException {
    registry.serve(
        "/schemas/ids/1",
        rules("'schemaType':'PROTOBUF',", "domainRules", "'mode':'WRITEREAD','tags':['PII']"),
        "syntax = 'proto3'; import 'confluent/meta.proto';"
            + "message M { string v = 1 [%s]; int32 n = 2; }".formatted(option));
    byte[] event = event("000a01781007");

    assertThat(reading("protobuf", "type: text").read(event)).endsWith(HIDDEN);
    assertThat(reading("protobuf", "type: integer, path: n").read(event)).isEqualTo("7");
  }

  @ParameterizedTest
  @CsvSource({
    "google/type/money, google.type.Money, 0a021064, 'type: integer, path: m.units', 100",
    "google/type/dayofweek, google.type.DayOfWeek, 0802, 'type: text, path: m', TUESDAY",
    "confluent/type/decimal, confluent.type.Decimal, 0a060a0204d21802, 'type: decimal, scale: 2, path: m', 12.34"
  })
  void aRegistrysOwnTypesAreRead(String file, String type, String hex, String field, String value) {
    registry.register(
        1,
        "PROTOBUF",
        "syntax = 'proto3'; import '%s.proto'; message O { %s m = 1; }".formatted(file, type));

    assertThat(reading("protobuf", field).read(event("00" + hex))).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource({
    "string, 0a027b7d",
    "bytes, 0a0178",
    "google.protobuf.Struct, 0a00",
    "google.protobuf.StringValue, 0a040a027b7d"
  })
  void aPathCannotEnterTextBytesOrAStruct(String type, String hex) {
    registry.register(
        1,
        "PROTOBUF",
        "syntax = 'proto3'; import 'google/protobuf/struct.proto'; import 'google/protobuf/wrappers.proto';"
            + "message O { %s m = 1; }".formatted(type));

    assertThat(reading("protobuf", "type: text, optional: true, path: m.a").read(event("00" + hex)))
        .endsWith("into which no path can lead");
  }

  @Test
  void everyOneOfThoseFilesCanBeImported() throws IOException {
    StringBuilder schema = new StringBuilder(FIRST);
    for (String name :
        ("calendar_period color date datetime dayofweek decimal expr fraction interval latlng"
                + " localized_text money month phone_number postal_address quaternion timeofday")
            .split(" ", -1)) {
      schema.append("import 'google/type/").append(name).append(".proto';");
    }
    registry.serve("/schemas/ids/1", PROTO, schema.toString());

    assertThat(integerOf(EVENT)).isEqualTo("5");
  }

  @Test
  void aSchemaThatOnlyPassesOnAnotherStandsForIt() {
    registry.registerSubject("m.proto", FIRST);
    registry.register(1, "PROTOBUF", "syntax = 'proto3'; import public 'm.proto';", "m.proto");

    assertThat(integerOf(EVENT)).isEqualTo("5");
  }

  @Test
  void theServersOfAListAreTriedInTurn() throws IOException {
    registry.register(1, "PROTOBUF", FIRST);
    try (LocalRegistry failing = new LocalRegistry()) {
      failing.failWith(503);
      String settings =
          "format: protobuf\nregistry: " + failing.address() + ", " + registry.address();

      assertThat(Events.ofNewJob(settings, "type: integer").read(EVENT)).isEqualTo("5");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://a:1,b:2",
        "http://a:1,",
        "http://a:x",
        "http://a:99999",
        "http://a/?x=1",
        "http://a:1;http://b:2"
      })
  void anAddressThatCannotBeOpenedIsRefused(String address) {
    assertThatThrownBy(() -> Events.ofNewJob("format: avro\nregistry: " + address, "type: text"))
        .hasMessageContaining("give an address");
  }
}

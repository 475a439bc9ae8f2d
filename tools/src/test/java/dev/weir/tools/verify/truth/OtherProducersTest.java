package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other programs write, read by a job's decoder and by the verifier, which must agree. */
class OtherProducersTest {

  private static final String INVALID = "invalid";
  private static final String MARK = "__debezium_unavailable_value";
  private static final String IN_OSLO = "type: timestamp, zone: Europe/Oslo";
  private static final String OPTIONAL_AT = "type: text, optional: true, path: ";

  private final class Written implements Decoder.KafkaRecord {
    @Override
    public long timestampMs() {
      return stampMs;
    }

    @Override
    public byte[] header(byte[] name) {
      return header;
    }

    @Override
    public boolean hasEmptyValue() {
      return isEmpty;
    }

    @Override
    public byte[] buffer() {
      return Arrays.copyOf(key, key.length + Decoder.PADDING);
    }

    @Override
    public int keyStart() {
      return 0;
    }

    @Override
    public int keyLength() {
      return key.length;
    }
  }

  private String settings = "";
  private byte[] key = {};
  private byte[] header;
  private long stampMs;
  private boolean isEmpty;

  private Job job(String field) {
    return JobFile.parse(
        """
        topic: t
        %s
        fields: {v: {%s}}
        queries: {q: {sql: "SELECT v, COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND), v"}}
        """
            .formatted(settings, field));
  }

  private String read(String field, byte[] value) {
    Job job = job(field);
    Decoder decoder = Decoders.of(job);
    Event event = new Event(job.fields().size());
    decoder.beginBatch(0, new Written());
    byte[] padded = Arrays.copyOf(value, value.length + Decoder.PADDING);
    String read =
        decoder.decode(padded, 0, value.length, event) == null ? "" + event.text(0) : INVALID;

    var truth =
        new EventParser(job).parseAll(key, value, stampMs, new RecordHeader("h", header)).get(0);
    assertThat(truth.valid() ? "" + truth.fields().get(0) : INVALID).isEqualTo(read);
    return read;
  }

  private String json(String field, String value) {
    return read(field, value.replace('\'', '"').getBytes(UTF_8));
  }

  private String hex(String field, String value) {
    return read(field, HexFormat.of().parseHex(value));
  }

  private void useAvro(String type) {
    settings =
        "format: avro\nschema: '%s'"
            .formatted(
                "{'type':'record','name':'R','fields':[{'name':'v','type':%s}]}"
                    .formatted(type)
                    .replace('\'', '"'));
  }

  private void useProtobuf(String fields) {
    settings =
        "format: protobuf\nschema: 'syntax = \"proto3\"; message M { %s }'".formatted(fields);
  }

  private static String ms(String time) {
    return "" + Instant.parse(time).toEpochMilli();
  }

  @ParameterizedTest
  @CsvSource({
    "2026-10-25T00:30:02Z, 2026-10-25T00:30:00Z",
    "2026-10-25T00:59:00Z, 2026-10-25T00:30:00Z",
    "2026-10-25T01:29:58Z, 2026-10-25T01:30:00Z",
    "2026-10-25T02:00:00Z, 2026-10-25T01:30:00Z"
  })
  void aLocalTimeThatOccursTwiceIsTheOneNearerToItsRecord(Instant stamp, String meant) {
    stampMs = stamp.toEpochMilli();
    header = "2026-10-25T02:30:00".getBytes(UTF_8);

    assertThat(json(IN_OSLO, "{'v':'2026-10-25 02:30:00'}")).isEqualTo(ms(meant));
    assertThat(json(IN_OSLO, "{'v':'2026-10-25T02:30'}")).isEqualTo(ms(meant));
    assertThat(json(IN_OSLO + ", path: a.b", "{'a':{'b':'2026-10-25 02:30:00'}}"))
        .isEqualTo(ms(meant));
    assertThat(json(IN_OSLO + ", header: h", "{}")).isEqualTo(ms(meant));
    assertThat(json(IN_OSLO, "{'v':'2026-10-25T02:30:00+02:00'}"))
        .isEqualTo(ms("2026-10-25T00:30:00Z"));
    useAvro("{'type':'long','logicalType':'local-timestamp-millis'}");
    assertThat(hex(IN_OSLO, "80e1a58eae68")).isEqualTo(ms(meant));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-10-24T23:59:59Z", "2026-10-25T02:00:01Z", "2028-01-01T00:00:00Z"})
  void aLocalTimeThatOccursTwiceIsIllegalInARecordThatIsFarFromBoth(Instant stamp) {
    stampMs = stamp.toEpochMilli();
    header = "2026-10-25T02:30:00".getBytes(UTF_8);

    assertThat(json(IN_OSLO, "{'v':'2026-10-25 02:30:00'}")).isEqualTo(INVALID);
    assertThat(json(IN_OSLO, "{'v':'2026-10-25T02:30'}")).isEqualTo(INVALID);
    assertThat(json(IN_OSLO + ", header: h", "{}")).isEqualTo(INVALID);
    assertThat(json(IN_OSLO, "{'v':'2026-10-25 03:30:00'}")).isEqualTo(ms("2026-10-25T02:30:00Z"));
    useAvro("{'type':'long','logicalType':'local-timestamp-millis'}");
    assertThat(hex(IN_OSLO, "80e1a58eae68")).isEqualTo(INVALID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a.\"k8s.io/x\"", "a[\"k8s.io/x\"]", "a.`k8s.io/x`", "[\"a\"][''k8s.io/x'']"})
  void aQuotedNameMayHaveDotsAndSlashes(String path) {
    String field = OPTIONAL_AT + "'" + path + "'";

    assertThat(json(field, "{'a':{'k8s':{'io/x':'no'},'k8s.io/x':'yes'}}")).isEqualTo("yes");
    assertThat(json(field, "{'a':{'k8s.io\\/x':'yes'}}")).isEqualTo("yes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b", "a\\/b", "a\\u002Fb"})
  void aPeekFindsASizeHoweverTheSlashInItsNameIsWritten(String name) {
    Job job =
        JobFile.parse(
            """
   topic: t
   fields: {v: {type: integer, min: 0, max: 9, path: '"a/b"'}}
   queries: {q: {sql: "SELECT SUM(v) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
   """);
    for (int spaces = 0; spaces < 8; spaces++) {
      byte[] json = (" ".repeat(spaces) + "{\"" + name + "\":5}").getBytes(UTF_8);
      Event event = new Event(job.fields().size());

      Decoders.of(job).peekSizes(Arrays.copyOf(json, 1000), 0, json.length, event);

      assertThat(event.number(0)).isEqualTo(5);
    }
  }

  @Test
  void aQuotedNameMayBeAKeyOfAnAvroMap() {
    useAvro("{'type':'map','values':'string'}");

    assertThat(hex(OPTIONAL_AT + "'v.\"a.b\"'", "0206612e62027800")).isEqualTo("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a..b", ".a", "a.", "a.\"b", "a\"b\"", "a.\"b\"c", "[0]", "a[b]", "a.\"\"", "a/b"})
  void aPathThatIsIllFormedIsRefused(String path) {
    assertThatThrownBy(() -> job(OPTIONAL_AT + "'" + path + "'")).hasMessageContaining("with dots");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{\\'b\\':\\'x\\'} | invalid",
        "\\n [1] | invalid",
        "\\u007b} | invalid",
        "\\'{} | invalid",
        MARK + " | invalid",
        "eyJiIjoieCJ9 | invalid",
        "W3siYiI6IngifV0= | invalid",
        "eye | null",
        "unknown | null"
      })
  void aPathThatMeetsJsonInTextIsInvalid(String text, String read) {
    assertThat(json(OPTIONAL_AT + "a.b", "{'a':'" + text + "'}")).isEqualTo(read);
    assertThat(json(OPTIONAL_AT + "'a[0].b'", "{'a':['" + text + "']}")).isEqualTo(read);
  }

  @ParameterizedTest
  @CsvSource({"00047b7d, invalid", "000278, null", "020278, invalid", "040278, x"})
  void soIsOneThatMeetsSuchTextOrBytesInAvro(String event, String read) {
    useAvro(
        "['string','bytes',{'type':'record','name':'S','fields':[{'name':'b','type':'string'}]}]");

    assertThat(hex(OPTIONAL_AT + "v.b", event)).isEqualTo(read);
  }

  @ParameterizedTest
  @ValueSource(strings = {MARK, "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="})
  void debeziumsMarkIsNoValueInAnyFormat(String mark) {
    String text = HexFormat.of().formatHex(mark.getBytes(UTF_8));

    assertThat(json("type: text", "{'v':'" + mark + "'}")).isEqualTo(INVALID);
    assertThat(json("type: text, null_if: [x]", "{'v':'" + mark + "'}")).isEqualTo(INVALID);
    assertThat(json("type: text", "{'v':'" + mark + "s'}")).isEqualTo(mark + "s");
    useAvro("'string'");
    assertThat(hex("type: text", "%02x".formatted(2 * mark.length()) + text)).isEqualTo(INVALID);
    useProtobuf("string v = 1;");
    assertThat(hex("type: text", "0a%02x".formatted(mark.length()) + text)).isEqualTo(INVALID);
  }

  @ParameterizedTest
  @ValueSource(strings = {MARK, "b68a35a7-17ad-35b3-af2a-ae46edb4545a"})
  void norIsAnArrayThatHoldsItsMarkForTextOrUuids(String mark) {
    String text = HexFormat.of().formatHex(mark.getBytes(UTF_8));
    String second = OPTIONAL_AT + "v.1";

    assertThat(json(second, "{'v':['" + mark + "']}")).isEqualTo(INVALID);
    assertThat(json(second, "{'v':['" + mark + "s']}")).isEqualTo("null");
    useAvro("{'type':'array','items':['null','string']}");
    assertThat(hex(second, "0202%02x%s00".formatted(2 * mark.length(), text))).isEqualTo(INVALID);
    useProtobuf("repeated string v = 1;");
    assertThat(hex(second, "0a%02x".formatted(mark.length()) + text)).isEqualTo(INVALID);
  }

  @Test
  void norAnArrayOfItsBytes() {
    byte[] mark = MARK.getBytes(UTF_8);
    String first = "type: integer, path: v.0";

    assertThat(json(first, "{'v':" + Arrays.toString(mark) + "}")).isEqualTo(INVALID);
    assertThat(json(first, "{'v':[95,95,100]}")).isEqualTo("95");
    useAvro("{'type':'array','items':'int'}");
    String zigzags =
        MARK.chars().mapToObj(c -> "%02x01".formatted(2 * c)).reduce("", String::concat);
    assertThat(hex(first, "38" + zigzags + "00")).isEqualTo(INVALID);
    useProtobuf("repeated int64 v = 1;");
    assertThat(hex(first, "0a1c" + HexFormat.of().formatHex(mark))).isEqualTo(INVALID);
    assertThat(hex(first, "0a035f5f64")).isEqualTo("95");
  }

  @Test
  void norAMapWhoseKeyItIs() {
    String text = "38" + HexFormat.of().formatHex(MARK.getBytes(UTF_8));

    assertThat(json(OPTIONAL_AT + "v.x", "{'v':{'%1$s':'%1$s'}}".formatted(MARK)))
        .isEqualTo(INVALID);
    useAvro("{'type':'map','values':'string'}");
    assertThat(hex(OPTIONAL_AT + "v.x", "02" + text + text + "00")).isEqualTo(INVALID);
  }

  @Test
  void anEmptyValueIsAMessageOfDefaultsUnlessItsRecordIsDamaged() {
    useProtobuf("int32 v = 1;");
    assertThat(read("type: integer", EventParser.NOT_READ)).isEqualTo(INVALID);

    isEmpty = true;
    header = "7".getBytes(UTF_8);

    assertThat(hex("type: integer", "")).isEqualTo("0");
    assertThat(hex("type: integer, header: h", "")).isEqualTo("7");
  }

  @Test
  void aMessageNeedNotRepeatWhatItsKeySays() {
    useProtobuf("string v = 1; int32 n = 2;");
    settings += "\nkey: v";
    assertThat(hex("type: text", "1005")).isEqualTo(INVALID);

    key = "k".getBytes(UTF_8);

    assertThat(hex("type: text", "1005")).isEqualTo("k");
    key = "7".getBytes(UTF_8);
    assertThat(hex("type: integer, min: 1, path: n", "0a0178")).isEqualTo("7");
  }
}

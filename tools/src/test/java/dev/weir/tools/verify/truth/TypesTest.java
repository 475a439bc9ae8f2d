package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The engine's decoders and the verifier's parser share no code, and must read the same values. */
class TypesTest {

  private static final String INVALID = "invalid";

  private Set<JobTrait> rules = Set.of();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          decimal, scale: 2 | 12.50                         | 12.50
          decimal, scale: 2 | 12                            | 12.00
          decimal, scale: 2 | -0.07                         | -0.07
          decimal, scale: 2 | 0.290000000000000000000000    | 0.29
          decimal, scale: 2 | 1.25E+1                       | 12.50
          decimal, scale: 2 | 12500e-3                      | 12.50
          decimal, scale: 2 | 0e99999999999                 | 0.00
          decimal, scale: 2 | 92233720368547758.07          | 92233720368547758.07
          decimal, scale: 2 | 92233720368547758.08          | invalid
          decimal, scale: 2 | -92233720368547758.08         | invalid
          decimal, scale: 2 | 1e99999999999                 | invalid
          decimal, scale: 2 | 12.505                        | invalid
          decimal, scale: 2 | "12.50"                       | invalid
          decimal, scale: 2, max: 9.99 | 10                 | invalid
          boolean           | true                          | true
          boolean           | false                         | false
          boolean           | 1                             | invalid
          boolean           | "true"                        | invalid
          timestamp         | 1800000000000                 | 1800000000000
          timestamp         | "2027-01-15T08:00:00Z"        | 1800000000000
          timestamp         | "2027-01-15 09:30:00.0129+01:30" | 1800000000012
          timestamp         | "2027-01-15T07:00:00\\u002d01:00" | 1800000000000
          timestamp         | "2027-02-29T08:00:00Z"        | invalid
          timestamp         | "2027-01-15T08:00:00"         | invalid
          timestamp         | 1800000000000000000           | invalid
          """)
  void beforeFormat4AValueIsReadExactlyOrNotAtAll(String type, String json, String expected) {
    rules =
        Set.of(
            JobTrait.ONE_VALIDITY,
            JobTrait.STRICT_VALUES,
            JobTrait.UNSPANNED_GROUPS,
            JobTrait.UNCHECKED);
    aValueThatHasOneMeaningIsRead(type, json, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer                           | "200"                          | 200
          integer                           | "-007"                         | -7
          integer                           | 200.0                          | 200
          integer                           | 2e3                            | 2000
          integer                           | 19.99                          | invalid
          integer                           | "1,000"                        | invalid
          integer                           | 1e999                          | invalid
          integer                           | true                           | invalid
          integer, max: 9                   | "10"                           | invalid
          integer                           | ""                             | invalid
          integer, optional: true           | ""                             | null
          integer, optional: true, null_if: ["-", -1] | "-"                  | null
          integer, optional: true, null_if: ["-", -1] | -1                   | null
          integer, optional: true, null_if: ["-", -1] | -12                  | -12
          text, null_if: [n/a]              | "n/a"                          | invalid
          text, null_if: [n/a]              | "n\\u00e9"                     | né
          text                              | 4711                           | 4711
          text                              | 1.50                           | 1.50
          text                              | true                           | invalid
          text                              | ""                             | invalid
          text, optional: true              | ""                             | ''
          text, optional: true, values: [a] | ""                             | null
          decimal, scale: 2                 | 12.505                         | 12.51
          decimal, scale: 2                 | -12.505                        | -12.51
          decimal, scale: 3                 | -9223372036854775.808          | -9223372036854775.808
          decimal, scale: 3, round: never   | -9223372036854775.808          | -9223372036854775.808
          decimal, scale: 3                 | -9223372036854775.809          | invalid
          decimal, scale: 2                 | 0.30000000000000004            | 0.30
          decimal, scale: 0                 | "-0.5"                         | -1
          decimal, scale: 2                 | 1.005e1                        | 10.05
          timestamp, unit: ns               | 18446744073709551617           | 18446744073709
          decimal, scale: 2                 | "12.5"                         | 12.50
          decimal, scale: 2                 | 1e99999999999                  | invalid
          decimal, scale: 2, max: 9.99      | 9.995                          | invalid
          decimal, scale: 2, round: never   | 12.505                         | invalid
          boolean                           | 1                              | true
          boolean                           | "False"                        | false
          boolean                           | 2                              | invalid
          timestamp                         | "1800000000000"                | 1800000000000
          timestamp                         | "2027-01-15 08:00:00"          | 1800000000000
          timestamp                         | "2027-01-15 09:00:00.25+01"    | 1800000000250
          timestamp                         | "2027-01-15T09:30+0130"        | 1800000000000
          timestamp                         | "2027-01-15 08:00:00 UTC"      | 1800000000000
          timestamp                         | "2027-02-29 08:00:00"          | invalid
          timestamp                         | 1800000000000000000            | invalid
          timestamp, zone: Europe/Oslo      | "2027-01-15 09:00:00"          | 1800000000000
          timestamp, zone: Europe/Oslo      | "2027-01-15T08:00:00Z"         | 1800000000000
          timestamp, unit: s                | 1800000000.2509                | 1800000000250
          timestamp, unit: us               | 1800000000000999               | 1800000000000
          timestamp, unit: ns               | "1800000000001000000"          | 1800000000001
          """)
  void aValueThatHasOneMeaningIsRead(String type, String json, String expected) {
    assertThat(read(job("type: " + type), "{\"v\":" + json + "}")).isEqualTo(expected);
    assertThat(read(job("path: a.v, type: " + type), "{\"a\":{\"v\":" + json + "}}"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":{"x":{"b":1},"b":{"c":2}},"c":3}   | 2
          {"a":{"b":{"c":1}},"a":{"b":{}}}        | null
          {"a":{"b":{"c":"x"}},"a":{"b":{"c":4}}} | 4
          {"a":{"b":null},"b":{"c":1}}            | null
          {"a":[{"b":{"c":1}}],"a.b.c":1}         | invalid
          {"a":[],"a.b.c":1}                      | null
          {"a":{"b":{"c":{}}}}                    | invalid
          """)
  void aPathFollowsTheLastMemberOfEachName(String event, String expected) {
    assertThat(read(job("type: integer, path: a.b.c, optional: true"), event)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bids.0.price            | {"bids":[{"price":25}]}                              | 25
          bids.0.price            | {"bids":{"0":{"price":25}}}                          | 25
          bids[1].price           | {"bids":[ {"price":1,"a":["],"]} , {"price":25} ]}   | 25
          bids[2].price           | {"bids":[{"price":1},{"price":25} ]}                 | null
          bids[0].price           | {"bids":[ ]}                                         | null
          bids[0].price           | {"bids":[{"price":"free"}]}                          | invalid
          grid[1][1]              | {"grid":[[1,2],[3,25]]}                              | 25
          seatbid[0].bid[0].price | {"seatbid":[{"bid":[{"price":25},{"price":1}]}]}     | 25
          """)
  void aPathLeadsIntoAnArray(String path, String event, String expected) {
    Job job = job("type: integer, optional: true, path: '" + path + "'");

    assertThat(read(job, event)).isEqualTo(expected);
  }

  @Test
  void jsonMayHaveARegistrysFraming() {
    assertThat(read(job("type: integer"), "\0\0\0\"{{\"v\":25}")).isEqualTo("25");
  }

  @Test
  void garbledValuesAndKeysAreReadAlike() {
    Random random = new Random(1);
    List<String> types = List.of("decimal, scale: 3", "boolean", "timestamp", "timestamp");
    List<String> values = List.of("120.500e1", "false", "\"2024-02-29T23:10:50.5-03:00\"", "-12");
    String signs = "0000123456789..--+eEZTt: \"";
    for (int i = 0; i < types.size(); i++) {
      Job job = job("type: " + types.get(i));
      int valid = 0;
      for (int round = 0; round < 5000; round++) {
        StringBuilder value = new StringBuilder(values.get(i));
        for (int edits = random.nextInt(4); edits > 0; edits--) {
          int at = random.nextInt(value.length());
          value.replace(
              at, at + random.nextInt(2), "" + signs.charAt(random.nextInt(signs.length())));
        }
        valid += read(job, "{\"v\":" + value + "}").equals(INVALID) ? 0 : 1;
        checkKey(job, value.toString().replace("\"", "").getBytes(UTF_8));
      }
      assertThat(valid).isBetween(1000, 4500);
    }
  }

  private static void checkKey(Job job, byte[] key) {
    Event event = new Event(1);
    boolean wellFormed = Decoders.of(job).readKey(padded(key), 0, key.length, event);
    assertThat(new EventParser(job).parse(key, new byte[0]).fields())
        .as(new String(key, UTF_8))
        .isEqualTo(wellFormed ? List.of(event.number(0)) : List.of());
  }

  private Job job(String field) {
    return JobFile.parse(
        """
        topic: t
        %s
        fields: {v: {%s}}
        queries: {q: {sql: "SELECT COUNT(v) AS n FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
        """
            .formatted(field.contains("optional") ? "" : "key: v", field),
        rules);
  }

  private static String read(Job job, String json) {
    byte[] value = json.getBytes(UTF_8);
    Field field = job.fields().get(0);
    Event event = new Event(1);
    boolean valid = Decoders.of(job).decode(padded(value), 0, value.length, event) == null;
    ParsedEvent parsed = new EventParser(job).parse(null, value);

    assertThat(parsed.valid()).as(json).isEqualTo(valid);
    if (valid) {
      assertThat("" + parsed.fields().get(0)).as(json).isEqualTo("" + event.text(0));
    }
    return valid ? "" + field.literal(event.text(0)) : INVALID;
  }

  private static byte[] padded(byte[] bytes) {
    byte[] padded = Arrays.copyOf(bytes, bytes.length + Decoder.PADDING);
    Arrays.fill(padded, bytes.length, padded.length, (byte) '1');
    return padded;
  }
}

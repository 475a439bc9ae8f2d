package dev.weir.query.decode;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingChangeTest {
  private static Job job(String settings) {
    return JobFile.parse(
        """
        topic: t
        %s
        fields: {v: {type: integer, min: 0}}
        queries: {q: {sql: "SELECT SUM(v) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}}
        """
            .formatted(settings));
  }

  private static Job of(String kind, String detail) {
    return job(
        switch (kind) {
          case "json" -> "";
          case "proto" ->
              "format: protobuf\nschema: 'syntax = \"proto3\"; message E { %s }'".formatted(detail);
          case "proto2" ->
              "format: protobuf\nschema: 'syntax = \"proto2\"; message E { optional int64 v = 1; %s }'"
                  .formatted(detail);
          case "avro" ->
              "format: avro\nschema: '{\"type\":\"record\",\"name\":\"E\",\"fields\":[%s]}'"
                  .formatted(detail.replaceAll("\\w", "{\"name\":\"$0\",\"type\":\"long\"}"));
          case "registry" -> "format: avro\nregistry: http://localhost:" + detail;
          default -> "each: %s\nmax_items: %s".formatted(kind, detail);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          line     | 5            | line     | 9                         | ALIKE
          line     | 9            | line     | 5                         | STRICTER
          line     | 9            | json     |                           | DIFFERENT
          line     | 9            | item     | 9                         | DIFFERENT
          json     |              | item     | 9                         | STRICTER
          json     |              | a[]      | 9                         | DIFFERENT
          a[]      | 9            | b[]      | 9                         | DIFFERENT
          a[]      | 9            | json     |                           | DIFFERENT
          json     |              | avro     | v                         | DIFFERENT
          avro     | v,w          | avro     | v, w                      | ALIKE
          avro     | v,w          | avro     | w,v                       | DIFFERENT
          avro     | v            | registry | 1                         | DIFFERENT
          registry | 1            | registry | 1                         | ALIKE
          registry | 1            | registry | 2                         | DIFFERENT
          proto    | int64 v = 1; int64 a = 2; | proto | int64 v = 1; int64 b = 2;  | ALIKE
          proto    | int64 v = 1; int64 a = 2; | proto | int64 v = 1; string b = 2; | DIFFERENT
          proto    | int64 v = 1; | proto    | int64 v = 1; int64 w = 2; | ALIKE
          proto    | int64 v = 1; | proto    | int64 v = 2;              | DIFFERENT
          proto    | int64 v = 1; | proto    | sint64 v = 1;             | DIFFERENT
          proto2   | optional int32 a = 2 [default=1]; | proto2 | optional int32 b = 2 [default=1]; | ALIKE
          proto2   | optional int32 a = 2 [default=1]; | proto2 | optional int32 a = 2 [default=2]; | DIFFERENT
          proto2   | optional int32 a = 2; | proto2 | optional int32 a = 2 [default=0]; | DIFFERENT
          proto2   | enum K { A = 1; } optional K k = 2; | proto2 | enum K { option allow_alias = true; A = 1; B = 1; } optional K k = 2; | ALIKE
          proto2   | enum K { A = 1; } optional K k = 2; | proto2 | enum K { option allow_alias = true; B = 1; A = 1; } optional K k = 2; | DIFFERENT
          """)
  void onlyAVersionThatFindsTheSameEventsReadsAlike(
      String was, String wasDetail, String now, String nowDetail, ReadingChange expected) {
    Job written = of(was, wasDetail);

    assertThat(ReadingChange.of(written, written.queries().get(0), of(now, nowDetail)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "g|r, g|r, ALIKE",
    "g|r, r|g, DIFFERENT",
    "g, r, DIFFERENT",
    "g|r, g:r, DIFFERENT",
    "g|r, , DIFFERENT",
    ", g|r, DIFFERENT",
    ", , ALIKE"
  })
  void aKeyInAnotherLayoutIsReadDifferently(String was, String now, ReadingChange expected) {
    Job written = keyed(was);

    assertThat(ReadingChange.of(written, written.queries().get(0), keyed(now))).isEqualTo(expected);
  }

  private static Job keyed(String key) {
    return JobFile.parse(
        """
        topic: t
        %s
        fields: {g: {type: text}, r: {type: text}}
        queries: {q: {sql: "SELECT g, r, COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), g, r"}}
        """
            .formatted(key == null ? "" : "key: '%s'".formatted(key)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          json | {"v":1}           | true
          b[]  | {"v":1,"b":[1,2]} | true
          b[]  | {"v":1,"b":[]}    | false
          a[]  | {"v":1}           | false
          """)
  void aRecordThatHadEventsWhenItCameIsNoEmptyList(String held, String record, boolean isInvalid) {
    ItemSplitter splitter = Decoders.of(of("a[]", "9"), of(held, "9")).splitter();
    byte[] bytes = Arrays.copyOf(record.getBytes(UTF_8), record.length() + Decoder.PADDING);

    assertThat(splitter.split(bytes, 0, record.length())).isEqualTo(isInvalid ? 1 : 0);
    assertThat(splitter.noteOf(0) instanceof ItemSplitter.Refused).isEqualTo(isInvalid);
  }
}

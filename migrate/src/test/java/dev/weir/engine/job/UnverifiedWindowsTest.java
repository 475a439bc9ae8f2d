package dev.weir.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.InvalidNearby;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.merge.Result;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.engine.job.UnverifiedWindows.Span;
import dev.weir.engine.merge.ResultParts;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnverifiedWindowsTest {
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final String FILE =
      """
      topic: t
      %s
      fields:
        g: {type: text}
        a: {type: timestamp}
        b: {type: timestamp, zone: Europe/Berlin}
        maybe: {type: text, path: ext.maybe, optional: true}
        surely: {type: text, path: ext.surely}
      tables:
        owners: {topic: owners, columns: {id: {type: text}, name: {type: text}}}
        fixed: {columns: {id: {type: text}}, rows: [[x]]}
      queries:
        p: {sql: "SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}
        q: {sql: "SELECT %s GROUP BY TUMBLE(INTERVAL '100' SECOND)"}
      """;
  private static final String JOIN = "COUNT(*) FROM t JOIN owners ON g = owners.id";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          4 | COUNT(*) FROM t |
          4 | COUNT(*) FROM t JOIN owners ON g = owners.id | WRONG_ROW
          5 | COUNT(*) FROM t JOIN owners ON g = owners.id | UNSENT_COLUMN
          6 | COUNT(*) FROM t JOIN owners ON g = owners.id |
          5 | COUNT(*) FROM t |
          5 | COUNT(*) FROM t WHERE maybe = 'x' | JSON_IN_TEXT
          5 | COUNT(*) FROM t WHERE surely = 'x' |
          6 | COUNT(*) FROM t WHERE maybe = 'x' |
          4 | SUM(TIMESTAMPDIFF(MILLISECOND, a, a)) FROM t | SUBSECOND_DIFFERENCE
          5 | COUNT(*) FROM t ANTI JOIN fixed ON g = fixed.id | ALIAS_BEFORE_JOIN
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-dd hh:mm') > a | PATTERN_WITH_GAPS
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'YYYY-MM-dd') > a | PATTERN_WITH_GAPS
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'dd/MM/yyyy hh:mm a') > a | CASE_OF_TIME
          6 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'dd-MMM-yyyy') > a | CASE_OF_TIME
          6 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-dd ''at'' HH:mm') > a |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-dd''T''HH:mm:ss.SSS') > a |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-dd''T''HH:mm:ssXXX') > a |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'dd/MM/yyyy:HH:mm:ss Z') > a |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM') > a |
          5 | COUNT(*) FROM t WHERE DATE_FORMAT(TO_TIMESTAMP(g), 'HH') = '07' |
          5 | COUNT(*) FROM t WHERE DATE_FORMAT(TO_TIMESTAMP_LTZ(CAST(g AS BIGINT), 3), 'hh') = '07' |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-ddXXX') > a | PATTERN_WITH_GAPS
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(SUBSTRING(g, 1, 8), 'yyyy-DDD') > a |
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'yyyy-MM-dd HH:MM') > a | FAULTY_PATTERN
          5 | COUNT(*) FROM t WHERE TO_TIMESTAMP(g, 'y-M-d h:m') > a | PATTERN_WITH_GAPS
          """)
  void onlyAQueryThatWasExposedToAMistakeIsUnverified(int format, String sql, Misreading cause) {
    UnverifiedWindows unverified = upgraded("", sql, format, 0, 50_000).unverified();

    assertThat(unverified.in("q", 0, 1))
        .map(Span::cause)
        .isEqualTo(Stream.ofNullable(cause).toList());
    assertThat(unverified.in("p", 0, 1)).isEmpty();
    assertThat(unverified.in("q", 50_000, JobHistory.OPEN_END)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"protobuf, 4, true", "protobuf, 5, true", "avro, 5, true", "avro, 6, false"})
  void soIsOneThatReadARegistrysSchemas(String encoding, int format, boolean isUnverified) {
    String settings = "format: %s\nregistry: http://localhost:1".formatted(encoding);

    assertThat(upgraded(settings, JOIN, format, 0, 50_000).unverified().anyIn("p", 1, 0, 1))
        .isEqualTo(isUnverified);
  }

  @ParameterizedTest
  @CsvSource({"true, 6, true", "false, 6, false", "true, 7, false"})
  void soIsOneThatDroppedCopiesOfProtobufEvents(
      boolean isProtobuf, int format, boolean isUnverified) {
    String file =
        """
        topic: t
        %s
        fields: {id: {type: integer}}
        queries:
          all: {sql: "SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)"}
          once:
            unique: {field: id, within: 1m}
            sql: SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)
        """;
    String encoding =
        isProtobuf
            ? "format: protobuf\nschema: 'syntax = \"proto3\"; message E { int64 id = 1; }'"
            : "";
    var unverified =
        JobHistory.of(List.of(manifest(file.formatted(encoding), format, 0))).unverified();

    assertThat(unverified.anyIn("once", 1, 0, 1)).isEqualTo(isUnverified);
    assertThat(unverified.anyIn("all", 1, 0, 1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void soIsOneWhoseCutsStatedNoDoubt(int format, boolean isUnverified) {
    String file =
        "topic: t\nfields: {g: {type: text}}\nqueries: {p: {sql: \"SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)\"}}";
    JobManifest old = manifest(file, format, 0).withArrival(new JobManifest.Arrival(false));

    assertThat(JobHistory.of(old, old.job()).unverified().anyIn("p", 1, 0, 1))
        .isEqualTo(isUnverified);
  }

  @Test
  void aLocalTimeIsUnverifiedOnlyAroundTheHourThatOccursTwice() {
    long changeMs = Instant.parse("2025-10-26T01:00:00Z").toEpochMilli();
    long dayMs = 86_400_000;
    UnverifiedWindows unverified =
        upgraded("", "COUNT(*) FROM t WHERE b > a", 5, changeMs - 300 * dayMs, changeMs + 9 * dayMs)
            .unverified();

    assertThat(unverified.anyIn("q", 1, changeMs, changeMs + 1)).isTrue();
    assertThat(unverified.anyIn("q", 1, 0, changeMs - dayMs)).isFalse();
    assertThat(unverified.anyIn("q", 1, changeMs + dayMs, JobHistory.OPEN_END)).isFalse();
  }

  @Test
  void aWindowWithPanesFromBeforeTheUpgradeHasNoBoundUnlessItIsAccepted() {
    JobHistory history = upgraded("", JOIN, 4, 0, 50_000);

    assertFlagged(history, 0, true);
    assertFlagged(history, 100_000, false);
    assertFlagged(accepting(history, "p", 0, 1), 0, true);
    assertFlagged(accepting(history, "q", 0, 1), 0, false);
  }

  @Test
  void aRangeIsAcceptedOnlyOnceAcceptancesCoverAllOfIt() {
    JobHistory history =
        accepting(accepting(upgraded("", JOIN, 4, 0, 50_000), "q", 0, 10), "q", 20, 30);

    assertThat(history.unverified().in("q", 0, 30)).isNotEmpty();
    assertThat(accepting(history, "q", 10, 20).unverified().in("q", 0, 30)).isEmpty();
  }

  private static JobHistory accepting(JobHistory history, String query, long fromMs, long toMs) {
    var acceptance = new UnverifiedWindows.Acceptance(JobManifest.FORMAT, query, fromMs, toMs);
    return history.plus(acceptance.toRecord(TOPICS).value(), TOPICS);
  }

  private static JobManifest manifest(String file, int format, long firstMs) {
    Map<String, Object> json =
        Map.of("job_file", file, "first_window", firstMs, "shards", 1, "format", format);
    return JobManifest.parse(JsonRecords.write(json)).orElseThrow();
  }

  private static JobHistory upgraded(
      String settings, String sql, int format, long firstMs, long endMs) {
    JobManifest old = manifest(FILE.formatted(settings, sql), format, firstMs);
    String file = FILE.formatted(settings, "COUNT(*) FROM t");
    return JobHistory.of(old, old.job())
        .plus(JsonRecords.write(old.next(file, endMs, JobManifest.FORMAT, false)), TOPICS);
  }

  private static void assertFlagged(JobHistory history, long startMs, boolean isMisread) {
    ComposedQuery composition =
        history.job(history.first()).queries().get(1).composition().orElseThrow();
    var answer = new Result.Answer(composition.stated(), List.of(), Map.of(), Set.of());
    var result = new Result(startMs, 0, 0, 0, 0, OptionalLong.of(0), 0, 0, List.of(answer));
    var window =
        new ComposedWindow(
            composition,
            startMs + 100_000,
            result,
            new BitSet(),
            Map.of(),
            0,
            0,
            0,
            Optional.empty(),
            Map.of(),
            UnusedByGroup.NONE,
            InvalidNearby.NONE,
            new RecordLimits(1, 1, List.of()),
            Optional.empty());

    byte[] record =
        ResultParts.composed(
                history.jobFor(window, history.composerOf(window, window.closeMs())), window, false)
            .window();

    assertThat(new String(record, UTF_8).contains("\"misread\"")).isEqualTo(isMisread);
  }
}

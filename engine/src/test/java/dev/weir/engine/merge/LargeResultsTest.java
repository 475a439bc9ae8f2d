package dev.weir.engine.merge;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each window has one event for each of many names. */
class LargeResultsTest {

  private static final long WINDOW_MS = 1_800_000_000_000L;
  private static final String MEASURES =
      IntStream.rangeClosed(1, 8)
          .mapToObj(n -> "SUM(cost) / %d.0 AS m%d".formatted(n + 1, n))
          .collect(joining(", "));

  private Job job;

  @Test
  void theResultOfAJobWithManyQueriesFitsTheHeapThatItsRoomStandsFor() {
    int room = 2000;
    Result result = merger(16, "name", room, 3000).draft(WINDOW_MS).result();

    assertThat(
            ResultJson.records(job, 1, result, Collections.nCopies(16, false)).stream()
                .mapToLong(record -> record.length)
                .sum())
        .isLessThan((long) room * WindowRoom.BYTES_PER_UNIT);
    assertThat(result.answers()).allMatch(answer -> !answer.reasons().isEmpty());
  }

  @Test
  void queriesWithFewGroupsTakeNoRoomFromOneWithMany() {
    Result result = merger(16, "region", 2000, 1400).draft(WINDOW_MS).result();

    assertThat(result.answers().get(0).rows()).hasSize(1400);
  }

  @Test
  void aJobWithAFewQueriesHasAllTheRoomOfAJobWithOne() {
    Result result = merger(3, "name", 2000, 1400).draft(WINDOW_MS).result();

    assertThat(result.answers()).allMatch(answer -> answer.rows().size() == 1400);
  }

  @Test
  void aLargeResultThatCannotBeWrittenIsHalvedFromItsThirdFailureOnButNotToNothing() {
    Merger merger = merger(1, "name", 100_000, 24_000);

    List<Integer> rows =
        IntStream.range(0, 6)
            .mapToObj(
                attempt -> {
                  Merger.Draft draft = merger.draft(WINDOW_MS);
                  merger.couldNotWrite(draft);
                  return draft.result().answers().get(0).rows().size();
                })
            .toList();

    assertThat(rows).startsWith(24_000, 24_000, 24_000);
    assertThat(rows.get(3)).isBetween(6000, 12_000);
    assertThat(rows.get(5)).isEqualTo(rows.get(4)).isBetween(3000, 10_000);
    assertThat(merger.draft(WINDOW_MS).decision().room()).isLessThan(12_000);
  }

  /** The first query groups by name. */
  private Merger merger(int queries, String othersGroupBy, int room, int names) {
    StringBuilder file =
        new StringBuilder(
            """
            topic: t
            fields:
              name: {type: text}
              region: {type: text}
              cost: {type: integer, min: 0, max: 9}
            key: name|region
            queries:
            """);
    for (int query = 0; query < queries; query++) {
      String by = query == 0 ? "name" : othersGroupBy;
      file.append(
          "  q%d:\n    sql: SELECT %s, %s FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), %s\n"
              .formatted(query, by, MEASURES, by));
    }
    job = JobFile.parse(file.toString());
    CompiledJob compiled = new CompiledJob(job);
    var settings = new Merger.Settings(0, false, room, 1 << 26);
    Merger merger = new Merger(compiled, settings, PublicationLedger.startingAt(WINDOW_MS), 1, 0);
    merger.accept(partial(compiled, names), 0, WINDOW_MS);
    return merger;
  }

  private Partial partial(CompiledJob compiled, int names) {
    var scanner =
        new BatchScanner(
            new BatchScanner.Setup(compiled, Decoders.of(job), 1, 1, (p, offset, why) -> {}));
    scanner.begin(WINDOW_MS, 2 * names, new LatestSamplePlans(compiled, 1));
    List<String> events =
        IntStream.range(0, names)
            .mapToObj(n -> "n%d|eu {\"name\":\"n%d\",\"region\":\"eu\",\"cost\":1}".formatted(n, n))
            .toList();
    scanner.read(0, new TextBatch(0, events), true);
    var span = new OffsetSpan(0, 0, names, true, true, false);
    return scanner.finish(new Partial.Header(1, 1, WINDOW_MS, List.of(span))).partials().get(0);
  }
}

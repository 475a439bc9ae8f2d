package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.JobVersions;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A query of 10 s windows in event time, with 15 s of lateness, whose job changes after 40 s. */
class RemovedQueryTest {

  private static final long START_MS = 1_800_000_000_000L;
  private static final long CHANGED_MS = START_MS + 40_000;

  private static CompiledJob job(String window) {
    return new CompiledJob(
        JobFile.parse(
            """
            topic: t
            lateness: 15s
            fields:
              name: {type: text}
              ts: {type: timestamp}
            queries:
              q:
                sql: SELECT name, COUNT(*) AS n FROM t GROUP BY %s, name
            """
                .formatted(window)));
  }

  /** The windows that the first version publishes. */
  private static List<ComposedWindow> closedBeforeChangingTo(String window) {
    CompiledJob before = job("TUMBLE(ts, INTERVAL '10' SECOND)");
    CompiledJob after = job(window);
    JobVersions versions =
        timeMs ->
            timeMs < CHANGED_MS
                ? new JobVersions.Version(START_MS - 60_000, CHANGED_MS, before)
                : new JobVersions.Version(CHANGED_MS, Long.MAX_VALUE, after);
    Composer composer = new Composer(versions, 1);
    var none = Map.of("#0", new Result.Unlisted(0, 0));
    var empty = new Result.Answer(before.outputs().get(0).query(), List.of(), none, Set.of());
    List<ComposedWindow> closed = new ArrayList<>();
    while (composer.nextPaneMs() < CHANGED_MS) {
      var pane =
          new Result(composer.nextPaneMs(), 0, 0, 0, 0, OptionalLong.of(0), 0, 0, List.of(empty));
      closed.addAll(composer.add(List.of(PaneResult.of(pane))));
    }
    return closed.stream().filter(each -> each.endMs() > START_MS).toList();
  }

  @Test
  void windowsThatHaveEndedAndNotClosedArePublishedAtTheBoundaryAndFlagged() {
    List<ComposedWindow> closed = closedBeforeChangingTo("TUMBLE(INTERVAL '10' SECOND)");

    assertThat(closed)
        .map(each -> each.endMs() - START_MS)
        .containsExactly(10_000L, 20_000L, 30_000L, 40_000L);
    assertThat(closed)
        .map(each -> each.answer().reasons().contains(Result.Reason.MISSING_INPUT))
        .containsExactly(false, false, true, true);
  }

  @Test
  void theyAreLeftToAComposedQueryOfTheSameName() {
    assertThat(closedBeforeChangingTo("TUMBLE(ts, INTERVAL '20' SECOND)"))
        .map(each -> each.endMs() - START_MS)
        .containsExactly(10_000L, 20_000L);
  }
}

package dev.weir.core.compose;

import static dev.weir.core.compose.CountingJob.FIRST_PANE_MS;
import static dev.weir.core.compose.CountingJob.PANE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Condition;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.Query;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.merge.Result;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingLeadOutsTest {
  private static final WindowSpec WINDOWS = WindowSpec.tumble(PANE_MS);

  private static final int LATE_PANES = 1200;
  private static final long CHANGED_MS = FIRST_PANE_MS + 5 * PANE_MS;

  private final CountingJob other = new CountingJob(WindowSpec.tumble(10 * PANE_MS));
  private final JobVersions.Version before =
      new JobVersions.Version(FIRST_PANE_MS, CHANGED_MS, withLongLateness());
  private final JobVersions.Version after =
      new JobVersions.Version(CHANGED_MS, Long.MAX_VALUE, other.compiled);
  private final FaultyComposerLog.Topics topics = new FaultyComposerLog.Topics(2, 1);

  private static CompiledJob withLongLateness() {
    var slot =
        new EventTimeSlotFormula(
            EventTimeSlotFormula.RECORD_TIME, WINDOWS, LATE_PANES * PANE_MS, PANE_MS);
    Measure count = Measure.of("n", Aggregate.count(Condition.ALWAYS));
    var stated =
        new Query("removed", List.of(0), Condition.ALWAYS, List.of(count), 0.01, 0.95, 2000);
    var composed =
        new ComposedQuery(
            stated,
            WINDOWS,
            Optional.of(slot.rule(1)),
            ComposedQuery.of(stated, WINDOWS).columns(),
            PostAggregateCondition.ALWAYS,
            Optional.empty());
    return new CompiledJob(
        new Job(
            "test",
            "in",
            List.of(Field.text("name"), slot.asField()),
            List.of(0),
            Optional.empty(),
            PANE_MS,
            List.of(composed.paneQuery()),
            0,
            16,
            16,
            true,
            Job.Recounts.ALL,
            Job.Bounds.LEARNED));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 1100, LATE_PANES + 5, LATE_PANES + 6, LATE_PANES + 50})
  void aRemovedQuerysLastWindowsWaitForTheirLateEventsAndHoldUpNoOther(int restartedAt) {
    topics.leadIn =
        paneMs ->
            List.of(
                PaneResult.ofRecount(
                    paneMs < CHANGED_MS ? ofOther(paneMs, Bound.exact(1)) : ofRemoved(paneMs)));
    ComposerReplica replica = newReplica();
    for (int pane = 0; pane < LATE_PANES + 100; pane++) {
      replica = pane == restartedAt ? newReplica() : replica;
      publishPane(FIRST_PANE_MS + pane * PANE_MS);
      for (int step = 0; step < (pane == restartedAt ? 5000 : 10); step++) {
        replica.step(true);
      }
      if (pane == 99) {
        assertThat(recountsOf("q")).hasSize(10);
        assertThat(recountsOf("removed")).isEmpty();
      }
    }

    assertThat(recountsOf("q")).hasSize(LATE_PANES / 10 + 10);
    assertThat(recountsOf("removed"))
        .allMatch(window -> window.unrecountable().isEmpty())
        .map(ComposedWindow::endMs)
        .doesNotHaveDuplicates()
        .endsWith(CHANGED_MS - PANE_MS, CHANGED_MS);
  }

  private List<ComposedWindow> recountsOf(String query) {
    return topics.published.stream()
        .map(FaultyComposerLog.Published::window)
        .filter(window -> window.query().equals(query))
        .toList();
  }

  /** Those of the other query are estimates, and are recounted at once. */
  private void publishPane(long paneMs) {
    topics.nowMs = paneMs + PANE_MS;
    PaneMessage message =
        paneMs < CHANGED_MS
            ? PaneMessage.of(FIRST_PANE_MS, ofRemoved(paneMs))
            : PaneMessage.of(CHANGED_MS, ofOther(paneMs, new Bound(1, 0, 2)));
    topics.feeds.get(0).addAll(message.settledBefore(topics.nowMs).toRecords());
    if (paneMs >= CHANGED_MS) {
      PaneResult exact = PaneResult.ofRecount(ofOther(paneMs, Bound.exact(1)));
      topics.feeds.get(1).addAll(PaneMessage.ofRecount(CHANGED_MS, exact).toRecords());
    }
  }

  private Result ofOther(long paneMs, Bound count) {
    return other.result(paneMs, 0, List.of("a"), count);
  }

  private Result ofRemoved(long paneMs) {
    var none = Map.of("#0", new Result.Unlisted(0, 0));
    var answer =
        new Result.Answer(before.compiled().outputs().get(0).query(), List.of(), none, Set.of());
    return new Result(paneMs, 0, 0, 0, 0, OptionalLong.of(0), 0, 0, List.of(answer));
  }

  private ComposerReplica newReplica() {
    JobVersions versions = timeMs -> timeMs < CHANGED_MS ? before : after;
    var setup =
        new ComposerReplica.Setup(versions, 1, true, 1 << 20, Composer.LEAST_ROOM_BYTES, Lanes.ONE);
    var unheard =
        new ComposerReplica.Observer() {
          @Override
          public void claimed() {}

          @Override
          public void published(List<ComposedWindow> windows, ComposerLedger ledger) {}
        };
    return new ComposerReplica(setup, new FaultyComposerLog(topics), unheard, 1);
  }
}

package dev.weir.core.compose;

import static dev.weir.core.compose.CountingJob.FIRST_PANE_MS;
import static dev.weir.core.compose.CountingJob.PANE_MS;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PendingLeadOutsTest {
  private static final WindowSpec WINDOWS = WindowSpec.tumble(PANE_MS);

  private static CompiledJob withAnHoursLateness() {
    var slot =
        new EventTimeSlotFormula(EventTimeSlotFormula.RECORD_TIME, WINDOWS, 3_600_000, PANE_MS);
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

  @Test
  @ExpectedToFail(
      value = "Known issue: CHANGE-1, a long lateness is given up beside another composed query",
      withExceptions = AssertionError.class)
  void aRemovedQuerysLastWindowsWaitForTheirLateEvents() {
    long changedMs = FIRST_PANE_MS + PANE_MS;
    var before = new JobVersions.Version(FIRST_PANE_MS, changedMs, withAnHoursLateness());
    var after =
        new JobVersions.Version(changedMs, Long.MAX_VALUE, new CountingJob(WINDOWS).compiled);
    JobVersions versions = timeMs -> timeMs < changedMs ? before : after;
    Composer composer = Composer.ofRecounts(versions, 1, Composer.LEAST_ROOM_BYTES);
    var pending =
        new PendingLeadOuts(
            composer.add(List.of(PaneResult.lost(FIRST_PANE_MS, 0))), composer.takeLeadOuts());
    var topics = new FaultyComposerLog.Topics(2, 1);
    topics.nowMs = changedMs + PANE_MS;
    topics.leadIn = paneMs -> List.of(PaneResult.lost(paneMs, 0));

    pending.advance(new FaultyComposerLog(topics), versions);

    assertThat(pending.isDone()).isFalse();
  }
}

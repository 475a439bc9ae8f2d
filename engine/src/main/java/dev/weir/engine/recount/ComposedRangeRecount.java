package dev.weir.engine.recount;

import dev.weir.core.compose.ComposedWindowBill;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.SetupException;
import dev.weir.core.recount.ExactTotals;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.KafkaSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Recounts the windows of a composed query that start in a range of time. */
public final class ComposedRangeRecount {

  /** It waits this long for the last window to close, and otherwise says when it will. */
  private static final long PATIENCE_MS = 120_000;

  private final JobHistory history;
  private final Job job;
  private final Query query;
  private final ComposedWindowBill windows;

  /** For the windows that start in [fromMs, toMs), as a query of this job defines them. */
  public ComposedRangeRecount(JobHistory history, Job job, Query query, long fromMs, long toMs) {
    this.history = history;
    this.job = job;
    this.query = query;
    windows = new ComposedWindowBill(query.composition().orElseThrow(), fromMs, toMs);
    if (windows.isEmpty()) {
      throw new SetupException("No window starts between --from and --to. Give a longer range.");
    }
  }

  /**
   * Reads the log, each pane under the version of the job that held in it.
   *
   * @throws SetupException if it cannot be sure that the totals are complete
   */
  public ExactTotals recount(KafkaSettings kafka) {
    long fromMs = history.jobAt(windows.openMs()).windowOf(windows.openMs());
    List<TimeRangeRecount> parts = new ArrayList<>();
    for (long atMs = fromMs; atMs < windows.closeMs(); atMs = history.endMs(history.at(atMs))) {
      JobManifest version = history.at(atMs);
      ComposedQuery same = sameQueryIn(version);
      long untilMs = Math.min(windows.closeMs(), history.endMs(version));
      parts.add(
          new TimeRangeRecount(kafka, history, same.stated(), atMs, untilMs)
              .ofWindows(windows.classifier(same), PATIENCE_MS));
    }
    return parts.stream().map(TimeRangeRecount::run).reduce(ExactTotals::absorb).orElseThrow();
  }

  private ComposedQuery sameQueryIn(JobManifest version) {
    Job then = history.job(version);
    return then.queries().stream()
        .filter(each -> each.name().equals(query.name()) && each.composition().isPresent())
        .filter(each -> QueryMeaning.ofPanes(then, each).equals(QueryMeaning.ofPanes(job, query)))
        .map(each -> each.composition().orElseThrow())
        .findAny()
        .orElseThrow(() -> drawsOnAnotherQuery(version));
  }

  private SetupException drawsOnAnotherQuery(JobManifest version) {
    ComposedQuery composed = query.composition().orElseThrow();
    boolean isEarlier = version.firstWindowMs() <= windows.openMs();
    long changedMs = isEarlier ? history.endMs(version) : version.firstWindowMs();
    long earlinessMs = composed.eventTime().map(EventTime::earlinessMs).orElse(0L);
    long lastStartMs = changedMs - composed.closeMs(composed.windows().sizeMs());
    return new SetupException(
        ("The query '%s' was added, changed or removed at %s, and some of these windows take events"
                + " from the other side of that time. Leave them out with %s.")
            .formatted(
                query.name(),
                Instant.ofEpochMilli(changedMs),
                isEarlier
                    ? "--from " + Instant.ofEpochMilli(changedMs + earlinessMs)
                    : "--to " + Instant.ofEpochMilli(lastStartMs + 1000)));
  }

  public List<ComposedWindowBill.Period> periods(ExactTotals totals) {
    return windows.periods(job, totals);
  }
}

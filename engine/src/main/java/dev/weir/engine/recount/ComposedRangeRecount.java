package dev.weir.engine.recount;

import dev.weir.core.compose.ExactComposedWindows;
import dev.weir.core.job.ComposedQuery;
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
  private final ExactComposedWindows windows;

  /** For the windows that start in [fromMs, toMs), as a query of this job defines them. */
  public ComposedRangeRecount(JobHistory history, Job job, Query query, long fromMs, long toMs) {
    this.history = history;
    this.job = job;
    this.query = query;
    windows = new ExactComposedWindows(query.composition().orElseThrow(), fromMs, toMs);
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
        .orElseThrow(
            () ->
                new SetupException(
                    ("The query '%s' was not the same in the version of the job that began at %s,"
                            + " and these windows draw on that. Recount each side by itself.")
                        .formatted(query.name(), Instant.ofEpochMilli(version.firstWindowMs()))));
  }

  public List<ExactComposedWindows.Period> periods(ExactTotals totals) {
    return windows.periods(job, totals);
  }
}

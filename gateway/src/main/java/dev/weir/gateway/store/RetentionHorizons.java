package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;

/** How far back a gateway keeps things. */
final class RetentionHorizons {

  private static final long HOUR_MS = 3_600_000;

  /** Enough for "today" on the day when the clocks go back. */
  private static final long DAY_MS = 25 * HOUR_MS + QuarterHourSums.LENGTH_MS;

  private RetentionHorizons() {}

  /**
   * For one query's rows: enough for "the last hour" and "the last 360 windows", with some to
   * spare. A new gateway reads every query's results this far back, so long windows that are
   * composed of short panes get a day, or their last two.
   */
  static long ofRowsMs(Job job, Query query) {
    ResultSchedule schedule = ResultSchedule.of(job, query);
    long usualMs = Math.max(HOUR_MS, 360 * schedule.slideMs()) + 6 * schedule.slideMs();
    return query.composition().isEmpty()
        ? usualMs
        : Math.max(Math.min(usualMs, DAY_MS), 2 * schedule.slideMs());
  }

  /** For the rows of any query. */
  static long ofRowsMs(Job job) {
    return job.queries().stream().mapToLong(query -> ofRowsMs(job, query)).max().orElseThrow();
  }

  static long ofTotalsMs(Job job) {
    return Math.max(DAY_MS, ofRowsMs(job));
  }
}

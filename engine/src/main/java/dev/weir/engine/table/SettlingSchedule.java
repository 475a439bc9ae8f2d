package dev.weir.engine.table;

import dev.weir.core.job.Job;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.query.table.FollowedTable;
import java.util.List;

/**
 * When the rows of panes are settled. That is nearly a pane before each begins, so that a change is
 * seen by the second pane after its own, and a fault has that long to pass before a reader waits.
 *
 * @param paneLengthsMs of the versions of the job that need the table
 */
public record SettlingSchedule(List<Long> paneLengthsMs) {

  /** However long panes are, a step settles more of them this often. */
  static final long LONGEST_STEP_MS = 10_000;

  private static final long LEAST_LEAD_MS = 900;
  private static final long MOST_LEAD_MS = 20_000;

  /**
   * How long before a change of job its nodes must know of it. Until then they may settle rows
   * further ahead than the next job's panes allow.
   */
  public static long noticeMs(Job running, Job next) {
    long leadMs = new SettlingSchedule(List.of(running.windowLengthMs())).leadMs();
    boolean shortens = new SettlingSchedule(List.of(next.windowLengthMs())).leadMs() < leadMs;
    return shortens && !FollowedTable.of(running).isEmpty() && !FollowedTable.of(next).isEmpty()
        ? leadMs
        : 0;
  }

  long leadMs() {
    long shortestMs = paneLengthsMs.stream().min(Long::compare).orElseThrow();
    return Math.max(LEAST_LEAD_MS, Math.min(MOST_LEAD_MS, shortestMs * 9 / 10));
  }

  /** The earliest time that no pane's start parts from a given one. Changes from both are alike. */
  long earliestLike(long timeMs) {
    long earliestMs = Long.MIN_VALUE;
    for (long lengthMs : paneLengthsMs) {
      earliestMs = Math.max(earliestMs, WindowArithmetic.floor(timeMs - 1, lengthMs) + 1);
    }
    return earliestMs;
  }

  /** The first time after one at which a pane starts, or a step is due in any case. */
  long nextAfter(long settledMs) {
    return paneLengthsMs.stream()
        .mapToLong(lengthMs -> WindowArithmetic.floor(settledMs, lengthMs) + lengthMs)
        .reduce(settledMs + LONGEST_STEP_MS, Math::min);
  }
}

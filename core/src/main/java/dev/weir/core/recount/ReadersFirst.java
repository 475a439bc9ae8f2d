package dev.weir.core.recount;

import dev.weir.core.job.DeadlineSchedule;

/**
 * Says when recounts must leave a node's spare CPU unused, though its readers shed nothing. A busy
 * reader that gains nothing by sampling has only that CPU to catch up with, or to help another. If
 * it skips instead, there is one more window to recount. One thread at a time uses an instance.
 */
public final class ReadersFirst {

  /** Between what the large load takes of its readers when calm, and in a burst. */
  private static final double BUSY_SHARE = 0.45;

  private final BurstTracker need = new BurstTracker();

  /**
   * Takes a look at the node.
   *
   * @param leastShare the share of its CPU that its readers need, however few events they decode
   * @param isHelpUnderWay whether any reader of the cluster has a task, or this one wants a helper
   */
  public void observe(double leastShare, boolean isHelpUnderWay, long nowMs) {
    need.observe(leastShare > BUSY_SHARE || isHelpUnderWay, nowMs);
  }

  /** A need that lasts may never end, so then recounts wait only around each close. */
  public boolean holdsAt(DeadlineSchedule schedule, long nowMs) {
    long marginMs = Math.min(schedule.deadlineMs(), schedule.windowLengthMs() / 5);
    boolean isNearClose = Math.floorMod(nowMs + marginMs, schedule.windowLengthMs()) < 2 * marginMs;
    return need.isInBurst(nowMs) && (isNearClose || !need.isLasting(nowMs));
  }
}

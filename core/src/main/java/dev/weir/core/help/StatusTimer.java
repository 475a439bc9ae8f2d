package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;

/**
 * Says when a node reports its {@link ReaderStatus}: in every round while a window may need a
 * rescue or the node is {@linkplain HeldTasks#reportsEveryRound busy}, and otherwise once a second.
 * It also reports as soon as a partial is saved, so that a rescue adjoins the last one. One thread
 * owns an instance.
 */
public final class StatusTimer {

  /** A slow acknowledgement must not delay the next report, or the node would look dead. */
  public static final int MOST_UNSAVED = 10;

  static final long PERIOD_MS = 1000;

  /** Readers save their partials just after each whole second. */
  private static final long PHASE_MS = 300;

  private static final int MOST_IN_A_ROUND = 5;

  private final HelpSchedule times;
  private long reportedMs;
  private boolean hasPromisedNextRound;

  public StatusTimer(HelpSchedule times) {
    this.times = times;
  }

  /**
   * When the next report is due.
   *
   * @param settledBeforeMs every shard has published the windows that start before this
   * @param hasNews as {@link HeldTasks#hasNews}
   */
  public long nextMs(long nowMs, long settledBeforeMs, boolean everyRound, boolean hasNews) {
    long lastMs = Math.min(reportedMs, nowMs);
    if (hasNews) {
      return lastMs + Math.max(1, times.roundMs() / MOST_IN_A_ROUND);
    }
    long window = Math.max(times.window(nowMs), settledBeforeMs);
    long nextRoundMs = lastMs - lastMs % times.roundMs() + times.roundMs();
    long nextPeriodMs = lastMs - Math.floorMod(lastMs - PHASE_MS, PERIOD_MS) + PERIOD_MS;
    return everyRound || hasPromisedNextRound
        ? nextRoundMs
        : Math.min(nextPeriodMs, Math.max(nextRoundMs, times.watchFromMs(window)));
  }

  public void reported(long nowMs) {
    reportedMs = nowMs;
  }

  /**
   * Notes a report that is sent. If it says that one comes in every round, then so must the one
   * that takes that back, or planners would take the node for dead.
   */
  public void sends(ReaderStatus status) {
    hasPromisedNextRound = status.work().reportsEveryRound();
  }
}

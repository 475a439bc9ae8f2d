package dev.weir.core.failover;

/**
 * Keeps a merger that lacks the CPU for its partials from falling ever further behind them.
 *
 * <p>One that is behind after a stall or an outage adds them all, for as long as it gains on them.
 * But if it was over a window behind at several results in a row, and gained nothing, it leaves out
 * each partial that has waited for half a window. Those offsets are unread, and are flagged like
 * any others. Only time decides, never a partial's sums. See
 * journal/experiments/reading/mergers-under-overload.md.
 */
final class MergerOverload {
  private static final int RESULTS_WITHOUT_GAIN = 2;

  /** It has enough CPU again after so many results for which it left nothing out. */
  private static final int RESULTS_TO_RECOVER = 3;

  private final long windowLengthMs;
  private long leastLagMs = Long.MAX_VALUE;
  private int resultsWithoutGain;
  private int resultsUntilRecovered;
  private long lastWaitedMs;
  private long lastAskedMs;

  MergerOverload(long windowLengthMs) {
    this.windowLengthMs = windowLengthMs;
  }

  /** Takes how far the merger was behind its partials when a long window was published. */
  void published(long lagMs) {
    resultsUntilRecovered = Math.max(0, resultsUntilRecovered - 1);
    if (lagMs <= windowLengthMs) {
      leastLagMs = Long.MAX_VALUE;
    } else if (lagMs < leastLagMs) {
      leastLagMs = lagMs;
      resultsWithoutGain = 0;
    } else if (++resultsWithoutGain >= RESULTS_WITHOUT_GAIN) {
      resultsUntilRecovered = RESULTS_TO_RECOVER;
    }
  }

  /**
   * Whether it has spent most of the time since the last call in waiting for partials. They are
   * then old because Kafka is slow, and leaving some out would gain nothing.
   *
   * @param waitedMs how long it has waited in all
   */
  boolean wasIdle(long waitedMs, long nowMs) {
    boolean wasIdle = 2 * (waitedMs - lastWaitedMs) > Math.abs(nowMs - lastAskedMs);
    lastWaitedMs = waitedMs;
    lastAskedMs = nowMs;
    return wasIdle;
  }

  boolean isOverloaded() {
    return resultsUntilRecovered > 0;
  }

  /** Time that was lost to Kafka says nothing of its CPU. */
  void wasCutOff() {
    leastLagMs = Long.MAX_VALUE;
    resultsUntilRecovered = 0;
  }

  /** Whether to leave out a partial that has waited so long. A yes is taken to be acted on. */
  boolean leavesOut(long waitedMs) {
    boolean leavesOut = isOverloaded() && waitedMs > windowLengthMs / 2;
    if (leavesOut) {
      resultsUntilRecovered = RESULTS_TO_RECOVER;
    }
    return leavesOut;
  }
}

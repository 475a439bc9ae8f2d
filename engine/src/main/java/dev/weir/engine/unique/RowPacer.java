package dev.weir.engine.unique;

import java.util.function.LongSupplier;

/**
 * Lets a write's rows go in slices, each after the last is acknowledged, so that the write can be
 * aborted by a given time however slow the link is. A producer's queue would take them all at once,
 * and the open transaction would hide live results until it had drained.
 */
final class RowPacer {
  /** About 130 kB, which cross a link of 500 kbit/s in 2 s. */
  static final int FIRST_ROWS = 2048;

  private static final int GROWTH = 4;

  /** The share of the time left that a slice may be expected to take. */
  private static final double MOST_SHARE = 0.8;

  private final LongSupplier clock;
  private final long untilMs;
  private final Runnable awaitSent;

  // Of the slice in hand.
  private long beganMs;
  private long mostRows = FIRST_ROWS;
  private long rows;

  private boolean isCutShort;

  RowPacer(LongSupplier clock, long untilMs, Runnable awaitSent) {
    this.clock = clock;
    this.untilMs = untilMs;
    this.awaitSent = awaitSent;
    beganMs = clock.getAsLong();
  }

  /** Whether so many more rows, at most {@link #FIRST_ROWS}, may be sent. It may wait first. */
  boolean admits(int more) {
    if (!isCutShort && rows + more > mostRows) {
      awaitSent.run();
      long nowMs = clock.getAsLong();
      double inTime = MOST_SHARE * (untilMs - nowMs) * rows / Math.max(1, nowMs - beganMs);
      mostRows = (long) Math.min((double) (GROWTH * mostRows), inTime);
      isCutShort = more > mostRows;
      beganMs = nowMs;
      rows = 0;
    }
    rows += more;
    return !isCutShort;
  }

  /** If so, all that it admitted has been answered, and the write must be aborted. */
  boolean isCutShort() {
    return isCutShort;
  }
}

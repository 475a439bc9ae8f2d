package dev.weir.core.recount;

/** How long a node has been shedding, as far as its recounts care. One thread at a time. */
public final class BurstTracker {

  /** A burst counts as over only after this long without shedding. */
  public static final long CALM_MS = 2000;

  /** The reference load's burst, and time to catch up after it. */
  private static final long USUAL_BURST_MS = 75_000;

  /** A burst that has lasted this long may never end, so recounts stop waiting for it to. */
  private static final long LONGEST_BURST_MS = 180_000;

  /** A window that has a useful upper bound can wait longer for the burst to end. */
  private static final long LONGEST_BURST_FOR_SAMPLED_MS = 300_000;

  /** What such a node still spends on recounts. */
  private static final double RESERVED_SHARE = 0.05;

  private long shedMs = Long.MIN_VALUE / 2;
  private long beganMs = Long.MAX_VALUE;

  /** Takes a look at the node. Only a look can end a burst, however long ago the last was. */
  public void observe(boolean isShedding, long nowMs) {
    shedMs = isShedding ? nowMs : shedMs;
    beganMs = isInBurst(nowMs) ? Math.min(beganMs, nowMs) : Long.MAX_VALUE;
  }

  public boolean isInBurst(long nowMs) {
    return nowMs - shedMs < CALM_MS;
  }

  public boolean isLongerThanUsual(long nowMs) {
    return isInBurst(nowMs) && nowMs - beganMs >= USUAL_BURST_MS;
  }

  public boolean isLasting(long nowMs) {
    return isInBurst(nowMs) && nowMs - beganMs >= LONGEST_BURST_MS;
  }

  /** The share of its CPU that a node in a burst gives to a window's recount. */
  public double reservedShare(boolean isOpenWindow, long nowMs) {
    boolean isDue = isOpenWindow || nowMs - beganMs >= LONGEST_BURST_FOR_SAMPLED_MS;
    return isDue && isLasting(nowMs) ? RESERVED_SHARE : 0;
  }
}

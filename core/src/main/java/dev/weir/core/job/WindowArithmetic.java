package dev.weir.core.job;

/** Rounds times to the boundaries of tumbling windows, which are aligned to the epoch. */
public final class WindowArithmetic {

  private WindowArithmetic() {}

  /** The last boundary at or before a time, which is the start of the window that holds it. */
  public static long floor(long timeMs, long lengthMs) {
    return timeMs - Math.floorMod(timeMs, lengthMs);
  }

  /** The first boundary at or after a time. */
  public static long ceiling(long timeMs, long lengthMs) {
    return -floor(-timeMs, lengthMs);
  }

  /** The first boundary after a time, which is the end of the window that holds it. */
  public static long next(long timeMs, long lengthMs) {
    return floor(timeMs, lengthMs) + lengthMs;
  }
}

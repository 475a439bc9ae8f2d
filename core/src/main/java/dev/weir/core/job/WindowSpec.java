package dev.weir.core.job;

/**
 * The windows of a query, as Flink's {@code TUMBLE}, {@code HOP} and {@code CUMULATE} define them.
 * No two have the same end, so a window is named by its end. Time is cut into equal <i>slices</i>,
 * of which every window holds a whole number.
 *
 * @param sizeMs a window's length; for {@code CUMULATE}, that of the longest
 * @param slideMs the time from one window's end to the next
 * @param offsetMs how long after the epoch some window starts
 */
public record WindowSpec(Kind kind, long sizeMs, long slideMs, long offsetMs) {

  /**
   * Each slice of a hopping window is kept apart, and is added up again at every slide. A slice is
   * as long as the greatest common divisor of the size and the slide. A window's slices share a
   * fixed amount of memory, so with more of them, each has room for fewer groups.
   */
  public static final int MOST_SLICES_IN_A_HOP = 1440;

  /**
   * Stands for the one window of a query over a past range that names none. It is longer than any
   * that SQL can state.
   */
  public static final WindowSpec WHOLE_RANGE = tumble(1001 * 86_400_000L);

  /** The window functions. */
  public enum Kind {
    TUMBLE,
    HOP,
    CUMULATE
  }

  /** Throws an {@link IllegalArgumentException} whose message is fit for the query's author. */
  public WindowSpec {
    if (sizeMs <= 0 || slideMs <= 0 || slideMs > sizeMs) {
      throw new IllegalArgumentException("a window must be at least as long as its slide or step");
    }
    if (kind == Kind.CUMULATE && sizeMs % slideMs != 0) {
      throw new IllegalArgumentException("CUMULATE's size must be a whole number of its steps");
    }
    if (kind == Kind.HOP && sizeMs / gcd(sizeMs, slideMs) > MOST_SLICES_IN_A_HOP) {
      throw new IllegalArgumentException(
          ("HOP keeps every slide of a window in memory, so a window may have at most %d of them;"
                  + " use a longer slide that divides the size")
              .formatted(MOST_SLICES_IN_A_HOP));
    }
  }

  public static WindowSpec tumble(long sizeMs) {
    return new WindowSpec(Kind.TUMBLE, sizeMs, sizeMs, 0);
  }

  public static WindowSpec hop(long slideMs, long sizeMs) {
    return new WindowSpec(Kind.HOP, sizeMs, slideMs, 0);
  }

  public static WindowSpec cumulate(long stepMs, long sizeMs) {
    return new WindowSpec(Kind.CUMULATE, sizeMs, stepMs, 0);
  }

  public long sliceMs() {
    return gcd(sizeMs, slideMs);
  }

  /** The start of the slice that holds a time. */
  public long sliceOf(long timeMs) {
    return floor(timeMs, sliceMs());
  }

  /** The first end that is later than a time, and so that of the first window to hold it. */
  public long endAfter(long timeMs) {
    return floor(timeMs - sizeMs, slideMs) + sizeMs + slideMs;
  }

  public long endAtOrBefore(long timeMs) {
    return endAfter(timeMs) - slideMs;
  }

  /** The end of the last window that holds a time. */
  public long lastEndHolding(long timeMs) {
    return floor(timeMs, kind == Kind.CUMULATE ? sizeMs : slideMs) + sizeMs;
  }

  /** The start of the window that has this end. */
  public long startOf(long endMs) {
    return kind == Kind.CUMULATE ? floor(endMs - 1, sizeMs) : endMs - sizeMs;
  }

  /** The end of the first window that starts at or after a time. */
  public long firstEndStartingFrom(long timeMs) {
    return kind == Kind.CUMULATE
        ? floor(timeMs - 1, sizeMs) + sizeMs + slideMs
        : endAfter(timeMs + sizeMs - 1);
  }

  /** Whether every slice is a whole number of panes of a length. */
  public boolean fitsPanesOf(long paneMs) {
    return sliceMs() % paneMs == 0 && offsetMs % paneMs == 0;
  }

  public boolean isStart(long timeMs) {
    return floor(timeMs, kind == Kind.CUMULATE ? sizeMs : slideMs) == timeMs;
  }

  public boolean isEnd(long timeMs) {
    return endAfter(timeMs - 1) == timeMs;
  }

  private long floor(long timeMs, long unitMs) {
    return WindowArithmetic.floor(timeMs - offsetMs, unitMs) + offsetMs;
  }

  static long gcd(long one, long other) {
    return other == 0 ? Math.abs(one) : gcd(other, one % other);
  }
}

package dev.weir.core.recount;

/** How a valid event's own time stands to a bill. */
public enum EventTiming {
  /** It counts in all of its windows that the bill has. */
  COUNTED,
  /** It neither belongs to the bill's range nor came late or wild during it. */
  ELSEWHERE,
  /** It belongs to the range, and came after one of its windows had closed. */
  LATE,
  /** It came during the range, too late for a window shortly before. */
  LATE_FOR_EARLIER,

  // These came during the range. Their time may be wrong, so they may belong to it.
  FAR_BEHIND,
  IN_SECONDS,
  AHEAD,
  NO_TIME;

  /** Outages delay events by minutes, and a wrong zone by half an hour or more. */
  private static final long FAR_MS = 15 * 60_000;

  /** As milliseconds this is in 1973, and as seconds beyond the year 5000. */
  private static final long MOST_SECONDS = 100_000_000_000L;

  /** For an event that came during a bill's range, after all its own windows had closed. */
  public static EventTiming ofEarlier(long timeMs, long arrivalMs) {
    if (0 < timeMs && timeMs < MOST_SECONDS) {
      return IN_SECONDS;
    }
    return timeMs < arrivalMs - FAR_MS ? FAR_BEHIND : LATE_FOR_EARLIER;
  }

  /** Whether the bill may lack it. */
  public boolean isLacking() {
    return this != COUNTED && this != ELSEWHERE && this != LATE_FOR_EARLIER;
  }
}

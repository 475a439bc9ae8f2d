package dev.weir.core.recount;

/**
 * Some events that a bill may lack.
 *
 * @param events how many at most, or {@link #UNKNOWN}
 * @param explanation whole sentences for the user: how many, why, and what to do
 */
public record Shortfall(ShortfallCause cause, long events, String explanation) {

  /** No tolerance covers it. */
  public static final long UNKNOWN = -1;

  double shareOf(long all) {
    return events == UNKNOWN
        ? Double.POSITIVE_INFINITY
        : events / Math.max(1.0, (double) Math.max(all, events));
  }
}

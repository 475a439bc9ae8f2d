package dev.weir.gateway.store;

/**
 * A day or a quarter of an hour that lies wholly in a range, with its rollups or their place.
 *
 * @param isSettled whether its exact sums are unlikely to change again
 * @param held null unless the gateway's day has them, and then {@code saved} is
 */
record WholePeriod(Id id, boolean isSettled, PeriodRollups held, SavedPeriod saved) {

  /** Two with the same id have the same sums. */
  record Id(long startMs, long lengthMs, long progress) {}

  long endMs() {
    return id.startMs + id.lengthMs;
  }
}

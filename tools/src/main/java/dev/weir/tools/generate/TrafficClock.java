package dev.weir.tools.generate;

/** Time since the traffic began. It is set from the wall clock once, and never steps after that. */
record TrafficClock(long startEpochMs, long startNanos) {

  static TrafficClock startingAt(long epochMs) {
    long waitMs = epochMs - System.currentTimeMillis();
    return new TrafficClock(epochMs, System.nanoTime() + waitMs * 1_000_000);
  }

  /** Negative before the start. */
  long elapsedMs() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000);
  }
}

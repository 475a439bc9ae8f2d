package dev.weir.lab.sim.cluster;

/** The state of whoever leads a third of all partitions. An election looks like a short outage. */
final class Broker {

  /** Until then it takes no writes and answers nobody. */
  long downUntilMs;

  /** Until then it stamps and appends input, but cannot replicate it, so nobody can read it. */
  long stalledUntilMs;

  long skewMs;

  /** Never steps back, as the proof that an idle window has closed assumes. */
  private long clockMs;

  void advance(long nowMs) {
    clockMs = Math.max(clockMs, nowMs + skewMs);
  }

  long clockMs() {
    return clockMs;
  }

  boolean isUp(long nowMs) {
    return nowMs >= downUntilMs;
  }
}

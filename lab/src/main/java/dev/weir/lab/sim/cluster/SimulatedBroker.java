package dev.weir.lab.sim.cluster;

import dev.weir.lab.sim.network.Link;

/** The state of whoever leads a share of all partitions. An election looks like a short outage. */
final class SimulatedBroker {

  /** Until then it takes no writes and answers nobody. */
  long downUntilMs;

  /** Until then it stamps and appends input, but cannot replicate it, so nobody can read it. */
  long stalledUntilMs;

  /** Until then it is cut off from the other brokers, and takes itself for the leader it was. */
  long deposedUntilMs;

  long skewMs;

  private final int id;
  private final Link link;

  /** Never steps back, as the proof that an idle window has closed assumes. */
  private long clockMs;

  SimulatedBroker(int id, Link link) {
    this.id = id;
    this.link = link;
  }

  Link link() {
    return link;
  }

  int id() {
    return id;
  }

  boolean isDeposed(long nowMs) {
    return nowMs < deposedUntilMs;
  }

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

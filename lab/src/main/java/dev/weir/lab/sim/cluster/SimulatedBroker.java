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

  /** How fast its followers copy what it appends to Weir's topics. */
  double replicatesBytesPerMs = Double.POSITIVE_INFINITY;

  private final int id;
  private final Link link;

  /** Never steps back, as the proof that an idle window has closed assumes. */
  private long clockMs;

  private long appendedBytes;
  private double replicatedBytes;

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
    replicatedBytes =
        Math.min(
            (double) appendedBytes,
            replicatedBytes + replicatesBytesPerMs * SimulatedCluster.STEP_MS);
  }

  /**
   * Puts a write behind all that its followers have yet to copy, and gives the place of its end.
   */
  long append(long bytes) {
    appendedBytes += bytes;
    return appendedBytes;
  }

  boolean hasReplicated(long end) {
    return replicationMs(end) < SimulatedCluster.STEP_MS;
  }

  /** How long its followers will take to reach a place, at their present speed. */
  long replicationMs(long end) {
    return (long) (Math.max(0, (double) end - replicatedBytes) / replicatesBytesPerMs);
  }

  long appendedBytes() {
    return appendedBytes;
  }

  long clockMs() {
    return clockMs;
  }

  boolean isUp(long nowMs) {
    return nowMs >= downUntilMs;
  }
}

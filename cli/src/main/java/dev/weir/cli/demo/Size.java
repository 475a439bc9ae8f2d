package dev.weir.cli.demo;

/**
 * How big a demo to run.
 *
 * @param scale the share of the reference load
 * @param nodeCpus each node's budget: enough to decode all of the normal load, but not of a burst
 */
public record Size(double scale, int nodes, double nodeCpus) {

  private static final int USUAL_BURST_FACTOR = 5;
  private static final int LARGEST_BURST_FACTOR = 15;
  private static final int REFERENCE_EVENTS_PER_SECOND = 8_000_000;
  private static final int REFERENCE_PARTITIONS = 400;

  /** The reference load's share, but enough for every node to read some. */
  int partitions() {
    return Math.max(2 * nodes, (int) Math.round(scale * REFERENCE_PARTITIONS));
  }

  /**
   * Fivefold, unless the machine is so fast that the nodes could decode most of that, which would
   * leave nothing to see.
   *
   * @param exactCapacity the events a second that the nodes say they could decode in full
   */
  int burstFactor(double exactCapacity) {
    int overload = (int) Math.ceil(1.5 * exactCapacity / eventsPerSecond());
    return Math.min(LARGEST_BURST_FACTOR, Math.max(USUAL_BURST_FACTOR, overload));
  }

  long eventsPerSecond() {
    return Math.round(scale * REFERENCE_EVENTS_PER_SECOND);
  }
}

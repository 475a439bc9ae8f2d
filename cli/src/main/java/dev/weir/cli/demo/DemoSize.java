package dev.weir.cli.demo;

/**
 * How big a demo to run.
 *
 * @param scale the share of the reference load
 * @param nodeCpus each node's budget: enough to decode all of the normal load, but not of a burst
 */
public record DemoSize(double scale, int campaigns, int nodes, double nodeCpus) {

  private static final int USUAL_BURST_FACTOR = 5;
  private static final int LARGEST_BURST_FACTOR = 15;

  /** Nodes that are sized for normal load have this much of the CPU that an exact burst needs. */
  private static final double SHARE_OF_EXACT = 0.3;

  /** What a generator and a broker can be relied on for. */
  private static final int EVENTS_PER_CORE = 100_000;

  private static final int REFERENCE_EVENTS_PER_SECOND = 8_000_000;
  private static final int REFERENCE_PARTITIONS = 400;

  /** The reference load's share, but enough for every node to read some. */
  int partitions() {
    return Math.max(2 * nodes, (int) Math.round(scale * REFERENCE_PARTITIONS));
  }

  /**
   * Fivefold, or more on a fast machine, so that the nodes have as little CPU for the burst as ones
   * sized for normal load would. A machine with few cores cannot always make so large a burst.
   *
   * @param exactCapacity the events a second that the nodes say they could decode in full
   */
  int burstFactor(double exactCapacity) {
    double possible = (double) EVENTS_PER_CORE * Runtime.getRuntime().availableProcessors();
    int overload =
        (int)
            Math.ceil(
                Math.min(possible, exactCapacity / SHARE_OF_EXACT) / (double) eventsPerSecond());
    return Math.min(LARGEST_BURST_FACTOR, Math.max(USUAL_BURST_FACTOR, overload));
  }

  long eventsPerSecond() {
    return Math.round(scale * REFERENCE_EVENTS_PER_SECOND);
  }
}

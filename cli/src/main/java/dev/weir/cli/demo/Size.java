package dev.weir.cli.demo;

/**
 * How big a demo to run.
 *
 * @param scale the share of the reference load
 * @param nodeCpus each node's budget: enough to decode all of the normal load, but not of a burst
 */
public record Size(double scale, int nodes, double nodeCpus) {

  static final int BURST_FACTOR = 5;

  private static final int REFERENCE_EVENTS_PER_SECOND = 8_000_000;

  long eventsPerSecond() {
    return Math.round(scale * REFERENCE_EVENTS_PER_SECOND);
  }
}

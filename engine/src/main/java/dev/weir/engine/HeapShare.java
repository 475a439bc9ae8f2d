package dev.weir.engine;

/**
 * The part of the heap that each use may fill. They are seldom full at once, and a node that has
 * every role could not hold them if they were. Composers and cuts have limits of their own.
 */
public enum HeapShare {
  READERS_STRATA(3),
  READERS_OUTBOXES(16),
  MERGERS(3),
  RECOUNT(6),
  LEAD_IN_RECOUNT(6),
  GATEWAY_HISTORY(4),
  GATEWAY_TOTALS(4);

  private final int divisor;

  HeapShare(int divisor) {
    this.divisor = divisor;
  }

  public long bytes() {
    return Runtime.getRuntime().maxMemory() / divisor;
  }
}

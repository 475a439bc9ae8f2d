package dev.weir.core.cut;

/**
 * When a job's cuts are taken.
 *
 * @param firstWindowMs the job's first boundary
 */
public record CutSchedule(long firstWindowMs, long windowLengthMs) {
  private static final long LONGEST_DELAY_MS = 500;
  private static final long LONGEST_GUARD_MS = 100;

  /** The latest boundary that is not after a time. */
  public long boundaryBy(long timeMs) {
    return timeMs - Math.floorMod(timeMs, windowLengthMs);
  }

  public long boundaryAfter(long timeMs) {
    return boundaryBy(timeMs) + windowLengthMs;
  }

  /** The boundary that a partition needs next. */
  public long nextBoundaryMs(PartitionCuts cuts) {
    return cuts.isEmpty() ? firstWindowMs : boundaryAfter(cuts.lastMs());
  }

  /** An end that is read any longer after its boundary is not used. */
  public long mostDelayMs() {
    return Math.min(LONGEST_DELAY_MS, windowLengthMs / 4);
  }

  /**
   * For this long before a boundary, a reader takes no new offsets to be in the open window. That
   * allows for the error between its reading of the log's clock and that of the node which cuts.
   */
  public long guardMs() {
    return Math.min(LONGEST_GUARD_MS, windowLengthMs / 10);
  }
}

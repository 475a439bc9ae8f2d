package dev.weir.core.read;

import dev.weir.core.control.ExponentialDecay;
import dev.weir.core.sample.EventBatch;

/** What a cursor has heard of its partition: where it ends, and how fast it grows. */
final class PartitionGrowthTracker {

  private static final double RATE_HALF_LIFE_MS = 300;

  private long visibleEnd = -1;
  private long heardMs;
  private double eventsPerSecond;
  private double blockOffsets;

  /** Notes how far the log could be read at a time. */
  void sawEnd(long offset, long timeMs) {
    if (visibleEnd >= 0 && timeMs > heardMs) {
      double elapsedMs = (double) (timeMs - heardMs);
      double seen = (double) Math.max(0, offset - visibleEnd) * 1e3 / elapsedMs;
      eventsPerSecond =
          ExponentialDecay.toward(eventsPerSecond, seen, elapsedMs, RATE_HALF_LIFE_MS);
    }
    if (visibleEnd < 0 || timeMs > heardMs) {
      visibleEnd = offset;
      heardMs = timeMs;
    }
  }

  void sawBlock(EventBatch batch) {
    double offsets = (double) (batch.nextOffset() - batch.baseOffset());
    blockOffsets = blockOffsets == 0 ? offsets : blockOffsets + (offsets - blockOffsets) / 16;
  }

  /** Forgets the end, since the log has been cut back. */
  void forgetEnd() {
    visibleEnd = -1;
  }

  /** Starts from what an earlier cursor in the same partition knew of the load. */
  void continueFrom(PartitionGrowthTracker earlier) {
    eventsPerSecond = earlier.eventsPerSecond;
    blockOffsets = earlier.blockOffsets;
  }

  /** The last stable offset, or -1 if it is not known. */
  long visibleEnd() {
    return visibleEnd;
  }

  /** When the end was last learned, or 0 if it never was. */
  long heardMs() {
    return heardMs;
  }

  double eventsPerSecond() {
    return eventsPerSecond;
  }

  /** The usual length of a record batch. */
  double blockOffsets() {
    return blockOffsets;
  }
}

package dev.weir.core.scan;

import java.util.function.BooleanSupplier;

/**
 * Ends the scan of a batch once what it fills is full. Scans ask it before each block of events, so
 * it costs nothing for an event. It always lets the first record pass, and never splits a record's
 * items. One thread owns an instance.
 */
public final class EarlyEnd {
  private BooleanSupplier isFull;
  private long firstOffset;
  private long offset = Long.MAX_VALUE;

  /** Starts on a batch, which with a null test is read to its end. */
  public void begin(EventBatch batch, BooleanSupplier test) {
    isFull = test;
    firstOffset = batch.baseOffset();
    offset = Long.MAX_VALUE;
  }

  boolean isDue() {
    return isFull != null && isFull.getAsBoolean();
  }

  /** Whether the scan must stop before a view's record. A view of items asks for itself. */
  public boolean isBefore(EventBatch.Events at) {
    boolean ends = !(at instanceof ItemEvents) && isDue() && at.offset() > firstOffset;
    offset = ends ? at.offset() : offset;
    return ends;
  }

  /** The offset before which the scan stopped, or {@link Long#MAX_VALUE}. */
  public long offset() {
    return offset;
  }
}

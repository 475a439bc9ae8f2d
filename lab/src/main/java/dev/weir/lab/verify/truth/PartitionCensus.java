package dev.weir.lab.verify.truth;

import dev.weir.core.job.Job;
import dev.weir.lab.generate.AckedRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes the census of one partition from its committed records, in order.
 *
 * <p>A window begins at the first offset stamped at or after its start. So a record belongs to the
 * window of the latest stamp up to it, which is not that of its own if the log's clock stepped
 * back.
 */
public final class PartitionCensus {

  private final Job job;
  private final int partition;
  private final Span span;
  private final EventParser parser;
  private final AckCheck acks;
  private final NavigableMap<Long, WindowTruth> windows = new TreeMap<>();

  private long nextOffset;
  private long windowStartMs = Long.MIN_VALUE;
  private long intactFromMs;
  private boolean afterDeletion;

  /** The caller starts at {@code offset}, which is no later than the first of the span or acks. */
  public PartitionCensus(Job job, int partition, Span span, long offset, List<AckedRange> acked) {
    this.job = job;
    this.partition = partition;
    this.span = span;
    this.parser = new EventParser(job);
    this.acks = new AckCheck(acked);
    this.nextOffset = offset;
    this.intactFromMs = span.fromMs();
  }

  public void accept(long offset, long timestampMs, byte[] key, byte[] value) {
    long start = Math.max(windowStartMs, timestampMs - Math.floorMod(timestampMs, job.windowMs()));
    skipTo(offset, start);
    nextOffset = offset + 1;
    windowStartMs = start;
    if (afterDeletion) {
      intactFromMs = Math.max(intactFromMs, start + job.windowMs());
      afterDeletion = false;
    }
    acks.accept(offset, key, value);
    if (span.contains(start)) {
      window(start).add(job, parser.parse(key, value));
    }
  }

  /**
   * Notes that retention has taken everything before an offset. When those events were stamped is
   * unknown, so no window is intact until the one after that of the next record.
   */
  public void deletedBefore(long offset) {
    acks.deletedBefore(offset);
    nextOffset = offset;
    afterDeletion = true;
  }

  /** Ends the census, given the offset that the caller has read up to. */
  public Census finish(long offset) {
    skipTo(offset, span.toMs());
    long intact = afterDeletion ? span.toMs() : intactFromMs;
    return new Census(Set.of(partition), span, intact, windows, acks.finish());
  }

  /** Markers and aborted records show no stamp, so they may be in any window that they border. */
  private void skipTo(long offset, long lastWindowMs) {
    if (offset > nextOffset) {
      Span bordering = new Span(windowStartMs, lastWindowMs + 1).intersect(span);
      for (long start : bordering.windows(job.windowMs())) {
        window(start).addOtherOffsets(offset - nextOffset);
      }
    }
  }

  private WindowTruth window(long startMs) {
    return windows.computeIfAbsent(startMs, start -> new WindowTruth());
  }
}

package dev.weir.tools.verify.truth;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.tools.generate.AckedRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.header.Header;

/**
 * Takes the census of one partition from its committed records, in order.
 *
 * <p>A window begins at the first offset stamped at or after its start. So a record belongs to the
 * window of the latest stamp up to it, which is not that of its own if the log's clock stepped
 * back.
 *
 * <p>Only a broker's stamp counts. A record that has its producer's was appended at some time
 * between the brokers' stamps on either side of it. If those are in one window, so is the record.
 * Otherwise it is <em>unplaced</em>: it is counted in no window, and one of those that could hold
 * it has to admit that it misses input.
 */
public final class PartitionCensusBuilder {

  private final Job job;
  private final int partition;
  private final WindowRange span;
  private final EventParser parser;
  private final AckCheck acks;
  private final NavigableMap<Long, WindowTruth> windows = new TreeMap<>();

  private Optional<CopyCensus> copies = Optional.empty();
  private long reachedMs;
  private long nextOffset;
  private long windowStartMs = Long.MIN_VALUE;
  private long intactFromMs;
  private boolean afterDeletion;
  private long olderEnd;
  private long olderThanMs;

  /** The records since the last broker's stamp, or null if there are none. */
  private WindowTruth unstamped;

  /** The caller starts at {@code offset}, which is no later than the first of the span or acks. */
  public PartitionCensusBuilder(
      Job job, int partition, WindowRange span, long offset, List<AckedRange> acked) {
    this(job, 0, partition, span, offset, acked);
  }

  /** The same for a partition of one of the job's sources. */
  public PartitionCensusBuilder(
      Job job, int source, int partition, WindowRange span, long offset, List<AckedRange> acked) {
    this.job = job;
    this.partition = partition;
    this.span = span;
    this.parser = new EventParser(job, source);
    this.acks = new AckCheck(acked);
    this.nextOffset = offset;
    this.intactFromMs = span.fromMs();
  }

  /** Has it show its records to a census of copies if that is open, and otherwise go by that. */
  public PartitionCensusBuilder with(CopyCensus ofSource) {
    copies = Optional.of(ofSource);
    return this;
  }

  /** Takes a record that a broker stamped. */
  public void accept(long offset, long timestampMs, byte[] key, byte[] value, Header... headers) {
    accept(offset, timestampMs, timestampMs, key, value, headers);
  }

  /** The same for a record whose own timestamp does not say when it arrived. */
  public void accept(
      long offset, long arrivedMs, long timestampMs, byte[] key, byte[] value, Header... headers) {
    long start =
        Math.max(windowStartMs, arrivedMs - Math.floorMod(arrivedMs, job.windowLengthMs()));
    skipTo(offset, start);
    placeUnstamped(start);
    nextOffset = offset + 1;
    windowStartMs = start;
    if (afterDeletion) {
      intactFromMs = Math.max(intactFromMs, start + job.windowLengthMs());
      afterDeletion = false;
    }
    acks.accept(offset, key, value);
    reachedMs = Math.max(reachedMs, arrivedMs);
    if (span.contains(start) && seeksCopies()) {
      copies.get().see(partition, offset, reachedMs, its -> parser.idOf(its, key, value, headers));
    } else if (span.contains(start)) {
      parser.beginPane(start);
      List<Query> dropping = copies.map(all -> all.droppedBy(partition, offset)).orElse(List.of());
      window(start).addRecord(job, parser.parseAll(key, value, timestampMs, headers), dropping);
    }
  }

  /** Takes a record that its producer stamped. */
  public void acceptUnstamped(
      long offset, long timestampMs, byte[] key, byte[] value, Header... headers) {
    skipTo(offset, span.toMs());
    nextOffset = offset + 1;
    acks.accept(offset, key, value);
    if (seeksCopies()) {
      return;
    } else if (unstamped == null) {
      unstamped = new WindowTruth();
    }
    parser.beginPane(Math.max(windowStartMs, span.fromMs()));
    unstamped.addRecord(job, parser.parseAll(key, value, timestampMs, headers), List.of());
  }

  /** Whether a broker's stamp has shown that no later record is in the span. */
  public boolean isPastSpan() {
    return windowStartMs >= span.toMs();
  }

  /**
   * Notes that retention has taken everything before an offset. Unless those events are known to be
   * {@link #olderThan} a time, no window is intact until the one after that of the next record.
   */
  public void deletedBefore(long offset) {
    acks.deletedBefore(offset);
    nextOffset = offset;
    afterDeletion = offset > olderEnd;
    intactFromMs = afterDeletion ? intactFromMs : Math.max(intactFromMs, olderThanMs);
  }

  /** Notes that every offset before one is known to be in a window that ended by a time. */
  public void olderThan(long offset, long timeMs) {
    olderEnd = offset;
    olderThanMs = timeMs;
  }

  /** Ends the census, given the offset that the caller has read up to. */
  public InputCensus finish(long offset) {
    skipTo(offset, span.toMs());
    placeUnstamped(Long.MAX_VALUE - 1);
    long intact = afterDeletion ? span.toMs() : intactFromMs;
    return new InputCensus(Set.of(partition), span, intact, windows, acks.finish());
  }

  private void placeUnstamped(long nextWindowMs) {
    if (unstamped == null) {
      return;
    }
    if (nextWindowMs > windowStartMs) {
      WindowRange possible = new WindowRange(windowStartMs, nextWindowMs + 1).intersect(span);
      for (long start : possible.windows(job.windowLengthMs())) {
        window(start).noteUnplaced();
      }
      if (span.contains(windowStartMs)) {
        window(windowStartMs).noteUnplacedBy(nextWindowMs);
      }
    } else if (span.contains(windowStartMs)) {
      window(windowStartMs).absorb(unstamped);
    }
    unstamped = null;
  }

  /** Markers and aborted records show no stamp, so they may be in any window that they border. */
  private void skipTo(long offset, long lastWindowMs) {
    if (offset > nextOffset) {
      WindowRange bordering = new WindowRange(windowStartMs, lastWindowMs + 1).intersect(span);
      for (long start : bordering.windows(job.windowLengthMs())) {
        window(start).addOtherOffsets(offset - nextOffset);
      }
    }
  }

  private WindowTruth window(long startMs) {
    return windows.computeIfAbsent(startMs, start -> new WindowTruth());
  }

  private boolean seeksCopies() {
    return copies.isPresent() && copies.get().isOpen();
  }
}

package dev.weir.core.recount;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.Job;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.PartialSizeLimit;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Decodes every event that one partition holds for a window, into partials for its recount. */
public final class ExactPartitionScan implements CompletenessCheckedRead.Receiver {

  // A partial must fit in one Kafka record. It is sent while the next slice is sure to fit.
  private static final int ROOM = 1 << 17;
  private static final int LONGEST_SLICE = ROOM / 8;
  private static final int SHORTEST_SLICE = 1024;
  private static final long MOST_SLICE_BYTES = 2 << 20;
  private static final long MOST_ROW_BYTES = 2 << 20;

  private final CompletenessCheckedRead.Range range;
  private final long spanId;
  private final BatchScanner.Setup setup;
  private final SampleAllocation allocation;
  private final Consumer<List<Partial>> sink;

  /**
   * A partial is sent once it has twice as many strata, so it holds three times as many at most.
   */
  private final int sliceOffsets;

  /** Whether a name can be any number of times as long as its event. */
  private final boolean computesTexts;

  /** If so, a slice may hold far more events than offsets. */
  private final boolean hasItems;

  private PartialSizeLimit sizeLimit = new PartialSizeLimit(Integer.MAX_VALUE);
  private long sliceBytes = MOST_SLICE_BYTES;
  private BatchScanner scanner;
  private long position;
  private boolean started;
  private long spanFrom;
  private boolean spanOpens = true;

  /**
   * Begins a scan, to which the host gives a read of its {@link #range}.
   *
   * @param spanId is the source of all its partials, to tell them from those of other attempts
   * @param heapBytes what its strata may take
   * @param sink gets each span's partials, one for each shard; they must be discarded if the read
   *     then fails
   */
  public ExactPartitionScan(
      BatchScanner.Setup setup,
      NodeRecountQueue.Task task,
      long spanId,
      long heapBytes,
      Consumer<List<Partial>> sink) {
    long lengthMs = setup.compiled().job().windowLengthMs();
    long fromMs = task.windowMs();
    range =
        new CompletenessCheckedRead.Range(
            task.partition(), fromMs, fromMs + lengthMs, lengthMs, w -> task.known());
    this.spanId = spanId;
    this.sink = sink;
    long fitting = heapBytes / 3 / BatchScanner.heapBytesOfStratum(setup.compiled());
    sliceOffsets = (int) Math.max(SHORTEST_SLICE, Math.min(LONGEST_SLICE, fitting));
    this.setup = setup;
    hasItems = setup.compiled().job().hasItems();
    computesTexts =
        setup.compiled().job().fields().stream()
            .anyMatch(field -> field.isText() && field.computation().isPresent());
    allocation = new LatestSamplePlans(setup.compiled(), setup.shards());
  }

  /** Sets the size of the largest partial that the log accepts. */
  public void limitPartialsTo(int bytes) {
    sizeLimit = new PartialSizeLimit(bytes);
    sliceBytes = Math.min(MOST_SLICE_BYTES, bytes / 4); // One may be added to a half-full partial.
  }

  /** Takes over the tables of a finished scan of the same window, which have grown to fit it. */
  public void follow(ExactPartitionScan earlier) {
    if (earlier.range.fromMs() == range.fromMs()) {
      reuse(earlier);
    }
  }

  /** The same for a scan of any window. */
  public void reuse(ExactPartitionScan earlier) {
    Job job = setup.compiled().job();
    if (earlier.setup.equals(setup)
        && job.sourceOf(earlier.range.partition()) == job.sourceOf(range.partition())) {
      scanner = earlier.scanner;
      sizeLimit = earlier.sizeLimit;
    }
  }

  public CompletenessCheckedRead.Range range() {
    return range;
  }

  @Override
  public void take(long windowMs, EventBatch batch) {
    long from = batch.baseOffset();
    for (long to : sliceEnds(batch)) {
      do {
        from = scan(BatchSlice.of(batch, from, to));
      } while (from < Math.min(to, batch.nextOffset())); // A record may claim a false offset.
    }
  }

  /** A slice is limited in bytes too, since long names take more room. */
  private List<Long> sliceEnds(EventBatch batch) {
    List<Long> ends = new ArrayList<>();
    if (batch.events() > 1) {
      long from = batch.baseOffset();
      long bytes = 0;
      for (EventBatch.Events events = batch.open(); events.next(); ) {
        if (bytes >= sliceBytes || events.offset() - from >= sliceOffsets) {
          from = events.offset();
          bytes = 0;
          ends.add(from);
        }
        bytes += events.keyLength() + events.valueLength();
      }
    }
    ends.add(batch.nextOffset());
    return ends;
  }

  /** Gives the offset that it read up to. */
  private long scan(EventBatch batch) {
    position = batch.baseOffset();
    if (!started) {
      beginSpan();
    } else if (scanner.roomUsed() > 2 * sliceOffsets
        || scanner.detailBytes() > MOST_ROW_BYTES
        || sizeLimit.isNear(scanner)) {
      finishSpan(false);
      beginSpan();
    }
    if (computesTexts || hasItems) {
      return scanner.readWhileItFits(range.partition(), batch, 3 * sliceOffsets).nextOffset();
    }
    scanner.read(range.partition(), batch, true);
    return batch.nextOffset();
  }

  @Override
  public void finish(long from, long to) {
    position = to;
    if (!started) {
      beginSpan();
    }
    finishSpan(true);
  }

  private void beginSpan() {
    started = true;
    spanFrom = position;
    if (scanner == null || !setup.compiled().hasPlainSums()) {
      scanner = new BatchScanner(setup); // With breakdowns the last may keep a cell for each name.
    }
    scanner.begin(range.fromMs(), ROOM, allocation);
  }

  private void finishSpan(boolean closes) {
    OffsetSpan span =
        new OffsetSpan(range.partition(), spanFrom, position, spanOpens, closes, false);
    var header = new Partial.Header(spanId + spanFrom, spanId, range.fromMs(), List.of(span));
    spanOpens = false;
    sink.accept(sizeLimit.finish(scanner, header).partials());
  }
}

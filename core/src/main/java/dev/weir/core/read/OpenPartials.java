package dev.weir.core.read;

import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The partials that a cursor group is filling, one for each window that any of its cursors is in. A
 * partial is sent with a span for every cursor that put events in it, so the checkpoints of all the
 * cursors move together.
 */
final class OpenPartials {

  /**
   * Takes finished partials. The cursors' checkpoints become valid once the last partial of a call
   * is saved.
   */
  interface Sink {
    void send(BatchScanner.Output output, boolean isLast);
  }

  /**
   * Chooses the {@linkplain ReservoirHeadStartPlanner level} at which a window's next partial
   * begins.
   */
  interface HeadStart {
    double level(long windowMs, long eventsRead);
  }

  /**
   * A partial is ended early if a new one's reservoirs would start at this many times its level.
   */
  private static final double WORTH_A_NEW_PARTIAL = 1.25;

  /** Limits the open windows, since each may hold a table of all strata. */
  private static final int MOST_WINDOWS = 4;

  /**
   * A partial is worth sending once it has this many events for each stratum, since sending and
   * merging a stratum costs about as much as reading a few events.
   */
  private static final int EVENTS_WORTH_A_STRATUM = 300;

  // The most blocks into which a window's sampled ranges are grouped. More give narrower bounds,
  // but a partial has an entry for each stratum in each block, so their number falls as strata
  // grow.
  private static final int MOST_BLOCKS = 50;
  private static final int FEWEST_BLOCKS = 20;
  private static final int BLOCK_ENTRIES = 100_000;

  /** Each gap costs a span. After this many, a cursor leaves the rest of its window unread. */
  private static final int MOST_GAPS = 100;

  private static final long MOST_DETAIL_BYTES = 4 << 20;

  private static final class Window {
    final List<OffsetSpan> spans = new ArrayList<>();
    BatchScanner scanner;

    // The offsets in its sampled ranges: so far, and when the current block began.
    long offsetsInRanges;
    long blockFrom;
  }

  private final ScannerPool scanners;
  private final List<PartitionCursor> cursors;
  private final LongSupplier ids;
  private final long source;
  private final int jobSource;
  private final HeadStart headStart;
  private final Sink sink;
  private final TreeMap<Long, Window> windows = new TreeMap<>();

  /**
   * Has no window open yet.
   *
   * @param cursors those of one of the job's sources, in a list that its owner keeps up to date
   */
  OpenPartials(
      int jobSource,
      ScannerPool scanners,
      List<PartitionCursor> cursors,
      LongSupplier ids,
      HeadStart headStart,
      Sink sink) {
    this.jobSource = jobSource;
    this.headStart = headStart;
    this.scanners = scanners;
    this.cursors = cursors;
    this.ids = ids;
    this.sink = sink;
    source = ids.getAsLong();
  }

  /** See {@link dev.weir.core.sample.DecodeGate#holds}. */
  boolean holds(PartitionCursor cursor) {
    return scanners.decodableNow.holds(scanners.sourceOf(cursor), cursor.windowMs());
  }

  /** Whether a cursor is to read a batch, and not leave it unread. */
  boolean mayRead(PartitionCursor cursor, EventBatch batch) {
    boolean reads =
        cursor.gaps < MOST_GAPS
            && scanners.decodableNow.passes(scanners.sourceOf(cursor), batch, cursor.windowMs());
    if (!reads) { // It took time all the same.
      cursor.timeShare.read(batch.nextOffset() - batch.baseOffset());
      scanners.throughput.count(batch.events(), 0);
    }
    return reads;
  }

  /**
   * Ends a sampled range without weighting what was read of it, so that the rest counts as missing.
   */
  void abandonRange(PartitionCursor cursor, CircularSample circularSample) {
    if (circularSample.read() > 0) {
      scanner(cursor.windowMs())
          .endRange(cursor.partition(), circularSample.rangeFrom(), circularSample.read(), 0);
    }
  }

  /**
   * Returns the offset that it read to, which is inside the batch if that took too long, or filled
   * the partial.
   */
  long read(PartitionCursor cursor, EventBatch batch, boolean decodesAll) {
    BatchScanner scanner = scanner(cursor.windowMs());
    long decodedBefore = scanner.eventsDecoded();
    EventBatch part =
        scanner.readPromptly(cursor.partition(), batch, decodesAll, false, () -> isFull(scanner));
    count(cursor, part, decodesAll, scanner.eventsDecoded() - decodedBefore, scanner.level());
    if (decodesAll && jobSource == 0 && !cursor.timeShare.isLight) {
      // A reader that samples has no time to warm that code up, and is running it anyway.
      scanners.warmUp.offer(part, scanners.throughput.gainsBySampling());
    }
    return part.nextOffset();
  }

  /** The same for a batch of a sampled range. */
  long readInRange(PartitionCursor cursor, EventBatch batch, boolean decodesAll) {
    BatchScanner scanner = scanner(cursor.windowMs());
    long decodedBefore = scanner.eventsDecoded();
    EventBatch part =
        scanner.readPromptly(cursor.partition(), batch, decodesAll, true, () -> isFull(scanner));
    scanners.throughput.countInRange(part.events());
    count(cursor, part, decodesAll, scanner.eventsDecoded() - decodedBefore, scanner.level());
    return part.nextOffset();
  }

  private void count(
      PartitionCursor cursor, EventBatch batch, boolean decodesAll, long decoded, double level) {
    scanners.read += batch.events();
    scanners.decoded += decoded;
    if (decodesAll) {
      scanners.throughput.count(batch.events(), decoded);
    } else {
      scanners.throughput.countSampled(batch.events(), decoded, level);
    }
    cursor.timeShare.read(batch.nextOffset() - batch.baseOffset());
  }

  void endRange(PartitionCursor cursor, CircularSample circularSample) {
    scanners.skipped += circularSample.skipped();
    BatchScanner scanner = scanner(cursor.windowMs());
    scanner.endRange(
        cursor.partition(),
        circularSample.rangeFrom(),
        circularSample.read(),
        circularSample.skipped());
    Window window = window(cursor.windowMs());
    double inAllRanges = (double) window.offsetsInRanges;
    for (PartitionCursor each : cursors) {
      inAllRanges += each.windowMs() == cursor.windowMs() ? each.leftOfWindow() : 0;
    }
    window.offsetsInRanges += circularSample.read() + circularSample.skipped();
    int affordable = BLOCK_ENTRIES / Math.max(1, Math.max(scanner.strata(), scanners.strata));
    int blocks = Math.max(FEWEST_BLOCKS, Math.min(MOST_BLOCKS, affordable));
    if ((double) (window.offsetsInRanges - window.blockFrom) * blocks >= inAllRanges) {
      scanner.endBlock();
      window.blockFrom = window.offsetsInRanges;
    }
  }

  void add(long windowMs, OffsetSpan span) {
    window(windowMs).spans.add(span);
  }

  void straggled(int events) {
    scanners.stragglers += events;
  }

  double rankOf(int partition, long offset) {
    return scanners.rankOf(partition, offset);
  }

  private Window window(long windowMs) {
    return windows.computeIfAbsent(windowMs, start -> new Window());
  }

  private BatchScanner scanner(long windowMs) {
    Window window = window(windowMs);
    if (window.scanner == null) {
      window.scanner = scanners.borrow(jobSource);
      begin(window.scanner, windowMs);
      if (window.scanner.level() == 0) {
        scanners.throughput.expectRefill();
      }
    }
    return window.scanner;
  }

  private void begin(BatchScanner scanner, long windowMs) {
    scanners.begin(scanner, windowMs);
    scanner.assume(headStart.level(windowMs, scanner.eventsInWindow()));
  }

  /** Whether a new partial would have a much greater head start than the open one has. */
  boolean wantsHeadStart() {
    return windows.values().stream()
        .map(window -> window.scanner)
        .anyMatch(
            s ->
                s != null
                    && headStart.level(s.windowMs(), s.eventsInWindow())
                        > WORTH_A_NEW_PARTIAL * s.level());
  }

  /** Whether the partials must be sent now, to keep memory bounded or to fit in a record. */
  boolean mustBeSent() {
    for (Window window : windows.values()) {
      if (window.scanner != null && isFull(window.scanner)) {
        return true;
      }
    }
    return windows.size() > MOST_WINDOWS;
  }

  /** An overflow widens every row, whereas a merger that is short of room keeps the largest. */
  private boolean isFull(BatchScanner scanner) {
    return scanner.roomOfAddedEvents() > scanners.fullRoom()
        || (scanners.sizeLimit.isNear(scanner) && cutsNoSampleShort());
  }

  private boolean cutsNoSampleShort() {
    return cursors.stream().allMatch(cursor -> cursor.circularSample() == null);
  }

  /** Whether some partial should be sent soon, since it is large or its strata may overflow. */
  boolean isAnyFull() {
    return windows.values().stream()
        .map(window -> window.scanner)
        .anyMatch(
            scanner ->
                scanner != null
                    && (scanner.detailBytes() > MOST_DETAIL_BYTES
                        || scanners.sizeLimit.isNear(scanner)
                        || scanner.roomUsed() > scanners.room * 3L / 4));
  }

  /** Whether some partial holds so many events that sending it costs little beside reading them. */
  boolean isAnyWorthSending() {
    return unsentEvents(EVENTS_WORTH_A_STRATUM) > 0;
  }

  /** The most strata in any partial that has not been sent. */
  int unsentStrata() {
    return windows.values().stream()
        .mapToInt(window -> window.scanner == null ? 0 : window.scanner.strata())
        .max()
        .orElse(0);
  }

  /** Sends the windows that every cursor has left. */
  void sendClosed() {
    long oldestMs = Long.MAX_VALUE;
    for (PartitionCursor cursor : cursors) {
      oldestMs = cursor.isDone() ? oldestMs : Math.min(oldestMs, cursor.windowMs());
    }
    if (!windows.isEmpty() && windows.firstKey() < oldestMs) {
      sendBefore(oldestMs);
    }
  }

  /** Forgets all that has not been sent. */
  void discard() {
    windows.clear();
  }

  /**
   * The events in the largest partial that has not been sent, if it has so many for each stratum.
   */
  long unsentEvents(int leastForAStratum) {
    return windows.values().stream()
        .map(window -> window.scanner)
        .filter(s -> s != null && s.eventsRead() > (long) leastForAStratum * s.strata())
        .mapToLong(BatchScanner::eventsRead)
        .max()
        .orElse(0);
  }

  void sendAll() {
    sendBefore(Long.MAX_VALUE);
  }

  /**
   * Sends what has been read of the windows that start before a time, cutting any circular sample
   * short.
   */
  void sendBefore(long limitMs) {
    cursors.stream()
        .filter(cursor -> cursor.windowMs() < limitMs)
        .forEach(PartitionCursor::endSpan);
    List<BatchScanner.Output> outputs = new ArrayList<>();
    for (long windowMs : List.copyOf(windows.headMap(limitMs).keySet())) {
      Window window = windows.get(windowMs);
      boolean stays =
          windows.headMap(windowMs).size() < 2
              && cursors.stream().anyMatch(c -> c.windowMs() == windowMs && !c.isDone());
      if (!window.spans.isEmpty()) {
        var header =
            new Partial.Header(ids.getAsLong(), source, windowMs, List.copyOf(window.spans));
        outputs.add(scanners.sizeLimit.finish(scanner(windowMs), header));
        scanners.throughput.countPartial(
            window.scanner.eventsRead(), window.scanner.eventsDecodedPlainly());
        scanners.throughput.countUnkeyed(
            window.scanner.eventsRead(), window.scanner.eventsDecodedForNames());
        window.spans.clear();
        scanners.strata = Math.max(window.scanner.strata(), scanners.strata / 2);
        if (stays) { // Its reservoirs carry on into the next partial.
          begin(window.scanner, windowMs);
        }
      }
      if (!stays && windows.remove(windowMs).scanner != null) {
        scanners.giveBack(jobSource, window.scanner);
      }
    }
    Long unsentMs = windows.ceilingKey(limitMs);
    cursors.stream()
        .filter(cursor -> unsentMs == null || cursor.windowMs() <= unsentMs)
        .forEach(PartitionCursor::markReported);
    for (int i = 0; i < outputs.size(); i++) {
      sink.send(outputs.get(i), i == outputs.size() - 1);
    }
  }
}

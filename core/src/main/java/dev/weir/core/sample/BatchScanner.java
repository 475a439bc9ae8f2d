package dev.weir.core.sample;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.group.GroupTable;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.ColumnScan;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.scan.EventJudge;
import dev.weir.core.scan.EventsWhile;
import dev.weir.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * Turns batches of any number of partitions, all in one window, into partials. The partitions share
 * one table of strata, so a partial's size follows the number of groups, however many partitions
 * went into it. An instance must keep to one of the job's sources, since a key may mean another
 * stratum in the next.
 *
 * <p>What comes out is a pure function of the seed, the log and what the {@link SamplingRecord}
 * records. One thread owns an instance.
 */
public final class BatchScanner {

  /** Is told of each event that is seen to be invalid for some query. */
  public interface Rejects {
    void invalid(int partition, long offset, String reason);

    /** Is shown each batch before it is scanned, to look for faults that change no result. */
    default void inspect(int partition, EventBatch batch) {}
  }

  /** What the scanners of one thread have in common. */
  public record Setup(
      CompiledJob compiled, Decoder decoder, long seed, int shards, Rejects rejects) {}

  /**
   * A partial for each shard, and how to make them again.
   *
   * @param schemas see {@link Decoder#noteSchemasIn}
   */
  public record Output(
      SamplingRecord samplingRecord, List<Partial> partials, Map<Integer, Integer> schemas) {}

  /** A record whose items have more new strata with the longest names may overflow a partial. */
  private static final int MOST_LONG_ITEMS = 2048;

  /** How long one batch may keep a live reader from its other work. */
  private static final long LONGEST_BATCH_MS = 1000;

  /**
   * What ends a batch early: its time, a test of each offset, or a test before each block. The
   * tests may be null.
   */
  private record Limit(long millis, LongPredicate fits, BooleanSupplier isFull) {
    static final Limit NONE = new Limit(Long.MAX_VALUE, null, null);

    EventBatch.Events on(EventBatch.Events events) {
      if (millis < Long.MAX_VALUE) {
        events.limitTimeTo(millis);
      }
      return fits == null ? events : new EventsWhile(events, fits);
    }
  }

  private final Job job;
  private final int terms;
  private final long sketchedSources;
  private final long heapBytesOfRoom;
  private final Decoder decoder;
  private final int shards;
  private final Rejects rejects;
  private final InvalidEventTally invalid;
  private final SketchRecorder[] sketches;
  private final CertainSums certain;
  private final ColumnScan columns;

  /** Whether the certain sums hold all that mergers need of an event that is decoded. */
  private final boolean hasNoUseForCells;

  private final StratumTable strata;
  private final BreakdownRowSampler rows;
  private final EventSampler sampler;
  private final SkippedBlockSums blockSums;
  private final ShareWriter writer;
  private final Map<Integer, EventsAwaitingWeights> openRanges = new HashMap<>();
  private final List<EventsAwaitingWeights> spareRanges = new ArrayList<>();

  // The state of the partial that is being built.
  private final List<SamplingRecord.Step> steps = new ArrayList<>();
  private final List<SampledRange> ranges = new ArrayList<>();
  private final Set<Integer> unknownSchemas = new TreeSet<>();
  private final Map<Integer, Integer> schemas = new HashMap<>();
  private long windowMs = -1;
  private int room;
  private long eventsRead;
  private long eventsInColumns;
  private boolean sampledAny;
  private int block;

  private double firstLevel;

  // The events that it read in the window before this one, and in this one's earlier partials.
  private long eventsInLastWindow;
  private long eventsBefore;

  public BatchScanner(Setup setup) {
    CompiledJob compiled = setup.compiled();
    job = compiled.job();
    terms = compiled.terms().size();
    sketchedSources = compiled.sketchedSources();
    heapBytesOfRoom = heapBytesOfStratum(compiled);
    rejects = setup.rejects();
    shards = setup.shards();
    decoder = setup.decoder();
    ThresholdCache gates = new ThresholdCache(compiled.channels());
    invalid = new InvalidEventTally(compiled, setup.shards());
    sketches = SketchRecorder.allOf(compiled, setup.shards());
    certain = new CertainSums(setup, sketches);
    columns = new ColumnScan(compiled, decoder, null, certain::take);
    columns.showInvalidEventsTo(this::countInvalid);
    hasNoUseForCells = hasNoUseForCells(compiled);
    strata = new StratumTable(setup, gates, certain);
    rows = new BreakdownRowSampler(compiled);
    sampler = new EventSampler(setup, gates, strata, rows, columns, invalid, sketches);
    blockSums = new SkippedBlockSums(terms);
    writer = new ShareWriter(setup, strata.cells, certain, blockSums, sketches);
  }

  /** Without a peek, plans need the spread of each large stratum's values. */
  private static boolean hasNoUseForCells(CompiledJob compiled) {
    return (compiled.job().peek() || compiled.channels() == 1) && BreakdownSums.suit(compiled);
  }

  /**
   * Whether sampling a job's events would cost more than it could save. A sampled stratum has rows
   * for every breakdown, and most of their cost falls on mergers, where no reader can measure it.
   */
  public static boolean hasTooManyBreakdownsToSample(CompiledJob compiled) {
    return hasNoUseForCells(compiled)
        && compiled.outputs().stream().filter(CompiledJob.Output::breakdown).count() > 2;
  }

  /**
   * Starts a partial, and forgets any that was not finished.
   *
   * @param room how many strata it may hold
   */
  public void begin(long windowMs, int room, SampleAllocation allocation) {
    strata.beginPartial(windowMs, room, allocation, null);
    reset(windowMs, room);
  }

  /** About how much heap each of a job's strata takes while it is held. */
  public static long heapBytesOfStratum(CompiledJob compiled) {
    long ofRow = GroupTable.mostBytesOfGroup(CertainSums.cellsOfRow(compiled));
    return hasTooManyBreakdownsToSample(compiled)
        ? ofRow
        : Math.max(ofRow, StratumTable.heapBytesOfRoom(compiled));
  }

  /** The same for its bytes in a partial. */
  public static long wireBytesOfStratum(CompiledJob compiled) {
    if (hasTooManyBreakdownsToSample(compiled)) {
      return 40 + 4L * compiled.terms().size();
    }
    return 80
        + (hasNoUseForCells(compiled) || compiled.hasPlainSums() ? 15L : 110L)
            * compiled.terms().size();
  }

  /**
   * Gives the reservoirs of a partial that has just begun a {@linkplain PpsReservoir head start}.
   * Each takes its usual share of so many of the window's events to have come.
   */
  public void assume(double events) {
    double known = (double) (eventsInLastWindow + eventsBefore);
    if (events > (double) eventsBefore && known > 0) {
      firstLevel = events;
      strata.cells.headStart(events / known);
    }
  }

  /** The events that it has read in this window, in all partials. */
  public long eventsInWindow() {
    return eventsBefore + eventsRead;
  }

  /** The same, with those that the reservoirs assume. */
  public double level() {
    return firstLevel + (double) eventsRead;
  }

  /** Starts a recorded partial again. See {@link SamplingRecord#replay}. */
  void begin(SamplingRecord samplingRecord) {
    strata.beginPartial(
        samplingRecord.header().windowMs(),
        samplingRecord.room(),
        null,
        new WireReader(samplingRecord.reservoirs()));
    reset(samplingRecord.header().windowMs(), samplingRecord.room());
    unknownSchemas.addAll(samplingRecord.unknownSchemas());
  }

  private void reset(long newWindowMs, int newRoom) {
    if (!ranges.isEmpty()) {
      blockSums.clear();
    }
    eventsBefore += eventsRead;
    if (newWindowMs != windowMs) {
      eventsInLastWindow = eventsBefore;
      eventsBefore = 0;
    }
    firstLevel = (double) eventsBefore;
    windowMs = newWindowMs;
    room = newRoom;
    openRanges.clear();
    steps.clear();
    ranges.clear();
    unknownSchemas.clear();
    schemas.clear();
    rows.reset();
    columns.discard();
    columns.takeFurtherItems();
    columns.beginPane(windowMs);
    certain.begin(room);
    Arrays.stream(sketches).forEach(SketchRecorder::clear);
    eventsRead = eventsInColumns = sampler.decoded = sampler.ahead.decodedForNames = 0;
    invalid.clear();
    block = 0;
    sampledAny = false;
  }

  /** Reads a batch that was certain to be read. */
  public void read(int partition, EventBatch part, boolean decodesAll) {
    scan(partition, part, decodesAll, null, Limit.NONE);
  }

  /**
   * Decodes a batch's events until the partial has used so much room, and at least one of them.
   *
   * @return the part that it read
   */
  public EventBatch readWhileItFits(int partition, EventBatch part, int mostRoom) {
    LongPredicate fits = offset -> offset <= part.baseOffset() || roomOfStrata() <= mostRoom;
    return scan(partition, part, true, null, new Limit(Long.MAX_VALUE, fits, null));
  }

  /** Reads a batch of a sampled range, which stays open until {@link #endRange}. */
  public void readInRange(int partition, EventBatch part, boolean decodesAll) {
    scan(partition, part, decodesAll, openRange(partition), Limit.NONE);
  }

  /**
   * Like {@link #read} or {@link #readInRange}, but it leaves the end of a batch that takes long,
   * or that fills the partial. It records what it did read, so replay needs neither test.
   *
   * @param isFull once true, the partial takes at most {@link #roomOfAStep} more
   * @return the part that it read
   */
  public EventBatch readPromptly(
      int partition,
      EventBatch part,
      boolean decodesAll,
      boolean isInRange,
      BooleanSupplier isFull) {
    var limit = new Limit(LONGEST_BATCH_MS, null, isFull);
    return scan(partition, part, decodesAll, isInRange ? openRange(partition) : null, limit);
  }

  /**
   * The most room that a partial takes between two tests of whether it is full: that of the two
   * blocks that may be in hand, of the next, and of the rest of a record's items, if each event is
   * of a new stratum.
   */
  public static int roomOfAStep(CompiledJob compiled) {
    int items = compiled.job().mostItems();
    int ofLongName = compiled.longestStratumBytes() / CertainSums.NAME_BYTES_PER_ROOM;
    int inBlocks = 3 * EventColumns.MOST_ROWS;
    return inBlocks + items + ofLongName * (inBlocks + Math.min(items, MOST_LONG_ITEMS));
  }

  private EventsAwaitingWeights openRange(int partition) {
    return openRanges.computeIfAbsent(partition, p -> spareRange());
  }

  private EventsAwaitingWeights spareRange() {
    return spareRanges.isEmpty()
        ? new EventsAwaitingWeights(terms)
        : spareRanges.remove(spareRanges.size() - 1);
  }

  private EventBatch scan(
      int partition,
      EventBatch batch,
      boolean affordsAll,
      EventsAwaitingWeights range,
      Limit limit) {
    if (batch.events() == 0) {
      return batch;
    }
    int source = job.sourceOf(partition);
    if (source == Sources.NONE) {
      return batch;
    }
    boolean decodesAll = affordsAll || Sources.has(sketchedSources, source) || job.hasItems(source);
    if (range != certain.range) {
      columns.flush();
      certain.range = range;
    }
    columns.beginPartition(partition);
    rejects.inspect(partition, batch);
    boolean skipsSampler = decodesAll && hasNoUseForCells;
    EventBatch part =
        skipsSampler && limit.fits() == null && columns.gather(batch)
            ? batch
            : walk(partition, batch, decodesAll, limit);
    long from = part.baseOffset();
    if (!steps.isEmpty()
        && steps.get(steps.size() - 1) instanceof SamplingRecord.Read last
        && last.isContinuedBy(partition, from, decodesAll, range != null)) {
      steps.remove(steps.size() - 1);
      from = last.from();
    }
    steps.add(
        new SamplingRecord.Read(partition, from, part.nextOffset(), decodesAll, range != null));
    eventsRead += part.events();
    eventsInColumns += skipsSampler || job.hasItems(source) ? part.events() : 0;
    sampledAny |= !decodesAll;
    return part;
  }

  /** Opens a batch, and gives the part of it that it read. */
  private EventBatch walk(int partition, EventBatch batch, boolean decodesAll, Limit limit) {
    EventBatch.Events events = limit.on(batch.open());
    columns.earlyEnd.begin(batch, limit.isFull());
    decoder.holdUnknownSchemasIn(unknownSchemas);
    decoder.noteSchemasIn(schemas);
    if (decodesAll && hasNoUseForCells) {
      columns.read(batch, events);
    } else {
      columns.flush();
      EventBatch.Events each = columns.eventsIn(events, 1);
      long decodedBefore = sampler.decoded; // It would count items, and a partial counts records.
      decoder.beginBatch(windowMs, each);
      sampler.scan(partition, each, decodesAll, certain.range);
      sampler.decoded = job.hasItems(job.sourceOf(partition)) ? decodedBefore : sampler.decoded;
    }
    long end = Math.min(events.stoppedAt(), columns.earlyEnd.offset());
    return BatchSlice.of(batch, batch.baseOffset(), end);
  }

  private void countInvalid(EventJudge judged, int partition, long offset) {
    invalid.noteIfUnreadable(judged.reason());
    rejects.invalid(partition, offset, judged.reason());
    int shard = judged.isInNoStratum() ? 0 : strata.shardOf(judged.event());
    invalid.add(shard, judged, 1, partition, certain.range != null);
  }

  /**
   * Ends a partition's sampled range, and weights its events to stand for the offsets skipped.
   *
   * @param from the range's first offset
   * @param read how many of its offsets were read, with or without events; at least 1
   */
  public void endRange(int partition, long from, long read, long skipped) {
    steps.add(new SamplingRecord.EndOfRange(partition, from, read, skipped));
    SampledRange range = new SampledRange(block, partition, read, skipped);
    columns.flush();
    EventsAwaitingWeights events = openRanges.remove(partition);
    if (skipped > 0) {
      ranges.add(range);
      blockSums.add(range, events, certain.numbers());
    }
    invalid.endRange(range);
    if (events != null) {
      long draw = ((long) partition << 48) ^ from;
      for (BreakdownSums breakdown : certain.breakdowns) {
        breakdown.endRange(events);
      }
      rows.offerAll(events.rows, draw, range.keep());
      events.items.drain(range.odds(), draw);
      events.clear();
      spareRanges.add(events);
    }
  }

  /**
   * Ends the current block of ranges. The differences between a window's blocks give the variance
   * of its estimates, so a few dozen to a window are right.
   */
  public void endBlock() {
    if (isInBlock()) {
      steps.add(new SamplingRecord.EndOfBlock());
      blockSums.end(block++);
    }
  }

  private boolean isInBlock() {
    return !ranges.isEmpty() && ranges.get(ranges.size() - 1).block() == block;
  }

  /** The window of the partial that is being built, or else of the last one. */
  public long windowMs() {
    return windowMs;
  }

  /** The number of events read for the partial that is being built. */
  public long eventsRead() {
    return eventsRead;
  }

  public long eventsDecoded() {
    return eventsInColumns + sampler.decoded;
  }

  /**
   * Of the partial that was just finished, those that came too early in a stratum to be sampled.
   */
  public long eventsDecodedPlainly() {
    return writer.eventsTooFewToSample();
  }

  /** The events read that would be decoded to find their strata, even if they were then shed. */
  public long eventsDecodedForNames() {
    double unkeyed = sampler.ahead.decoded.isPossible() ? 1 - certain.keyedShare() : 0;
    return sampler.ahead.decodedForNames + (long) (unkeyed * (double) eventsInColumns);
  }

  /** The last few events may not have been counted yet. */
  public int strata() {
    return certain.strata() + strata.cells.inPartial();
  }

  /**
   * How much of the partial's room is taken. A long name takes that of several strata, and sketches
   * that of as many as have their heap. It is as full as any breakdown's table is.
   */
  public int roomUsed() {
    return roomUsedWith(roomOfStrata());
  }

  /** The same without the events in hand, for which {@link #roomOfAStep} allows. */
  public int roomOfAddedEvents() {
    return roomUsedWith(certain.roomUsed() + roomOfSampledStrata());
  }

  private int roomUsedWith(int ofStrata) {
    long bytes = 0;
    for (SketchRecorder ofQuery : sketches) {
      bytes += ofQuery.bytes();
    }
    int used = ofStrata + (int) (bytes / heapBytesOfRoom);
    for (BreakdownSums breakdown : certain.breakdowns) {
      used = Math.max(used, (int) ((long) room * breakdown.groups() / BreakdownSums.MOST_GROUPS));
    }
    return used;
  }

  private int roomOfStrata() {
    return roomOfCertainStrata() + roomOfSampledStrata();
  }

  /** Each event that waits for its block to end may be of a new stratum. */
  int roomOfCertainStrata() {
    return certain.roomUsed() + columns.rowsInHand();
  }

  int roomOfSampledStrata() {
    return strata.roomUsed();
  }

  /** What long names add to the partial of an average shard, if they cannot be packed. */
  long longNameBytesPerShard() {
    return (certain.longNameBytes() + strata.longNameBytes()) / shards;
  }

  /** About how many bytes of rows and of blocks the partial holds. */
  public long detailBytes() {
    long bytes = rows.bytes() + blockSums.bytes();
    for (BreakdownSums breakdown : certain.breakdowns) {
      bytes += breakdown.bytes();
    }
    return bytes;
  }

  /** The most that sketches add to the partial of one shard. */
  long sketchWireBytes() {
    long bytes = 0;
    for (SketchRecorder ofQuery : sketches) {
      bytes += ofQuery.wireBytesOfLargestShard();
    }
    return bytes;
  }

  /** Ends the partial, whose ranges must all have ended. Call {@code begin} before reading more. */
  public Output finish(Partial.Header header) {
    return finish(header, !schemas.isEmpty() && decoder.isRegistrySilent());
  }

  Output finish(Partial.Header header, boolean isUnconfirmed) {
    if (!openRanges.isEmpty()) {
      throw new IllegalStateException("A partial cannot end inside a sampled range");
    }
    columns.flush();
    invalid.addTombstones(certain.tombstones());
    invalid.addFurtherItems(columns.takeFurtherItems());
    endBlock();
    SkippedEvents skipped = SkippedEvents.NONE;
    for (SampledRange range : ranges) {
      skipped = skipped.plus(SkippedEvents.of(range.read(), range.skipped()));
    }
    InvalidEvents allInvalid = invalid.ofAllShards();
    var counts =
        new EventCounts(
            eventsRead + skipped.events(), eventsDecoded(), allInvalid, skipped, isUnconfirmed);
    List<SampledRange> sampled = List.copyOf(ranges);
    List<Partial> partials =
        writer.shares(invalid, !sampled.isEmpty()).stream()
            .map(share -> new Partial(header, counts, sampled, share))
            .toList();
    // Replay needs the reservoirs' states only if an event was sampled or invalid, or if rows were
    // limited.
    boolean isNeeded = sampledAny || allInvalid.seen() > 0 || strata.cells.shrankRows();
    byte[] reservoirs = strata.record(isNeeded);
    return new Output(
        new SamplingRecord(
            header,
            room,
            List.copyOf(steps),
            reservoirs,
            Partial.checksum(partials),
            List.copyOf(unknownSchemas),
            isUnconfirmed),
        partials,
        Map.copyOf(schemas));
  }
}

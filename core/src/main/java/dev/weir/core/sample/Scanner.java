package dev.weir.core.sample;

import dev.weir.core.estimate.OpenedBlock;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Layout;
import dev.weir.core.wire.In;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Turns consecutive blocks of one partition into partials. All three stages shed here, and this is
 * the only code that runs for every event.
 *
 * <p>What comes out is a pure function of the seed, the blocks and what the {@link Trail} records.
 * One thread owns an instance.
 */
public final class Scanner {

  /** Hears of each invalid event that is seen. */
  public interface Rejects {
    void invalid(int partition, long offset, String reason);
  }

  /** What the scanners of one thread have in common. */
  public record Setup(Layout layout, Decoder decoder, long seed, int shards, Rejects rejects) {}

  /** A finished span: a partial for each shard, and how to make them again. */
  public record Output(Trail trail, List<Partial> partials) {}

  private final Setup setup;
  private final Layout layout;
  private final Decoder decoder;
  private final int partition;

  private final long decodeStream;
  private final Strata strata;
  private final RowSampler rows;
  private final RangeSampler ranges;
  private final OpenedBlocks opened = new OpenedBlocks();
  private final Layout.Term[] terms;
  private final int[] fieldOfChannel;
  private final boolean testsFields;

  /** Whether a valid event's values are all that its cell needs to know of it. */
  private final boolean valuesAreSizes;

  // The event in hand: its fields, and its size in each channel.
  private final Event event;
  private final double[] sizes;

  // The partial in hand.
  private NavigableMap<Long, Budget> budgets;
  private Budget budget;
  private long readFrom;
  private int room;
  private long events;
  private long decoded;
  private long invalid;
  private RangeDraw firstDraw;

  // Where the last partial ended.
  private Span finished;

  private long everOpened;
  private long decodedBefore;

  public Scanner(Setup setup, int partition) {
    this.setup = setup;
    this.partition = partition;
    layout = setup.layout();
    decoder = setup.decoder();
    ranges = new RangeSampler(setup.seed(), partition);
    decodeStream = Stage.DECODE.stream(setup.seed(), partition);
    strata = new Strata(layout, decoder, setup.shards());
    rows = new RowSampler(layout, setup.seed(), partition);
    terms = layout.terms().toArray(Layout.Term[]::new);
    fieldOfChannel =
        IntStream.range(0, layout.channels()).map(c -> c == 0 ? -1 : layout.fieldOf(c)).toArray();
    testsFields = terms.length > layout.channels();
    valuesAreSizes = layout.job().peek() && !testsFields;
    event = new Event(layout.job().fields().size());
    sizes = new double[layout.channels()];
    sizes[0] = 1;
  }

  /**
   * Starts a partial, and forgets any that was not finished.
   *
   * @param room how many strata it may hold
   */
  public void begin(long windowMs, long readFrom, int room, Allocation allocation) {
    strata.beginPartial(windowMs, room, allocation, null);
    boolean follows =
        finished != null && finished.windowMs() == windowMs && finished.to() == readFrom;
    ranges.begin(follows ? ranges.draw() : RangeDraw.FIRST, ranges.budget());
    reset(readFrom, room);
  }

  /** Starts a recorded partial again. Hand each block to {@link Trail#replay}. */
  public void begin(Trail trail) {
    strata.beginPartial(trail.span().windowMs(), trail.room(), null, new In(trail.reservoirs()));
    ranges.begin(trail.firstDraw(), trail.budgets().get(trail.readFrom()));
    reset(trail.readFrom(), trail.room());
  }

  private void reset(long readFrom, int room) {
    this.readFrom = readFrom;
    this.room = room;
    budgets = new TreeMap<>();
    budget = null;
    decodedBefore += decoded;
    events = decoded = invalid = 0;
    firstDraw = ranges.draw();
    finished = null;
    rows.reset();
    opened.reset();
  }

  /** Accounts for a block, and says whether any of it was opened. */
  public boolean offer(Block block, Budget allowed) {
    long openedBefore = everOpened;
    for (long from = block.baseOffset(), to; from < block.nextOffset(); from = to) {
      to = block.nextOffset();
      if (!ranges.enter(from, allowed, to - from)) {
        rows.beginBlock(from, 1);
        scan(Slice.of(block, from, to), allowed, false);
        break;
      }
      to = Math.min(to, from + ranges.draw().left());
      if (ranges.draw().open()) {
        scanRange(Slice.of(block, from, to));
      } else {
        shedRange(from, to);
      }
    }
    return everOpened > openedBefore;
  }

  /**
   * Accounts for ranges that are shed, without their blocks.
   *
   * @return the first offset that must be read, or {@code until} if none before it must
   */
  public long skip(long from, long until, Budget allowed) {
    long at = from;
    while (at < until && ranges.enter(at, allowed, 0) && !ranges.draw().open()) {
      long to = Math.min(until, at + ranges.draw().left());
      shedRange(at, to);
      at = to;
    }
    return at;
  }

  /** How many offsets from the next on have been drawn to be read, or most likely will be. */
  public long offsetsToRead(long next) {
    return ranges.isUnderWay() ? ranges.openAhead(next) : 0;
  }

  /** Whether a partial that ended here would cut a range that is being read in two. */
  public boolean isReadingRange() {
    return ranges.passed() > 0 && ranges.draw().open();
  }

  private void shedRange(long from, long to) {
    record(from, ranges.budget());
    events += to - from;
    passInRange(to - from);
  }

  private void scanRange(Block part) {
    if (ranges.passed() == 0) {
      rows.beginBlock(part.baseOffset(), ranges.budget().blockKeep());
      strata.closeGates(); // So that each cell sees its first event of the range.
    }
    scan(part, ranges.budget(), true);
    passInRange(part.nextOffset() - part.baseOffset());
  }

  private void passInRange(long offsets) {
    ranges.pass(offsets);
    if (!ranges.isUnderWay()) {
      endRange();
    }
  }

  private void endRange() {
    if (ranges.draw().open()) {
      strata.closeGates();
      opened.end(
          new OpenedBlock(
              ranges.passed(), ranges.budget().blockKeep(), ranges.unopened().events()));
    }
    ranges.count();
  }

  private void scan(Block block, Budget allowed, boolean thinned) {
    record(block.baseOffset(), allowed);
    if (block.events() == 0) {
      return;
    }
    strata.effort(allowed.effort(), allowed.blockKeep());
    events += block.events();
    everOpened += block.events();
    if (allowed.decodesAll()) {
      decodeAll(block.open(), thinned);
    } else {
      sample(block.open(), allowed.effort(), thinned);
    }
  }

  private void record(long from, Budget allowed) {
    if (!allowed.equals(budget)) {
      budget = allowed;
      budgets.put(from, allowed);
    }
  }

  // The two loops are separate methods so that the compiler profiles each by itself.

  private void decodeAll(Block.Events at, boolean thinned) {
    for (int ready = 0; at.next(); ready--) {
      ready = ready > 0 ? ready : strata.prefetch(at);
      decodeOne(at, thinned);
    }
  }

  private void sample(Block.Events at, double effort, boolean thinned) {
    for (int ready = 0; at.next(); ready--) {
      ready = ready > 0 ? ready : strata.prefetch(at);
      sampleOne(at, effort, thinned);
    }
  }

  private void decodeOne(Block.Events at, boolean thinned) {
    Sieve gate = gateOfKey(at);
    boolean valid = decode(at);
    if (valid && valuesAreSizes) {
      takeSizes();
      gate = at.keyLength() > 0 ? gate : strata.gateOfFields(event);
      if (gate != null) {
        gate.pass(sizes);
        return;
      }
    }
    Cell cell = addUnpeeked(cellOfKey(at), valid, at.offset(), thinned);
    if (cell != null && valuesAreSizes) {
      strata.open(cell);
    }
  }

  private void sampleOne(Block.Events at, double effort, boolean thinned) {
    Sieve gate = gateOfKey(at);
    boolean keyed = gate != null || cellOfKey(at) != null;
    if (keyed) {
      decoder.peekSizes(at.buffer(), at.valueStart(), at.valueLength(), event);
    } else if (decoder.peek(at.buffer(), at.valueStart(), at.valueLength(), event)) {
      gate = strata.gateOfFields(event);
    } else {
      addUnpeeked(null, decode(at), at.offset(), thinned); // No event of unknown group is shed.
      return;
    }
    takeSizes();
    double rank = Stage.rank(decodeStream, at.offset());
    if (gate == null || !gate.sheds(sizes, rank)) {
      draw(at, keyed, rank, effort, thinned);
    }
  }

  /** Decodes or sheds a peeked event that its gate could not settle. */
  private void draw(Block.Events at, boolean keyed, double rank, double effort, boolean thinned) {
    Cell cell = keyed ? cellOfKey(at) : strata.ofFields(event);
    if (thinned) {
      opened.enter(cell);
    }
    if (cell.sheds(sizes, rank, effort)) {
      cell.shed(sizes, keyed, effort);
    } else {
      cell.fill(sizes);
      add(cell, keyed, decode(at), cell.keep(sizes, effort), at.offset());
    }
    strata.open(cell);
  }

  private Sieve gateOfKey(Block.Events at) {
    return strata.gateOfKey(at.buffer(), at.keyStart(), at.keyLength());
  }

  private Cell cellOfKey(Block.Events at) {
    return strata.ofKey(at.buffer(), at.keyStart(), at.keyLength());
  }

  private void takeSizes() {
    for (int channel = 1; channel < sizes.length; channel++) {
      sizes[channel] = value(channel);
    }
  }

  /**
   * Adds an event that was certain to be decoded, and gives its cell if it has one. Sizes are what
   * a peek would have found, for the sake of the plan.
   */
  private Cell addUnpeeked(Cell ofKey, boolean valid, long offset, boolean thinned) {
    if (ofKey == null && !valid) {
      return null;
    }
    Cell cell = ofKey != null ? ofKey : strata.ofFields(event);
    if (thinned) {
      opened.enter(cell);
    }
    for (int channel = 1; channel < sizes.length; channel++) {
      if (!layout.job().peek()) {
        sizes[channel] = layout.cap(channel);
      } else {
        sizes[channel] = valid ? value(channel) : cell.reservoirs[channel].typicalSize();
      }
    }
    cell.fill(sizes);
    add(cell, ofKey != null, valid, 1, offset);
    return cell;
  }

  private boolean decode(Block.Events at) {
    decoded++;
    String reason = decoder.decode(at.buffer(), at.valueStart(), at.valueLength(), event);
    if (reason != null) {
      invalid++;
      event.clear();
      setup.rejects().invalid(partition, at.offset(), reason);
    }
    return reason == null;
  }

  private void add(Cell cell, boolean keyed, boolean valid, double keep, long offset) {
    boolean counts = keyed || valid;
    boolean anyGroup = strata.isOverflow(cell);
    if (!valid && !anyGroup) {
      cell.invalid++;
    }
    if (keyed && testsFields && !anyGroup) {
      cell.stratum.copyTo(layout.job(), event); // The key is the authority.
    }
    if (keyed) {
      cell.tallies[0].addKnown(1);
    } else {
      cell.tallies[0].addDecoded(valid ? 1 : 0, 1, keep);
    }
    for (int term = 1; term < terms.length; term++) {
      int channel = terms[term].channel();
      boolean passes = counts && (!testsFields || terms[term].residual().test(event));
      cell.tallies[term].addDecoded(passes ? value(channel) : 0, sizes[channel], keep);
    }
    if (testsFields && counts && !anyGroup) {
      rows.offer(cell, event, keep, offset);
    }
  }

  private double value(int channel) {
    return channel == 0 ? 1 : (double) event.number(fieldOfChannel[channel]);
  }

  public long events() {
    return events;
  }

  /** The events of the partial in hand that were not shed with their range. */
  public long eventsOpened() {
    return events - ranges.unopened().events();
  }

  public long eventsEverOpened() {
    return everOpened;
  }

  public long eventsEverDecoded() {
    return decodedBefore + decoded;
  }

  public int strata() {
    return strata.entered();
  }

  /** About how many bytes of rows and of blocks the partial holds. */
  public long rowBytes() {
    return rows.bytes() + opened.bytes();
  }

  /** Ends the partial. Call {@code begin} before offering more. */
  public Output finish(Span span) {
    if (ranges.passed() > 0) {
      endRange();
    }
    finished = span;
    Counts counts = new Counts(events, decoded, invalid, ranges.unopened());
    List<Partial> partials = strata.partials(span, counts, opened.all());
    // Reservoirs decide draws, and the size of an invalid event. They are as long as the partials.
    boolean mattered = invalid > 0 || !budgets.values().stream().allMatch(Budget::decodesAll);
    byte[] reservoirs = mattered ? strata.record() : new byte[0];
    return new Output(
        new Trail(span, readFrom, room, firstDraw, budgets, reservoirs, Partial.checksum(partials)),
        partials);
  }
}

package dev.weir.core.sample;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.scan.ColumnScan;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.scan.EventJudge;
import java.util.stream.IntStream;

/**
 * Reads batches that may be sampled. It finds each event's stratum, decides whether to decode it
 * (stage 2), and adds it to that stratum's cell and rows (stage 3). The events of strata too small
 * to sample go on to the {@link ColumnScan}.
 */
final class EventSampler {

  private final BatchScanner.Setup setup;
  private final CompiledJob compiled;
  private final Decoder decoder;
  private final ThresholdCache gates;
  private final StratumTable strata;
  final BlockLookAhead ahead;
  private final ColumnScan certain;
  private final BreakdownRowSampler rows;
  private final CompiledJob.Term[] terms;
  private final int[] channelOfTerm;
  private final int[] fieldOfChannel;
  private final boolean testsFields;

  /**
   * Whether a valid event's values equal its sizes in every term, so that its cell needs nothing
   * else.
   */
  private final boolean valuesAreSizes;

  // The current event: its fields, and its size in each channel.
  private final Event event;
  private final double[] sizes;

  // Its index in the block, and its row among the events decoded ahead, if it has one.
  private int index;
  private int row;

  private final EventJudge judge;

  /** The fields of the current event's key, which are read back from its stratum's name. */
  private final Event key;

  /** Those of a key whose stratum had no room, and so has no name. */
  private final Event unknownKey;

  // The current batch.
  private int partition;
  private long decodeStream;
  private long rowStream;
  private boolean decodesAll;
  private EventsAwaitingWeights range;

  // The partial that is being built.
  long decoded;
  private final InvalidEventTally invalid;
  private final SketchRecorder[] sketches;

  EventSampler(
      BatchScanner.Setup setup,
      ThresholdCache gates,
      StratumTable strata,
      BreakdownRowSampler rows,
      ColumnScan certain,
      InvalidEventTally invalid,
      SketchRecorder[] sketches) {
    this.certain = certain;
    this.invalid = invalid;
    this.sketches = sketches;
    this.setup = setup;
    this.gates = gates;
    this.strata = strata;
    this.rows = rows;
    compiled = setup.compiled();
    decoder = setup.decoder();
    ahead = new BlockLookAhead(compiled, decoder, gates, strata);
    terms = compiled.terms().toArray(CompiledJob.Term[]::new);
    channelOfTerm = compiled.terms().stream().mapToInt(CompiledJob.Term::channel).toArray();
    fieldOfChannel =
        IntStream.range(0, compiled.channels())
            .map(c -> c == 0 ? -1 : compiled.fieldOf(c))
            .toArray();
    testsFields = !compiled.terms().stream().allMatch(CompiledJob.Term::isWhole);

    key = new Event(compiled.job().fields().size());
    valuesAreSizes = compiled.job().peek() && !testsFields;
    unknownKey = new Event(compiled.job().fields().size());
    judge = new EventJudge(compiled, decoder);
    event = judge.event();
    sizes = new double[compiled.channels()];
    sizes[0] = 1;
  }

  /**
   * Takes a batch's events.
   *
   * @param inRange where to note them if they might have been skipped; otherwise null
   */
  void scan(int ofPartition, EventBatch.Events events, boolean all, EventsAwaitingWeights inRange) {
    if (all != decodesAll) {
      gates.closeAll();
    }
    partition = ofPartition;
    decodeStream = SamplingStage.DECODE.stream(setup.seed(), partition);
    rowStream = SamplingStage.MERGE.stream(setup.seed(), partition);
    decodesAll = all;
    range = inRange;
    while (events.next() && !certain.earlyEnd.isBefore(events)) {
      if (!passOver(events)) {
        int count = ahead.take(events, all, decodeStream);
        if (all) {
          decodeAll(events, count);
        } else {
          sample(events, count);
        }
        certain.flush();
        events.moveTo(ahead.block, count - 1);
      }
    }
    ahead.finish();
    judge.release(); // The next batch may be a long way off.
  }

  // The two loops are separate methods so that the compiler profiles each by itself.

  private void decodeAll(EventBatch.Events at, int count) {
    for (int i = 0; i < count; i++) {
      if (!addRow(i)) {
        decodeOne(at, moveTo(at, i));
      }
    }
  }

  private void sample(EventBatch.Events at, int count) {
    for (int i = 0; (i = ahead.hasPeeked ? shedFrom(i, count) : i) < count; i++) {
      if (addRow(i)) {
        continue;
      }
      int number = moveTo(at, i);
      if (gates.decodesNext(strata.gateOf(number)) || strata.isSmall(number)) {
        decodeOne(at, number);
      } else if (ahead.hasPeeked && ahead.soleSizes[i] >= 0) {
        sizes[1] = (double) ahead.soleSizes[i];
        draw(at, number, true, ahead.ranks[i]);
      } else {
        sampleOne(at, number);
      }
    }
  }

  /** Takes the peeked events that their gates shed, and stops at the first that needs more. */
  private int shedFrom(int first, int count) {
    int i = first;
    for (; i < count && ahead.soleSizes[i] >= 0; i++) {
      int number = ahead.found.numbers[i];
      double size = (double) ahead.soleSizes[i];
      if (!gates.passIfShed(strata.gateOf(number), size, ahead.ranks[i], partition)) {
        break;
      } else if (range != null) {
        sizes[1] = size;
        noteShed(number, true);
      }
    }
    return i;
  }

  /** Adds an event that was decoded ahead, if its stratum's gate takes it with no draw. */
  private boolean addRow(int i) {
    int itsRow = ahead.decoded.rowOf(i);
    int number = ahead.found.numbers[i];
    if (itsRow == EventsDecodedAhead.NO_ROW || !gates.decodesNext(strata.gateOf(number))) {
      return false;
    }
    takeSizes(itsRow);
    gates.pass(strata.gateOf(number), sizes, partition);
    decoded++;
    noteWhole(number);
    return true;
  }

  /** Goes to an event of the block, and gives the number of its key. */
  private int moveTo(EventBatch.Events at, int i) {
    at.moveTo(ahead.block, i);
    index = i;
    row = ahead.decoded.rowOf(i);
    return ahead.found.hasKey(i) ? ahead.found.numberNow(i) : StratumTable.UNKNOWN;
  }

  /** A tombstone is no event. It counts as decoded, since nothing about it is left unknown. */
  private boolean passOver(EventBatch.Events at) {
    if (!judge.isEvent(at)) {
      decoded++;
      invalid.addTombstones(1);
      return true;
    }
    return false;
  }

  private void decodeOne(EventBatch.Events at, int numberOfKey) {
    boolean valid = decode(at);
    if (valid && valuesAreSizes) {
      takeSizes();
      int number = ahead.found.hasKey(index) ? numberOfKey : enterFields(at);
      if (gates.decodesNext(strata.gateOf(number))) {
        gates.pass(strata.gateOf(number), sizes, partition);
        noteWhole(number);
        return;
      } else if (strata.isSmall(number)) {
        addPlain(at, number, ahead.found.hasKey(index));
        return;
      }
    }
    addUnpeeked(at, enterKey(at, numberOfKey), valid);
  }

  private void sampleOne(EventBatch.Events at, int numberOfKey) {
    int number = enterKey(at, numberOfKey);
    boolean keyed = number != StratumTable.NO_KEY;
    if (keyed && strata.isSmall(number)) {
      decode(at);
      addPlain(at, number, true);
      return;
    } else if (keyed) {
      decoder.peekSizes(at.buffer(), at.valueStart(), at.valueLength(), event);
    } else if (recallRow() || decoder.peek(at.buffer(), at.valueStart(), at.valueLength(), event)) {
      number = enterFields(at);
    } else { // An event whose group is unknown is always decoded.
      addUnpeeked(at, StratumTable.NO_KEY, decode(at));
      return;
    }
    takeSizes();
    double rank = SamplingStage.rank(decodeStream, at.offset());
    if (gates.sheds(strata.gateOf(number), sizes, rank)) {
      gates.pass(strata.gateOf(number), sizes, partition);
      noteShed(number, keyed);
    } else {
      draw(at, number, keyed, rank);
    }
  }

  /** Decodes or sheds a peeked event that the cached thresholds did not shed. */
  private void draw(EventBatch.Events at, int number, boolean keyed, double rank) {
    StratumCell cell = strata.cellOf(number, partition);
    if (cell == null) {
      decode(at);
      addPlain(at, number, keyed);
      return;
    }
    if (cell.sheds(sizes, rank)) {
      cell.shed(sizes, sizes, keyed);
      noteShed(number, keyed);
    } else {
      cell.fill(sizes);
      add(cell, keyed, decode(at), cell.keep(sizes), at);
    }
    leave(cell);
  }

  /** Adds an event that was certain to be decoded. Sizes are what a peek would have found. */
  private void addUnpeeked(EventBatch.Events at, int ofKey, boolean valid) {
    boolean keyed = ofKey != StratumTable.NO_KEY;
    if (!keyed && !valid) {
      judge.judge(null);
      if (judge.isInNoStratum()) {
        invalid.add(0, judge, 1, partition, range != null);
        return;
      }
    }
    int number = keyed ? ofKey : enterFields(at);
    StratumCell cell = strata.cellOf(number, partition);
    if (cell == null) {
      addPlain(at, number, keyed);
      return;
    }
    for (int channel = 1; channel < sizes.length; channel++) {
      if (!compiled.job().peek()) {
        sizes[channel] = compiled.capOfEvent(channel);
      } else {
        boolean isKnown = valid || event.has(fieldOfChannel[channel]);
        sizes[channel] = isKnown ? value(event, channel) : cell.reservoirs[channel].typicalSize();
      }
    }
    cell.fill(sizes);
    add(cell, keyed, valid, 1, at);
    leave(cell);
  }

  /** Called once a cell has taken an event. It caches the cell's thresholds for the next ones. */
  private void leave(StratumCell cell) {
    if (cell.entry == CertainSums.OVERFLOW) {
      return;
    }
    cell.eventsAtHome += cell.home == partition ? 1 : 0;
    if (!decodesAll) {
      gates.open(cell, valuesAreSizes && cell.keyed ? cell.eventsNotWorthPeeking() : 0);
    } else if (valuesAreSizes) {
      gates.open(cell, Double.POSITIVE_INFINITY);
    }
  }

  private int enterKey(EventBatch.Events at, int number) {
    if (number != StratumTable.UNKNOWN) {
      return number;
    }
    return ahead.found.hasKey(index)
        ? ahead.found.enter(index, at.buffer(), partition)
        : StratumTable.NO_KEY;
  }

  private int enterFields(EventBatch.Events at) {
    return ahead.found.hasName(index)
        ? ahead.found.enter(index, at.buffer(), partition)
        : strata.enterFields(event, partition);
  }

  /** Sets the fields of an event that was decoded ahead, and says whether it was. */
  private boolean recallRow() {
    if (row != EventsDecodedAhead.NO_ROW) {
      judge.recall(ahead.decoded.columns, row);
    }
    return row != EventsDecodedAhead.NO_ROW;
  }

  private void takeSizes(int ofRow) {
    if (sizes.length == 2) { // A compiled loop takes longer to start than to run once.
      sizes[1] = (double) ahead.decoded.columns.number(fieldOfChannel[1], ofRow);
      return;
    }
    for (int channel = 1; channel < sizes.length; channel++) {
      sizes[channel] = (double) ahead.decoded.columns.number(fieldOfChannel[channel], ofRow);
    }
  }

  private void takeSizes() {
    for (int channel = 1; channel < sizes.length; channel++) {
      sizes[channel] = value(event, channel);
    }
  }

  private boolean decode(EventBatch.Events at) {
    decoded++;
    if (recallRow() || judge.decode(at)) {
      return true;
    }
    invalid.noteIfUnreadable(judge.reason());
    setup.rejects().invalid(partition, at.offset(), judge.reason());
    return false;
  }

  private void add(
      StratumCell cell, boolean keyed, boolean valid, double keep, EventBatch.Events at) {
    boolean isOverflow = cell.entry == CertainSums.OVERFLOW;
    judge.judge(keyed && (testsFields || !valid) ? keyOf(cell) : null);
    if (!valid) {
      invalid.add(cell.shard, judge, keep, partition, range != null);
    }
    for (int i = 0; i < sketches.length && !isOverflow; i++) {
      sketches[i].offer(cell.shard, judge.by(sketches[i].rule), range);
    }
    if (range != null) {
      range.add(cell.entry);
    }
    for (int term = 0; term < terms.length; term++) {
      addTerm(cell, term, (double) valueIn(term), keyed && terms[term].knownFromKey() ? 1 : keep);
    }
    if (testsFields && !isOverflow) {
      rows.offer(cell, judge, keep, SamplingStage.rank(rowStream, at.offset(), at.item()), range);
    }
  }

  /** Hands on a decoded event whose stratum has no cell. */
  private void addPlain(EventBatch.Events at, int number, boolean keyed) {
    judge.judge(keyed ? strata.fieldsOf(number, key) : null);
    if (judge.reason() != null) {
      invalid.add(strata.shardOf(number), judge, 1, partition, range != null);
    }
    strata.countPlain(number);
    certain.add(judge, at);
  }

  private Event keyOf(StratumCell cell) {
    if (cell.entry == CertainSums.OVERFLOW) {
      return unknownKey;
    }
    cell.stratum.copyTo(compiled.job(), key);
    return key;
  }

  /** What the event that was last judged adds to a term. */
  private long valueIn(int term) {
    Event counted = judge.in(terms[term]);
    if (counted == null || (testsFields && !terms[term].residual().test(counted))) {
      return 0;
    }
    return channelOfTerm[term] == 0 ? 1 : counted.number(fieldOfChannel[channelOfTerm[term]]);
  }

  private void addTerm(StratumCell cell, int term, double value, double keep) {
    double size = sizes[channelOfTerm[term]];
    cell.estimators[term].addDecoded(value, size, keep);
    if (range != null) {
      range.set(term, value / keep, size - size / keep);
    }
  }

  /** Notes, for the current sampled range, an event whose value equals its size in every term. */
  private void noteWhole(int number) {
    if (range != null) {
      range.add(strata.entryOf(number));
      for (int term = 0; term < channelOfTerm.length; term++) {
        range.set(term, sizes[channelOfTerm[term]], 0);
      }
    }
  }

  /** Notes an event that was not decoded. If it has a key, it is still counted exactly. */
  private void noteShed(int number, boolean keyed) {
    if (range != null) {
      range.add(strata.entryOf(number));
      for (int term = 0; term < channelOfTerm.length; term++) {
        boolean isKnown = keyed && terms[term].knownFromKey();
        range.set(term, isKnown ? 1 : 0, isKnown ? 0 : sizes[channelOfTerm[term]]);
      }
    }
  }

  private double value(Event of, int channel) {
    return channel == 0 ? 1 : (double) of.number(fieldOfChannel[channel]);
  }
}

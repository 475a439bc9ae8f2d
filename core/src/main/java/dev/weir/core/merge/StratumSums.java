package dev.weir.core.merge;

import dev.weir.core.estimate.PartitionSample;
import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.RowReservoir;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Arrays;
import java.util.Optional;

/** One stratum's sums for a window, over all partitions. */
public final class StratumSums {

  private static final int NAME_BYTES_PER_ROW = 256;
  private static final int FIRST_BLOCK_BYTES = 32;

  private final Roster.Member member;
  private final int number;
  private final Tally[] tallies;
  private final RowReservoir[] rows;

  /**
   * Where a partial's cells come from.
   *
   * @param sample null if the partition skipped nothing
   * @param firstSlot the sample's slot for the partial's first opened block
   * @param opened how many blocks the partial opened that it might have skipped
   * @param place the partial's place among its partition's
   */
  record Origin(int partition, PartitionSample sample, int firstSlot, int opened, int place) {}

  /** For each partial, a first slot and then what each slot from there on added to each term. */
  private Out blocks;

  private int partition = -1;
  private double estimatedEvents;
  private double eventsBeforePartition;
  private double mostEventsInPartition;
  private PartitionSample fullestPartition;

  StratumSums(Layout layout, Roster.Member member, int number, RowReservoir.Capacity rowCapacity) {
    this.member = member;
    this.number = number;
    tallies = new Tally[layout.terms().size()];
    Arrays.setAll(tallies, term -> new Tally());
    rows = new RowReservoir[layout.divisions().size()];
    for (int division = 0; division < rows.length; division++) {
      rows[division] = new RowReservoir(rowCapacity);
    }
  }

  /** Adds a reader's cell. Call with one partition's cells after another's. */
  void add(In cell, Origin origin) {
    PartitionSample sample = origin.sample();
    boolean needsWhole = sample != null && sample.isThin();
    double eventsBefore = events();
    for (Tally tally : tallies) {
      if (needsWhole) {
        tally.beginBlock();
      }
      tally.add(cell);
    }
    count(events() - eventsBefore, origin);
    for (RowReservoir reservoir : rows) {
      reservoir.add(cell);
    }
    if (origin.opened() > 0) {
      byte[] ofBlocks = cell.bytes();
      if (sample != null) {
        keep(origin.firstSlot(), ofBlocks);
      }
    }
    if (needsWhole) {
      Out whole = new Out(FIRST_BLOCK_BYTES).number(0);
      Arrays.stream(tallies).forEach(tally -> tally.endBlock(whole));
      keep(sample.slotOfPartial(origin.place()), whole.toBytes());
    }
  }

  private void count(double events, Origin origin) {
    if (origin.partition() != partition) {
      partition = origin.partition();
      eventsBeforePartition = estimatedEvents;
    }
    estimatedEvents += origin.sample() == null ? events : events * origin.sample().scale();
    if (estimatedEvents - eventsBeforePartition > mostEventsInPartition) {
      mostEventsInPartition = estimatedEvents - eventsBeforePartition;
      fullestPartition = origin.sample();
    }
  }

  private void keep(int firstSlot, byte[] worths) {
    if (worths.length > 0 && !stratum().equals(Stratum.OVERFLOW)) {
      blocks = blocks == null ? new Out(FIRST_BLOCK_BYTES) : blocks;
      blocks.number(firstSlot).bytes(worths);
    }
  }

  In blocks() {
    return new In(blocks == null ? new byte[0] : blocks.toBytes());
  }

  public Stratum stratum() {
    return member.stratum();
  }

  Roster.Member member() {
    return member;
  }

  /** Its place among its window's strata. */
  int number() {
    return number;
  }

  public Tally tally(int term) {
    return tallies[term];
  }

  RowReservoir rows(int division) {
    return rows[division];
  }

  /** Each row repeats the stratum's name in a result, so one with long names counts as several. */
  long rowsHeld() {
    long held = 0;
    for (RowReservoir reservoir : rows) {
      long nameBytes = (long) member.nameBytes() + reservoir.longestLabelBytes();
      held += reservoir.size() * (1 + nameBytes / NAME_BYTES_PER_ROW);
    }
    return held;
  }

  void shrinkRowsTo(RowReservoir.Capacity capacity) {
    Arrays.stream(rows).forEach(each -> each.shrinkTo(capacity));
  }

  /** Its events in opened blocks. */
  public double events() {
    return tallies[0].size();
  }

  /** Roughly its events in all blocks, opened or not. */
  double estimatedEvents() {
    return estimatedEvents;
  }

  /** The same in its fullest partition. */
  double mostEventsInPartition() {
    return mostEventsInPartition;
  }

  /** Empty if that partition skipped nothing. */
  Optional<PartitionSample> fullestPartition() {
    return Optional.ofNullable(fullestPartition);
  }

  /** The share of its events in its fullest partition: 1 if keys are hashed, small if spread. */
  public double largestShare() {
    return mostEventsInPartition / estimatedEvents;
  }
}

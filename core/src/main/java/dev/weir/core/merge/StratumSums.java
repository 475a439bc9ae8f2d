package dev.weir.core.merge;

import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.RowReservoir;
import dev.weir.core.wire.In;
import java.util.Arrays;

/** One stratum's sums for a window, over all partitions. */
public final class StratumSums {

  private static final int NAME_BYTES_PER_ROW = 256;

  private final Roster.Member member;
  private final int number;
  private final Tally[] tallies;
  private final RowReservoir[] rows;

  private int partition = -1;
  private double eventsBeforePartition;
  private double mostEventsInPartition;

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
  void add(In cell, int fromPartition) {
    if (fromPartition != partition) {
      partition = fromPartition;
      eventsBeforePartition = events();
    }
    for (Tally tally : tallies) {
      tally.add(cell);
    }
    mostEventsInPartition = Math.max(mostEventsInPartition, events() - eventsBeforePartition);
    for (RowReservoir reservoir : rows) {
      reservoir.add(cell);
    }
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

  /** The share of its events in its fullest partition: 1 if keys are hashed, small if spread. */
  public double largestShare() {
    return mostEventsInPartition / events();
  }
}

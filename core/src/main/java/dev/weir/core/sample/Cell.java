package dev.weir.core.sample;

import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.Out;
import java.util.Arrays;
import java.util.List;

/** What one scanner knows of one stratum's keyed events, or of its unkeyed ones. */
final class Cell {

  private static final int FIRST_BLOCK_BYTES = 32;

  final Stratum stratum;
  final int shard;
  final boolean keyed;
  final Reservoir[] reservoirs;
  final Tally[] tallies;
  final RowReservoir[] rows;

  private final List<Layout.Term> terms;

  /** Where its table holds it. */
  int slot;

  /** Whether it has events in the current partial. */
  boolean inPartial;

  /** Whether it has events in the current block; kept only while blocks are being shed. */
  boolean inBlock;

  /** For each block of the partial in which it had events: its number, and what each term got. */
  private Out blocks;

  long windowMs;
  long invalid;

  Cell(Layout layout, Stratum stratum, int shard, boolean keyed) {
    this.stratum = stratum;
    this.shard = shard;
    this.keyed = keyed;
    reservoirs = new Reservoir[layout.channels()];
    Arrays.setAll(reservoirs, channel -> new Reservoir());
    tallies = new Tally[layout.terms().size()];
    Arrays.setAll(tallies, term -> new Tally());
    terms = layout.terms();
    rows = new RowReservoir[layout.divisions().size()];
  }

  /** Whether every channel would shed the next event. Sizes go by channel, here and below. */
  boolean sheds(double[] sizes, double rank, double effort) {
    for (int channel = 0; channel < sizes.length; channel++) {
      double threshold = reservoirs[channel].thresholdFor(sizes[channel], effort);
      if (!Reservoir.sheds(sizes[channel], rank, threshold)) {
        return false;
      }
    }
    return true;
  }

  /** The keep probability of the event last filled in: the highest that any channel asks for. */
  double keep(double[] sizes, double effort) {
    double keep = 0;
    for (int channel = 0; channel < sizes.length; channel++) {
      keep = Math.max(keep, sizes[channel] / reservoirs[channel].threshold(effort));
    }
    return Math.min(1, keep);
  }

  /** Counts one or more events towards the thresholds. Their size in channel 0 is their number. */
  void fill(double[] sizes) {
    for (int channel = 0; channel < sizes.length; channel++) {
      reservoirs[channel].fill(sizes[channel], sizes[0]);
    }
  }

  /** Takes events that were certain to be decoded, and were worth their sizes in every term. */
  void know(double[] sizes) {
    fill(sizes);
    for (int term = 0; term < tallies.length; term++) {
      tallies[term].addKnown(sizes[terms.get(term).channel()]);
    }
  }

  /**
   * Takes events that were shed at one effort. An event's reach is at most its threshold less half
   * its size, and the last threshold is the highest.
   */
  void shed(double[] sizes, boolean withKeys, double effort) {
    fill(sizes);
    if (withKeys) {
      tallies[0].addKnown(sizes[0]);
    }
    for (int term = withKeys ? 1 : 0; term < tallies.length; term++) {
      int channel = terms.get(term).channel();
      double threshold = reservoirs[channel].threshold(effort);
      tallies[term].addShed(sizes[channel], channel == 0 ? threshold - 0.5 : threshold);
    }
  }

  void beginBlock() {
    inBlock = true;
    for (Tally tally : tallies) {
      tally.beginBlock();
    }
  }

  /** Gives the bytes that the block took. */
  int endBlock(int number) {
    inBlock = false;
    blocks = blocks == null ? new Out(FIRST_BLOCK_BYTES) : blocks;
    int before = blocks.size();
    blocks.number(number);
    for (Tally tally : tallies) {
      tally.endBlock(blocks);
    }
    return blocks.size() - before;
  }

  /** Writes its share of a partial, as the merger's {@code StratumSums} reads it. */
  void write(Out out, boolean withBlocks) {
    out.bytes(stratum.name());
    for (Tally tally : tallies) {
      tally.write(out);
    }
    for (RowReservoir reservoir : rows) {
      reservoir.write(out);
    }
    if (withBlocks && blocks == null) {
      out.number(0);
    } else if (withBlocks) {
      out.number(blocks.size()).append(blocks);
    }
  }

  void leavePartial() {
    for (Tally tally : tallies) {
      tally.clear();
    }
    Arrays.fill(rows, null);
    if (blocks != null) {
      blocks.cutTo(0);
    }
    inBlock = false;
    inPartial = false;
    invalid = 0;
  }
}

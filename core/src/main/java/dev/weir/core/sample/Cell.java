package dev.weir.core.sample;

import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.Out;
import java.util.Arrays;

/** What one scanner knows of one stratum's keyed events, or of its unkeyed ones. */
final class Cell {

  final Stratum stratum;
  final int shard;
  final boolean keyed;
  final Reservoir[] reservoirs;
  final Tally[] tallies;
  final RowReservoir[] rows;

  /** Whether it has events in the current partial. */
  boolean inPartial;

  /** Whether it has events in the current block; kept only while blocks are being shed. */
  boolean inBlock;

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
    rows = new RowReservoir[layout.divisions().size()];
  }

  /** Writes its share of a partial, as the merger's {@code StratumSums} reads it. */
  void write(Out out) {
    out.bytes(stratum.name());
    for (Tally tally : tallies) {
      tally.write(out);
    }
    for (RowReservoir reservoir : rows) {
      reservoir.write(out);
    }
  }

  void leavePartial() {
    for (Tally tally : tallies) {
      tally.clear();
    }
    Arrays.fill(rows, null);
    inPartial = false;
    invalid = 0;
  }
}

package dev.weir.core.sample;

import dev.weir.core.job.Event;
import dev.weir.core.job.Layout;

/** Offers one partition's decoded events to their strata's {@link RowReservoir}s. */
final class RowSampler {

  private static final int ROW_BYTES = 40;

  private final Layout layout;
  private final long stream;
  private final int partition;
  private final Layout.Term[] terms;
  private final int[][] fields;
  private final Row row = new Row();
  private long bytes;

  RowSampler(Layout layout, long seed, int partition) {
    this.layout = layout;
    this.partition = partition;
    stream = Stage.MERGE.stream(seed, partition);
    var divisions = layout.divisions();
    terms = divisions.stream().map(d -> layout.terms().get(d.term())).toArray(Layout.Term[]::new);
    fields =
        divisions.stream()
            .map(d -> d.fields().stream().mapToInt(Integer::intValue).toArray())
            .toArray(int[][]::new);
    row.label = Label.withRoomFor(layout.job().fields().size());
  }

  void reset() {
    bytes = 0;
  }

  void beginBlock(long baseOffset, double keep) {
    row.block = ((long) partition << 48) ^ baseOffset;
    row.blockKeep = keep;
  }

  void offer(Cell cell, Event event, double decodeKeep, long offset) {
    for (int division = 0; division < terms.length; division++) {
      int channel = terms[division].channel();
      row.value = channel == 0 ? 1 : (double) event.number(layout.fieldOf(channel));
      if (row.value > 0 && terms[division].residual().test(event)) {
        row.label.spell(fields[division], event);
        row.rank = Stage.rank(stream, offset);
        row.weight = Stage.weight(row.value, row.blockKeep, decodeKeep);
        row.variance = row.weight * row.weight * (1 - decodeKeep);
        RowReservoir reservoir = cell.rows[division];
        long before = reservoir.size();
        reservoir.add(row);
        bytes += (reservoir.size() - before) * (ROW_BYTES + row.label.length());
      }
    }
  }

  long bytes() {
    return bytes;
  }
}

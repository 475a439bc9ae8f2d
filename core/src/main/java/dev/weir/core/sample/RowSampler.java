package dev.weir.core.sample;

import dev.weir.core.job.Event;
import dev.weir.core.job.Layout;
import java.util.ArrayList;
import java.util.List;

/** Offers one partition's decoded events to their strata's {@link RowReservoir}s. */
final class RowSampler {

  /** Longer labels are dropped, so that a row is small whatever the event. */
  private static final int LONGEST_LABEL = 256;

  private static final int ROW_BYTES = 40;

  private final Layout layout;
  private final long stream;
  private final int partition;
  private long block;
  private double blockKeep;
  private long bytes;

  RowSampler(Layout layout, long seed, int partition) {
    this.layout = layout;
    this.partition = partition;
    stream = Stage.MERGE.stream(seed, partition);
  }

  void reset() {
    bytes = 0;
  }

  void beginBlock(long baseOffset, double keep) {
    block = ((long) partition << 48) ^ baseOffset;
    blockKeep = keep;
  }

  void offer(Cell cell, Event event, double decodeKeep, long offset) {
    for (int channel = 0; channel < cell.rows.length; channel++) {
      RowReservoir reservoir = cell.rows[channel];
      long value = channel == 0 ? 1 : event.number(layout.fieldOf(channel));
      if (reservoir == null || value == 0) {
        continue;
      }
      double weight = Stage.weight((double) value, blockKeep, decodeKeep);
      double priority = weight / Stage.rank(stream, offset);
      if (reservoir.admits(priority)) {
        List<String> labels = labels(event);
        int before = reservoir.size();
        reservoir.add(
            new RowReservoir.Row(priority, value, weight, block, blockKeep, passes(event), labels));
        bytes += (reservoir.size() - before) * bytesOf(labels);
      }
    }
  }

  long bytes() {
    return bytes;
  }

  private static long bytesOf(List<String> labels) {
    long total = ROW_BYTES;
    for (String label : labels) {
      total += label == null ? 0 : label.length();
    }
    return total;
  }

  private List<String> labels(Event event) {
    List<String> labels = new ArrayList<>(layout.rowFields().size());
    for (int field : layout.rowFields()) {
      String text = event.text(field);
      labels.add(text != null && text.length() > LONGEST_LABEL ? RowReservoir.UNNAMED : text);
    }
    return labels;
  }

  private long passes(Event event) {
    long passes = 0;
    for (int test = 0; test < layout.rowTests().size(); test++) {
      passes |= layout.rowTests().get(test).test(event) ? 1L << test : 0;
    }
    return passes;
  }
}

package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Stage 3: a bounded sample of one stratum's decoded rows, for breakdowns by other fields.
 *
 * <p>This is priority sampling (Duffield, Lund and Thorup, 2007). A row's priority is its weight
 * over its rank; the highest priorities stay, and the threshold is the highest that was turned
 * away. It evicts, so every survivor's keep probability comes from the final threshold. Reservoirs
 * merge by taking the highest threshold.
 */
public final class RowReservoir {

  /**
   * A decoded event, cut down to what breakdown queries read.
   *
   * @param value what it adds to the reservoir's channel; above 0
   * @param weight what that stands for after intake and decode
   * @param passes a bit for each of the layout's row tests
   * @param labels the values of the layout's row fields, with nulls
   */
  public record Row(
      double priority,
      long value,
      double weight,
      long block,
      double blockKeep,
      long passes,
      List<String> labels) {}

  /** Stands for a label too long to keep; its group is unlisted. No legal text is empty. */
  public static final String UNNAMED = "";

  private static final Comparator<Row> BY_PRIORITY = Comparator.comparingDouble(Row::priority);

  private final PriorityQueue<Row> rows = new PriorityQueue<>(BY_PRIORITY);
  private int capacity;
  private double threshold;

  public RowReservoir(int capacity) {
    this.capacity = capacity;
  }

  /** Whether a row is worth building. If not, it has been turned away and that is accounted for. */
  boolean admits(double priority) {
    if (priority > threshold && rows.size() == capacity && priority <= rows.peek().priority()) {
      threshold = priority;
    }
    return priority > threshold;
  }

  void add(Row row) {
    rows.add(row);
    shrinkTo(capacity);
  }

  /** Leaves it as it would be had it always been this small. */
  public void shrinkTo(int newCapacity) {
    capacity = newCapacity;
    while (rows.size() > capacity) {
      threshold = Math.max(threshold, rows.remove().priority());
    }
  }

  public int size() {
    return rows.size();
  }

  public double threshold() {
    return threshold;
  }

  /** The survivors, in an order that does not depend on how the queue is built. */
  public List<Row> rows() {
    return rows.stream().filter(row -> row.priority() > threshold).sorted(BY_PRIORITY).toList();
  }

  void write(Out out) {
    List<Row> survivors = rows();
    out.real(threshold).number(survivors.size());
    for (Row row : survivors) {
      out.real(row.priority()).number(row.value()).real(row.weight()).number(row.passes());
      out.flag(row.blockKeep() < 1);
      if (row.blockKeep() < 1) {
        out.word(row.block()).real(row.blockKeep());
      }
      row.labels().forEach(out::text);
    }
  }

  /** Merges a reservoir that {@link #write} wrote, and says how many rows it held. */
  public int add(In in, int labelCount) {
    threshold = Math.max(threshold, in.real());
    int count = in.integer();
    for (int i = 0; i < count; i++) {
      double priority = in.real();
      long value = in.number();
      double weight = in.real();
      long passes = in.number();
      boolean thinned = in.flag();
      long block = thinned ? in.word() : 0;
      double blockKeep = thinned ? in.real() : 1;
      List<String> labels = new ArrayList<>(labelCount);
      for (int label = 0; label < labelCount; label++) {
        labels.add(in.text());
      }
      if (admits(priority)) {
        add(new Row(priority, value, weight, block, blockKeep, passes, labels));
      }
    }
    return count;
  }
}

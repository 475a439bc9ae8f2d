package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.SketchColumn;

/** What one sampled range has for sketches, until its keep probability is known. */
final class ItemsAwaitingWeights {

  private SketchColumn[] columns = {};
  private int[] groups = {};
  private long[] items = {};
  private int size;

  void add(SketchColumn column, int group, long item) {
    if (size == items.length) {
      columns = FlatArrays.reserve(columns, size + 1);
      groups = FlatArrays.reserve(groups, size + 1);
      items = FlatArrays.reserve(items, size + 1);
    }
    columns[size] = column;
    groups[size] = group;
    items[size++] = item;
  }

  /** Hands every item to its sketch. {@code draw} names the range. */
  void drain(double odds, long draw) {
    for (int i = 0; i < size; i++) {
      columns[i].add(groups[i], items[i], odds, draw);
    }
    size = 0;
  }
}

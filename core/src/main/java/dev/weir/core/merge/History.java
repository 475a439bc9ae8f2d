package dev.weir.core.merge;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What earlier windows say of one query's groups, as far as bounds over skipped offsets use it.
 * Groups are named by their places in this window, so that it is small enough to record.
 *
 * @param newGroups those that had no row in the window before
 * @param outliers by {@link #place}, the residual of a block that was once an outlier
 */
public record History(BitSet newGroups, SortedMap<Long, Float> outliers) {

  static long place(int group, int source) {
    return (long) source << Integer.SIZE | group;
  }

  double outlier(int group, int source) {
    return outliers.isEmpty() ? 0 : outliers.getOrDefault(place(group, source), 0f);
  }

  void write(Out out) {
    out.bytes(newGroups.toByteArray()).number(outliers.size());
    for (Map.Entry<Long, Float> outlier : outliers.entrySet()) {
      out.number(outlier.getKey()).shortReal(outlier.getValue());
    }
  }

  static History read(In in) {
    History history = new History(BitSet.valueOf(in.bytes()), new TreeMap<>());
    for (int left = in.integer(); left > 0; left--) {
      history.outliers.put(in.number(), in.shortReal());
    }
    return history;
  }
}

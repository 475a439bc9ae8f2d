package dev.weir.core.merge;

import dev.weir.core.estimate.Extrapolation;
import dev.weir.core.job.Layout;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The outlying blocks that a shard's groups have had, so that a group whose dear events are rare
 * goes on allowing for them in the windows that happen to show none. It is committed in the {@link
 * Ledger}, and so outlives any merger. Immutable.
 *
 * <p>An outlier fades only in windows that could have hidden another like it, and the more slowly
 * the more they skipped. Light-tailed traffic has no outliers, and leaves this empty.
 *
 * @param residuals by a hash of query, source and group, the least recently seen first. Two groups
 *     that share a hash only widen each other's bounds.
 */
public record OutlierMemory(Map<Integer, Float> residuals) {

  public static final OutlierMemory EMPTY = new OutlierMemory(Map.of());

  /** They take eight bytes each. */
  static final int MOST_OUTLIERS = 4096;

  private static final int VERSION = 1;

  /** An outlier halves in about the time it would take to open this many, if one came a window. */
  private static final double HALF_LIFE = 4;

  /** Windows without one show that outliers are rarer than a single window's sample can tell. */
  private static final double SHARE_RECALLED = 0.5;

  private static int key(int query, int source, Group group) {
    return group.key().hashCode() + 0x9E3779B9 * (query << 16 | source);
  }

  /** The residuals that one query's groups must allow for, by {@link History#place}. */
  SortedMap<Long, Float> recall(int query, List<Group> groups) {
    SortedMap<Long, Float> recalled = new TreeMap<>();
    for (Group group : residuals.isEmpty() ? List.<Group>of() : groups) {
      for (int source = 0; source < group.sources(); source++) {
        Float residual = residuals.get(key(query, source, group));
        if (residual != null) {
          recalled.put(History.place(group.number(), source), (float) (SHARE_RECALLED * residual));
        }
      }
    }
    return recalled;
  }

  /** What is known once a window has been seen too. */
  OutlierMemory after(Layout layout, WindowSums sums) {
    if (!sums.skipsAny()) {
      return this;
    }
    Map<Integer, Float> next = new LinkedHashMap<>(residuals);
    for (int query = 0; query < layout.outputs().size(); query++) {
      for (Group group : sums.groups(layout.outputs().get(query))) {
        for (int source = 0; source < group.sources(); source++) {
          learn(next, key(query, source, group), group.extrapolation(source));
        }
      }
    }
    for (Iterator<Integer> oldest = next.keySet().iterator(); next.size() > MOST_OUTLIERS; ) {
      oldest.next();
      oldest.remove();
    }
    return new OutlierMemory(next);
  }

  private static void learn(Map<Integer, Float> residuals, int key, Extrapolation seen) {
    double old = residuals.getOrDefault(key, 0f);
    if (seen.hasOutlier(0) && seen.highest() > old) {
      residuals.remove(key);
      residuals.put(key, (float) seen.highest());
    } else if (old > 0 && seen.exposure() > 0) {
      double faded = old * StrictMath.pow(0.5, 1 / (HALF_LIFE * (seen.exposure() + 0.5)));
      if (seen.isOrdinary(faded)) {
        residuals.remove(key);
      } else {
        residuals.put(key, (float) faded);
      }
    }
  }

  void write(Out out) {
    Out entries = new Out().number(VERSION);
    residuals.forEach(
        (key, residual) ->
            entries.word((long) key << Integer.SIZE | Float.floatToIntBits(residual)));
    out.bytes(entries.toBytes());
  }

  /** What another version wrote is forgotten. */
  static OutlierMemory read(In in) {
    In entries = new In(in.bytes());
    Map<Integer, Float> residuals = new LinkedHashMap<>();
    for (boolean known = entries.number() == VERSION; known && entries.remaining() > 0; ) {
      long entry = entries.word();
      residuals.put((int) (entry >> Integer.SIZE), Float.intBitsToFloat((int) entry));
    }
    return new OutlierMemory(residuals);
  }
}

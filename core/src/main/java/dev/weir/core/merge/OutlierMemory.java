package dev.weir.core.merge;

import dev.weir.core.estimate.Extrapolation;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The outlying blocks that groups have had, so that a group whose dear events are rare goes on
 * allowing for them in the windows that happen to show none.
 *
 * <p>A memory fades only in windows that could have hidden another such block, and the more slowly
 * the more they skipped. Light-tailed traffic has no outliers, and leaves this empty.
 */
final class OutlierMemory {

  /** Beyond this, the outlier that was confirmed longest ago is forgotten. It takes 200 KB. */
  private static final int MOST_OUTLIERS = 1 << 14;

  /** An outlier halves in about the time that it takes to open this many blocks like it. */
  private static final double HALF_LIFE = 4;

  /** By a hash of query, source and group. Two groups that share one only widen each other. */
  private final LinkedHashMap<Long, Float> residuals = new LinkedHashMap<>();

  private static long key(int query, int source, Group group) {
    return ((long) query << 16 | source) << Integer.SIZE
        | Integer.toUnsignedLong(group.key().hashCode());
  }

  /** By {@link History#place}. */
  SortedMap<Long, Float> recall(int query, List<Group> groups) {
    SortedMap<Long, Float> recalled = new TreeMap<>();
    for (int at = 0; at < groups.size() && !residuals.isEmpty(); at++) {
      for (int source = 0; source < groups.get(at).sources(); source++) {
        Float residual = residuals.get(key(query, source, groups.get(at)));
        if (residual != null) {
          recalled.put(History.place(at, source), residual);
        }
      }
    }
    return recalled;
  }

  /** Learns from the groups of a window that skipped something. */
  void learn(int query, List<Group> groups) {
    for (Group group : groups) {
      for (int source = 0; source < group.sources(); source++) {
        learn(key(query, source, group), group.extrapolation(source));
      }
    }
    Iterator<Long> oldest = residuals.keySet().iterator();
    while (residuals.size() > MOST_OUTLIERS) {
      oldest.next();
      oldest.remove();
    }
  }

  private void learn(long key, Extrapolation seen) {
    double old = residuals.getOrDefault(key, 0f);
    if (seen.hasOutlier(0) && seen.highest() > old) {
      residuals.remove(key);
      residuals.put(key, (float) seen.highest());
    } else if (old > 0 && seen.reachOf(1) > 0) {
      double faded = old * StrictMath.pow(0.5, 1 / (HALF_LIFE * (seen.reachOf(1) + 0.5)));
      if (seen.isOrdinary(faded)) {
        residuals.remove(key);
      } else {
        residuals.put(key, (float) faded);
      }
    }
  }
}

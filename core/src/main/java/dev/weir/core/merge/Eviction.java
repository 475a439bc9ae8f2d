package dev.weir.core.merge;

import static dev.weir.core.merge.WindowStrata.FIRST;

import dev.weir.core.job.CompiledJob;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the strata that a window which has outgrown its room keeps, and notes what the others
 * had. A stratum ranks by the events of the smallest group that it is in, so a large group keeps
 * even its rare strata. Among equals the older stays.
 */
final class Eviction {
  private final float[] sizes;
  private final long leastRankKept;

  Eviction(CompiledJob compiled, WindowStrata strata, int keeping) {
    sizes = new float[strata.size()];
    Arrays.fill(sizes, Float.POSITIVE_INFINITY);
    List<StratumGroups> byQuery =
        IntStream.range(0, compiled.outputs().size()).mapToObj(strata::groupsOf).toList();
    byQuery.forEach(groups -> lowerSizes(strata, groups));
    long[] ranks = new long[sizes.length - FIRST];
    Arrays.setAll(ranks, i -> rankOf(FIRST + i));
    Arrays.sort(ranks);
    leastRankKept = ranks[ranks.length - keeping];

    for (int query = 0; query < byQuery.size(); query++) {
      if (strata.evicted.size() == query) {
        strata.evicted.add(new EvictedAmounts(compiled.outputs().get(query), strata.size()));
      }
      strata.evicted.get(query).add(strata, byQuery.get(query), this::keeps);
    }
  }

  private void lowerSizes(WindowStrata strata, StratumGroups groups) {
    float[] events = new float[groups.groups.size()];
    for (int stratum = FIRST; stratum < sizes.length; stratum++) {
      events[groups.groupOf(stratum)] += (float) Math.max(0, strata.estimatedEvents(stratum));
    }
    for (int stratum = FIRST; stratum < sizes.length; stratum++) {
      sizes[stratum] = Math.min(sizes[stratum], events[groups.groupOf(stratum)]);
    }
  }

  private long rankOf(int stratum) {
    return (long) Float.floatToIntBits(sizes[stratum]) << Integer.SIZE | (sizes.length - stratum);
  }

  boolean keeps(int stratum) {
    return rankOf(stratum) >= leastRankKept;
  }
}

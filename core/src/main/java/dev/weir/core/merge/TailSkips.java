package dev.weir.core.merge;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * What the {@link TailGroups} of one query show of the offsets that were skipped, by source and
 * group. A group's strata may share their blocks, so their errors are taken to go together.
 */
final class TailSkips {
  // Null unless the window skipped: the events read, the estimate and its standard error.
  final double[][] events;
  final double[][] amounts;
  final double[][] deviations;

  /** Only learned bounds have a standard error, in which rounding an estimate can be counted. */
  TailSkips(TailGroups tail, WindowSums sums, boolean areLearned) {
    TailSums read = sums.table().plain;
    TailBlocks blocks = sums.table().blocks;
    boolean skips = sums.skipsAny();
    events = skips ? tail.totals((stratum, term) -> read.events(stratum)) : null;
    amounts = skips ? tail.totals(blocks::amount) : null;
    deviations = skips ? tail.totals((s, term) -> Math.sqrt(blocks.variance(s, term))) : null;
    for (int source = 0; skips && areLearned && source < amounts.length; source++) {
      round(tail, source, drawOf(sums.partials().get(0).windowMs()));
    }
  }

  /** A window's rows share one draw, so that those which were equal stay so. */
  private static double drawOf(long windowMs) {
    return (double) (Hashing.komihash5_0().hashLongLongToLong(windowMs, 0) >>> 11) * 0x1p-53;
  }

  /** Rounding at random has a variance of a quarter of the squared step at most. */
  private void round(TailGroups tail, int source, double draw) {
    double[] amount = amounts[source];
    double[] deviation = deviations[source];
    for (int group = 0; group < amount.length; group++) {
      double value = tail.value(group, source);
      double step = TailRounding.stepOfEstimate(amount[group], deviation[group]);
      amount[group] = TailRounding.atRandom(value + amount[group], step, draw) - value;
      deviation[group] =
          TailRounding.error(Math.sqrt(deviation[group] * deviation[group] + step * step / 4));
    }
  }
}

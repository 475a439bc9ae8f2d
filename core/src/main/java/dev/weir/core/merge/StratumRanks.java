package dev.weir.core.merge;

/**
 * Ranks a window's strata for a priority sample that stays much the same from window to window. A
 * rank is a hash of the name, divided by the stratum's size if that is over the mean.
 */
record StratumRanks(double meanEvents) {

  /** The hash also chooses the shard, so its bits are mixed again. */
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  static StratumRanks of(WindowSums sums) {
    return new StratumRanks(
        sums.strata().stream().mapToDouble(StratumSums::estimatedEvents).average().orElse(1));
  }

  double of(StratumSums stratum) {
    return (double) ((stratum.stratum().hash() * MIXER) >>> 11) * 0x1p-53 / weight(stratum);
  }

  /** One over the chance that a stratum of this size is under a rank. */
  double standsFor(StratumSums stratum, double rank) {
    return Math.max(1, 1 / (rank * weight(stratum)));
  }

  private double weight(StratumSums stratum) {
    return Math.max(1, stratum.estimatedEvents() / meanEvents);
  }
}

package dev.weir.lab.sim.rival;

import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.job.Stratum;
import dev.weir.core.merge.StratumSums;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.SampleAllocation;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Textbook ways to split a decode budget over the pacing job's strata. Each keeps the product's
 * reservoir and estimator, so that only the split differs.
 */
public enum TextbookAllocation {
  /** In proportion to events: the same keep probability for all. */
  UNIFORM,
  EQUAL_SIZE,
  /** In proportion to events times the deviation of what sizes do not predict. Best for a total. */
  NEYMAN;

  static final int SPEND = 1;

  /** As in the product, a few keyed events are decoded whatever their size. */
  static final float COUNT_SHARE = 1 / 64f;

  /** Without it Neyman would give nothing at all to a stratum that has looked perfectly smooth. */
  private static final double LEAST_RATIO_VARIANCE = 1e-4;

  /** Shares out capacities that have a given mean, by what an earlier window showed. */
  public SampleAllocation of(WindowSums earlier, double meanCapacity) {
    double meanClaim = earlier.strata().stream().mapToDouble(this::claim).average().orElseThrow();
    Map<Stratum, Double> capacities = new HashMap<>();
    for (StratumSums sums : earlier.strata()) {
      capacities.put(sums.stratum(), meanCapacity * claim(sums) / meanClaim);
    }
    return (reservoir, stratum, shard, channel, keyed) -> {
      float capacity = capacities.getOrDefault(stratum, meanCapacity).floatValue();
      reservoir.resize(
          channel == SPEND ? capacity : capacity * COUNT_SHARE, Float.POSITIVE_INFINITY);
    };
  }

  private double claim(StratumSums sums) {
    RatioEstimator spend = sums.estimator(SPEND);
    return switch (this) {
      case UNIFORM -> sums.events();
      case EQUAL_SIZE -> 1;
      case NEYMAN ->
          spend.size() * Math.sqrt(Math.max(LEAST_RATIO_VARIANCE, spend.ratioVariance()));
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

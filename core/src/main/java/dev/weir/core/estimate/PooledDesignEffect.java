package dev.weir.core.estimate;

import java.util.Arrays;
import java.util.List;

/**
 * The design effect that the groups with normal errors have in common: their variance, over what
 * the mere number of their events would cause.
 *
 * <p>A variance from two dozen blocks is often a third too low, and the rows that meet their target
 * are just those with such luck. Many groups together have no such luck.
 *
 * @param weight the share of the groups' differences that chance explains, as in empirical Bayes
 */
public record PooledDesignEffect(double median, double weight) {

  public static final PooledDesignEffect UNKNOWN = new PooledDesignEffect(0, 0);

  private static final int ENOUGH_GROUPS = 20;

  /** The median of the square of a standard normal variable. */
  private static final double MEDIAN_SQUARE = 0.455;

  /** Pools the groups that {@linkplain SkippedSumEstimate#seemsNormal seem normal}. */
  public static PooledDesignEffect of(List<SkippedSumEstimate> groups) {
    if (groups.size() < ENOUGH_GROUPS) {
      return UNKNOWN;
    }
    double[] each = groups.stream().mapToDouble(SkippedSumEstimate::designEffect).toArray();
    double median = median(each);
    for (int i = 0; i < each.length; i++) {
      SkippedSumEstimate group = groups.get(i);
      double deviation = (group.designEffect() / median - 1) / group.errorOfVariance();
      each[i] = deviation * deviation;
    }
    return new PooledDesignEffect(median, Math.min(1, MEDIAN_SQUARE / median(each)));
  }

  private static double median(double[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}

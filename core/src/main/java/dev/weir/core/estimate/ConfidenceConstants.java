package dev.weir.core.estimate;

import org.apache.commons.math3.special.Erf;

/**
 * The two constants behind a stated confidence.
 *
 * @param z standard deviations in an arm
 * @param phantoms how many extreme events an arm allows to have escaped the sample altogether
 */
public record ConfidenceConstants(double z, double phantoms) {

  /** Bounds are computed at 97% and stated at 95%: the plain constants fell short when attacked. */
  private static final double SAFETY = 0.6;

  public static ConfidenceConstants stated(double confidence) {
    double miss = SAFETY * (1 - confidence);
    return new ConfidenceConstants(
        Math.sqrt(2) * Erf.erfInv(1 - miss), Math.max(2, -StrictMath.log(miss)));
  }

  /** What each of two bounds needs so that both hold together at the stated confidence. */
  public static ConfidenceConstants statedForPair(double confidence) {
    return stated(1 - (1 - confidence) / 2);
  }

  /**
   * One arm, from the variance that was seen and the {@link RatioEstimator#reach} of what was not.
   */
  public double arm(double variance, double reach) {
    double phantom = phantoms * reach;
    return Math.sqrt(z * z * Math.max(0, variance) + phantom * phantom);
  }
}

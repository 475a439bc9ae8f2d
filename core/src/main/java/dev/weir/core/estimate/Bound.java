package dev.weir.core.estimate;

/**
 * An estimate and the interval promised around it.
 *
 * @param estimate NaN if the measure is undefined
 * @param high infinite if no finite upper bound can be promised
 */
public record Bound(double estimate, double low, double high) {

  /** A ratio whose denominator is exactly zero. */
  public static final Bound UNDEFINED = new Bound(Double.NaN, Double.NaN, Double.NaN);

  /** Doubles hold every whole number up to this, so smaller sums are never rounded. */
  private static final double LARGEST_EXACT_SUM = 0x1p53;

  /** The most that a billion additions can round a sum by, relative to it. */
  private static final double ROUNDING = 0x1p-23;

  public static Bound exact(double value) {
    return new Bound(value, value, value);
  }

  public boolean isExact() {
    return Double.compare(low, high) == 0;
  }

  /** Whether neither arm is wider than a share of the estimate. */
  public boolean isWithin(double target) {
    return isExact() || Math.max(estimate - low, high - estimate) <= target * estimate;
  }

  /** For a sum of whole numbers: widens one that is too large to have been added exactly. */
  public Bound allowingForRounding() {
    return high < LARGEST_EXACT_SUM
        ? this
        : new Bound(estimate, low * (1 - ROUNDING), high * (1 + ROUNDING));
  }

  /** Allows for input that was never seen. The estimate stays: missing is not sampled. */
  public Bound plusAtMost(double worstCase) {
    return worstCase == 0 ? this : new Bound(estimate, low, high + worstCase);
  }

  public Bound times(double scale) {
    return new Bound(estimate * scale, low * scale, high * scale);
  }

  /** Holds whenever both this bound and the denominator's do. */
  public Bound over(Bound denominator) {
    if (denominator.high == 0) {
      return UNDEFINED;
    }
    return new Bound(
        denominator.estimate == 0 ? Double.NaN : estimate / denominator.estimate,
        low / denominator.high,
        denominator.low == 0 ? Double.POSITIVE_INFINITY : high / denominator.low);
  }
}

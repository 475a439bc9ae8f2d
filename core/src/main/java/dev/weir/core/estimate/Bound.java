package dev.weir.core.estimate;

import dev.weir.core.job.Measure;
import dev.weir.core.job.RationalFactor;

/**
 * An estimate and the interval promised around it.
 *
 * @param estimate NaN if the measure is undefined
 * @param high infinite if no finite upper bound can be promised
 * @param standardError of an extrapolated sum's estimate, as far as its sample shows. Totals need
 *     it, since the rest of an arm does not grow as a variance does. NaN if it is not stated.
 * @param replicates that error's {@link Replicates}, packed. NaN if they are not stated.
 * @param sketch what a percentile or a distinct count was read off, for totals to merge. Otherwise
 *     null.
 */
public record Bound(
    double estimate,
    double low,
    double high,
    double standardError,
    double replicates,
    SketchBytes sketch) {

  /** SQL's null: a ratio whose denominator is exactly zero, or a sum of no values. */
  public static final Bound UNDEFINED = new Bound(Double.NaN, Double.NaN, Double.NaN);

  /**
   * The low end of a bound that has no lower limit. It cannot be null, since a bound that is all
   * null means that the measure has no value.
   */
  public static final double NO_LOW = -Double.MAX_VALUE;

  private static final Bound ONE = exact(1);

  /** Doubles hold every whole number up to this, so smaller sums are never rounded. */
  private static final double LARGEST_EXACT_SUM = 0x1p53;

  /** The most that a billion additions can round a sum by, relative to it. */
  private static final double ROUNDING = 0x1p-23;

  public Bound(double estimate, double low, double high) {
    this(estimate, low, high, Double.NaN);
  }

  public Bound(double estimate, double low, double high, double standardError) {
    this(estimate, low, high, standardError, Double.NaN);
  }

  public Bound(double estimate, double low, double high, double standardError, double replicates) {
    this(estimate, low, high, standardError, replicates, null);
  }

  public Bound withSketch(SketchBytes itsSketch) {
    return new Bound(estimate, low, high, standardError, replicates, itsSketch);
  }

  public Bound withError(double itsStandardError, double itsReplicates) {
    return new Bound(estimate, low, high, itsStandardError, itsReplicates);
  }

  public static Bound exact(double value) {
    return new Bound(value, value, value);
  }

  public boolean isExact() {
    return Double.compare(low, high) == 0;
  }

  /** Whether it is no wider than a ratio of two sums that were too large to add exactly. */
  public boolean isWithinRounding() {
    return isWithin(4 * ROUNDING);
  }

  /** Whether neither arm is wider than a share of the estimate. */
  public boolean isWithin(double target) {
    return isExact() || arm() <= target * Math.abs(estimate);
  }

  /** Whether it is within a query's relative target, or else within its measure's absolute one. */
  public boolean meetsTarget(Measure measure, double relativeTarget) {
    return isWithin(relativeTarget) || arm() <= measure.absoluteTarget();
  }

  /** The wider of its two arms. */
  public double arm() {
    return Math.max(estimate - low, high - estimate);
  }

  /** Lengthens both arms by a factor, but takes the low end no further than {@code least}. */
  public Bound widened(double factor, double least) {
    if (isExact() || Double.isNaN(estimate) || factor == 1) {
      return this;
    }
    double lower = Math.max(least, estimate - factor * (estimate - low));
    return new Bound(estimate, Math.min(low, lower), estimate + factor * (high - estimate));
  }

  /** For a sum of whole numbers: widens one that is too large to have been added exactly. */
  public Bound allowingForRounding() {
    return high < LARGEST_EXACT_SUM
        ? this
        : new Bound(estimate, low * (1 - ROUNDING), high * (1 + ROUNDING));
  }

  /**
   * Raises the upper end by the worst case for missing input. The estimate is unchanged, since that
   * input had no known keep probability.
   */
  public Bound plusAtMost(double worstCase) {
    return worstCase == 0 ? this : new Bound(estimate, low, high + worstCase);
  }

  /**
   * Applies SQL's rule that a sum of no values is null, given a bound on the number of values. The
   * result is null if there are surely none, and is never exactly 0 if there may be none.
   */
  public Bound ofValues(Bound count) {
    if (count.high == 0) {
      return UNDEFINED;
    }
    return count.low == 0 && high == 0 ? new Bound(0, 0, 1) : this;
  }

  /**
   * Multiplies a sum by a constant. Each end is rounded only once, and outwards if it is too large
   * for a double to hold exactly.
   */
  public Bound times(RationalFactor scale) {
    if (scale.isOne() && low <= high && high < LARGEST_EXACT_SUM) {
      return this;
    }
    Bound scaled = over(ONE, scale);
    return scaled.isExact() && scaled.high >= LARGEST_EXACT_SUM
        ? new Bound(scaled.estimate, Math.nextDown(scaled.low), Math.nextUp(scaled.high))
        : scaled.withError(standardError * scale.apply(1, 1), replicates);
  }

  /**
   * The bound on a ratio, by interval arithmetic. It holds whenever both this bound and the
   * denominator's do.
   */
  public Bound over(Bound denominator) {
    return over(denominator, RationalFactor.ONE);
  }

  /** The same ratio times a constant. */
  public Bound over(Bound denominator, RationalFactor scale) {
    if (denominator.high == 0 || Double.isNaN(low)) {
      return UNDEFINED;
    }
    return new Bound(
        denominator.estimate == 0 ? Double.NaN : scale.apply(estimate, denominator.estimate),
        scale.apply(low, denominator.high),
        denominator.low == 0 ? Double.POSITIVE_INFINITY : scale.apply(high, denominator.low));
  }
}

package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;
import org.apache.commons.math3.fraction.BigFraction;

/**
 * What is known of a number in a row, and the arithmetic on that. An exact number is a fraction, so
 * that it is rounded once, at the end. Any other is an interval, which holds whenever the intervals
 * that it was computed from do.
 *
 * @param exact null unless it is known exactly, and is not SQL's null
 * @param estimate NaN if the best guess is that it is null
 * @param low NaN if it surely is null
 */
record ExactOrIntervalNumber(
    BigFraction exact, double estimate, double low, double high, boolean mayBeNull) {

  static final ExactOrIntervalNumber NULL =
      new ExactOrIntervalNumber(null, Double.NaN, Double.NaN, Double.NaN, true);

  static final ExactOrIntervalNumber UNKNOWN =
      new ExactOrIntervalNumber(
          null, Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, true);

  private static final long MILLION = 1_000_000;

  /** Doubles hold every whole number of up to so many bits. */
  private static final int EXACT_BITS = 53;

  static ExactOrIntervalNumber of(BigFraction exact) {
    BigInteger top = exact.getNumerator();
    BigInteger bottom = exact.getDenominator();
    double nearest =
        top.bitLength() <= EXACT_BITS && bottom.bitLength() <= EXACT_BITS
            ? top.doubleValue() / bottom.doubleValue()
            : decimal(exact).doubleValue();
    return new ExactOrIntervalNumber(exact, nearest, nearest, nearest, false);
  }

  static ExactOrIntervalNumber of(BigDecimal exact) {
    BigDecimal plain = exact.setScale(Math.max(0, exact.scale()));
    return of(new BigFraction(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale())));
  }

  /** From a bound in whole units. Only a percentile can lie exactly between two of them. */
  static ExactOrIntervalNumber of(Bound bound, boolean mayBeNull) {
    if (Double.isNaN(bound.low())) {
      return NULL;
    }
    if (bound.isExact()) {
      return bound.low() == Math.rint(bound.low())
          ? of(new BigFraction((long) bound.low()))
          : of(BigDecimal.valueOf(bound.low()));
    }
    double low = bound.low() == Bound.NO_LOW ? Double.NEGATIVE_INFINITY : bound.low();
    return new ExactOrIntervalNumber(null, bound.estimate(), low, bound.high(), mayBeNull);
  }

  /** A fraction as a decimal of at most 34 significant digits. */
  static BigDecimal decimal(BigFraction exact) {
    return new BigDecimal(exact.getNumerator())
        .divide(new BigDecimal(exact.getDenominator()), MathContext.DECIMAL128);
  }

  boolean isNull() {
    return Double.isNaN(low);
  }

  boolean isExact() {
    return exact != null || isNull();
  }

  ExactOrIntervalNumber plus(ExactOrIntervalNumber other) {
    if (isNull() || other.isNull()) {
      return NULL;
    }
    return exact != null && other.exact != null
        ? of(exact.add(other.exact))
        : rounded(
            estimate + other.estimate,
            low + other.low,
            high + other.high,
            mayBeNull || other.mayBeNull);
  }

  ExactOrIntervalNumber negated() {
    return exact != null
        ? of(exact.negate())
        : new ExactOrIntervalNumber(null, -estimate, -high, -low, mayBeNull);
  }

  ExactOrIntervalNumber times(ExactOrIntervalNumber other) {
    if (isNull() || other.isNull()) {
      return NULL;
    }
    if (exact != null && other.exact != null) {
      return of(exact.multiply(other.exact));
    }
    double least = Double.POSITIVE_INFINITY;
    double most = Double.NEGATIVE_INFINITY;
    for (double one : new double[] {low, high}) {
      for (double another : new double[] {other.low, other.high}) {
        double product = one == 0 || another == 0 ? 0 : one * another;
        least = Math.min(least, product);
        most = Math.max(most, product);
      }
    }
    return rounded(estimate * other.estimate, least, most, mayBeNull || other.mayBeNull);
  }

  /**
   * Multiplies by a constant without widening the interval, so a MAX that is at least 1250
   * hundredths is reported as at least 12.5.
   */
  ExactOrIntervalNumber times(RationalFactor factor) {
    if (isNull() || factor.equals(RationalFactor.ONE)) {
      return this;
    }

    if (exact != null) {
      return of(
          (isShortDecimal(low) && exact.equals(new BigFraction(low)) ? shortDecimal(low) : exact)
              .multiply(fractionOf(factor)));
    }
    DoubleUnaryOperator scale =
        x ->
            isShortDecimal(x)
                ? shortDecimal(x).multiply(fractionOf(factor)).doubleValue()
                : Math.copySign(factor.apply(Math.abs(x), 1), x);
    return new ExactOrIntervalNumber(
        null,
        scale.applyAsDouble(estimate),
        scale.applyAsDouble(low),
        scale.applyAsDouble(high),
        mayBeNull);
  }

  /** An interpolated percentile is one. Scaling its double would round it a second time. */
  private static boolean isShortDecimal(double value) {
    return value != Math.rint(value)
        && Math.abs(value) < 1e8
        && Math.rint(value * MILLION) / MILLION == value;
  }

  private static BigFraction shortDecimal(double value) {
    return new BigFraction(Math.round(value * MILLION), MILLION);
  }

  private static BigFraction fractionOf(RationalFactor factor) {
    return new BigFraction(factor.numerator(), factor.denominator());
  }

  /** Its reciprocal, which is null for 0. */
  ExactOrIntervalNumber reciprocal() {
    if (isExact()) {
      return isNull() || exact.getNumerator().signum() == 0 ? NULL : of(exact.reciprocal());
    }
    return rounded(
        estimate == 0 ? Double.NaN : 1 / estimate,
        low >= 0 && high > 0 ? 1 / high : high < 0 ? 1 / high : Double.NEGATIVE_INFINITY,
        low < 0 && high <= 0 ? 1 / low : low > 0 ? 1 / low : Double.POSITIVE_INFINITY,
        mayBeNull || (low <= 0 && high >= 0));
  }

  ExactOrIntervalNumber round(int digits, RoundingMode mode) {
    if (isExact()) {
      return isNull()
          ? NULL
          : of(
              new BigDecimal(exact.getNumerator())
                  .divide(new BigDecimal(exact.getDenominator()), digits, mode));
    }
    DoubleUnaryOperator round =
        x -> Double.isFinite(x) ? new BigDecimal(x).setScale(digits, mode).doubleValue() : x;
    return new ExactOrIntervalNumber(
        null,
        round.applyAsDouble(estimate),
        round.applyAsDouble(low),
        round.applyAsDouble(high),
        mayBeNull);
  }

  /** Null for a negative number. An exact one has 34 digits, twice what a result shows. */
  ExactOrIntervalNumber squareRoot() {
    if (isExact()) {
      return isNull() || low < 0 ? NULL : of(decimal(exact).sqrt(MathContext.DECIMAL128));
    }
    return rounded(
        Math.sqrt(estimate),
        Math.sqrt(Math.max(0, low)),
        Math.sqrt(Math.max(0, high)),
        mayBeNull || low < 0);
  }

  /** A value that is probably this one, but may be the other. */
  ExactOrIntervalNumber or(ExactOrIntervalNumber other) {
    if (isNull() && other.isNull()) {
      return NULL;
    }
    ExactOrIntervalNumber one = isNull() ? other : this;
    ExactOrIntervalNumber another = other.isNull() ? this : other;
    return new ExactOrIntervalNumber(
        null,
        estimate,
        Math.min(one.low, another.low),
        Math.max(one.high, another.high),
        mayBeNull || other.mayBeNull);
  }

  /**
   * Widens an interval by two ulps at each end, to cover the rounding of one operation and of any
   * constant in it.
   */
  private static ExactOrIntervalNumber rounded(
      double estimate, double low, double high, boolean mayBeNull) {
    return new ExactOrIntervalNumber(
        null,
        estimate,
        low == 0 ? 0 : Math.nextDown(Math.nextDown(low)),
        high == 0 ? 0 : Math.nextUp(Math.nextUp(high)),
        mayBeNull);
  }

  /** The bound to publish, whose ends are equal only if the number is exact. */
  Bound toBound() {
    if (isNull()) {
      return Bound.UNDEFINED;
    }
    if (exact != null) {
      return Math.abs(low) < 0x1p53
          ? Bound.exact(low)
          : new Bound(low, Math.nextDown(low), Math.nextUp(low));
    }
    return new Bound(
        Math.max(low, Math.min(high, estimate)) + 0.0,
        Math.max(Bound.NO_LOW, low) + 0.0,
        low < high ? high + 0.0 : Math.nextUp(high));
  }
}

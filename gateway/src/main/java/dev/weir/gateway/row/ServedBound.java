package dev.weir.gateway.row;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.RationalFactor;

/** An estimate and its bound. What JSON writes as null is NaN, or for {@code high} infinity. */
public record ServedBound(double estimate, double low, double high) {

  public static final ServedBound UNDEFINED =
      new ServedBound(Double.NaN, Double.NaN, Double.POSITIVE_INFINITY);

  public static ServedBound of(Bound bound) {
    return Double.isNaN(bound.low())
        ? UNDEFINED
        : new ServedBound(bound.estimate(), bound.low(), bound.high());
  }

  /** The denominator is never negative. */
  public static ServedBound signedRatio(ServedBound top, ServedBound bottom, RationalFactor scale) {
    if (bottom.high() == 0) {
      return UNDEFINED;
    }
    double estimate = quotient(top.estimate(), bottom.estimate(), scale);
    double low = quotient(top.low(), top.low() < 0 ? bottom.low() : bottom.high(), scale);
    double high = quotient(top.high(), top.high() > 0 ? bottom.low() : bottom.high(), scale);
    boolean rounded = low == high && Math.abs(low) >= 0x1p53;
    return new ServedBound(
        bottom.estimate() == 0 ? Double.NaN : estimate,
        rounded ? Math.nextDown(low) : low,
        rounded ? Math.nextUp(high) : high);
  }

  private static double quotient(double top, double bottom, RationalFactor scale) {
    double size =
        scale.apply(top == Bound.NO_LOW ? Double.POSITIVE_INFINITY : Math.abs(top), bottom);
    return top < 0 ? Math.max(Bound.NO_LOW, -size) : size;
  }

  public Bound inCore() {
    return new Bound(estimate, low, high);
  }

  public boolean isExact() {
    return low == high || isNull();
  }

  /** Whether the value is known to be null. A null estimate alone may still hide a value. */
  public boolean isNull() {
    return Double.isNaN(estimate) && Double.isNaN(low);
  }

  /** What a sum contributes to a larger one. */
  public ServedBound orZero() {
    return isNull() ? new ServedBound(0, 0, 0) : this;
  }

  public double width() {
    return high - low;
  }
}

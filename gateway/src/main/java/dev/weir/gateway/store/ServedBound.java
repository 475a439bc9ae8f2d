package dev.weir.gateway.store;

import dev.weir.core.estimate.Bound;

/** An estimate and its bound. What JSON writes as null is NaN, or for {@code high} infinity. */
public record ServedBound(double estimate, double low, double high) {

  public static final ServedBound UNDEFINED =
      new ServedBound(Double.NaN, Double.NaN, Double.POSITIVE_INFINITY);

  static ServedBound of(Bound bound) {
    return Double.isNaN(bound.low())
        ? UNDEFINED
        : new ServedBound(bound.estimate(), bound.low(), bound.high());
  }

  Bound inCore() {
    return new Bound(estimate, low, high);
  }

  boolean isExact() {
    return low == high || isNull();
  }

  /** Whether the value is known to be null. A null estimate alone may still hide a value. */
  public boolean isNull() {
    return Double.isNaN(estimate) && Double.isNaN(low);
  }

  /** What a sum contributes to a larger one. */
  ServedBound orZero() {
    return isNull() ? new ServedBound(0, 0, 0) : this;
  }

  double width() {
    return high - low;
  }
}

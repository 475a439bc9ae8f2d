package dev.weir.gateway.store;

/** An estimate and its bound. What JSON writes as null is NaN, or for {@code high} infinity. */
public record Bound(double estimate, double low, double high) {

  public static final Bound UNDEFINED = new Bound(Double.NaN, Double.NaN, Double.POSITIVE_INFINITY);

  /** Whether the value is known to be null. A null estimate alone may still hide a value. */
  public boolean isNull() {
    return Double.isNaN(estimate) && Double.isNaN(low);
  }

  /** What a sum contributes to a larger one. */
  Bound orZero() {
    return isNull() ? new Bound(0, 0, 0) : this;
  }

  double width() {
    return high - low;
  }
}

package dev.weir.tools.verify.audit;

/** One measure of a result. NaN stands for null. */
public record PublishedBound(double estimate, double low, double high) {

  /** Whether this claims to be the true value, or that there is none. */
  public boolean isExact() {
    return low == high || (Double.isNaN(estimate) && Double.isNaN(low) && Double.isNaN(high));
  }

  /** Whether it is exact, or no wider than a ratio of two sums that doubles have rounded. */
  boolean isExactButForRounding() {
    return arm() <= 0x1p-21;
  }

  public boolean isOpen() {
    return !isExact() && (Double.isNaN(low) || Double.isNaN(high));
  }

  /** The longer arm, relative to the estimate. It is infinite if either is open or undefined. */
  public double arm() {
    if (isExact()) {
      return 0;
    }
    double arm = Math.max(estimate - low, high - estimate) / Math.abs(estimate);
    return Double.isNaN(arm) ? Double.POSITIVE_INFINITY : arm;
  }

  /** Whether a value is inside, give or take a relative {@code tolerance} for rounding. */
  boolean covers(double value, double tolerance) {
    double slack = tolerance * Math.abs(value);
    return !(value + slack < low) && !(value - slack > high);
  }
}

package dev.weir.core.estimate;

/**
 * An estimate and its arms: its distances to the low and the high end of its interval. The interval
 * is not yet cut to the values that are possible.
 */
public record ErrorMargins(double estimate, double below, double above) {

  /** Cuts the interval down to what is possible. It is never a point unless the truth is known. */
  public Bound within(double least, double most) {
    double centre = Math.min(most, Math.max(least, estimate));
    double low = Math.max(least, Math.min(centre, estimate - below));
    double high = Math.min(most, Math.max(centre, estimate + above));
    return low < high ? new Bound(centre, low, high) : new Bound(centre, least, most);
  }

  /** Adds an independent estimate, or one whose error is independent of this one's. */
  public ErrorMargins plus(ErrorMargins other) {
    return new ErrorMargins(
        estimate + other.estimate,
        Math.sqrt(below * below + other.below * other.below),
        Math.sqrt(above * above + other.above * other.above));
  }

  /**
   * The arms of a ratio, by the delta method. The upper one is taken over the least denominator,
   * since the error grows as the denominator shrinks.
   *
   * @param covariance of this and the denominator, times z²
   * @param leastBottom above 0
   */
  public ErrorMargins over(ErrorMargins bottom, double covariance, double leastBottom) {
    double ratio = estimate / bottom.estimate;
    double shared = 2 * ratio * covariance;
    double down = below * below + ratio * ratio * bottom.above * bottom.above - shared;
    double up = above * above + ratio * ratio * bottom.below * bottom.below - shared;
    return new ErrorMargins(
        ratio,
        Math.sqrt(Math.max(0, down)) / bottom.estimate,
        Math.sqrt(Math.max(0, up)) / leastBottom);
  }
}

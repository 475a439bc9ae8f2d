package dev.weir.core.merge;

/**
 * Rounds the figures of a tail's extrapolated rows to the few bits that mean anything beside their
 * errors. Neighbouring rows then mostly agree, which halves a result's bytes. Each step is a power
 * of 2, so the arithmetic is exact. See journal/decisions/coarse-rows.md.
 */
final class TailRounding {
  /** An estimate moves by less than this share of its standard error. */
  private static final double STEP_OF_ERROR = 1.0 / 4;

  /** An end moves outwards by less than this share of its arm. */
  private static final double STEP_OF_ARM = 1.0 / 16;

  /** A standard error rises by less than this share of itself. */
  private static final double STEP_OF_OWN_SIZE = 1.0 / 16;

  private static final long EXPONENT = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private TailRounding() {}

  /** The step for an estimate. It never takes one below the amount that was read. */
  static double stepOfEstimate(double skipped, double deviation) {
    return powerOfTwoIn(Math.min(skipped, STEP_OF_ERROR * deviation));
  }

  /**
   * Rounds up with a chance that is the share of a step by which the value is above the multiple
   * below it. So the result is right on average, however many rows have the same value.
   *
   * @param draw uniform in [0, 1)
   */
  static double atRandom(double value, double step, double draw) {
    return step > 0 ? Math.floor(value / step + draw) * step : value;
  }

  /** A standard error, rounded up. */
  static double error(double deviation) {
    return up(deviation, powerOfTwoIn(STEP_OF_OWN_SIZE * deviation));
  }

  static double low(double low, double estimate) {
    return Math.max(0, -up(-low, powerOfTwoIn(STEP_OF_ARM * Math.min(low, estimate - low))));
  }

  static double high(double high, double estimate) {
    return up(high, powerOfTwoIn(STEP_OF_ARM * (high - estimate)));
  }

  private static double up(double value, double step) {
    return step > 0 && step < Double.POSITIVE_INFINITY ? Math.ceil(value / step) * step : value;
  }

  /** The largest that is no larger than a number, or 0 if that is 0. */
  private static double powerOfTwoIn(double number) {
    return Double.longBitsToDouble(Double.doubleToRawLongBits(number) & EXPONENT);
  }
}

package dev.weir.core.estimate;

/** Rounds a count up so far that a bound may rest on it without giving it away. */
public final class PowerOfTen {

  private PowerOfTen() {}

  /** The least that is greater than a count, or infinity. */
  public static double above(double count) {
    double power = 1;
    while (power <= count && Double.isFinite(power)) {
      power *= 10;
    }
    return power;
  }
}

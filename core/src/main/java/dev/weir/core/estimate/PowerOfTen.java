package dev.weir.core.estimate;

/** Rounds a figure up so far that a bound may rest on it without giving it away. */
public final class PowerOfTen {

  private PowerOfTen() {}

  /** The least that is greater than a figure, or infinity. */
  public static double above(double figure) {
    double power = 1;
    while (power <= figure && Double.isFinite(power)) {
      power *= 10;
    }
    return power;
  }

  /** The same, but nothing stays nothing. */
  public static double aboveUnlessZero(double figure) {
    return figure > 0 ? above(figure) : 0;
  }
}

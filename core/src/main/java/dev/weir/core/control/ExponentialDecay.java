package dev.weir.core.control;

/** Exponential decay, given as a half-life. The two times may be in any one unit. */
public final class ExponentialDecay {

  private ExponentialDecay() {}

  /**
   * The share of a weight that is left after some time. It is the same on every JVM, as replay
   * requires.
   */
  public static double kept(double elapsed, double halfLife) {
    return StrictMath.pow(0.5, elapsed / halfLife);
  }

  /** An exponentially weighted moving average, after a value has held for some time. */
  public static double toward(double average, double value, double elapsed, double halfLife) {
    return value + (average - value) * kept(elapsed, halfLife);
  }
}

package dev.weir.core.control;

/**
 * Passes a rise on at once, and a fall only when it has lasted three ticks. Forecasts are noisy,
 * and a bound pays for the deepest cut in its window however brief that was.
 */
final class Debounce {

  private double last;
  private double beforeLast;

  Debounce(double first) {
    last = beforeLast = first;
  }

  double of(double wanted) {
    double held = Math.max(wanted, Math.max(last, beforeLast));
    beforeLast = last;
    last = wanted;
    return held;
  }
}

package dev.weir.core.adhoc;

import dev.weir.core.sketch.Sketch;

/** What the rounds so far have shown of one aggregate of one group. It is 0 in any other round. */
final class RoundMoments {

  /** Groups that expect more outlying rounds than this in a sample are seldom left with none. */
  private static final int MOST_OUTLIERS = 5;

  /** The rounds in which it was not 0. */
  long hits;

  double sum;
  double squares;

  // Of the absolute values.
  double size;

  /** The largest of them, in falling order. */
  private final double[] largest = new double[MOST_OUTLIERS + 1];

  // Of the values; NaN while there is none.
  double least = Double.NaN;
  double most = Double.NaN;

  /** What a census adds to a sum; NaN if it had no value. */
  double certain = Double.NaN;

  /** What it adds to a sketch; null if it had no value. */
  Sketch certainValues;

  void add(double value) {
    least = value >= least ? least : value;
    most = value <= most ? most : value;
    double absolute = Math.abs(value);
    hits += absolute > 0 ? 1 : 0;
    sum += value;
    squares += value * value;
    size += absolute;
    for (int i = MOST_OUTLIERS; i >= 0 && absolute > largest[i]; i--) {
      largest[i] = i == 0 ? absolute : Math.min(absolute, largest[i - 1]);
    }
  }

  double largest() {
    return largest[0];
  }

  /** The sum of the squares by which its few largest rounds stand out from the rest. */
  double outlierSquares() {
    double rest = largest[(int) Math.max(1, Math.min(hits - 1, MOST_OUTLIERS))];
    double total = 0;
    for (double each : largest) {
      double excess = Math.max(0, each - 2 * rest);
      total += excess * excess;
    }
    return total;
  }

  boolean hasValue() {
    return !Double.isNaN(most);
  }

  /** The sum of squared deviations from the mean of so many rounds. */
  double spread(long rounds) {
    return Math.max(0, squares - sum * sum / (double) rounds);
  }

  /** The furthest that one of so many rounds was from their mean. */
  double widestDeviation(long rounds) {
    double mean = sum / (double) rounds;
    return Math.max(hits < rounds ? Math.abs(mean) : 0, Math.max(most - mean, mean - least));
  }
}

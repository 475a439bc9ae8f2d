package dev.weir.core.adhoc;

/** What the rounds so far have shown of one aggregate of one group. It is 0 in any other round. */
final class RoundMoments {

  /** The rounds in which it was not 0. */
  long hits;

  double sum;
  double squares;

  // Of the absolute values.
  double size;
  double largest;
  double second;

  // Of the values; NaN while there is none.
  double least = Double.NaN;
  double most = Double.NaN;

  void add(double value) {
    least = value >= least ? least : value;
    most = value <= most ? most : value;
    double absolute = Math.abs(value);
    hits += absolute > 0 ? 1 : 0;
    sum += value;
    squares += value * value;
    size += absolute;
    second = Math.max(second, Math.min(largest, absolute));
    largest = Math.max(largest, absolute);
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

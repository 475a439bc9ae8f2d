package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import java.util.Arrays;

/** A {@link Bound} without a sketch for each of a block of rows. It is filled again and again. */
final class BoundColumns {
  static final int MOST_ROWS = 256;

  final double[] estimates = new double[MOST_ROWS];
  final double[] lows = new double[MOST_ROWS];
  final double[] highs = new double[MOST_ROWS];

  // These mean nothing unless it has errors.
  final double[] standardErrors = new double[MOST_ROWS];
  final double[] replicates = new double[MOST_ROWS];
  private boolean hasErrors;

  /** Begins a block in which no row states an error yet. */
  void clear() {
    hasErrors = false;
  }

  boolean hasErrors() {
    return hasErrors;
  }

  void set(int row, double estimate, double low, double high) {
    estimates[row] = estimate;
    lows[row] = low;
    highs[row] = high;
  }

  void setError(int row, double standardError, double itsReplicates) {
    if (!hasErrors) {
      Arrays.fill(standardErrors, Double.NaN);
      Arrays.fill(replicates, Double.NaN);
      hasErrors = true;
    }
    standardErrors[row] = standardError;
    replicates[row] = itsReplicates;
  }

  void set(int row, Bound bound) {
    set(row, bound.estimate(), bound.low(), bound.high());
    if (!Double.isNaN(bound.standardError())) {
      setError(row, bound.standardError(), bound.replicates());
    }
  }

  /** Makes a row the same as the one before. */
  void repeat(int row) {
    set(row, estimates[row - 1], lows[row - 1], highs[row - 1]);
    standardErrors[row] = standardErrors[row - 1];
    replicates[row] = replicates[row - 1];
  }

  Bound get(int row) {
    Bound bound = new Bound(estimates[row], lows[row], highs[row]);
    return hasErrors ? bound.withError(standardErrors[row], replicates[row]) : bound;
  }

  /** As {@link Bound#isExact}, which SQL's null is too. */
  boolean isExact(int row) {
    return Double.doubleToRawLongBits(lows[row]) == Double.doubleToRawLongBits(highs[row]);
  }

  /** Whether each of the first rows is exact, with its estimate the same as its ends. */
  boolean areAllPoints(int count) {
    return Arrays.equals(lows, 0, count, highs, 0, count)
        && Arrays.equals(lows, 0, count, estimates, 0, count);
  }
}

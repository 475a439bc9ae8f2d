package dev.weir.core.compose;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.SumTotals;
import dev.weir.core.estimate.BoundAccumulator;

/** What one page of {@link PaneSums} holds for its sums that are not plain, by their places. */
final class InexactSums {

  // The figures of a single sum.
  static final int LOW = 0;
  static final int HIGH = 1;
  static final int OF_VARIANCE = 2;
  static final int ALLOWANCE = 3;
  private static final int FIGURES = 4;

  static final int SINGLE_BYTES = Double.BYTES * FIGURES;
  static final int WIDE_BYTES = Double.BYTES * (BoundAccumulator.zero(1).length + 1);

  private static final double[] NONE = {};
  private static final int NO_PLACE = -1;

  double[] singles = NONE;
  final SumTotals wide = new SumTotals();
  double[] wideAllowances = NONE;

  private int singleSums;
  private int wideSums;

  /** The last place that was given up. Each holds the one before it. */
  private int freed = NO_PLACE;

  /** Where the figures of a new single sum begin. Its allowance is 0. */
  int newSingle() {
    int place = freed == NO_PLACE ? FIGURES * singleSums : freed;
    freed = freed == NO_PLACE ? NO_PLACE : (int) singles[freed];
    singleSums++;
    singles = FlatArrays.reserve(singles, place + FIGURES);
    singles[place + ALLOWANCE] = 0;
    return place;
  }

  void freeSingle(int place) {
    singles[place] = freed;
    freed = place;
    if (--singleSums == 0) {
      singles = NONE;
      freed = NO_PLACE;
    }
  }

  int newWide() {
    wide.reserve(wideSums + 1);
    wideAllowances = FlatArrays.reserve(wideAllowances, wideSums + 1);
    return wideSums++;
  }

  long bytes() {
    return (long) SINGLE_BYTES * singleSums + (long) WIDE_BYTES * wideSums;
  }
}

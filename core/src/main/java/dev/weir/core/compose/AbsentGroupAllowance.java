package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * What a group may have had in a pane in which it has no row.
 *
 * <p>If the group can have been missed only by the chance of sampling, the amount is an
 * <i>allowance</i>. The probability that sampling misses a given amount is the same however many
 * panes it is spread over, so a window needs only the largest of its panes' allowances. If anything
 * else can have hidden the group, such as missing input, the amount is a worst case, and those add
 * up.
 */
final class AbsentGroupAllowance {

  private final double[] most;
  private final boolean isByChance;

  AbsentGroupAllowance(PaneColumns columns, IntToDoubleFunction mostOfSum, boolean isByChance) {
    this.isByChance = isByChance;
    most = new double[columns.measures()];
    for (int measure : columns.sums) {
      most[measure] = mostOfSum.applyAsDouble(measure);
    }
  }

  /** Allows for as much as a row's upper bounds. */
  static AbsentGroupAllowance upTo(PaneColumns columns, List<Bound> row, boolean isByChance) {
    return new AbsentGroupAllowance(columns, m -> mostOf(columns, row, m), isByChance);
  }

  /**
   * A sum of zeros gets room for one unit, or a sum that is null elsewhere would stay exactly so.
   */
  private static double mostOf(PaneColumns columns, List<Bound> row, int measure) {
    if (Double.isNaN(row.get(measure).low())) {
      return 0;
    }
    double high = row.get(measure).high();
    return high == 0 && row.get(0).high() > 0 && columns.isNullable(measure) ? 1 : high;
  }

  double most(int measure) {
    return most[measure];
  }

  boolean isByChance() {
    return isByChance;
  }

  boolean isNone() {
    return Arrays.stream(most).allMatch(amount -> amount == 0);
  }
}

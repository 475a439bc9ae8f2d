package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * What a group may have had in a pane in which it has no row.
 *
 * <p>If only the sample's chance can have hidden it, the amount is an <i>allowance</i>. The chance
 * that an amount escapes every draw does not depend on how many panes it is spread over, so a
 * window needs only the largest. Otherwise it is a worst case, and those add up.
 */
final class AbsentGroupAllowance {

  private final double[] most;
  private final boolean isByChance;

  AbsentGroupAllowance(PaneColumns shape, IntToDoubleFunction mostOfSum, boolean isByChance) {
    this.isByChance = isByChance;
    most = new double[shape.measures()];
    for (int measure : shape.sums) {
      most[measure] = mostOfSum.applyAsDouble(measure);
    }
  }

  /** An absence that is as large as a row's upper bounds. */
  static AbsentGroupAllowance upTo(PaneColumns shape, List<Bound> row, boolean isByChance) {
    return new AbsentGroupAllowance(
        shape, m -> Double.isNaN(row.get(m).low()) ? 0 : row.get(m).high(), isByChance);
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

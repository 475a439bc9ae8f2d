package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/** One measure of each group over several windows or panes, made from their rows' bounds. */
public sealed interface TotalColumn extends GroupColumn permits SumTotals, ExtremeTotals {
  /**
   * Adds a group's bound in one more window.
   *
   * @param error how its error combines with those of other windows
   * @param ofVariance the arm that its standard error alone would give, or NaN
   */
  void add(int group, Bound window, BoundAccumulator.Kind error, double ofVariance);

  /** Allows for events that no row has, which would add at most so much to a sum. */
  void allowForUnseen(int group, double most);

  /** Adds the same group's total over other windows, from a column of the same measure. */
  void merge(int group, TotalColumn other, int itsGroup);

  /** Adds another group's total over the same windows, whose errors may go with this one's. */
  void mergeGroup(int group, TotalColumn other, int itsGroup);

  Bound bound(int group);

  void write(int group, WireWriter out);

  /** Sets a group to what {@link #write} wrote. */
  void read(int group, WireReader in);
}

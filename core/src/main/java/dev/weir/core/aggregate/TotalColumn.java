package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/** One measure of each group over several windows or panes, made from their rows' bounds. */
public sealed interface TotalColumn extends GroupColumn
    permits SumTotals, ExtremeTotals, SketchTotals {
  /**
   * Adds a group's bound in one more window.
   *
   * @param error how its error combines with those of other windows
   * @param ofVariance the arm that its standard error alone would give, or NaN
   */
  void add(int group, Bound window, BoundAccumulator.Kind error, double ofVariance);

  /** Allows for events that no row has, which would add at most so much to a sum. */
  void allowForUnseen(int group, double most);

  /** The same for events that a draw skipped, which the weights of other rows make up for. */
  default void allowForSkipped(int group, double most) {
    allowForUnseen(group, most);
  }

  /** Adds the same group's total over other windows, from a column of the same measure. */
  void merge(int group, TotalColumn other, int itsGroup);

  /** Adds another group's total over the same windows, whose errors may go with this one's. */
  void mergeGroup(int group, TotalColumn other, int itsGroup);

  Bound bound(int group);

  /** The heap that a group takes beyond its place in the column's arrays. */
  default long ownBytes(int group) {
    return 0;
  }

  /** The same for all groups together. */
  default long ownBytes() {
    return 0;
  }

  void write(int group, WireWriter out);

  /** Sets a group to what {@link #write} wrote. */
  void read(int group, WireReader in);
}

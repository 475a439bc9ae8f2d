package dev.weir.gateway.totals;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.Replicates;
import dev.weir.core.sketch.Sketch;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.ColumnarTable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One shard's part of a total: a window's rows, or a {@code Rollup} of many windows. */
public interface ShardContribution {

  /** What it is the sum of. Each term has its rows at hand. */
  default List<ShardContribution> terms() {
    return List.of(this);
  }

  /** The same with at least some rows at hand, as the methods that take a row need. */
  default ShardContribution withRowsOf(RowSelection selection) {
    return this;
  }

  /** It numbers and names the rows. */
  ColumnarTable table();

  /** In order. */
  default int[] select(RowSelection selection) {
    return selection.select(table());
  }

  default GroupKeyValues group(int row) {
    return new GroupKeyValues(table().values(row));
  }

  /** What a row adds to the estimate of a slot, or NaN for a null. */
  double estimate(int row, int slot);

  /** Whether any row may have some. */
  default boolean hasReplicates() {
    return false;
  }

  /**
   * Adds a row to some {@link BoundAccumulator}, and raises each peak to the row's busiest window.
   */
  void addRow(double[] sums, double[] peaks, int row);

  /**
   * Adds a row's {@link Replicates} to some sums, and gives those. They are null until a row has
   * any. Leaving them out only widens a total.
   */
  default double[] addReplicates(double[] sums, int row) {
    return sums;
  }

  /**
   * A row's sketch in one of the {@link SketchSlots}. If it is empty, {@link #unlisted} is open.
   */
  default Optional<Sketch> sketch(int row, int slot) {
    return Optional.empty();
  }

  /** A row's mark in one of the {@link ExtremeColumns}. */
  default double extremeMark(int row, int index) {
    return Double.POSITIVE_INFINITY;
  }

  /** Whether its rows give the measure of a slot, or at least a limit to it. */
  default boolean bounds(int slot) {
    return true;
  }

  /** What a total must allow for the groups without a row. */
  UnlistedAllowance unlisted();

  /** The part of {@link #unlisted} that the total of a row's group alone must allow for. */
  UnlistedAllowance unlistedBeside(int row);

  /** Every reason for which any of its windows is degraded. */
  Set<String> reasons();

  /** The certainty that all of its windows share. */
  Certainty certainty();

  /** Whether any of its windows had events that were never looked at. */
  boolean hasUnseen();

  /** A single window's rows. */
  record Single(ShardResult result, Certainty certainty, TotalsRules totalling)
      implements ShardContribution {

    @Override
    public ColumnarTable table() {
      return result.rows().table();
    }

    @Override
    public double estimate(int row, int slot) {
      return totalling.estimateOf(result.rows(), row, slot);
    }

    @Override
    public boolean hasReplicates() {
      return result.rows().anyExtrapolated();
    }

    @Override
    public void addRow(double[] sums, double[] peaks, int row) {
      totalling.addRow(sums, result, row);
      totalling.raisePeaks(peaks, result.rows(), row);
    }

    @Override
    public double[] addReplicates(double[] sums, int row) {
      return result.rows().anyExtrapolated() ? totalling.addReplicates(sums, result, row) : sums;
    }

    @Override
    public Optional<Sketch> sketch(int row, int slot) {
      return Optional.of(totalling.sketchOf(result.rows(), row, slot));
    }

    @Override
    public double extremeMark(int row, int index) {
      return totalling.extremes().markOf(result.rows(), row, index);
    }

    @Override
    public UnlistedAllowance unlisted() {
      return totalling.unlisted(result.summary());
    }

    @Override
    public UnlistedAllowance unlistedBeside(int row) {
      // A breakdown's row allows for what its own group's sample missed, but not for other groups'.
      return totalling.rowsAreParts() ? unlisted() : totalling.noneUnlisted();
    }

    @Override
    public Set<String> reasons() {
      return Set.copyOf(result.summary().reasons());
    }

    @Override
    public boolean hasUnseen() {
      return result.hasUnseen();
    }
  }
}

package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.Replicates;
import java.util.Set;

/** One shard's part of a total: a window's rows, or a {@link Rollup} of many windows. */
interface ShardContribution {

  int[] select(GroupFilter filter);

  GroupKeyValues group(int row);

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
    public int[] select(GroupFilter filter) {
      return result.rows().select(filter);
    }

    @Override
    public GroupKeyValues group(int row) {
      return result.rows().group(row);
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

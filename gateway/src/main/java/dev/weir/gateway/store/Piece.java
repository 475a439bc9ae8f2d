package dev.weir.gateway.store;

import java.util.Set;

/** One shard's part of a total: a window's rows, or a {@link Rollup} of many windows. */
interface Piece {

  int[] select(Filter filter);

  Group group(int row);

  /** Adds a row to some {@link Sums}, and raises each peak to the row's busiest window. */
  void addRow(double[] sums, double[] peaks, int row);

  /** What a total must allow for the groups without a row. */
  Unlisted unlisted();

  /** The part of {@link #unlisted} that the total of a row's group alone must allow for. */
  Unlisted unlistedBeside(int row);

  /** Those of its windows. */
  Set<String> reasons();

  /** That of each of its windows. */
  Certainty certainty();

  /** Whether any of its windows had events that were never looked at. */
  boolean hasUnseen();

  /** A single window's rows. */
  record Single(Result result, Certainty certainty, Totalling totalling) implements Piece {

    @Override
    public int[] select(Filter filter) {
      return result.rows().select(filter);
    }

    @Override
    public Group group(int row) {
      return result.rows().group(row);
    }

    @Override
    public void addRow(double[] sums, double[] peaks, int row) {
      totalling.addRow(sums, result, row);
      totalling.raisePeaks(peaks, result.rows(), row);
    }

    @Override
    public Unlisted unlisted() {
      return totalling.unlisted(result.summary());
    }

    @Override
    public Unlisted unlistedBeside(int row) {
      return totalling.rowsAllowForUnlisted() ? totalling.noneUnlisted() : unlisted();
    }

    @Override
    public Set<String> reasons() {
      return Set.copyOf(result.summary().reasons());
    }

    @Override
    public boolean hasUnseen() {
      return result.summary().hasUnseen();
    }
  }
}

package dev.weir.gateway.store;

import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.table.SortableName;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.ShardContribution;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnlistedAllowance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The few groups that one total wants of a {@link Rollup} with unmerged terms. It adds each group's
 * terms in the order in which a merge would, and so gives the same digits, but it makes no table.
 * It has no sketches.
 */
final class PickedRows implements ShardContribution {
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Found(byte[] name, ShardContribution term, int row) {}

  private final Rollup whole;
  private final TotalsRules rules;

  /** By name, and then in the order of the terms. */
  private final List<Found> found = new ArrayList<>();

  /** Where each group begins among those, and then where the last one ends. */
  private final int[] starts;

  private int groups;

  PickedRows(Rollup whole, TotalsRules rules, RowSelection selection) {
    this.whole = whole;
    this.rules = rules;
    for (ShardContribution term : whole.terms()) {
      for (int row : term.select(selection)) {
        found.add(new Found(term.table().name(row), term, row));
      }
    }
    found.sort((one, other) -> Arrays.compareUnsigned(one.name, other.name));
    starts = new int[found.size() + 1];
    for (int at = 1; at <= found.size(); at++) {
      if (at == found.size() || !Arrays.equals(found.get(at).name, found.get(at - 1).name)) {
        starts[++groups] = at;
      }
    }
  }

  private List<Found> termsOf(int row) {
    return found.subList(starts[row], starts[row + 1]);
  }

  /** It must be the selection by which they were picked. */
  @Override
  public int[] select(RowSelection selection) {
    return IntStream.range(0, groups).toArray();
  }

  @Override
  public ColumnarTable table() {
    throw new IllegalStateException("Its rows are in several tables");
  }

  @Override
  public GroupKeyValues group(int row) {
    byte[] name = found.get(starts[row]).name;
    return new GroupKeyValues(SortableName.values(name, 0, name.length, rules.groupFields()));
  }

  @Override
  public double estimate(int row, int slot) {
    double[] sums = rules.zero();
    addRow(sums, rules.noCeilings(), row);
    return BoundAccumulator.estimateOrNaN(column -> sums[column], slot);
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    termsOf(row).forEach(each -> each.term.addRow(sums, peaks, each.row));
  }

  @Override
  public double[] addReplicates(double[] sums, int row) {
    double[] own = null;
    for (Found each : termsOf(row)) {
      own = each.term.addReplicates(own, each.row);
    }
    if (own != null && sums != null) {
      BoundAccumulator.addAll(sums, own);
    }
    return sums == null ? own : sums;
  }

  @Override
  public UnlistedAllowance unlisted() {
    return whole.unlisted();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Terms that are equal are still two terms.
  public UnlistedAllowance unlistedBeside(int row) {
    UnlistedAllowance beside = rules.noneUnlisted();
    int next = starts[row];
    for (ShardContribution term : whole.terms()) {
      boolean hasRow = next < starts[row + 1] && found.get(next).term == term;
      beside = beside.plus(hasRow ? term.unlistedBeside(found.get(next++).row) : term.unlisted());
    }
    return beside;
  }

  @Override
  public Set<String> reasons() {
    return whole.reasons();
  }

  @Override
  public Certainty certainty() {
    return whole.certainty();
  }

  @Override
  public boolean hasUnseen() {
    return whole.hasUnseen();
  }
}

package dev.weir.gateway.totals;

import dev.weir.gateway.table.ColumnarTable;
import java.util.Arrays;
import java.util.Set;

/**
 * Stands in a total for events of which nothing is known, so any group may have any amount more.
 */
public record UnboundedContribution(TotalsRules rules) implements ShardContribution {

  @Override
  public ColumnarTable table() {
    return ColumnarTable.EMPTY;
  }

  @Override
  public double estimate(int row, int slot) {
    throw new IndexOutOfBoundsException(row);
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    throw new IndexOutOfBoundsException(row);
  }

  @Override
  public UnlistedAllowance unlisted() {
    double[] ceilings = rules.noCeilings();
    Arrays.fill(ceilings, Double.POSITIVE_INFINITY);
    return UnlistedAllowance.of(ceilings, rules.noCeilings());
  }

  @Override
  public UnlistedAllowance unlistedBeside(int row) {
    throw new IndexOutOfBoundsException(row);
  }

  @Override
  public Set<String> reasons() {
    return Set.of(TotalsRules.MISSING_INPUT);
  }

  @Override
  public Certainty certainty() {
    return Certainty.OPEN;
  }

  @Override
  public boolean hasUnseen() {
    return true;
  }
}

package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.ResultRows;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Set;

/** Collects the rows of one composed window into columns, and flags each. */
final class ComposedRows {

  private final ComposedQuery composition;
  private final PaneInputCounts drawnOn;
  private final boolean isCrowded;
  private final ResultRows rows;
  private final BitSet uncertain = new BitSet();
  private int exactCode = -1;

  /** {@code hasDropped} says whether the composer had too many groups. Mergers may have, too. */
  ComposedRows(
      ComposedQuery composition, int mostRows, PaneInputCounts drawnOn, boolean hasDropped) {
    this.composition = composition;
    this.drawnOn = drawnOn;
    isCrowded = hasDropped || drawnOn.reasons.contains(Reason.TOO_MANY_GROUPS);
    rows = new ResultRows(composition.columns().size(), mostRows);
  }

  void addExact(GroupNames names, int name, double[] values) {
    exactCode = exactCode < 0 ? codeOf(true, true) : exactCode;
    int row = rows.append(names.buffer(), names.start(name), names.length(name), exactCode);
    for (int column = 0; column < values.length; column++) {
      rows.setExact(row, column, values[column]);
    }
  }

  void add(HavingAndTopNSelector.Selected selected) {
    Bound[] bounds = new Bound[rows.measures()];
    boolean onTarget = true;
    boolean isExact = !selected.uncertain();
    for (int i = 0; i < bounds.length; i++) {
      ComposedQuery.Column column = composition.columns().get(i);
      bounds[i] = selected.value(column).toBound();
      isExact &= bounds[i].isExact();
      onTarget &=
          column.value() instanceof PostAggregateExpression.Rank || isOnTarget(bounds[i], column);
    }
    byte[] name = GroupNames.spell(selected.row().group());
    int row = rows.append(name, 0, name.length, codeOf(isExact, onTarget));
    uncertain.set(row, selected.uncertain());
    for (int i = 0; i < bounds.length; i++) {
      rows.setBound(row, i, bounds[i]);
    }
  }

  private boolean isOnTarget(Bound bound, ComposedQuery.Column column) {
    return bound.isWithin(composition.stated().target()) || bound.arm() <= column.absoluteTarget();
  }

  private int codeOf(boolean isExact, boolean onTarget) {
    Basis basis = isExact ? Basis.EXACT : Basis.SAMPLED;
    if (drawnOn.unopened > 0 || drawnOn.missing > 0) {
      basis = Basis.EXTRAPOLATED;
    }
    return rows.codeOf(new ResultRows.Flags(basis, reasons(!isExact, !onTarget)));
  }

  /** Those of a row or of the window. Too many groups are no reason for a row that is exact. */
  Set<Reason> reasons(boolean mayLackGroups, boolean isOffTarget) {
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    reasons.addAll(drawnOn.reasons);
    reasons.remove(Reason.TOO_MANY_GROUPS);
    if (isCrowded && mayLackGroups) {
      reasons.add(Reason.TOO_MANY_GROUPS);
    }
    if (isOffTarget) {
      reasons.add(Reason.ACCURACY);
    }
    return reasons;
  }

  boolean hasOneOffTarget() {
    return rows.distinctFlags().stream().anyMatch(each -> each.reasons().contains(Reason.ACCURACY));
  }

  ResultRows rows() {
    return rows;
  }

  BitSet uncertain() {
    return uncertain;
  }
}

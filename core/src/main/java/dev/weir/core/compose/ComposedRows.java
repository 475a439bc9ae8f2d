package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.merge.Result.Basis;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.ResultRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Collects the rows of one composed window into columns, and flags each. */
final class ComposedRows {

  private final ComposedQuery composition;
  private final StatedMeasures measures;
  private final boolean hasSketches;
  private final PaneInputCounts drawnOn;
  private final boolean isCrowded;
  private final ResultRows rows;
  private final BitSet uncertain = new BitSet();

  /** The codes of the four flags that its rows can have, once each has been used. */
  private final int[] codes = {-1, -1, -1, -1};

  /** {@code hasDropped} says whether the composer had too many groups. Mergers may have, too. */
  ComposedRows(
      ComposedQuery composition,
      StatedMeasures measures,
      int mostRows,
      PaneInputCounts drawnOn,
      boolean hasDropped) {
    this.composition = composition;
    this.measures = measures;
    hasSketches = composition.stated().hasSketches();
    this.drawnOn = drawnOn;
    isCrowded = hasDropped || drawnOn.reasons.contains(Reason.TOO_MANY_GROUPS);
    rows = new ResultRows(composition.columns().size(), mostRows);
  }

  /**
   * A row's columns, and what they say of it. Any thread may make one.
   *
   * @param isExact whether it is so but for the error of its sketches
   */
  record Finished(List<Bound> bounds, boolean uncertain, boolean isExact, boolean onTarget) {}

  Finished finish(HavingAndTopNSelector.Selected selected) {
    Bound[] bounds = new Bound[rows.measures()];
    Arrays.setAll(bounds, i -> selected.value(composition.columns().get(i)).toBound());
    if (!hasSketches) {
      return finish(bounds, selected.uncertain());
    }
    Arrays.setAll(
        bounds,
        i -> bounds[i].withSketch(measures.sketchOf(composition.columns().get(i), selected.row())));
    Finished row = finish(bounds, selected.uncertain());
    // Unless it is sure of every group, a recount may add a row, or change this one's rank.
    boolean isSettled =
        drawnOn.unlisted[0] == 0
            && selected.row().totals().stream().allMatch(SketchBounds::isSettled);
    return new Finished(row.bounds(), row.uncertain(), isSettled, row.onTarget());
  }

  Finished finish(Bound[] bounds, boolean isUncertain) {
    boolean onTarget = true;
    boolean isExact = !isUncertain;
    for (int i = 0; i < bounds.length; i++) {
      ComposedQuery.Column column = composition.columns().get(i);
      isExact &= bounds[i].isExact();
      onTarget &=
          column.value() instanceof PostAggregateExpression.Rank || isOnTarget(bounds[i], column);
    }
    return new Finished(Arrays.asList(bounds), isUncertain, isExact, onTarget);
  }

  void add(HavingAndTopNSelector.Selected selected) {
    byte[] name = GroupNames.spell(selected.row().group());
    add(name, 0, name.length, finish(selected));
  }

  void add(byte[] name, int start, int length, Finished finished) {
    int kind = (finished.isExact() ? 2 : 0) + (finished.onTarget() ? 1 : 0);
    if (codes[kind] < 0) {
      codes[kind] = codeOf(finished.isExact(), finished.onTarget());
    }
    int row = rows.append(name, start, length, codes[kind]);
    if (finished.uncertain()) {
      uncertain.set(row);
    }
    for (int i = 0; i < finished.bounds().size(); i++) {
      rows.setBound(row, i, finished.bounds().get(i));
    }
  }

  private boolean isOnTarget(Bound bound, ComposedQuery.Column column) {
    return bound.isWithin(composition.stated().target()) || bound.arm() <= column.absoluteTarget();
  }

  private int codeOf(boolean isExact, boolean onTarget) {
    Basis basis = isExact ? (hasSketches ? Basis.SKETCHED : Basis.EXACT) : Basis.SAMPLED;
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

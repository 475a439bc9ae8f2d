package dev.weir.gateway.store;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A part of a total that was published under another version of the job, put in the slots of the
 * version that was asked about. Nothing is known of a measure that the other version did not have,
 * so its total gets no upper bound and no pace. A bound at a lower confidence says nothing at a
 * higher one unless it is exact, so of that only the estimate and the pace are kept.
 */
final class OtherVersionContribution implements ShardContribution {

  private static final int UNKNOWN = -1;

  private final ShardContribution piece;
  private final TotalsRules own;

  /** For each slot of the version that was asked about, the matching slot of the other version. */
  private final int[] sources;

  private final boolean isSureEnough;

  private OtherVersionContribution(
      ShardContribution piece, TotalsRules own, int[] sources, boolean isSureEnough) {
    this.piece = piece;
    this.own = own;
    this.sources = sources;
    this.isSureEnough = isSureEnough;
  }

  /** Turns the pieces of one version into those of another. */
  static UnaryOperator<ShardContribution> converter(
      QueryResultHistory from, QueryResultHistory to) {
    Set<String> shared = new HashSet<>(to.meaning().measuresSharedWith(from.meaning()));
    shared.removeIf(name -> from.rules().isSigned(name) != to.rules().isSigned(name));
    List<String> names = from.rules().slotNames();
    boolean isSureEnough = from.isAsSureAs(to);
    if (isSureEnough && names.equals(to.rules().slotNames()) && shared.containsAll(names)) {
      return UnaryOperator.identity();
    }
    int[] sources =
        to.rules().slotNames().stream()
            .mapToInt(name -> shared.contains(name) ? names.indexOf(name) : UNKNOWN)
            .toArray();
    return piece ->
        new OtherVersionContribution(
            piece, from.rules(), sources, isSureEnough || piece.certainty() == Certainty.EXACT);
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    double[] ownSums = own.zero();
    double[] ownPeaks = own.noCeilings();
    piece.addRow(ownSums, ownPeaks, row);
    for (int slot = 0; slot < sources.length; slot++) {
      if (sources[slot] != UNKNOWN) {
        addMeasure(sums, slot, ownSums);
        peaks[slot] = Math.max(peaks[slot], ownPeaks[sources[slot]]);
      }
    }
  }

  private void addMeasure(double[] sums, int slot, double[] ownSums) {
    if (isSureEnough || own.isSigned(sources[slot])) {
      BoundAccumulator.addMeasure(sums, slot, ownSums, sources[slot]);
    } else {
      ServedBound stated = own.sum(ownSums, sources[slot]);
      Bound term =
          stated.isNull() ? Bound.UNDEFINED : new Bound(stated.estimate(), 0, stated.high());
      BoundAccumulator.add(sums, slot, term, BoundAccumulator.Kind.WORST_CASE, Double.NaN);
    }
  }

  @Override
  public boolean measures(int slot) {
    return sources[slot] != UNKNOWN;
  }

  private UnlistedAllowance converted(UnlistedAllowance unlisted) {
    return (isSureEnough ? unlisted : unlisted.withoutCeilings()).inSlots(sources);
  }

  @Override
  public UnlistedAllowance unlisted() {
    return converted(piece.unlisted());
  }

  @Override
  public UnlistedAllowance unlistedBeside(int row) {
    return converted(piece.unlistedBeside(row));
  }

  @Override
  public int[] select(GroupFilter filter) {
    return piece.select(filter);
  }

  @Override
  public GroupKeyValues group(int row) {
    return piece.group(row);
  }

  @Override
  public Set<String> reasons() {
    return piece.reasons();
  }

  @Override
  public Certainty certainty() {
    return piece.certainty();
  }

  @Override
  public boolean hasUnseen() {
    return piece.hasUnseen();
  }
}

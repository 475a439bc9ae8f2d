package dev.weir.gateway.store;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sketch.Sketch;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.RowSelection;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.ShardContribution;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnlistedAllowance;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A part of a total that was published under another version of the job, put in the slots of the
 * version that was asked about. A measure that the other version did not have gets no upper bound,
 * and its pace takes the most that the other measures leave possible. A bound at a lower confidence
 * says nothing at a higher one unless it is exact, so of that only the estimate and the pace are
 * kept. So it is with any bound of a version that was misread.
 */
final class OtherVersionContribution implements ShardContribution {

  private final ShardContribution piece;
  private final TotalsRules own;
  private final TotalsRules total;

  /** One for each slot of the version that was asked about. */
  private final List<SlotSource> sources;

  private final boolean isSureEnough;
  private final boolean isMisread;

  private OtherVersionContribution(
      ShardContribution piece,
      TotalsRules own,
      TotalsRules total,
      List<SlotSource> sources,
      boolean isSureEnough,
      boolean isMisread) {
    this.isMisread = isMisread;
    this.piece = piece;
    this.own = own;
    this.total = total;
    this.sources = sources;
    this.isSureEnough = isSureEnough;
  }

  /** A total may be negative if any of its versions' sums may be. */
  static TotalsRules rulesFor(List<QueryResultHistory> versions, QueryResultHistory to) {
    return to.rules()
        .signedAlsoIn(
            slot ->
                versions.stream().anyMatch(from -> !from.equals(to) && isSigned(from, to, slot)));
  }

  private static boolean isSigned(QueryResultHistory from, QueryResultHistory to, int slot) {
    SlotSource source = sourceOf(from, to, slot);
    return source.isSame() && from.rules().isSigned(source.slot());
  }

  /** Turns the pieces of one version into those of another, given the total's {@link #rulesFor}. */
  static UnaryOperator<ShardContribution> converter(
      QueryResultHistory from, QueryResultHistory to, TotalsRules total, boolean isMisread) {
    List<SlotSource> sources =
        IntStream.range(0, to.rules().slots())
            .mapToObj(s -> isMisread ? sourceOf(from, to, s) : SlotSource.best(from, to, s))
            .toList();
    int[] same = sameSlots(sources);
    if (isMisread) {
      return piece ->
          new OtherVersionContribution(piece, from.rules(), total, sources, false, true);
    }
    boolean isSureEnough = from.isAsSureAs(to);
    if (isSureEnough
        && Arrays.equals(same, IntStream.range(0, from.rules().slots()).toArray())
        && IntStream.of(same).allMatch(slot -> from.rules().addsLike(total, slot))) {
      return UnaryOperator.identity();
    }
    return piece ->
        new OtherVersionContribution(
            piece,
            from.rules(),
            total,
            sources,
            isSureEnough || piece.certainty() == Certainty.EXACT,
            false);
  }

  private static SlotSource sourceOf(QueryResultHistory from, QueryResultHistory to, int slot) {
    return from.isMisread()
        ? SlotSource.ofMisread(from, to, slot)
        : SlotSource.best(from, to, slot);
  }

  private static int[] sameSlots(List<SlotSource> sources) {
    return sources.stream().mapToInt(source -> source.isSame() ? source.slot() : -1).toArray();
  }

  @Override
  public void addRow(double[] sums, double[] peaks, int row) {
    double[] ownSums = own.zero();
    double[] ownPeaks = own.noCeilings();
    piece.addRow(ownSums, ownPeaks, row);
    for (int slot = 0; slot < sources.size(); slot++) {
      SlotSource source = sources.get(slot);
      if (source.isSame()) {
        addMeasure(sums, slot, ownSums);
        peaks[slot] = Math.max(peaks[slot], source.multiple() * ownPeaks[source.slot()]);
      } else if (source.exists()) {
        double most = own.sum(ownSums, source.slot()).orZero().high();
        BoundAccumulator.addCeiling(sums, slot, source.multiple() * most);
        // A pace leaves out the ceilings of open windows, so their peaks hold what was seen too.
        int times = certainty() == Certainty.OPEN ? 2 : 1;
        peaks[slot] = Math.max(peaks[slot], times * source.multiple() * ownPeaks[source.slot()]);
      }
    }
  }

  private void addMeasure(double[] sums, int slot, double[] ownSums) {
    int source = sources.get(slot).slot();
    double multiple = sources.get(slot).multiple();
    ServedBound stated = own.sum(ownSums, source);
    Bound term =
        isSureEnough || stated.isNull()
            ? stated.inCore()
            : new Bound(multiple * stated.estimate(), 0, multiple * stated.high());
    if (isMisread && total.isSigned(slot)) {
      double estimate = multiple * stated.orZero().estimate();
      BoundAccumulator.addSigned(
          sums, slot, new Bound(estimate, Bound.NO_LOW, Double.POSITIVE_INFINITY));
    } else if (total.isSigned(slot)) {
      BoundAccumulator.addSigned(sums, slot, own.isSigned(source) ? stated.inCore() : term);
    } else if (isSureEnough && stated.orZero().estimate() < own.exactBelow(source)) {
      BoundAccumulator.addMeasure(sums, slot, ownSums, source);
    } else {
      BoundAccumulator.add(sums, slot, term, BoundAccumulator.Kind.WORST_CASE, Double.NaN);
    }
  }

  @Override
  public Optional<Sketch> sketch(int row, int slot) {
    SlotSource source = sources.get(slot);
    return source.isSame() ? piece.sketch(row, source.slot()) : Optional.empty();
  }

  @Override
  public boolean bounds(int slot) {
    return sources.get(slot).exists();
  }

  private UnlistedAllowance converted(UnlistedAllowance unlisted) {
    return (isSureEnough ? unlisted : unlisted.withoutCeilings()).inSlots(sameSlots(sources));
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
  public ColumnarTable table() {
    return piece.table();
  }

  @Override
  public int[] select(RowSelection selection) {
    return piece.select(selection);
  }

  @Override
  public GroupKeyValues group(int row) {
    return piece.group(row);
  }

  @Override
  public List<ShardContribution> terms() {
    return piece.terms().stream().map(this::around).toList();
  }

  @Override
  public ShardContribution withRowsOf(RowSelection selection) {
    return around(piece.withRowsOf(selection));
  }

  private ShardContribution around(ShardContribution other) {
    return new OtherVersionContribution(other, own, total, sources, isSureEnough, isMisread);
  }

  @Override
  public double estimate(int row, int slot) {
    return sources.get(slot).isSame()
        ? sources.get(slot).multiple() * piece.estimate(row, sources.get(slot).slot())
        : 0;
  }

  @Override
  public Set<String> reasons() {
    Set<String> reasons = new HashSet<>(piece.reasons());
    if (isMisread) {
      reasons.add(ShortfallCause.MISREAD.code());
    }
    return reasons;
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

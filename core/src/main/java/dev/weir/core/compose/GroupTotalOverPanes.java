package dev.weir.core.compose;

import static dev.weir.core.aggregate.SumTotals.EXACT_BELOW;

import dev.weir.core.aggregate.TotalColumn;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.BoundAccumulator.Kind;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * One group's measures over some panes. Sums follow the rule of {@link BoundAccumulator}.
 *
 * <p>A ratio is the ratio of two sums. But when ranges are skipped the sums err together, and
 * dividing their bounds would be many times too wide. So it also uses the panes' own bounds on the
 * ratio. With Y and X the sums, and r and R the estimated ratios of a pane and of all of them,
 *
 * <pre>
 *   ΣY − R·ΣX = Σ (Y − r·X) + Σ (r − R)·(the error in X).
 * </pre>
 *
 * <p>A term of the first sum is X times the error of a pane's ratio, and those add up as any errors
 * do. The second sum is small unless the ratio drifts. By the Cauchy–Schwarz inequality it is at
 * most the root of Σa · Σa(r − R)², where a is the arm of X, and so three moments of r bound it.
 *
 * <p>An instance is a view of one row of {@link PaneTotals}.
 */
final class GroupTotalOverPanes {
  private final PaneTotals table;
  private final PaneColumns columns;
  private final int row;

  /** Where its first measure is among the table's sums and allowances. */
  private final int first;

  GroupTotalOverPanes(PaneTotals table, int row) {
    this.table = table;
    this.row = row;
    columns = table.columns;
    first = row * columns.measures();
  }

  /** An empty one, in a table of its own. */
  GroupTotalOverPanes(PaneColumns columns, int shard) {
    this(new PaneTotals(columns), 0);
    table.reserve(1);
    moveTo(shard);
  }

  PaneTotals table() {
    return table;
  }

  /** The shard whose panes would have the group's rows, or the number of shards if any might. */
  int shard() {
    return table.shards[row];
  }

  void moveTo(int shard) {
    table.shards[row] = shard;
  }

  GroupTotalOverPanes copy() {
    GroupTotalOverPanes copy = new GroupTotalOverPanes(columns, shard());
    copy.add(this);
    return copy;
  }

  /**
   * For a total that holds only allowances: one that is no less, and tells only their order of
   * magnitude. What one whole may lack reaches the bounds of other wholes only in this form.
   */
  GroupTotalOverPanes roundedUp() {
    GroupTotalOverPanes rounded = copy();
    rounded.table.sums = new PaneSums();
    rounded.table.sums.reserve(columns.measures());
    double[] all = table.sums.copyOf(first, columns.measures());
    for (int measure : columns.sums) {
      double ceiling = BoundAccumulator.bound(all, measure, EXACT_BELOW).high();
      rounded.table.sums.allowForUnseen(measure, PowerOfTen.aboveUnlessZero(ceiling));
      rounded.table.sums.allowByChance(measure, PowerOfTen.aboveUnlessZero(allowance(measure)));
    }
    return rounded;
  }

  /** Adds one of an answer's rows. */
  void addRow(ShardPaneAnswer answer, int number) {
    moveTo(answer.shard());
    ResultRows rows = answer.rows();
    for (int measure = 0; measure < rows.measures(); measure++) {
      if (!PaneRowsCodec.isPoint(rows, number, measure)) {
        addInexact(answer, number);
        return;
      }
    }
    for (int i = 0; i < table.others.length; i++) {
      Bound exact = Bound.exact(rows.estimate(number, columns.others[i]));
      table.others[i].add(row, exact, Kind.WORST_CASE, Double.NaN);
    }
    for (int measure : columns.sums) {
      table.sums.addExact(first + measure, rows.estimate(number, measure));
    }
    for (int i = 0; i < columns.ratios.size(); i++) {
      PaneColumns.Ratio ratio = columns.ratios.get(i);
      double top = rows.estimate(number, ratio.top());
      table.sums.addExact(first + ratio.measure(), Double.isNaN(top) ? 0 : top);
    }
  }

  private void addInexact(ShardPaneAnswer answer, int number) {
    ResultRows rows = answer.rows();
    for (int i = 0; i < table.others.length; i++) {
      table.others[i].add(row, rows.bound(number, columns.others[i]), Kind.WORST_CASE, Double.NaN);
    }
    int spreads = answer.spreadsOf(number);
    for (int measure : columns.sums) {
      Bound sum = rows.bound(number, measure);
      table.sums.add(
          first + measure,
          sum,
          answer.kindOf(number, sum),
          answer.armOfVariance(sum, spreads, measure));
    }
    for (int i = 0; i < columns.ratios.size(); i++) {
      PaneColumns.Ratio ratio = columns.ratios.get(i);
      Bound ofPane = rows.bound(number, ratio.measure());
      addRatio(
          i,
          ofPane,
          orZero(rows.bound(number, ratio.top())),
          orZero(rows.bound(number, ratio.bottom())),
          answer.kindOf(number, ofPane),
          answer.armOfVariance(ofPane));
    }
  }

  private double allowance(int measure) {
    return table.sums.allowance(first + measure);
  }

  /** Where a ratio's moments begin in the table. */
  private int momentsOf(int ratio) {
    return PaneTotals.MOMENTS * (row * columns.ratios.size() + ratio);
  }

  private static Bound orZero(Bound sum) {
    return Double.isNaN(sum.low()) ? Bound.exact(0) : sum;
  }

  /**
   * Adds a pane's ratio. The identity in the class comment holds for any r, so r is taken to be 0
   * where the pane's ratio has no finite bound.
   */
  private void addRatio(
      int index, Bound ratio, Bound top, Bound bottom, Kind kind, double ofVariance) {
    boolean isBounded = Double.isFinite(ratio.estimate() + ratio.high());
    double r = isBounded ? ratio.estimate() : 0;
    double low = top.estimate() - bottom.estimate() * (r - ratio.low());
    double high = top.estimate() + bottom.estimate() * (ratio.high() - r);
    Bound term = isBounded ? new Bound(top.estimate(), low, high) : top;
    double ofTerm = isBounded ? bottom.estimate() * ofVariance : Double.NaN;
    table.sums.add(first + columns.ratios.get(index).measure(), term, kind, ofTerm);
    double arm = Math.max(bottom.estimate() - bottom.low(), bottom.high() - bottom.estimate());
    table.moments[momentsOf(index)] += arm;
    table.moments[momentsOf(index) + 1] += arm * r;
    table.moments[momentsOf(index) + 2] += arm * r * r;
  }

  /** Allows for a pane in which the group had no row, and yet may have had events. */
  void allowFor(AbsentGroupAllowance absence) {
    for (TotalColumn other : table.others) {
      // A breakdown also drops rows that it has read, and no sketch makes up for those.
      if (absence.isByChance() && !columns.breakdown) {
        other.allowForSkipped(row, absence.most(0));
      } else {
        other.allowForUnseen(row, absence.most(0));
      }
    }
    for (int measure : columns.sums) {
      if (absence.isByChance()) {
        table.sums.allowByChance(first + measure, absence.most(measure));
      } else {
        table.sums.allowForUnseen(first + measure, absence.most(measure));
      }
    }
    if (!absence.isByChance()) { // Ratios then come from the sums alone.
      Arrays.fill(
          table.moments, momentsOf(0), momentsOf(columns.ratios.size()), Double.POSITIVE_INFINITY);
    }
  }

  /**
   * Allows for what the group may have had while a table did not hold it. That is kept apart from
   * its sums, since it is rounded up in a bound, and must not be again if it is dropped again.
   */
  void mayHaveLost(IntToDoubleFunction mostOfSum) {
    table.reserveLost();
    for (int measure : columns.sums) {
      table.lost[first + measure] += mostOfSum.applyAsDouble(measure);
    }
  }

  double lost(int measure) {
    return table.lost.length == 0 ? 0 : table.lost[first + measure];
  }

  /** Whether each of its sums is exactly a whole number that a double holds, or null. */
  boolean isPlain() {
    for (int measure : columns.sums) {
      double value = value(measure);
      boolean isWhole = value >= 0 && value < EXACT_BELOW && value == Math.rint(value);
      if (!table.sums.isPlain(first + measure) || !(isWhole || Double.isNaN(value))) {
        return false;
      }
    }
    return lost(0) == 0;
  }

  /** A sum of a {@linkplain #isPlain plain} total; NaN if it is null. */
  double value(int measure) {
    return table.sums.value(first + measure);
  }

  /** Adds the same group's total over other panes. */
  void add(GroupTotalOverPanes other) {
    for (int i = 0; i < table.others.length; i++) {
      table.others[i].merge(row, other.table.others[i], other.row);
    }
    for (int measure = 0; measure < columns.measures(); measure++) {
      table.sums.merge(first + measure, other.table.sums, other.first + measure);
    }
    if (other.lost(0) > 0) {
      mayHaveLost(other::lost);
    }
    for (int i = 0; i < PaneTotals.MOMENTS * columns.ratios.size(); i++) {
      table.moments[momentsOf(0) + i] += other.table.moments[other.momentsOf(0) + i];
    }
  }

  /**
   * A bound for each measure.
   *
   * @param missing of the panes
   */
  List<Bound> bounds(MissingEvents missing) {
    if (lost(0) == 0) {
      return boundsOfHeld(missing);
    }
    GroupTotalOverPanes wider = copy();
    wider.allowFor(
        new AbsentGroupAllowance(columns, m -> columns.disclosable(lost(0), m, lost(m)), false));
    return wider.boundsOfHeld(missing);
  }

  /** The same without what it {@linkplain #mayHaveLost may have lost}. */
  List<Bound> boundsOfHeld(MissingEvents missing) {
    boolean isExact = missing.all() == 0 && isPlain();
    double[] all = table.sums.copyOf(first, isExact ? 0 : columns.measures());
    Bound[] bounds = new Bound[columns.measures()];
    for (int measure : columns.sums) {
      if (isExact) {
        bounds[measure] = Bound.exact(value(measure));
        continue;
      }
      double eventsMissing = missing.of(measure);
      BoundAccumulator.addAllowance(all, measure, allowance(measure));
      if (Double.isInfinite(eventsMissing)) {
        BoundAccumulator.addCeiling(all, measure, eventsMissing);
      }
      Bound sum = BoundAccumulator.bound(all, measure, EXACT_BELOW);
      bounds[measure] =
          Double.isNaN(sum.estimate()) && !sum.isExact() ? new Bound(0, 0, sum.high()) : sum;
      if (eventsMissing > 0) {
        bounds[measure] =
            withRoomFor(eventsMissing * missing.cap().applyAsDouble(measure), bounds[measure]);
      }
    }
    for (int i = 0; i < columns.ratios.size(); i++) {
      PaneColumns.Ratio ratio = columns.ratios.get(i);
      Bound top = bounds[ratio.top()];
      Bound bottom = bounds[ratio.bottom()];
      Bound divided = Double.isNaN(bottom.low()) ? Bound.UNDEFINED : top.over(bottom);
      boolean errTogether = !top.isExact() && !bottom.isExact() && missing.all() == 0;
      bounds[ratio.measure()] =
          errTogether ? narrowed(divided, i, all, bottom.estimate()) : divided;
    }
    for (int i = 0; i < table.others.length; i++) {
      GroupTotalOverPanes total = this;
      if (Double.isInfinite(missing.all())) {
        total = copy();
        total.table.others[i].allowForUnseen(total.row, missing.all());
      }
      bounds[columns.others[i]] = total.table.others[i].bound(total.row);
    }
    return Arrays.asList(bounds);
  }

  /** The window states one count of missing events, though a group's own shard may miss fewer. */
  private static Bound withRoomFor(double most, Bound sum) {
    Bound some = orZero(sum);
    return some.high() - some.low() < most
        ? new Bound(some.estimate(), some.low(), some.low() + most, some.standardError())
        : sum;
  }

  private Bound narrowed(Bound divided, int index, double[] all, double bottom) {
    PaneColumns.Ratio ratio = columns.ratios.get(index);
    double r = divided.estimate();
    double arms = table.moments[momentsOf(index)];
    double spread =
        table.moments[momentsOf(index) + 2]
            - 2 * r * table.moments[momentsOf(index) + 1]
            + r * r * arms;
    double drift = Math.sqrt(arms * Math.max(0, spread));
    BoundAccumulator.addAllowance(all, ratio.measure(), allowance(ratio.top()));
    Bound top = BoundAccumulator.bound(all, ratio.measure(), EXACT_BELOW);
    double below = Math.hypot(top.estimate() - top.low(), r * allowance(ratio.bottom())) + drift;
    double above = top.high() - top.estimate() + drift;
    if (!Double.isFinite(below + above) || below + above == 0) {
      return divided;
    }
    return new Bound(
        r,
        Math.max(divided.low(), r - below / bottom),
        Math.min(divided.high(), r + above / bottom));
  }

  void write(WireWriter out) {
    out.number(shard());
    for (TotalColumn other : table.others) {
      other.write(row, out);
    }

    for (int measure = 0; measure < columns.measures(); measure++) {
      table.sums.write(first + measure, out);
    }
    out.flag(lost(0) > 0);
    for (int i = 0; i < columns.sums.length && lost(0) > 0; i++) {
      out.sparseReal(lost(columns.sums[i]));
    }

    for (int at = momentsOf(0); at < momentsOf(columns.ratios.size()); at++) {
      out.sparseReal(table.moments[at]);
    }
  }

  /** Becomes what {@link #write} wrote. */
  void read(WireReader in) {
    moveTo(in.integer());
    for (TotalColumn other : table.others) {
      other.read(row, in);
    }

    for (int measure = 0; measure < columns.measures(); measure++) {
      table.sums.read(first + measure, in);
    }
    if (in.flag()) {
      mayHaveLost(measure -> in.sparseReal());
    }

    for (int at = momentsOf(0); at < momentsOf(columns.ratios.size()); at++) {
      table.moments[at] = in.sparseReal();
    }
  }
}

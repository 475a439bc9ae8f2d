package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.BoundAccumulator.Kind;
import dev.weir.core.estimate.MinMaxBounds;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.job.Measure;
import dev.weir.core.merge.Result;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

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
 */
final class GroupTotalOverPanes {

  /** Doubles hold every whole number below this. */
  private static final double EXACT_BELOW = 0x1p53;

  private static final int MOMENTS = 3;

  private final PaneColumns columns;
  private final double[] sums;

  /** By measure, the largest {@linkplain AbsentGroupAllowance allowance}. */
  private final double[] allowances;

  /** For each ratio: Σa, Σar and Σar². */
  private final double[] moments;

  private final Bound[] extremes;

  /** The shard whose panes would have the group's rows, or the number of shards if any might. */
  int shard;

  GroupTotalOverPanes(PaneColumns columns, int shard) {
    this.columns = columns;
    this.shard = shard;
    sums = BoundAccumulator.zero(columns.measures());
    allowances = new double[columns.measures()];
    moments = new double[MOMENTS * columns.ratios.size()];
    extremes = new Bound[columns.extremes.length];
    Arrays.fill(extremes, Bound.UNDEFINED);
  }

  /** About how much heap an instance takes, with its entry in a map. */
  static int bytes(PaneColumns columns) {
    GroupTotalOverPanes any = new GroupTotalOverPanes(columns, 0);
    return 180
        + 52 * any.extremes.length
        + Double.BYTES * (any.sums.length + any.allowances.length + any.moments.length);
  }

  GroupTotalOverPanes copy() {
    GroupTotalOverPanes copy = new GroupTotalOverPanes(columns, shard);
    copy.add(this);
    return copy;
  }

  /**
   * For a total that holds only allowances: one that is no less, and tells only their order of
   * magnitude. What one whole may lack reaches the bounds of other wholes only in this form.
   */
  GroupTotalOverPanes roundedUp() {
    GroupTotalOverPanes rounded = new GroupTotalOverPanes(columns, shard);
    System.arraycopy(extremes, 0, rounded.extremes, 0, extremes.length);
    System.arraycopy(moments, 0, rounded.moments, 0, moments.length);
    for (int measure : columns.sums) {
      double ceiling = BoundAccumulator.bound(sums, measure, EXACT_BELOW).high();
      BoundAccumulator.addCeiling(rounded.sums, measure, PowerOfTen.aboveUnlessZero(ceiling));
      rounded.allowances[measure] = PowerOfTen.aboveUnlessZero(allowances[measure]);
    }
    return rounded;
  }

  /** Adds one of an answer's rows. */
  void addRow(ShardPaneAnswer answer, Result.Row ofPane) {
    shard = answer.shard();
    List<Bound> row = ofPane.measures();

    Arrays.setAll(extremes, i -> extremeWith(i, row.get(columns.extremes[i])));
    for (int measure : columns.sums) {
      addTerm(
          measure,
          row.get(measure),
          answer.kindOf(ofPane, measure),
          answer.armOfVariance(ofPane, measure));
    }
    for (int i = 0; i < columns.ratios.size(); i++) {
      PaneColumns.Ratio ratio = columns.ratios.get(i);
      addRatio(
          i,
          row.get(ratio.measure()),
          orZero(row, ratio.top()),
          orZero(row, ratio.bottom()),
          answer.kindOf(ofPane, ratio.measure()));
    }
  }

  private Bound extremeWith(int index, Bound other) {
    return MinMaxBounds.combine(extreme(index).numerator().kind(), extremes[index], other);
  }

  private Bound extremeWithUnseen(int index) {
    return extremeWith(index, MinMaxBounds.unseen(columns.job, extreme(index)));
  }

  private Measure extreme(int index) {
    return columns.query.measures().get(columns.extremes[index]);
  }

  private static Bound orZero(List<Bound> row, int measure) {
    return Double.isNaN(row.get(measure).low()) ? Bound.exact(0) : row.get(measure);
  }

  private void addTerm(int measure, Bound term, Kind kind, double armOfVariance) {
    Kind ofTerm = term.isExact() ? Kind.EXACT : kind;
    BoundAccumulator.add(sums, measure, term, ofTerm, armOfVariance);
  }

  /**
   * Adds a pane's ratio. The identity in the class comment holds for any r, so r is taken to be 0
   * where the pane's ratio has no finite bound.
   */
  private void addRatio(int index, Bound ratio, Bound top, Bound bottom, Kind kind) {
    boolean isBounded = Double.isFinite(ratio.estimate() + ratio.high());
    double r = isBounded ? ratio.estimate() : 0;
    double low = top.estimate() - bottom.estimate() * (r - ratio.low());
    double high = top.estimate() + bottom.estimate() * (ratio.high() - r);
    Bound term = isBounded ? new Bound(top.estimate(), low, high) : top;
    addTerm(columns.ratios.get(index).measure(), term, kind, Double.NaN);
    double arm = Math.max(bottom.estimate() - bottom.low(), bottom.high() - bottom.estimate());
    moments[MOMENTS * index] += arm;
    moments[MOMENTS * index + 1] += arm * r;
    moments[MOMENTS * index + 2] += arm * r * r;
  }

  /** Allows for a pane in which the group had no row, and yet may have had events. */
  void allowFor(AbsentGroupAllowance absence) {
    if (absence.most(0) > 0) {
      Arrays.setAll(extremes, this::extremeWithUnseen);
    }
    for (int measure : columns.sums) {
      if (absence.isByChance()) {
        allowances[measure] = Math.max(allowances[measure], absence.most(measure));
      } else {
        BoundAccumulator.addCeiling(sums, measure, absence.most(measure));
      }
    }
    if (!absence.isByChance()) {
      Arrays.fill(moments, Double.POSITIVE_INFINITY); // Ratios then come from the sums alone.
    }
  }

  /** Adds the same group's total over other panes. */
  void add(GroupTotalOverPanes other) {
    Arrays.setAll(extremes, i -> extremeWith(i, other.extremes[i]));
    BoundAccumulator.addAll(sums, other.sums);
    BoundAccumulator.addAll(moments, other.moments);
    Arrays.setAll(allowances, m -> Math.max(allowances[m], other.allowances[m]));
  }

  void widen(double factor) {
    BoundAccumulator.widen(sums, factor);
    Arrays.setAll(allowances, measure -> factor * allowances[measure]);
    Arrays.setAll(moments, i -> factor * moments[i]);
  }

  /**
   * A bound for each measure.
   *
   * @param eventsMissing of the panes; infinite if even their number is unknown
   */
  List<Bound> bounds(double eventsMissing) {
    double[] all = sums.clone();
    Bound[] bounds = new Bound[columns.measures()];
    for (int measure : columns.sums) {
      BoundAccumulator.addAllowance(all, measure, allowances[measure]);
      if (Double.isInfinite(eventsMissing)) {
        BoundAccumulator.addCeiling(all, measure, eventsMissing);
      }
      Bound sum = BoundAccumulator.bound(all, measure, EXACT_BELOW);
      bounds[measure] =
          Double.isNaN(sum.estimate()) && !sum.isExact() ? new Bound(0, 0, sum.high()) : sum;
      if (eventsMissing > 0) {
        bounds[measure] = withRoomFor(eventsMissing * columns.cap(measure), bounds[measure]);
      }
    }
    for (int i = 0; i < columns.ratios.size(); i++) {
      PaneColumns.Ratio ratio = columns.ratios.get(i);
      Bound top = bounds[ratio.top()];
      Bound bottom = bounds[ratio.bottom()];
      Bound divided = Double.isNaN(bottom.low()) ? Bound.UNDEFINED : top.over(bottom);
      boolean errTogether = !top.isExact() && !bottom.isExact() && eventsMissing == 0;
      bounds[ratio.measure()] =
          errTogether ? narrowed(divided, i, all, bottom.estimate()) : divided;
    }
    for (int i = 0; i < extremes.length; i++) {
      bounds[columns.extremes[i]] =
          Double.isInfinite(eventsMissing) ? extremeWithUnseen(i) : extremes[i];
    }
    return Arrays.asList(bounds);
  }

  /** The window states one count of missing events, though a group's own shard may miss fewer. */
  private static Bound withRoomFor(double most, Bound sum) {
    Bound some = Double.isNaN(sum.low()) ? Bound.exact(0) : sum;
    return some.high() - some.low() < most
        ? new Bound(some.estimate(), some.low(), some.low() + most, some.standardError())
        : sum;
  }

  private Bound narrowed(Bound divided, int index, double[] all, double bottom) {
    PaneColumns.Ratio ratio = columns.ratios.get(index);
    double r = divided.estimate();
    double arms = moments[MOMENTS * index];
    double spread =
        moments[MOMENTS * index + 2] - 2 * r * moments[MOMENTS * index + 1] + r * r * arms;
    double drift = Math.sqrt(arms * Math.max(0, spread));
    BoundAccumulator.addAllowance(all, ratio.measure(), allowances[ratio.top()]);
    Bound top = BoundAccumulator.bound(all, ratio.measure(), EXACT_BELOW);
    double below = Math.hypot(top.estimate() - top.low(), r * allowances[ratio.bottom()]) + drift;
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
    out.number(shard);
    Arrays.stream(extremes).forEach(b -> out.real(b.estimate()).real(b.low()).real(b.high()));
    for (double[] values : List.of(sums, allowances, moments)) {
      for (double value : values) {
        // Most are 0 or have few significant bits, and so are short with their bytes reversed.
        out.number(Long.reverseBytes(Double.doubleToRawLongBits(value)));
      }
    }
  }

  static GroupTotalOverPanes read(PaneColumns columns, WireReader in) {
    GroupTotalOverPanes total = new GroupTotalOverPanes(columns, in.integer());
    Arrays.setAll(total.extremes, i -> new Bound(in.real(), in.real(), in.real()));
    for (double[] values : List.of(total.sums, total.allowances, total.moments)) {
      Arrays.setAll(values, i -> Double.longBitsToDouble(Long.reverseBytes(in.number())));
    }
    return total;
  }
}

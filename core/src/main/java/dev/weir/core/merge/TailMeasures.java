package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.RowBounds.Formula;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Does for a block of the tail's groups what {@link RowBounds} does for one, a column at a time and
 * with no object for a row. It only accepts: a sum that a double may have rounded is left to that.
 */
final class TailMeasures {
  private static final double EXACT_BELOW = 0x1p53;

  private static final double FEWEST_PARTS = 1000;

  /** A number with up to eight decimal places is quick to write. */
  private static final double MOST_PARTS = 1e8;

  /** The marks of a row in which some measure is not exact, and in which one misses its target. */
  static final int INEXACT = 1;

  static final int OFF_TARGET = 2;

  private final Query query;
  private final RowBounds rowBounds;
  private final TailBounds[] bySource;
  private final double[] worstCases;
  private final ConfidenceConstants alone;
  private final ConfidenceConstants paired;

  // By source, and then again at the confidence for a pair. Each is filled when it is first needed.
  private final BoundColumns[] sources;
  private final boolean[] isFilled;

  private final BoundColumns[] measures;

  private int[] groups;
  private int count;

  /** {@code worstCases} is by source, and widens every row. */
  TailMeasures(Query query, RowBounds rowBounds, TailBounds[] bySource, double[] worstCases) {
    this.query = query;
    this.rowBounds = rowBounds;
    this.bySource = bySource;
    this.worstCases = worstCases;
    alone = ConfidenceConstants.stated(query.confidence());
    paired = ConfidenceConstants.statedForPair(query.confidence());
    measures =
        query.measures().stream().map(any -> new BoundColumns()).toArray(BoundColumns[]::new);
    isFilled = new boolean[2 * bySource.length];
    sources =
        Stream.generate(BoundColumns::new).limit(isFilled.length).toArray(BoundColumns[]::new);
  }

  /**
   * Bounds every measure of some groups, and gives each its marks.
   *
   * @param extremes by measure, each group's bound if it is a MIN or a MAX, and otherwise null
   */
  void fill(int[] someGroups, int howMany, List<IntFunction<Bound>> extremes, byte[] marks) {
    groups = someGroups;
    count = howMany;
    Arrays.fill(isFilled, false);
    Arrays.fill(marks, (byte) 0);
    for (int measure = 0; measure < measures.length; measure++) {
      Formula formula = rowBounds.formula(measure);
      BoundColumns into = measures[measure];
      into.clear();
      if (extremes.get(measure) != null) {
        for (int row = 0; row < count; row++) {
          into.set(row, extremes.get(measure).apply(groups[row]));
        }
      } else if (formula.bottom() < 0) {
        fillSum(formula, into);
      } else {
        fillRatio(formula, into);
      }
      mark(query.measures().get(measure), into, marks);
    }
  }

  /** Of the groups that were last given. */
  BoundColumns measure(int measure) {
    return measures[measure];
  }

  private BoundColumns source(int source, boolean isPaired) {
    int place = isPaired ? bySource.length + source : source;
    if (!isFilled[place]) {
      isFilled[place] = true;
      sources[place].clear();
      bySource[source].fill(groups, count, isPaired ? paired : alone, sources[place]);
    }
    return sources[place];
  }

  private void fillSum(Formula formula, BoundColumns into) {
    BoundColumns top = source(formula.top(), false);
    double worst = worstCases[formula.top()];
    Scale scale = new Scale(formula);
    boolean keepsErrors = top.hasErrors() && worst == 0;
    double errorFactor = scale.of(1, 1);
    for (int row = 0; row < count; row++) {
      if (!(top.highs[row] * Math.max(1, errorFactor) < EXACT_BELOW / 2)) {
        fillOne(formula, row, into);
        continue;
      }
      into.set(row, top.estimates[row], top.lows[row], top.highs[row] + worst);
      boolean isUnchanged = formula.values() < 0 || !applyNullRule(formula, row, into);
      if (!scale.isOne) {
        into.set(
            row,
            scale.of(into.estimates[row], 1),
            scale.of(into.lows[row], 1),
            scale.of(into.highs[row], 1));
      }
      if (keepsErrors && isUnchanged) {
        into.setError(row, top.standardErrors[row] * errorFactor, top.replicates[row]);
      }
    }
  }

  private void fillRatio(Formula formula, BoundColumns into) {
    BoundColumns topAlone = source(formula.top(), false);
    BoundColumns bottomAlone = source(formula.bottom(), false);
    boolean isExtrapolated =
        bySource[formula.top()].isExtrapolated() || bySource[formula.bottom()].isExtrapolated();
    double worstTop = worstCases[formula.top()];
    double worstBottom = worstCases[formula.bottom()];
    Scale scale = new Scale(formula);
    for (int row = 0; row < count; row++) {
      boolean isPair = !topAlone.isExact(row) && !bottomAlone.isExact(row);
      BoundColumns top = isPair ? source(formula.top(), true) : topAlone;
      BoundColumns bottom = isPair ? source(formula.bottom(), true) : bottomAlone;
      if (!(top.highs[row] < EXACT_BELOW && bottom.highs[row] < EXACT_BELOW)) {
        fillOne(formula, row, into);
        continue;
      }
      into.set(row, top.estimates[row], top.lows[row], top.highs[row] + worstTop);
      if (formula.values() >= 0) {
        applyNullRule(formula, row, into);
      }
      double least = bottom.lows[row];
      double likely = bottom.estimates[row];
      double most = bottom.highs[row] + worstBottom;
      if (most == 0 || Double.isNaN(into.lows[row])) {
        into.set(row, Double.NaN, Double.NaN, Double.NaN);
      } else {
        into.set(
            row,
            likely == 0 ? Double.NaN : scale.of(into.estimates[row], likely),
            scale.of(into.lows[row], most),
            least == 0 ? Double.POSITIVE_INFINITY : scale.of(into.highs[row], least));
        if (isExtrapolated && into.lows[row] < into.highs[row]) {
          shorten(into, row);
        }
      }
    }
  }

  /**
   * Seventeen digits would cost a writer and each client more than the rest of the row, and an
   * extrapolated ratio has two that mean anything. Its ends move outwards.
   */
  private static void shorten(BoundColumns ratios, int row) {
    double low = ratios.lows[row];
    double high = ratios.highs[row];
    double lower = Math.min(low, rounded(low, high - low, -1));
    double higher = Math.max(high, rounded(high, high - low, 1));
    double estimate = rounded(ratios.estimates[row], high - low, 0);
    ratios.set(row, Math.max(lower, Math.min(higher, estimate)), lower, higher);
  }

  /** Down, to the nearest or up. It moves by a thousandth of itself and of the width at most. */
  private static double rounded(double value, double width, int direction) {
    double size = Math.min(width, Math.abs(value));
    for (double parts = 1; size > 0 && parts <= MOST_PARTS; parts *= 10) {
      if (size * parts >= FEWEST_PARTS) {
        double units = value * parts;
        return (direction < 0
                ? Math.floor(units)
                : direction > 0 ? Math.ceil(units) : Math.rint(units))
            / parts;
      }
    }
    return value;
  }

  /** As {@link Bound#ofValues}. It says whether it changed the sum. */
  private boolean applyNullRule(Formula formula, int row, BoundColumns sum) {
    if (sum.highs[row] > 0) {
      return false;
    }
    BoundColumns values = source(formula.values(), false);
    if (values.highs[row] + worstCases[formula.values()] == 0) {
      sum.set(row, Double.NaN, Double.NaN, Double.NaN);
    } else if (values.lows[row] == 0) {
      sum.set(row, 0, 0, 1);
    }
    return values.lows[row] == 0;
  }

  private void fillOne(Formula formula, int row, BoundColumns into) {
    int group = groups[row];
    into.set(row, rowBounds.bound(formula, (source, sure) -> bySource[source].bound(group, sure)));
  }

  /** The target is met as in {@link Bound#meetsTarget}. */
  private void mark(Measure measure, BoundColumns bounds, byte[] marks) {
    double relative = query.target();
    double absolute = measure.absoluteTarget();
    for (int row = 0; row < count; row++) {
      if (!bounds.isExact(row)) {
        double estimate = bounds.estimates[row];
        double allowed = relative * Math.abs(estimate);
        allowed = allowed > absolute ? allowed : absolute;
        boolean meets =
            estimate - bounds.lows[row] <= allowed && bounds.highs[row] - estimate <= allowed;
        marks[row] |= (byte) (meets ? INEXACT : INEXACT | OFF_TARGET);
      }
    }
  }

  /** A formula's constant, with its two numbers at hand. */
  private static final class Scale {
    private final Formula formula;
    private final boolean isOne;
    private final double times;
    private final double over;

    Scale(Formula formula) {
      this.formula = formula;
      isOne = formula.scale().isOne();
      times = formula.scale().numerator().doubleValue();
      over = formula.scale().denominator().doubleValue();
    }

    double of(double top, double bottom) {
      if (isOne) {
        return top / bottom;
      }
      double above = top * times;
      double below = bottom * over;
      return above < EXACT_BELOW && below < EXACT_BELOW
          ? above / below
          : formula.scale().apply(top, bottom);
    }
  }
}

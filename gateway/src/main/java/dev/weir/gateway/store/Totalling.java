package dev.weir.gateway.store;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * How a query's measures are totalled. Sums and counts add up, each in a <em>slot</em> of its own
 * and in the events' own whole units, in which exact terms add exactly. A ratio is the ratio of two
 * totals, so it has a total only if the query also lists its numerator and its denominator.
 */
public final class Totalling {

  static final String MISSING_INPUT = "missing_input";
  private static final String ACCURACY = "accuracy";

  private final Query query;
  private final boolean breakdown;
  private final int[] measureOfSlot;
  private final List<Measure> totalled;

  public Totalling(Job job, Query query) {
    this.query = query;
    breakdown = job.isBreakdown(query);
    measureOfSlot =
        IntStream.range(0, query.measures().size())
            .filter(m -> query.measures().get(m).denominator().isEmpty())
            .toArray();
    totalled =
        query.measures().stream()
            .filter(m -> slotOf(m.numerator()) >= 0)
            .filter(m -> m.denominator().map(d -> slotOf(d) >= 0).orElse(true))
            .toList();
  }

  /** The measures that have totals. */
  public List<Measure> measures() {
    return totalled;
  }

  double[] zero() {
    return Sums.zero(measureOfSlot.length);
  }

  void addRow(double[] sums, Result result, int row) {
    boolean independent = isIndependent(result, row);
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      Sums.add(sums, slot, term(result.rows(), row, slot), independent);
    }
  }

  /**
   * Whether a row's error is luck alone, and its own. Groups share the luck of a skipped block. A
   * row that is off target may rest on too few decodes to be unbiased, except in a breakdown, whose
   * estimator is unbiased at any size.
   */
  private boolean isIndependent(Result result, int row) {
    Summary window = result.summary();
    List<String> reasons = result.rows().reasons(row);
    if (window.eventsUnopened() > 0) {
      return false;
    }
    return breakdown
        ? reasons.isEmpty() || reasons.equals(List.of(ACCURACY))
        : reasons.isEmpty() && window.listsEveryGroup();
  }

  /** A breakdown's row allows for what its own group's sample missed, but not for other groups'. */
  boolean rowsAllowForUnlisted() {
    return !breakdown;
  }

  // Ceilings are upper limits on something unseen, one for each slot.

  double[] noCeilings() {
    return new double[measureOfSlot.length];
  }

  double[] unlisted(Summary summary) {
    return bySlot(slot -> unscaled(summary.unlisted(measure(slot).name()), slot));
  }

  double[] highs(Rows rows, int row) {
    return bySlot(slot -> term(rows, row, slot).orZero().high());
  }

  double[] widths(Rows rows, int row) {
    return bySlot(slot -> term(rows, row, slot).orZero().width());
  }

  void addCeilings(double[] sums, double[] ceilings) {
    for (int slot = 0; slot < ceilings.length; slot++) {
      Sums.addCeiling(sums, slot, ceilings[slot]);
    }
  }

  boolean hasAllOf(Totalling other) {
    return other.totalled.stream().allMatch(measure -> slotOf(measure.numerator()) >= 0);
  }

  /** Puts ceilings in the slots of a query that this one {@link #hasAllOf}. */
  double[] rearrange(double[] ceilings, Totalling other) {
    return other.bySlot(slot -> ceilings[slotOf(other.measure(slot).numerator())]);
  }

  /** Totals inherit their windows' trouble with input, but accuracy is judged on their own. */
  List<Total> finish(Map<Group, double[]> sums, Set<String> windowReasons, int missingWindows) {
    List<Total> totals = new ArrayList<>();
    sums.forEach(
        (group, own) -> {
          if (missingWindows > 0) {
            addCeilings(own, bySlot(slot -> Double.POSITIVE_INFINITY));
          }
          List<Bound> bounds = totalled.stream().map(measure -> bound(own, measure)).toList();
          Set<String> reasons = new TreeSet<>(windowReasons);
          reasons.remove(ACCURACY);
          if (bounds.stream().anyMatch(this::offTarget)) {
            reasons.add(ACCURACY);
          }
          if (missingWindows > 0) {
            reasons.add(MISSING_INPUT);
          }
          totals.add(new Total(group, bounds, List.copyOf(reasons)));
        });
    return totals;
  }

  private boolean offTarget(Bound bound) {
    if (Double.isNaN(bound.estimate())) {
      return !bound.isNull();
    }
    double arm = Math.max(bound.estimate() - bound.low(), bound.high() - bound.estimate());
    return arm > query.target() * bound.estimate();
  }

  private Bound bound(double[] sums, Measure measure) {
    Bound top = sum(sums, slotOf(measure.numerator()));
    Bound total = measure.denominator().map(d -> ratio(top, sum(sums, slotOf(d)))).orElse(top);
    double scale = measure.scale();
    return new Bound(scale * total.estimate(), scale * total.low(), scale * total.high());
  }

  /** Doubles hold whole numbers up to 2^53. Undoing a scale can cost three of those bits. */
  private Bound sum(double[] sums, int slot) {
    return Sums.bound(sums, slot, measure(slot).scale() == 1 ? 0x1p53 : 0x1p50);
  }

  private static Bound ratio(Bound top, Bound bottom) {
    if (bottom.high() == 0 || top.isNull() || bottom.isNull()) {
      return Bound.UNDEFINED;
    }
    return new Bound(
        bottom.estimate() == 0 ? Double.NaN : top.estimate() / bottom.estimate(),
        top.low() / bottom.high(),
        bottom.low() == 0 ? Double.POSITIVE_INFINITY : top.high() / bottom.low());
  }

  private Bound term(Rows rows, int row, int slot) {
    Bound bound = rows.bound(row, measureOfSlot[slot]);
    return new Bound(
        unscaled(bound.estimate(), slot),
        unscaled(bound.low(), slot),
        unscaled(bound.high(), slot));
  }

  private double unscaled(double value, int slot) {
    double units = value / measure(slot).scale();
    double whole = Math.rint(units);
    return Math.abs(units - whole) <= 4 * Math.ulp(units) ? whole : units;
  }

  private double[] bySlot(IntToDoubleFunction value) {
    double[] values = noCeilings();
    Arrays.setAll(values, value);
    return values;
  }

  private Measure measure(int slot) {
    return query.measures().get(measureOfSlot[slot]);
  }

  private int slotOf(Aggregate aggregate) {
    for (int slot = 0; slot < measureOfSlot.length; slot++) {
      if (measure(slot).numerator().equals(aggregate)) {
        return slot;
      }
    }
    return -1;
  }
}

package dev.weir.gateway.store;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a query's measures are totalled. Sums and counts add up. A ratio is the ratio of two totals,
 * so it has a total only if the query also lists its numerator and its denominator.
 */
public final class Totalling {

  private static final String MISSING_INPUT = "missing_input";

  /** After the measures, one more sum for each of these counts the terms that carried it. */
  private static final List<String> REASONS = List.of("invalid_input", MISSING_INPUT);

  private static final Bound ONCE = new Bound(1, 1, 1);

  private final double target;
  private final List<Measure> measures;
  private final int[] additive;
  private final List<Measure> totalled;

  public Totalling(Query query) {
    target = query.target();
    measures = query.measures();
    additive =
        IntStream.range(0, measures.size())
            .filter(m -> measures.get(m).denominator().isEmpty())
            .toArray();
    totalled =
        measures.stream()
            .filter(m -> slotOf(m.numerator()) >= 0)
            .filter(m -> m.denominator().map(d -> slotOf(d) >= 0).orElse(true))
            .toList();
  }

  /** The measures that have totals, in the order of {@link #bounds}. */
  public List<Measure> measures() {
    return totalled;
  }

  double[] zero() {
    return Sums.zero(additive.length + REASONS.size());
  }

  /**
   * Adds one row. Only a sampled row that is on target is taken as independent: a degraded one may
   * be a worst case or a guess from too few decodes, and groups share the luck of a skipped block.
   */
  void addRow(double[] sums, Result result, int row) {
    boolean independent =
        result.rows().reasons(row).isEmpty() && result.summary().eventsUnopened() == 0;
    for (int slot = 0; slot < additive.length; slot++) {
      Sums.add(sums, slot, unscaled(result.rows().bound(row, additive[slot]), slot), independent);
    }
    addReasons(sums, result.rows().reasons(row));
  }

  /** Adds what the groups without a row may have had. */
  void addUnlisted(double[] sums, Summary summary) {
    for (int slot = 0; slot < additive.length; slot++) {
      Bound unlisted = summary.unlisted(measures.get(additive[slot]).name());
      Sums.addWorstCase(sums, slot, unscaled(unlisted, slot));
    }
    addReasons(sums, summary.reasons());
  }

  /** Adds a result that has not been published. */
  void addUnknown(double[] sums) {
    for (int slot = 0; slot < additive.length; slot++) {
      Sums.addWorstCase(sums, slot, Bound.OPEN);
    }
    addReasons(sums, List.of(MISSING_INPUT));
  }

  private void addReasons(double[] sums, List<String> reasons) {
    for (int i = 0; i < REASONS.size(); i++) {
      if (reasons.contains(REASONS.get(i))) {
        Sums.addWorstCase(sums, additive.length + i, ONCE);
      }
    }
  }

  /** A total inherits trouble with its input, but its accuracy is judged by its own bounds. */
  List<String> reasons(double[] sums, List<Bound> bounds) {
    List<String> reasons = new ArrayList<>();
    if (bounds.stream().anyMatch(this::offTarget)) {
      reasons.add("accuracy");
    }
    for (int i = 0; i < REASONS.size(); i++) {
      if (Sums.bound(sums, additive.length + i).estimate() > 0) {
        reasons.add(REASONS.get(i));
      }
    }
    return reasons;
  }

  private boolean offTarget(Bound bound) {
    if (Double.isNaN(bound.estimate())) {
      return !Double.isNaN(bound.low());
    }
    double arm = Math.max(bound.estimate() - bound.low(), bound.high() - bound.estimate());
    return arm > target * bound.estimate();
  }

  List<Bound> bounds(double[] sums) {
    return totalled.stream().map(measure -> bound(sums, measure)).toList();
  }

  private Bound bound(double[] sums, Measure measure) {
    Bound top = Sums.bound(sums, slotOf(measure.numerator()));
    Bound total =
        measure.denominator().map(d -> ratio(top, Sums.bound(sums, slotOf(d)))).orElse(top);
    double scale = measure.scale();
    return new Bound(scale * total.estimate(), scale * total.low(), scale * total.high());
  }

  private static Bound ratio(Bound top, Bound bottom) {
    if (bottom.high() == 0) {
      return Bound.UNDEFINED;
    }
    return new Bound(
        bottom.estimate() == 0 ? Double.NaN : top.estimate() / bottom.estimate(),
        top.low() / bottom.high(),
        top.high() == 0 ? 0 : top.high() / bottom.low());
  }

  /** Sums are kept in the events' own whole units, in which exact terms add up exactly. */
  private Bound unscaled(Bound bound, int slot) {
    double scale = measures.get(additive[slot]).scale();
    double low = Double.isNaN(bound.low()) ? 0 : unscaled(bound.low(), scale);
    double estimate = Double.isNaN(bound.estimate()) ? low : unscaled(bound.estimate(), scale);
    return new Bound(estimate, low, unscaled(bound.high(), scale));
  }

  private static double unscaled(double value, double scale) {
    double units = value / scale;
    double whole = Math.rint(units);
    return Math.abs(units - whole) <= 4 * Math.ulp(units) ? whole : units;
  }

  private int slotOf(Aggregate aggregate) {
    for (int slot = 0; slot < additive.length; slot++) {
      if (measures.get(additive[slot]).numerator().equals(aggregate)) {
        return slot;
      }
    }
    return -1;
  }
}

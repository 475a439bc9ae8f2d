package dev.weir.core.compose;

import static dev.weir.core.aggregate.SumTotals.EXACT_BELOW;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.merge.Result;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.math3.fraction.BigFraction;

/** Works out the measures that a composed query states from the totals of its panes' measures. */
final class StatedMeasures {

  /**
   * The indexes, among a pane's measures, of a stated measure's numerator, its denominator and
   * their ratio. They apply once the two parts of each signed sum have been put together.
   *
   * @param bottom -1 if the measure is not a ratio, and then so is {@code ratio}
   * @param isNullable whether a group can have events and yet no value for it
   * @param times the factor's numerator
   * @param over its denominator
   */
  private record Source(
      int top,
      int bottom,
      int ratio,
      boolean isNullable,
      RationalFactor factor,
      double times,
      double over) {}

  private final PaneColumns columns;
  private final ComposedQuery composition;
  private final List<Source> sources;
  private final Optional<Query> withSignedSums;

  /** Each column's source, if all are just measures made of unsigned sums; otherwise none. */
  private final Source[] ofColumns;

  StatedMeasures(PaneColumns columns) {
    this.columns = columns;
    composition = columns.composition;
    sources = composition.stated().measures().stream().map(this::sourceOf).toList();
    withSignedSums =
        Optional.of(SignedSumAnswer.stated(columns.job, columns.query))
            .filter(query -> query.measures().stream().anyMatch(columns.job::isSigned));
    Source[] found =
        composition.columns().stream()
            .map(ComposedQuery.Column::value)
            .filter(PostAggregateExpression.MeasureValue.class::isInstance)
            .map(value -> sources.get(((PostAggregateExpression.MeasureValue) value).index()))
            .toArray(Source[]::new);
    boolean areSums = withSignedSums.isEmpty() && columns.others.length == 0;
    ofColumns = areSums && found.length == composition.columns().size() ? found : new Source[0];
  }

  private Source sourceOf(Measure measure) {
    Aggregate top = measure.numerator();
    var factor = new BigFraction(measure.factor().numerator(), measure.factor().denominator());
    return new Source(
        composition.paneMeasureOf(top, Optional.empty()),
        measure.denominator().map(d -> composition.paneMeasureOf(d, Optional.empty())).orElse(-1),
        measure.denominator().isEmpty()
            ? -1
            : composition.paneMeasureOf(top, measure.denominator()),
        columns.compiled.valuesIn(top).isPresent(),
        measure.factor(),
        factor.getNumerator().doubleValue(),
        factor.getDenominator().doubleValue());
  }

  /** The index of a stated measure's numerator, once signed sums have been put together. */
  int numeratorOf(int measure) {
    return sources.get(measure).top();
  }

  /**
   * Finds a group's columns without fractions, if they are exact and simple enough. One division of
   * whole numbers that doubles hold rounds just as the {@link #evaluator} does.
   *
   * @return whether it did. A null is NaN.
   */
  boolean findExactColumns(GroupTotalOverPanes total, double[] values) {
    if (ofColumns.length == 0 || !total.isPlain()) {
      return false;
    }
    for (int column = 0; column < values.length; column++) {
      Source source = ofColumns[column];
      double top = source.times() * total.value(source.top());
      double bottom = source.over() * (source.bottom() < 0 ? 1 : total.value(source.bottom()));
      if (Math.abs(top) >= EXACT_BELOW || bottom >= EXACT_BELOW) {
        return false;
      }
      values[column] = bottom == 0 ? Double.NaN : top / bottom + 0.0;
    }
    return true;
  }

  /** For a group with these bounds. It works out each measure when that is first needed. */
  PostAggregateEvaluator evaluator(List<String> group, List<Bound> ofPanes) {
    var split = new Result.Row(group, ofPanes, Result.Basis.SAMPLED, Set.of());
    List<Bound> bounds =
        withSignedSums
            .map(query -> SignedSumAnswer.joined(columns.job, query, split).measures())
            .orElse(ofPanes);
    var known = new ExactOrIntervalNumber[sources.size()];
    List<ExactOrIntervalNumber> values =
        new AbstractList<>() {
          @Override
          public ExactOrIntervalNumber get(int measure) {
            if (known[measure] == null) {
              known[measure] = value(sources.get(measure), bounds);
            }
            return known[measure];
          }

          @Override
          public int size() {
            return known.length;
          }
        };
    return new PostAggregateEvaluator(columns.job, composition.stated().groupBy(), group, values);
  }

  private static ExactOrIntervalNumber value(Source source, List<Bound> bounds) {
    Bound top = bounds.get(source.top());
    boolean mayBeNull =
        Double.isNaN(top.estimate()) || (source.isNullable() && top.low() <= 0 && top.high() >= 0);
    ExactOrIntervalNumber value = ExactOrIntervalNumber.of(top, mayBeNull);
    if (source.bottom() >= 0) {
      Bound bottom = bounds.get(source.bottom());
      Bound ratio = bounds.get(source.ratio());
      value =
          top.isExact() || bottom.isExact() || ratio.isExact()
              ? value.times(ExactOrIntervalNumber.of(bottom, false).reciprocal())
              : ExactOrIntervalNumber.of(ratio, mayBeNull || bottom.low() == 0);
    }
    return value.times(source.factor());
  }
}

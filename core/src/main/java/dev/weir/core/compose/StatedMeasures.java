package dev.weir.core.compose;

import static dev.weir.core.aggregate.SumTotals.EXACT_BELOW;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.SketchBytes;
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

  private static final Bound ONE = Bound.exact(1);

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
   * What a column of a row was read off; null unless it is just a percentile or a distinct count.
   */
  SketchBytes sketchOf(ComposedQuery.Column column, PostAggregateEvaluator row) {
    return column.value() instanceof PostAggregateExpression.MeasureValue value
        ? row.totals().get(numeratorOf(value.index())).sketch()
        : null;
  }

  /** Whether every column is just a measure, so that {@link #columnsOf} can be used. */
  boolean hasOnlyMeasures() {
    return ofColumns.length > 0;
  }

  /** A group's columns, as the {@link #evaluator} gives them but with fewer fractions. */
  Bound[] columnsOf(GroupTotalOverPanes total, MissingEvents missing) {
    Bound[] found = new Bound[ofColumns.length];
    boolean isPlain = missing.all() == 0 && total.isPlain();
    List<Bound> bounds = null;
    for (int column = 0; column < found.length; column++) {
      Source source = ofColumns[column];
      if (isPlain) {
        double bottom = source.bottom() < 0 ? 1 : total.value(source.bottom());
        found[column] = exactly(source, total.value(source.top()), bottom);
      }
      if (found[column] == null) {
        bounds = bounds == null ? total.bounds(missing) : bounds;
        found[column] = columnOf(source, bounds);
      }
    }
    return found;
  }

  private static Bound columnOf(Source source, List<Bound> bounds) {
    Bound top = bounds.get(source.top());
    Bound bottom = source.bottom() < 0 ? ONE : bounds.get(source.bottom());
    Bound exact =
        top.isExact() && bottom.isExact() ? exactly(source, top.low(), bottom.low()) : null;
    return exact != null ? exact : value(source, bounds).toBound();
  }

  /**
   * One division of whole numbers that doubles hold rounds just as fractions do. Null for any other
   * numbers but NaN, which is SQL's null.
   */
  private static Bound exactly(Source source, double topUnits, double bottomUnits) {
    double top = source.times() * topUnits;
    double bottom = source.over() * bottomUnits;
    boolean isRounded = Math.abs(top) >= EXACT_BELOW || bottom >= EXACT_BELOW;
    return isRounded || topUnits > Math.floor(topUnits) || bottomUnits > Math.floor(bottomUnits)
        ? null
        : Bound.exact(bottom == 0 ? Double.NaN : top / bottom + 0.0);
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
    return new PostAggregateEvaluator(
        columns.job, composition.stated().groupBy(), group, values, bounds);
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

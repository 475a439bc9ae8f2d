package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The columns of a query that are arithmetic on its sums, such as a profit or a return on spend,
 * worked out from totals of those sums. A column that reads a group field has no total, since a
 * total may be of several groups.
 */
public final class ComputedColumns {

  private final Job job;
  private final List<Measure> measures;
  private final Predicate<Measure> isKnown;
  private final List<ComposedQuery.Column> columns;

  public ComputedColumns(Job job, Query query, Predicate<Aggregate> hasTotal) {
    this.job = job;
    measures = query.stated().measures();
    isKnown = measure -> measure.aggregates().allMatch(hasTotal);
    columns =
        query.composition().stream()
            .flatMap(composition -> composition.columns().stream())
            .filter(column -> !(column.value() instanceof PostAggregateExpression.MeasureValue))
            .filter(
                column ->
                    column.value().measures().findAny().isPresent()
                        && readsOnlyTotals(column.value()))
            .toList();
  }

  private boolean readsOnlyTotals(PostAggregateExpression expression) {
    if (expression instanceof PostAggregateExpression.MeasureValue measure) {
      return isKnown.test(measures.get(measure.index()));
    } else if (expression instanceof PostAggregateExpression.Arithmetic arithmetic) {
      return readsOnlyTotals(arithmetic.left()) && readsOnlyTotals(arithmetic.right());
    } else if (expression instanceof PostAggregateExpression.Round round) {
      return readsOnlyTotals(round.operand());
    } else if (expression instanceof PostAggregateExpression.SquareRoot root) {
      return readsOnlyTotals(root.operand());
    } else if (expression instanceof PostAggregateExpression.Case choice) {
      return readsOnlyTotals(choice.when())
          && readsOnlyTotals(choice.then())
          && readsOnlyTotals(choice.otherwise());
    }
    return expression instanceof PostAggregateExpression.Constant
        || expression instanceof PostAggregateExpression.Null;
  }

  private boolean readsOnlyTotals(PostAggregateCondition condition) {
    if (condition instanceof PostAggregateCondition.All all) {
      return all.parts().stream().allMatch(this::readsOnlyTotals);
    } else if (condition instanceof PostAggregateCondition.Any any) {
      return any.parts().stream().allMatch(this::readsOnlyTotals);
    } else if (condition instanceof PostAggregateCondition.Comparison comparison) {
      return readsOnlyTotals(comparison.left()) && readsOnlyTotals(comparison.right());
    }
    return condition instanceof PostAggregateCondition.Present present
        && readsOnlyTotals(present.operand());
  }

  public List<String> names() {
    return columns.stream().map(ComposedQuery.Column::name).toList();
  }

  /** Each column's bound, which holds whenever those of the totals do. Those are in whole units. */
  public List<Bound> of(Function<Aggregate, Bound> totals) {
    if (columns.isEmpty()) {
      return List.of();
    }
    var values =
        measures.stream()
            .map(
                measure ->
                    isKnown.test(measure) ? value(measure, totals) : ExactOrIntervalNumber.UNKNOWN)
            .toList();
    var row = new PostAggregateEvaluator(job, List.of(), null, values);
    return columns.stream()
        .map(column -> row.value(column.value(), ExactOrIntervalNumber.NULL).toBound())
        .toList();
  }

  static ExactOrIntervalNumber value(Measure measure, Function<Aggregate, Bound> totals) {
    var numbers =
        totals.andThen(bound -> ExactOrIntervalNumber.of(bound, Double.isNaN(bound.estimate())));
    ExactOrIntervalNumber top = numbers.apply(measure.numerator()).times(measure.factor());
    return measure
        .denominator()
        .map(bottom -> top.times(numbers.apply(bottom).reciprocal()))
        .orElse(top);
  }
}

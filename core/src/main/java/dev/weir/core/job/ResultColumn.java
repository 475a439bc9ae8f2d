package dev.weir.core.job;

import java.util.Optional;

/**
 * One of the measures of a published row, as a consumer of results sees it.
 *
 * @param measure what it gives, under the column's name; empty if it is computed from several
 *     measures, or is a rank
 */
public record ResultColumn(
    String name, Optional<Measure> measure, boolean isRank, double absoluteTarget) {

  static ResultColumn of(Measure measure) {
    return new ResultColumn(measure.name(), Optional.of(measure), false, measure.absoluteTarget());
  }

  static ResultColumn of(Query stated, ComposedQuery.Column column) {
    Optional<Measure> measure =
        column.value() instanceof PostAggregateExpression.MeasureValue value
            ? Optional.of(stated.measures().get(value.index()).named(column.name()))
            : Optional.empty();
    return new ResultColumn(
        column.name(),
        measure,
        column.value() instanceof PostAggregateExpression.Rank,
        column.absoluteTarget());
  }

  /** Whether it is a sum or a count, and so has an {@code unlisted} bound. */
  public boolean isAdditive() {
    return measure.filter(Measure::isAdditive).isPresent();
  }
}

package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldComputation;
import dev.weir.core.job.FieldFormula;
import dev.weir.core.job.Misreading;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * One column of the row that an event matches.
 *
 * @param rowField the field that a {@link LookupJoinProbe} computes
 * @param values by row
 * @param outer whether events that match no row stay in the query, as in a LEFT JOIN
 */
record LookupColumnFormula(int rowField, Field column, PackedColumn values, boolean outer)
    implements FieldFormula {

  /**
   * Adds to a query's WHERE that no looked-up text in its GROUP BY is empty. Empty text is only the
   * stand-in for an event that matched no row, and the join drops that event anyway. But a merger
   * can apply this test to a whole stratum, and so never lists a group for the stand-in.
   */
  static Condition excludingStandIns(Condition where, List<Integer> groupBy, FieldResolver scope) {
    Condition all = where;
    for (int index : groupBy) {
      Field field = scope.field(index);
      if (field.isText() && !field.optional() && FieldResolver.isLookedUp(field)) {
        all = ConditionTranslator.all(List.of(all, new Condition.TextIn(index, List.of(""), true)));
      } else if (field.isText()
          && !field.optional()
          && scope.isColumn(index)
          && mayBeEmpty(field)) {
        scope.schema().note(Misreading.UNION_GROUP);
      }
    }
    return all;
  }

  @Override
  public List<Integer> inputs() {
    return List.of(rowField);
  }

  @Override
  public FieldFormula withoutRows() {
    return new LookupColumnFormula(rowField, column, PackedColumn.EMPTY, outer);
  }

  @Override
  public Object evaluate(Object[] fields) {
    return fields[rowField] instanceof Long row ? values.cells().get(row.intValue()) : null;
  }

  @Override
  public boolean evaluateInPlace(Event event, int field) {
    return event.has(rowField) && values.copyText((int) event.number(rowField), event, field);
  }

  /**
   * The computed field that holds it. After an inner join it is not optional, so it can be part of
   * a stratum. Its limits are those of the values that the table has.
   */
  Field asField(Condition ofItsSources) {
    Condition needed =
        ConditionTranslator.all(List.of(ofItsSources, new Condition.Present(rowField, false)));
    LongSummaryStatistics range =
        values.cells().stream()
            .filter(Long.class::isInstance)
            .mapToLong(Long.class::cast)
            .summaryStatistics();
    boolean hasRange = column.isNumeric() && range.getCount() > 0;
    return new Field(
        column.name(),
        List.of(),
        column.type(),
        column.scale(),
        hasRange ? range.getMin() : column.min(),
        hasRange ? Math.max(1, range.getMax()) : column.max(),
        column.values(),
        outer || column.optional(),
        Optional.of(new FieldComputation(this, needed)),
        column.reading());
  }

  private static boolean mayBeEmpty(Field text) {
    return text.computation().isPresent()
        && (text.values().isEmpty() || text.values().contains(""));
  }
}

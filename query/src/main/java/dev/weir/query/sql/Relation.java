package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.expression.Expression;

/**
 * What a SELECT of a job with several sources reads: one of them, or a UNION ALL.
 *
 * @param columns the field behind each name, in order
 * @param sources the numbers of those whose events it may have
 * @param rows passed by the events that it has
 * @param origins for a field that is a column of a UNION ALL, where its branches compute it
 */
record Relation(
    Map<String, Integer> columns,
    List<Integer> sources,
    Condition rows,
    Map<Integer, List<Origin>> origins) {

  /** A computed field of one branch, whose events are those that pass {@code rows}. */
  record Origin(FieldResolver scope, Expression expression, int field, Condition rows) {
    /** Says that the query uses its value in some events, so that it must not fail in those. */
    void need(Condition needed) {
      scope.fieldOf(expression, ConditionTranslator.all(List.of(rows, needed)));
    }

    /** Whether it is an expression, and no mere name, that may have no value. */
    boolean mayFail() {
      return !scope.isColumn(field)
          && scope.field(field).computation().orElseThrow().formula().mayFail();
    }
  }
}

package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.query.expression.ExpressionException;
import dev.weir.query.expression.ScalarExpressionCompiler;
import dev.weir.query.sql.Relation.Origin;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.sf.jsqlparser.expression.Expression;

/**
 * Tells the branches of a UNION ALL in which events the query uses what they compute. An expression
 * may then fail in all others, just as in a plain subquery.
 */
record BranchNeeds(FieldResolver scope) {

  /** Whether an expression reads a column that some branch may fail to compute. */
  boolean mayFail(Expression expression) {
    return columnsOf(expression).values().stream()
        .flatMap(List::stream)
        .anyMatch(
            each -> each.mayFail() || new BranchNeeds(each.scope()).mayFail(each.expression()));
  }

  /** Says that the query uses an expression in the events that pass a condition. */
  void add(Expression expression, Condition needed) {
    columnsOf(expression)
        .forEach(
            (column, origins) -> {
              for (Origin origin : origins) {
                if (origin.mayFail() && scope.column(expression).isEmpty()) {
                  addWrittenOut(expression, column, origin, needed);
                } else {
                  origin.need(needed);
                }
              }
            });
  }

  /**
   * The expression may guard the column itself, as with CASE. So it is also computed with the
   * branch's expression in the column's place, and only a failure of that spoils the event.
   */
  private void addWrittenOut(Expression expression, int column, Origin origin, Condition needed) {
    SqlTableSchema schema = scope.schema();
    String inner = "(" + origin.scope().forCalcite(origin.expression()) + ")";
    String sql = scope.forCalcite(expression).replace(scope.forCalcite(column), inner);
    Condition reached = ConditionTranslator.all(List.of(origin.rows(), needed));
    try {
      schema.add(
          ScalarExpressionCompiler.compile(
              origin.expression().toString(),
              sql,
              schema.uniquelyNamed(),
              reached,
              schema.rules()));
      new BranchNeeds(origin.scope()).add(origin.expression(), reached);
    } catch (ExpressionException hasAnotherTypeThanItsField) {
      origin.need(needed);
    }
  }

  private Map<Integer, List<Origin>> columnsOf(Expression expression) {
    Map<Integer, List<Origin>> read =
        new TreeMap<>(scope.from() == null ? Map.of() : scope.from().origins());
    read.values().removeIf(List::isEmpty);
    read.keySet()
        .removeIf(column -> !scope.forCalcite(expression).contains(scope.forCalcite(column)));
    return read;
  }
}

package dev.weir.query.table;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldComputation;
import dev.weir.core.job.FieldFormula;
import dev.weir.core.job.FieldReading;
import java.util.List;
import java.util.Map;

/**
 * One column of the row that a {@link FollowedRowProbe} has found. It fails on a bad cell, which
 * makes the event invalid: to leave it out, or to use an older value, would give a wrong answer
 * that passes for exact.
 *
 * @param outer whether events that match no row stay in the query, as in a LEFT JOIN
 * @param rows null until it is given a pane
 */
public record FollowedCellFormula(
    FollowedTable table, int rowField, int column, boolean outer, TableRows rows)
    implements FieldFormula {

  /** The computed field that holds a column. Its limits are the declared ones. */
  public static Field field(
      FollowedTable table, int rowField, int column, boolean outer, Condition joined) {
    Field declared = table.columns().get(column).readAs(FieldReading.STRICT);
    var formula = new FollowedCellFormula(table, rowField, column, outer, null);
    Condition needed = new Condition.All(List.of(joined, new Condition.Present(rowField, false)));
    return (outer ? declared.asOptional() : declared)
        .computedBy(new FieldComputation(formula, needed));
  }

  @Override
  public List<Integer> inputs() {
    return List.of(rowField);
  }

  @Override
  public String reading() {
    return table.readingOf(column);
  }

  @Override
  public FieldFormula inPane(long startMs, Map<Object, Object> shared) {
    return new FollowedCellFormula(table, rowField, column, outer, (TableRows) shared.get(table));
  }

  @Override
  public Object evaluate(Object[] fields) {
    if (!(fields[rowField] instanceof Long version)) {
      return null;
    }
    Field declared = table.columns().get(column);
    Object cell = rows.cell(version.intValue(), column);
    if (cell instanceof String text) {
      return declared.isText() ? text : (Object) Long.parseLong(text);
    }
    if (cell != null) {
      throw new IllegalArgumentException("its row in topic " + table.topic() + " is bad");
    }
    return null;
  }
}

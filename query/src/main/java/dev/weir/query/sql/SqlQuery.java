package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Measure;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.GroupByElement;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.TableFunction;

/** What one SELECT asks for. Anything that Weir would not honour is refused, never ignored. */
public record SqlQuery(
    long windowMs, List<Integer> groupBy, Condition where, List<Measure> measures) {

  /**
   * Parses a query against the job's fields.
   *
   * @throws SqlException if it is wrong, or asks for something that a sample cannot bound
   */
  public static SqlQuery parse(String sql, Schema schema) {
    PlainSelect select = Syntax.parse(sql);
    refuseOtherClauses(select);

    List<Function> windows = new ArrayList<>(from(select, schema));
    int tables = windows.size();
    List<Integer> groupBy = new ArrayList<>();
    for (Expression term : groupTerms(select)) {
      if (Tumble.isWindow(term)) {
        windows.add((Function) term);
      } else if (Tumble.isEdge(term)) {
        Tumble.checkEdge(term);
      } else if (!groupBy.contains(schema.indexOf(term))) {
        groupBy.add(schema.indexOf(term));
      }
    }
    if (windows.size() != 1) {
      throw new SqlException(
          "a query needs exactly one window", "Write GROUP BY " + Tumble.EXAMPLE + ", ...");
    }
    return new SqlQuery(
        Tumble.lengthMs(windows.get(0), tables),
        List.copyOf(groupBy),
        new Conditions(schema).of(select.getWhere()),
        measures(select, groupBy, schema));
  }

  private static void refuseOtherClauses(PlainSelect select) {
    if (select.getJoins() != null && !select.getJoins().isEmpty()) {
      throw new SqlException(
          "a join of samples cannot be bounded",
          "Join upstream, and read the joined topic with Weir.");
    }
    if (select.getDistinct() != null) {
      throw new SqlException(
          "SELECT DISTINCT cannot be bounded from a sample", "Use GROUP BY with COUNT(*).");
    }
    if (select.getHaving() != null) {
      throw new SqlException(
          "HAVING would keep or drop a group on the strength of an estimate",
          "Remove it, and filter the results by their bounds.");
    }
    // JSqlParser knows dozens of dialects' clauses. Rebuilding from the ones that Weir honours
    // finds all the others without naming them.
    PlainSelect honoured = new PlainSelect();
    honoured.setSelectItems(select.getSelectItems());
    honoured.setFromItem(select.getFromItem());
    honoured.setWhere(select.getWhere());
    if (select.getGroupBy() != null) {
      GroupByElement groupBy = new GroupByElement();
      groupBy.setGroupByExpressions(select.getGroupBy().getGroupByExpressionList());
      honoured.setGroupByElement(groupBy);
    }
    if (!honoured.toString().equals(select.toString())) {
      throw new SqlException(
          "only SELECT, FROM, WHERE and a plain GROUP BY are supported",
          "Remove the rest (ORDER BY, LIMIT, WITH, ROLLUP, ...), and apply it to the results.");
    }
  }

  /** Checks that the query reads the job's topic, and returns the window if FROM holds it. */
  private static List<Function> from(PlainSelect select, Schema schema) {
    if (select.getFromItem() instanceof Table table && isTopic(table, schema)) {
      return List.of();
    }
    if (select.getFromItem() instanceof TableFunction table) {
      Function call = table.getFunction();
      if (call.getName().equalsIgnoreCase("TABLE") && firstArgument(call) instanceof Function f) {
        call = f;
      }
      if (Tumble.isWindow(call) && isTopic(firstArgument(call), schema)) {
        return List.of(call);
      }
    }
    throw new SqlException(
        "a query reads the job's topic, with no alias or subquery",
        "Write FROM \"" + schema.topic() + "\".");
  }

  private static Expression firstArgument(Function call) {
    var arguments = call.getParameters();
    return arguments == null || arguments.isEmpty() ? null : arguments.get(0);
  }

  private static boolean isTopic(Object source, Schema schema) {
    return source != null && Syntax.unquote(source.toString()).equals(schema.topic());
  }

  private static List<Expression> groupTerms(PlainSelect select) {
    if (select.getGroupBy() == null) {
      return List.of();
    }
    List<?> terms = select.getGroupBy().getGroupByExpressionList();
    return terms.stream().map(term -> Syntax.unwrap((Expression) term)).toList();
  }

  private static List<Measure> measures(PlainSelect select, List<Integer> groupBy, Schema schema) {
    List<Measure> measures = new ArrayList<>();
    for (SelectItem<?> item : select.getSelectItems()) {
      Expression expression = Syntax.unwrap(item.getExpression());
      if (Tumble.isEdge(expression)) {
        Tumble.checkEdge(expression);
        continue;
      }
      if (expression instanceof Column) {
        checkGroupColumn(item, groupBy, schema);
        continue;
      }
      String name = item.getAlias() == null ? "" : Syntax.unquote(item.getAlias().getName());
      Measure measure = new Measures(schema).of(name, expression);
      if (name.isEmpty() || measures.stream().anyMatch(other -> other.name().equals(name))) {
        throw new SqlException(
            "`" + expression + "` needs a name of its own", "Give it one with AS.");
      }
      measures.add(measure);
    }
    if (measures.isEmpty()) {
      throw new SqlException("the query measures nothing", "Select a SUM, COUNT or AVG.");
    }
    return List.copyOf(measures);
  }

  private static void checkGroupColumn(SelectItem<?> item, List<Integer> groupBy, Schema schema) {
    if (!groupBy.contains(schema.indexOf(item.getExpression()))) {
      throw new SqlException(
          "`" + item.getExpression() + "` is selected but not grouped",
          "Add it to GROUP BY, or aggregate it.");
    }
    if (item.getAlias() != null) {
      throw new SqlException(
          "results name a group by its fields, so `" + item + "` has no effect",
          "Remove the alias.");
    }
  }
}

package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import dev.weir.core.job.Measure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.GroupByElement;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.TableFunction;

/** What one SELECT asks for. Anything that Weir would not honour is refused, never ignored. */
public record SqlQuery(
    long windowMs,
    List<Integer> groupBy,
    Condition where,
    List<Measure> measures,
    Map<Integer, String> aliases) {

  /**
   * Parses a query against the job's fields, and adds to them those that it computes.
   *
   * @throws SqlException if it is wrong, or asks for something that Weir does not support
   */
  public static SqlQuery parse(String sql, SqlTableSchema schema) {
    PlainSelect select = SqlParsing.parse(sql);
    refuseOtherClauses(select);

    List<Function> windows = new ArrayList<>(from(select, schema));
    int tables = windows.size();
    Alias alias = select.getFromItem().getAlias();
    FieldResolver scope =
        LookupJoin.joinAll(
            new FieldResolver(
                schema, alias == null ? schema.topic() : SqlParsing.unquote(alias.getName())),
            select.getJoins());
    Condition where = new ConditionTranslator(scope).ofWhere(select.getWhere());
    GroupByFields grouping = new GroupByFields(scope, where, select.getSelectItems());
    for (Expression term : groupTerms(select).stream().map(grouping::resolve).toList()) {
      if (TumblingWindow.isWindow(term)) {
        windows.add((Function) term);
      } else if (TumblingWindow.isEdge(term)) {
        TumblingWindow.checkEdge(term);
      } else {
        grouping.groupBy(term);
      }
    }
    if (windows.size() != 1) {
      throw new SqlException(
          "a query needs exactly one window", "Write GROUP BY " + TumblingWindow.EXAMPLE + ", ...");
    }
    long windowMs = TumblingWindow.lengthMs(windows.get(0), tables);
    List<Measure> measures = measures(select, grouping, new MeasureTranslator(scope, where));
    return new SqlQuery(windowMs, grouping.fields(), where, measures, grouping.aliases());
  }

  private static void refuseOtherClauses(PlainSelect select) {
    if (select.getDistinct() != null) {
      throw new SqlException(
          "SELECT DISTINCT is not supported, and each group has one row anyway",
          "Use GROUP BY with COUNT(*).");
    }
    if (select.getHaving() != null) {
      throw new SqlException(
          "HAVING is not supported: a group may or may not pass it, and results cannot mark a row as uncertain",
          "Remove it, and filter the results by their bounds.");
    }
    if (select.getOrderByElements() != null || select.getLimit() != null) {
      throw new SqlException(
          "ORDER BY and LIMIT are not supported: rows have no order, and results cannot mark one as"
              + " perhaps in the top few",
          "Remove them, and rank the results by their bounds.");
    }
    // JSqlParser knows dozens of dialects' clauses. Rebuilding from the ones that Weir honours
    // finds all the others without naming them.
    PlainSelect honoured = new PlainSelect();
    honoured.setSelectItems(select.getSelectItems());
    honoured.setFromItem(select.getFromItem());
    honoured.setJoins(select.getJoins());
    honoured.setWhere(select.getWhere());
    if (select.getGroupBy() != null) {
      GroupByElement groupBy = new GroupByElement();
      groupBy.setGroupByExpressions(select.getGroupBy().getGroupByExpressionList());
      honoured.setGroupByElement(groupBy);
    }
    if (!honoured.toString().equals(select.toString())) {
      throw new SqlException(
          "only SELECT, FROM, JOIN, WHERE and a plain GROUP BY are supported",
          "Remove the rest (WITH, ROLLUP, ...), and apply it to the results.");
    }
  }

  /** Checks that the query reads the job's topic, and returns the window if FROM holds it. */
  private static List<Function> from(PlainSelect select, SqlTableSchema schema) {
    if (select.getFromItem() instanceof Table table && isPlain(table, schema)) {
      return List.of();
    }
    if (select.getFromItem() instanceof TableFunction table) {
      Function call = table.getFunction();
      if (call.getName().equalsIgnoreCase("TABLE") && firstArgument(call) instanceof Function f) {
        call = f;
      }
      if (TumblingWindow.isWindow(call) && isTopic(firstArgument(call), schema)) {
        return List.of(call);
      }
    }
    throw new SqlException(
        "a query reads the job's topic, and cannot have a subquery or a sample of its own",
        "Write FROM \"" + schema.topic() + "\".");
  }

  private static boolean isPlain(Table table, SqlTableSchema schema) {
    String name = table.getFullyQualifiedName();
    String alias = table.getAlias() == null ? "" : table.getAlias().toString();
    return isTopic(name, schema) && !alias.contains("(") && table.toString().equals(name + alias);
  }

  private static Expression firstArgument(Function call) {
    var arguments = call.getParameters();
    return arguments == null || arguments.isEmpty() ? null : arguments.get(0);
  }

  private static boolean isTopic(Object source, SqlTableSchema schema) {
    return source != null && SqlParsing.unquote(source.toString()).equals(schema.topic());
  }

  private static List<Expression> groupTerms(PlainSelect select) {
    if (select.getGroupBy() == null) {
      return List.of();
    }
    List<?> terms = select.getGroupBy().getGroupByExpressionList();
    return terms.stream().map(term -> SqlParsing.unwrap((Expression) term)).toList();
  }

  private static List<Measure> measures(
      PlainSelect select, GroupByFields grouping, MeasureTranslator reducer) {
    List<Measure> measures = new ArrayList<>();
    for (int position = 0; position < select.getSelectItems().size(); position++) {
      SelectItem<?> item = select.getSelectItem(position);
      Expression expression = SqlParsing.unwrap(item.getExpression());
      String name = GroupByFields.nameOf(item, position);
      if (TumblingWindow.isEdge(expression)) {
        TumblingWindow.checkEdge(expression);
      } else if (expression instanceof AllColumns) {
        throw new SqlException("results are groups, and not events", "Replace * with measures.");
      } else if (!FieldResolver.hasAggregate(expression)) {
        grouping.select(position);
      } else if (name.isEmpty() || measures.stream().anyMatch(m -> m.name().equals(name))) {
        throw new SqlException(
            "`" + expression + "` needs a name of its own", "Give it one with AS.");
      } else {
        measures.add(reducer.of(name, expression));
      }
    }
    if (measures.isEmpty()) {
      throw new SqlException("the query measures nothing", "Select a SUM, COUNT or AVG.");
    }
    return List.copyOf(measures);
  }
}

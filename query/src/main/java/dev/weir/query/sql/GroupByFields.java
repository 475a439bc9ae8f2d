package dev.weir.query.sql;

import dev.weir.core.job.Condition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.select.SelectItem;

/** The fields that one query groups by, and what its results call them. */
final class GroupByFields {

  private final FieldResolver scope;
  private final Condition where;
  private final List<SelectItem<?>> items;
  private final List<Integer> fields = new ArrayList<>();
  private final Map<Integer, String> names = new HashMap<>();
  private final Map<Integer, String> groupedAs = new HashMap<>();

  GroupByFields(FieldResolver scope, Condition where, List<SelectItem<?>> items) {
    this.scope = scope;
    this.where = where;
    this.items = items;
  }

  /** A column's alias, or the name that Flink gives one that has none. */
  static String nameOf(SelectItem<?> item, int position) {
    return item.getAlias() == null
        ? "EXPR$" + position
        : SqlParsing.unquote(item.getAlias().getName());
  }

  static SqlException oneGroupingOnly() {
    return new SqlException(
        "all the rows of a result have the same group columns, so a query has one grouping",
        "Give the job a query for each.");
  }

  void groupBy(Expression expression) {
    int field = scope.fieldOf(expression, where);
    groupedAs.putIfAbsent(field, scope.nameOf(field, expression));
    if (!fields.contains(field)) {
      fields.add(field);
    }
  }

  /** Takes a selected column that is no measure. One computed from the group joins the group. */
  void select(int position) {
    SelectItem<?> item = items.get(position);
    int field = scope.fieldOf(item.getExpression(), where);
    if (!fields.contains(field)) {
      if (!followsFromGroup(field)) {
        throw new SqlException(
            "`" + item.getExpression() + "` is selected but not grouped",
            "Add it to GROUP BY, or aggregate it.");
      }
      fields.add(field);
    }
    boolean keepsName = item.getAlias() == null && scope.isColumn(field);
    String name = keepsName ? scope.nameOf(field, item.getExpression()) : nameOf(item, position);
    if (names.put(field, name) != null) {
      throw new SqlException("`" + item.getExpression() + "` is selected twice", "Remove one.");
    }
  }

  private boolean followsFromGroup(int field) {
    return fields.contains(field)
        || scope
            .field(field)
            .computation()
            .filter(how -> how.formula().inputs().stream().allMatch(this::followsFromGroup))
            .isPresent();
  }

  List<Integer> fields() {
    return List.copyOf(fields);
  }

  /** The names in results of the fields that do not go by their own. */
  Map<Integer, String> aliases() {
    Map<Integer, String> aliases = new HashMap<>();
    Set<String> taken = new HashSet<>();
    int unselected = items.size();
    for (int field : fields) {
      String own = scope.field(field).name();
      String name = names.get(field);
      if (name == null) {
        name =
            scope.isColumn(field) && !names.containsValue(groupedAs.get(field))
                ? groupedAs.get(field)
                : "EXPR$" + unselected++;
      }
      if (!taken.add(name)) {
        throw new SqlException("two columns are called " + name, "Rename one with AS.");
      }
      if (!name.equals(own)) {
        aliases.put(field, name);
      }
    }
    return Map.copyOf(aliases);
  }
}

package dev.weir.query.sql;

import dev.weir.core.job.Misreading;
import dev.weir.query.message.SpellingSuggestions;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.SelectItem;

/** The columns that a SELECT can read from its FROM clause, and what each of them stands for. */
final class SubqueryColumns {

  private static final Pattern QUALIFIER = Pattern.compile("^(\"[^\"]*\"|`[^`]*`|[^.\"`]*)\\.");

  private final FieldResolver scope;
  private final List<SelectItem<?>> items;
  private final String alias;

  /** Whether names that it does not give are passed on to the topic, as by {@code SELECT *}. */
  private final boolean passesAll;

  private final boolean addsWindow;
  private final boolean isSubquery;

  SubqueryColumns(FlatSelect from, String alias, boolean addsWindow) {
    scope = from.scope;
    items = from.items;
    passesAll = items.stream().anyMatch(item -> item.getExpression() instanceof AllColumns);
    this.alias = alias;
    isSubquery = from.isSubquery;
    this.addsWindow = addsWindow;
  }

  /** A selected item as one or more items over the topic's columns, under the same names. */
  List<SelectItem<?>> expand(SelectItem<?> item) {
    if (item.getExpression() instanceof AllColumns all) {
      if (!all.toString().endsWith("*")) {
        throw new SqlException("`" + all + "` is not Flink's syntax", "List the columns.");
      }
      if (isSubquery || scope.joins().isEmpty()) {
        return items;
      }
      return items.stream()
          .<SelectItem<?>>map(each -> each.getExpression() instanceof AllColumns ? item : each)
          .toList();
    }
    Expression expanded = expand(item.getExpression());
    if (item.getAlias() == null && SqlParsing.unwrap(item.getExpression()) instanceof Column name) {
      Optional<SelectItem<?>> same = find(unqualified(name), items);
      return List.of(same.orElseGet(() -> new SelectItem<>(expanded)));
    }
    return List.of(new SelectItem<>(expanded, item.getAlias()));
  }

  Expression expand(Expression expression) {
    return expand(expression, List.of());
  }

  /**
   * An expression over the topic's columns.
   *
   * @param selected the SELECT's own items, whose aliases serve for names that mean nothing else
   */
  Expression expand(Expression expression, List<SelectItem<?>> selected) {
    return SqlParsing.replaceColumns(expression, column -> meaningOf(column, selected));
  }

  private Expression meaningOf(Column column, List<SelectItem<?>> selected) {
    String name = unqualified(column);
    Optional<SelectItem<?>> own = find(name, items);
    if (own.isPresent()) {
      return own.get().getExpression();
    }
    Column passed = column;
    if (scope.schema().hasLooseNames()) {
      boolean isKept = scope.hasTable(alias) || name.equals(SqlParsing.unquote(column.toString()));
      passed = isKept ? column : new Column(column.getColumnName());
    } else if (isSubquery) {
      passed = throughStar(column);
    }
    if ((passesAll && scope.find(passed.toString()) >= 0)
        || (addsWindow && WindowCall.isEdge(column))) {
      return passed;
    }
    Optional<Expression> aliased = aliased(column, selected);
    // The parser takes some units of time for columns.
    boolean isUnit =
        name.matches("(?i)(MILLI|MICRO|NANO)SECOND|WEEK|QUARTER") && scope.find(name) < 0;
    if (aliased.isEmpty() && !passesAll && !isUnit) {
      List<String> names = items.stream().flatMap(SubqueryColumns::nameOf).toList();
      throw new SqlException(
          "the subquery has no column " + name, SpellingSuggestions.hint(name, names));
    }
    return aliased.orElse(passed);
  }

  /** What a column that a subquery's star passes on is called among that subquery's own tables. */
  private Column throughStar(Column column) {
    String name = unqualified(column);
    String written =
        name.equals(SqlParsing.unquote(column.toString()))
            ? column.toString()
            : QUALIFIER.matcher(column.toString()).replaceFirst("");
    List<String> owners = scope.tablesWith(name);
    List<String> starred = owners.stream().filter(this::passesAllOf).toList();
    if (starred.size() > 1 && starred.get(0).equals(alias) && !written.equals(column.toString())) {
      return column; // It is the first of that name, whether the alias means the table or the
      // subquery.
    }
    boolean isUnclear =
        owners.size() > 1
            || (name.contains(".") && scope.hasTable(name.substring(0, name.indexOf('.'))));
    if (isUnclear || (name.contains(".") && !written.equals(column.toString()))) {
      scope.schema().note(Misreading.QUALIFIED_NAME);
    }
    if (isUnclear && starred.size() == 1 && !starred.get(0).isEmpty()) {
      written = '"' + starred.get(0) + "\"." + written;
    }
    if (written.equals(column.toString())) {
      return column;
    }
    return written.contains(".") ? (Column) SqlParsing.expression(written) : new Column(written);
  }

  private boolean passesAllOf(String table) {
    return items.stream()
        .map(item -> SqlParsing.unquote(item.toString()))
        .anyMatch(List.of("*", table + ".*")::contains);
  }

  /** The selected expression that a term gives by its name, if it is one. */
  static Optional<Expression> aliased(Expression term, List<SelectItem<?>> selected) {
    String name = term instanceof Column ? SqlParsing.unquote(term.toString()) : "";
    return find(name, selected).map(item -> SqlParsing.unwrap(item.getExpression()));
  }

  private String unqualified(Column column) {
    String name = SqlParsing.unquote(column.toString());
    return name.startsWith(alias + ".") ? name.substring(alias.length() + 1) : name;
  }

  private static Optional<SelectItem<?>> find(String name, List<SelectItem<?>> among) {
    return among.stream().filter(item -> nameOf(item).anyMatch(name::equals)).findFirst();
  }

  private static Stream<String> nameOf(SelectItem<?> item) {
    Expression expression = SqlParsing.unwrap(item.getExpression());
    String plain = expression instanceof Column column ? column.getColumnName() : null;
    return Stream.ofNullable(item.getAlias() == null ? plain : item.getAlias().getName())
        .map(SqlParsing::unquote);
  }
}

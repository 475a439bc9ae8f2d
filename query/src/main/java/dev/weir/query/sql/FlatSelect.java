package dev.weir.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.SelectItem;

/**
 * A query with its subqueries merged into it, so that every name is a column of the topic or of a
 * lookup table. {@link SubqueryFlattener} fills it in from the innermost SELECT outwards.
 */
final class FlatSelect {

  final FieldResolver scope;

  // The clauses, in the order in which they apply. A list of conditions means all of them.
  final List<WindowCall> tableWindows = new ArrayList<>();
  final List<Expression> where = new ArrayList<>();
  final List<Expression> groupBy = new ArrayList<>();
  final List<Expression> having = new ArrayList<>();
  List<SelectItem<?>> items;

  /** Conditions on rows that have been numbered by ROW_NUMBER(). */
  final List<Expression> qualify = new ArrayList<>();

  List<OrderByElement> orderBy = List.of();
  Optional<Expression> limit = Optional.empty();

  /** Whether its rows are groups by now, and no longer events. */
  boolean aggregated;

  /** Whether a SELECT has been merged, which hides its tables' names from the next. */
  boolean isSubquery;

  FlatSelect(FieldResolver scope, List<SelectItem<?>> items) {
    this.scope = scope;
    this.items = items;
  }

  /** The calls with an OVER clause that its rows' columns or conditions hold. */
  List<Expression> overCalls() {
    List<Expression> all = new ArrayList<>(qualify);
    items.forEach(item -> all.add(item.getExpression()));
    return all.stream().flatMap(each -> SqlParsing.overCalls(each).stream()).toList();
  }
}

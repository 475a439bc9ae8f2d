package dev.weir.query.sql;

import dev.weir.core.job.TopN;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.select.OrderByElement;

/**
 * Translates the two ways to ask for each window's first rows: a filter on Flink's {@code
 * ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY ...)}, and ORDER BY with LIMIT.
 */
final class TopNTranslator {

  private static final String EXAMPLE =
      "ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC)";

  /** The tests of a row's number, written as #, that keep some first rows. */
  private static final Pattern FIRST_ROWS =
      Pattern.compile("# (?:<=|<|BETWEEN [01] AND|=(?= 1$)) (\\d{1,9})|(\\d{1,9}) >=? #");

  private final WindowCall window;
  private final PostAggregateTranslator rows;

  TopNTranslator(WindowCall window, PostAggregateTranslator rows) {
    this.window = window;
    this.rows = rows;
  }

  /** Refuses every call with an OVER clause but ROW_NUMBER() over groups. */
  static void checkOverCalls(FlatSelect select) {
    for (Expression call : select.overCalls()) {
      String name = ((AnalyticExpression) call).getName().toUpperCase(Locale.ROOT);
      if (name.equals("RANK") || name.equals("DENSE_RANK")) {
        throw new SqlException(
            name + " gives tied rows one place, and Weir ranks with no ties", "Use ROW_NUMBER().");
      }
      if (!name.equals("ROW_NUMBER")) {
        throw new SqlException(
            "Weir cannot bound `" + call + "`: it computes each row from one group in one window",
            "Use HOP for a moving sum and CUMULATE for a running one, or apply it to the results.");
      }
      if (!select.aggregated) {
        throw eventsAreNotRanked();
      }
    }
  }

  static SqlException eventsAreNotRanked() {
    return new SqlException(
        "single events cannot be ranked, compared or deduplicated, since any of them may be shed",
        "Aggregate by window first, and rank the groups.");
  }

  Optional<TopN> of(FlatSelect select) {
    List<Expression> calls = select.overCalls();
    if (calls.isEmpty() && select.qualify.isEmpty()) {
      List<TopN.SortKey> keys = sortKeys(select.orderBy);
      if (keys.isEmpty() && select.limit.isPresent()) {
        throw new SqlException(
            "LIMIT applies to each window, and nothing says which of its rows to keep",
            "Add ORDER BY with a measure.");
      }
      return keys.isEmpty()
          ? Optional.empty()
          : Optional.of(new TopN(limit(select), List.of(), keys));
    }
    if (calls.stream().map(Object::toString).distinct().count() != 1
        || select.limit.isPresent()
        || !select.orderBy.stream().allMatch(TopNTranslator::followsRank)) {
      throw new SqlException(
          "a query ranks its rows in one way, and gives them in that order",
          "Use either one " + EXAMPLE + ", or ORDER BY and LIMIT.");
    }
    return Optional.of(numbered((AnalyticExpression) calls.get(0), select.qualify));
  }

  private static boolean followsRank(OrderByElement key) {
    return key.isAsc()
        && (WindowCall.isEdge(key.getExpression()) || SqlParsing.isOverCall(key.getExpression()));
  }

  private TopN numbered(AnalyticExpression call, List<Expression> filters) {
    List<Expression> partition = new ArrayList<>();
    if (call.getPartitionExpressionList() != null) {
      partition.addAll(call.getPartitionExpressionList());
    }
    List<TopN.SortKey> keys =
        sortKeys(call.getOrderByElements() == null ? List.of() : call.getOrderByElements());
    if (!window.isIdentifiedBy(partition) || keys.isEmpty()) {
      throw new SqlException(
          "`" + call + "` does not rank within one window, so it would never be final",
          "Write " + EXAMPLE + ".");
    }
    partition.removeIf(WindowCall::isEdge);
    int limit =
        filters.stream().mapToInt(filter -> limit(filter, call)).min().orElse(Integer.MAX_VALUE);
    return new TopN(limit, partition.stream().map(rows::groupField).distinct().toList(), keys);
  }

  private static int limit(Expression filter, Expression rowNumber) {
    String test = filter.toString().replace(rowNumber.toString(), "#").replaceAll("[()]", "");
    Matcher first = FIRST_ROWS.matcher(test);
    if (first.matches()) {
      int number = Integer.parseInt(first.group(first.group(1) == null ? 2 : 1));
      int limit = test.contains("< ") || test.contains("> ") ? number - 1 : number;
      if (limit > 0) {
        return limit;
      }
    }
    throw new SqlException(
        "`" + filter + "` does more than keep the first rows, and rows are ranked last",
        "Write row_num <= N, and apply any other test before the rows are numbered.");
  }

  private static int limit(FlatSelect select) {
    if (select.limit.isEmpty()) {
      return Integer.MAX_VALUE;
    }
    if (!select.limit.get().toString().matches("[1-9]\\d{0,8}")) {
      throw new SqlException("LIMIT " + select.limit.get() + " is no count", "Give 1 or more.");
    }
    return Integer.parseInt(select.limit.get().toString());
  }

  /** Results come in the order of their windows anyway, so a window's edge is no key. */
  private List<TopN.SortKey> sortKeys(List<OrderByElement> terms) {
    List<TopN.SortKey> keys = new ArrayList<>();
    for (OrderByElement term : terms) {
      if (!WindowCall.isEdge(term.getExpression())) {
        boolean nullsFirst =
            term.getNullOrdering() == null
                ? term.isAsc() // As in Flink, null is the least value.
                : term.getNullOrdering() == OrderByElement.NullOrdering.NULLS_FIRST;
        keys.add(new TopN.SortKey(rows.sortValue(term.getExpression()), !term.isAsc(), nullsFirst));
      } else if (!term.isAsc()) {
        throw new SqlException(
            "windows are published oldest first, as each closes", "Remove `" + term + "`.");
      }
    }
    return List.copyOf(keys);
  }
}

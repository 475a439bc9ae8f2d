package dev.weir.core.job;

import java.util.List;

/**
 * Keeps a window's first rows, as a filter on {@code ROW_NUMBER()} does. Rows that tie are ordered
 * by their group's values, ascending and with nulls first, so the choice is always the same.
 *
 * @param partitionBy fields that the query groups by; each of their values has its own first rows
 */
public record TopN(int limit, List<Integer> partitionBy, List<SortKey> orderBy) {

  /** One term of an {@code ORDER BY}. */
  public record SortKey(PostAggregateExpression value, boolean descending, boolean nullsFirst) {}
}

package dev.weir.tools.verify.truth;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.TopN;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a database would answer for one window: each group's columns, and whether it passes HAVING
 * and is in the top N. SQL lets rows that tie come in any order, so a group has a range of places.
 */
public final class ExactWindowResult {

  /** From 1. Both are 1 for every group that passes HAVING if there is no top-N. */
  private record Places(int first, int last) {}

  private final Job job;
  private final Query query;
  private final Map<List<String>, ExactGroupTotals> groups;
  private final Map<List<String>, Places> passing = new HashMap<>();
  private int limit = Integer.MAX_VALUE;
  private int rows;

  private ExactWindowResult(Job job, Query query, Map<List<String>, ExactGroupTotals> groups) {
    this.job = job;
    this.query = query;
    this.groups = groups;
  }

  static ExactWindowResult of(Job job, Query query, Map<List<String>, ExactGroupTotals> groups) {
    ExactWindowResult answer = new ExactWindowResult(job, query, groups);
    if (query.isSelective()) {
      answer.select(query.composition().orElseThrow());
    }
    return answer;
  }

  private void select(ComposedQuery composition) {
    List<ExactPostAggregateEvaluator> passed =
        groups.keySet().stream()
            .map(this::row)
            .filter(row -> row.satisfies(composition.having()))
            .toList();
    if (composition.top().isEmpty()) {
      passed.forEach(row -> passing.put(row.group(), new Places(1, 1)));
      rows = passed.size();
      return;
    }
    TopN top = composition.top().get();
    limit = top.limit();
    passed.stream()
        .collect(
            Collectors.groupingBy(
                row -> top.partitionBy().stream().map(row::literal).toList(),
                GroupMap::new,
                Collectors.toCollection(ArrayList::new)))
        .values()
        .forEach(partition -> rank(partition, ExactPostAggregateEvaluator.order(top.orderBy())));
  }

  private void rank(
      List<ExactPostAggregateEvaluator> partition, Comparator<ExactPostAggregateEvaluator> order) {
    partition.sort(order);
    rows += Math.min(limit, partition.size());
    int first = 0;
    for (int next = 1; next <= partition.size(); next++) {
      if (next == partition.size()
          || order.compare(partition.get(first), partition.get(next)) != 0) {
        for (ExactPostAggregateEvaluator tied : partition.subList(first, next)) {
          passing.put(tied.group(), new Places(first + 1, next));
        }
        first = next;
      }
    }
  }

  /** The groups that every right answer has a row for. */
  public Set<List<String>> required() {
    return query.isSelective()
        ? passing.keySet().stream()
            .filter(group -> passing.get(group).last() <= limit)
            .collect(Collectors.toSet())
        : Collections.unmodifiableSet(groups.keySet());
  }

  public boolean hasEvents(List<String> group) {
    return groups.containsKey(group);
  }

  /** For a selective query, whether some right answer has a row for a group. */
  public boolean allows(List<String> group) {
    return passing.containsKey(group) && passing.get(group).first() <= limit;
  }

  /** The groups that some right answer has a row for. */
  public List<List<String>> allowed() {
    return groups.keySet().stream().filter(group -> !query.isSelective() || allows(group)).toList();
  }

  /** How many rows every right answer has. */
  public int rows() {
    return query.isSelective() ? rows : groups.size();
  }

  /** Whether a group passes HAVING, and so has a rank. */
  public boolean isRanked(List<String> group) {
    return passing.containsKey(group);
  }

  /** Of the places that a ranked group may have, the one that is nearest to a claim. */
  public double rankNearest(List<String> group, double claim) {
    return Math.max(
        passing.get(group).first(), Math.min(passing.get(group).last(), Math.rint(claim)));
  }

  /** The value of a column that is not a rank, or NaN for null. The group need have no events. */
  public double value(List<String> group, int column) {
    ExactPostAggregateEvaluator row = row(group);
    return query.composition().isEmpty()
        ? row.totals().value(query, column)
        : row.evaluate(query.composition().get().columns().get(column).value())
            .map(value -> ExactGroupTotals.decimalOf(value).doubleValue())
            .orElse(Double.NaN);
  }

  private ExactPostAggregateEvaluator row(List<String> group) {
    ExactGroupTotals totals = groups.get(group);
    return new ExactPostAggregateEvaluator(
        job,
        query.stated(),
        group,
        totals == null ? ExactGroupTotals.zero(query.stated()) : totals);
  }
}

package dev.weir.core.compose;

import dev.weir.core.compose.TopNSortPosition.End;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.TopN;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies {@code HAVING} and top-N to rows whose values are bounds. A row is left out only if its
 * bounds show that it does not qualify, and is certain only if they show that it does.
 */
final class HavingAndTopNSelector {

  /**
   * A group, and whether it is sure to have any event.
   *
   * @param row has no group if it stands for every group that was never seen
   */
  record Candidate(PostAggregateEvaluator row, boolean exists) {}

  /** A row of the result. Its rank is null unless the query has a top-N. */
  record Selected(PostAggregateEvaluator row, ExactOrIntervalNumber rank, boolean uncertain) {

    ExactOrIntervalNumber value(ComposedQuery.Column column) {
      return row.value(column.value(), rank);
    }
  }

  private record Ranked(
      Selected selected,
      TopNSortPosition first,
      TopNSortPosition estimated,
      TopNSortPosition last) {}

  private final ComposedQuery composition;

  HavingAndTopNSelector(ComposedQuery composition) {
    this.composition = composition;
  }

  /**
   * The rows of a window. With a top-N they come by partition, and in the order of their estimates.
   *
   * @param unseen bounds any group that is not among the candidates; empty if there can be none
   */
  List<Selected> select(List<Candidate> candidates, Optional<PostAggregateEvaluator> unseen) {
    List<Selected> passing = new ArrayList<>();
    for (Candidate candidate : candidates) {
      PostAggregateEvaluator.Verdict verdict =
          candidate.row().test(composition.having(), ExactOrIntervalNumber.NULL);
      if (verdict.possibly()) {
        boolean uncertain = !verdict.surely() || (selects() && !candidate.exists());
        passing.add(new Selected(candidate.row(), ExactOrIntervalNumber.NULL, uncertain));
      }
    }
    if (composition.top().isEmpty()) {
      return passing;
    }
    boolean isExact =
        unseen.isEmpty()
            && candidates.stream()
                .allMatch(
                    c ->
                        c.exists()
                            && rankingMeasures()
                                .allMatch(m -> c.row().measures().get(m).isExact()));
    Optional<TopNSortPosition> firstUnseen =
        unseen
            .filter(row -> row.test(composition.having(), ExactOrIntervalNumber.NULL).possibly())
            .map(row -> TopNSortPosition.of(row, sortKeys(), End.FIRST));
    List<Selected> top = new ArrayList<>();
    partitions(passing).forEach(rows -> top.addAll(first(rows, firstUnseen, isExact)));
    return top;
  }

  /** Whether the query has a {@code HAVING} or a top-N. */
  boolean selects() {
    return composition.top().isPresent()
        || !composition.having().equals(PostAggregateCondition.ALWAYS);
  }

  /**
   * Whether a group that was never seen might deserve a row. A top-N can rule that out only if it
   * has no {@code PARTITION BY}, since otherwise the group might be first in a partition of its
   * own.
   */
  boolean mayQualify(PostAggregateEvaluator unseen, List<Candidate> candidates) {
    if (!unseen.test(composition.having(), ExactOrIntervalNumber.NULL).possibly()) {
      return false;
    }
    if (composition.top().filter(top -> top.partitionBy().isEmpty()).isEmpty()) {
      return true;
    }
    List<TopN.SortKey> keys = sortKeys();
    TopNSortPosition first = TopNSortPosition.of(unseen, keys, End.FIRST);
    int limit = composition.top().orElseThrow().limit();
    long surelyBefore =
        candidates.stream()
            .filter(Candidate::exists)
            .map(Candidate::row)
            .filter(row -> row.test(composition.having(), ExactOrIntervalNumber.NULL).surely())
            .filter(row -> TopNSortPosition.of(row, keys, End.LAST).compareTo(first) < 0)
            .limit(limit)
            .count();
    return surelyBefore < limit;
  }

  private IntStream rankingMeasures() {
    return IntStream.concat(
        composition.having().measures(),
        composition.top().orElseThrow().orderBy().stream()
            .flatMapToInt(key -> key.value().measures()));
  }

  /** The stated keys, and then the group's values, so that no two rows tie. */
  private List<TopN.SortKey> sortKeys() {
    Stream<TopN.SortKey> tieBreakers =
        composition.stated().groupBy().stream()
            .map(
                field ->
                    new TopN.SortKey(new PostAggregateExpression.GroupValue(field), false, true));
    return Stream.concat(composition.top().orElseThrow().orderBy().stream(), tieBreakers).toList();
  }

  private Iterable<List<Ranked>> partitions(List<Selected> rows) {
    List<Integer> fields = composition.top().orElseThrow().partitionBy();
    List<TopN.SortKey> keys = sortKeys();
    Map<List<String>, List<Ranked>> partitions = new GroupMap<>();
    for (Selected each : rows) {
      PostAggregateEvaluator row = each.row();
      partitions
          .computeIfAbsent(fields.stream().map(row::held).toList(), key -> new ArrayList<>())
          .add(
              new Ranked(
                  each,
                  TopNSortPosition.of(row, keys, End.FIRST),
                  TopNSortPosition.of(row, keys, End.ESTIMATED),
                  TopNSortPosition.of(row, keys, End.LAST)));
    }
    return partitions.values();
  }

  /**
   * The rows of one partition that may be in the top N. A row's best rank counts the rows that
   * surely precede it, and its worst rank those that may.
   */
  private List<Selected> first(
      List<Ranked> rows, Optional<TopNSortPosition> firstUnseen, boolean isExact) {
    int limit = composition.top().orElseThrow().limit();
    List<TopNSortPosition> firsts = sorted(rows.stream(), Ranked::first);
    List<TopNSortPosition> sureLasts =
        sorted(rows.stream().filter(row -> !row.selected().uncertain()), Ranked::last);
    rows.sort(Comparator.comparing(Ranked::estimated));
    List<Selected> kept = new ArrayList<>();
    for (Ranked row : rows) {
      int best = 1 + countBefore(sureLasts, row.first());
      if (best > limit) {
        continue;
      }
      int itself = row.first().compareTo(row.last()) < 0 ? 1 : 0;
      double worst =
          firstUnseen.filter(unseen -> unseen.compareTo(row.last()) <= 0).isPresent()
              ? Double.POSITIVE_INFINITY
              : 1 + countBefore(firsts, row.last()) - itself;
      ExactOrIntervalNumber rank =
          isExact
              ? ExactOrIntervalNumber.of(BigDecimal.valueOf(best))
              : new ExactOrIntervalNumber(null, kept.size() + 1, best, worst, false);
      kept.add(
          new Selected(row.selected().row(), rank, row.selected().uncertain() || worst > limit));
    }
    return kept;
  }

  private static List<TopNSortPosition> sorted(
      Stream<Ranked> rows, Function<Ranked, TopNSortPosition> end) {
    return rows.map(end).sorted().toList();
  }

  /**
   * How many positions precede one. No two rows share a position, so there are no ties to count.
   */
  private static int countBefore(List<TopNSortPosition> sorted, TopNSortPosition position) {
    int found = Collections.binarySearch(sorted, position);
    return found >= 0 ? found : -found - 1;
  }
}

package dev.weir.core.compose;

import dev.weir.core.compose.TopNSortPosition.End;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.TopN;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies {@code HAVING} and top-N to rows whose values are bounds. A row is left out only if its
 * bounds show that it does not qualify, and is certain only if they show that it does. Callers give
 * bounds that hold for all the candidates together, since among hundreds some bound of the stated
 * confidence always misses, and that row would be the one to pass.
 */
final class HavingAndTopNSelector {

  /**
   * A group, and whether it is sure to have any event.
   *
   * @param row has no group if it stands for every group that was never seen
   * @param own the same group, with bounds that hold for it alone
   */
  record Candidate(PostAggregateEvaluator row, PostAggregateEvaluator own, boolean exists) {
    Candidate(PostAggregateEvaluator row, boolean exists) {
      this(row, row, exists);
    }
  }

  /** A row of the result. Its rank is null unless the query has a top-N. */
  record Selected(Candidate candidate, ExactOrIntervalNumber rank, boolean uncertain) {

    PostAggregateEvaluator row() {
      return candidate.row();
    }

    ExactOrIntervalNumber value(ComposedQuery.Column column) {
      return row().value(column.value(), rank);
    }

    /**
     * A row that surely qualifies would be listed whatever its luck, so its own bounds will do. But
     * if most rows are uncertain, the few that are not may be just the lucky ones.
     */
    Selected shownAmong(long certainOverUncertain) {
      return uncertain || certainOverUncertain < 0
          ? this
          : new Selected(new Candidate(candidate.own(), candidate.exists()), rank, false);
    }

    /** What it adds to the lead of certain rows over uncertain ones. */
    int certainty() {
      return uncertain ? -1 : 1;
    }
  }

  private final ComposedQuery composition;
  private final boolean hasHaving;

  HavingAndTopNSelector(ComposedQuery composition) {
    this.composition = composition;
    hasHaving = !composition.having().equals(PostAggregateCondition.ALWAYS);
  }

  /**
   * Hands over the rows of a window, and holds only those that may be in a top N. With a top-N they
   * come by partition, and in the order of their estimates.
   *
   * @param unseen bounds any group that is not among the candidates; empty if there can be none
   */
  void select(
      List<Candidate> candidates,
      Optional<PostAggregateEvaluator> unseen,
      Consumer<Selected> receiver) {
    if (composition.top().isEmpty()) {
      long lead = candidates.stream().mapToLong(this::certaintyOf).sum();
      candidates.forEach(
          each -> passing(each).map(row -> row.shownAmong(lead)).ifPresent(receiver));
      return;
    }
    List<TopN.SortKey> keys = sortKeys();
    int limit = composition.top().get().limit();
    int[] ranking = rankingMeasures().toArray();
    Map<List<String>, TopNContenders> partitions = new GroupMap<>();
    boolean isExact = unseen.isEmpty();
    for (Candidate candidate : candidates) {
      isExact &= candidate.exists();
      for (int measure : ranking) {
        isExact = isExact && candidate.row().measures().get(measure).isExact();
      }
      passing(candidate)
          .ifPresent(
              row ->
                  partitions
                      .computeIfAbsent(partitionOf(row), key -> new TopNContenders(keys, limit))
                      .offer(row));
    }
    boolean needsAllRivals = false;
    for (TopNContenders partition : partitions.values()) {
      needsAllRivals |= partition.close();
    }
    for (Candidate candidate : needsAllRivals ? candidates : List.<Candidate>of()) {
      passing(candidate).ifPresent(row -> partitions.get(partitionOf(row)).countRival(row));
    }
    Optional<TopNSortPosition> firstUnseen =
        unseen
            .filter(row -> row.test(composition.having(), ExactOrIntervalNumber.NULL).possibly())
            .map(row -> TopNSortPosition.of(row, keys, End.FIRST));
    for (TopNContenders partition : partitions.values()) {
      List<Selected> ranked = partition.ranked(firstUnseen, isExact);
      long lead = ranked.stream().mapToLong(Selected::certainty).sum();
      ranked.forEach(row -> receiver.accept(row.shownAmong(lead)));
    }
  }

  /** See {@link Selected#certainty}. It is 0 if the group has no row. */
  int certaintyOf(Candidate candidate) {
    return passing(candidate).map(Selected::certainty).orElse(0);
  }

  /** Empty if it surely fails {@code HAVING}. */
  Optional<Selected> passing(Candidate candidate) {
    PostAggregateEvaluator.Verdict verdict =
        hasHaving
            ? candidate.row().test(composition.having(), ExactOrIntervalNumber.NULL)
            : PostAggregateEvaluator.Verdict.of(true);
    boolean uncertain = !verdict.surely() || (selects() && !candidate.exists());
    return verdict.possibly()
        ? Optional.of(new Selected(candidate, ExactOrIntervalNumber.NULL, uncertain))
        : Optional.empty();
  }

  private List<String> partitionOf(Selected selected) {
    List<Integer> fields = composition.top().orElseThrow().partitionBy();
    String[] values = new String[fields.size()];
    Arrays.setAll(values, i -> selected.row().held(fields.get(i)));
    return new GroupKey(values);
  }

  /** Whether the query has a {@code HAVING} or a top-N. */
  boolean selects() {
    return composition.top().isPresent() || hasHaving;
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
}

package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses among partials that overlap. That is set packing, but the cases are easy: one reader's
 * partials never clash with each other, so it is enough to find a good order of the readers and to
 * take what fits. The choice looks only at offsets, never at sums, so it cannot bias an estimate.
 */
final class RivalChoice {

  /** Prefers more offsets, then more known window starts and ends, and then more events read. */
  private static final Comparator<DisjointPartials> BY_MERIT =
      Comparator.comparingLong(DisjointPartials::offsets)
          .thenComparingLong(DisjointPartials::edges)
          .thenComparingLong(DisjointPartials::offsetsRead);

  private final List<Partial> rivals;
  private final Set<Integer> disrupted;

  /** The rivals are in the order in which they were saved. */
  RivalChoice(List<Partial> rivals, Set<Integer> disrupted) {
    this.rivals = rivals;
    this.disrupted = disrupted;
  }

  /**
   * The best that it finds.
   *
   * @param wasChosen an earlier choice, whose gaps helpers may since have filled
   * @param mostTries how many orders of the readers it may try
   */
  DisjointPartials best(Predicate<Partial> wasChosen, long mostTries) {
    Map<Long, List<Partial>> bySource = new TreeMap<>();
    for (Partial partial : rivals) {
      bySource.computeIfAbsent(partial.header().source(), s -> new ArrayList<>()).add(partial);
    }
    DisjointPartials searched = pack(bestOrder(new ArrayList<>(bySource.values()), mostTries));
    // Moving one reader at a time misses a choice that needs several to be swapped at once: when
    // helpers have read again what a dead reader sent, or in full what several had sampled.
    List<Partial> newestFirst = new ArrayList<>(rivals);
    Collections.reverse(newestFirst);
    DisjointPartials again = pack(List.of(newestFirst));
    return Stream.of(
            again.offsets() > searched.offsets() ? again : searched,
            packFirst(each -> each.ranges().isEmpty()),
            packFirst(wasChosen))
        .reduce(BinaryOperator.maxBy(BY_MERIT))
        .orElseThrow();
  }

  private DisjointPartials packFirst(Predicate<Partial> goesFirst) {
    return pack(
        List.of(rivals.stream().sorted(Comparator.comparing(goesFirst.negate()::test)).toList()));
  }

  /**
   * A local search for a good order of the sources. It starts with the largest first, and moves one
   * to either end for as long as that covers more.
   */
  private List<List<Partial>> bestOrder(List<List<Partial>> sources, long mostTries) {
    Map<Partial, DisjointPartials> alone = new HashMap<>();
    sources.forEach(source -> alone.put(source.get(0), pack(List.of(source))));
    sources.sort(Comparator.comparing(source -> alone.get(source.get(0)), BY_MERIT.reversed()));
    List<List<Partial>> order = sources;
    DisjointPartials best = pack(order);
    long tries = mostTries;
    for (boolean improved = true; improved; ) {
      improved = false;
      for (List<Partial> source : sources) {
        if (tries-- <= 0) {
          return order;
        }
        List<List<Partial>> moved = new ArrayList<>(order);
        moved.remove(source);
        moved.add(source.stream().allMatch(best::has) ? moved.size() : 0, source);
        DisjointPartials tried = pack(moved);
        if (BY_MERIT.compare(tried, best) > 0) {
          order = moved;
          best = tried;
          improved = true;
        }
      }
    }
    return order;
  }

  private DisjointPartials pack(List<List<Partial>> sources) {
    DisjointPartials disjoint = new DisjointPartials(disrupted);
    sources.forEach(source -> source.forEach(disjoint::add));
    return disjoint;
  }
}

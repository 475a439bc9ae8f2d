package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The partials of one window that a result will use: as many offsets as can be had with none
 * counted twice. A partial sums several partitions, so it is used whole or not at all.
 *
 * <p>Partials overlap after a takeover or a rescue, when the reader that was given up on turns out
 * to have reported more. Choosing among them is set packing, but the cases are easy: one reader's
 * partials never clash with each other, so it is enough to find a good order of the readers and to
 * take what fits. The choice looks only at offsets, never at sums, so it cannot bias an estimate.
 */
public final class PartialSelection {

  /** Prefers more offsets, then more known window starts and ends, and then more events read. */
  private static final Comparator<DisjointPartials> BY_MERIT =
      Comparator.comparingLong(DisjointPartials::offsets)
          .thenComparingLong(DisjointPartials::edges)
          .thenComparingLong(DisjointPartials::offsetsRead);

  /** Limits a search to some 10 ms, since it is made again whenever a partial has come. */
  private static final long MOST_SPANS_TRIED = 200_000;

  private final List<Partial> candidates;
  private final Set<Partial> lastChosen;
  private final Set<Integer> lossy = new HashSet<>();

  /** The partitions in which spans may disagree about the window's start and end. */
  private final Set<Integer> disrupted = new HashSet<>();

  /**
   * For each partition whose spans were withdrawn, the index of the last candidate that said so.
   */
  private final Map<Integer, Integer> voidedAt = new HashMap<>();

  /** The offset at which each of those was last withdrawn. */
  private final Map<Integer, Long> cuts = new HashMap<>();

  private final DisjointPartials chosen;

  private PartialSelection(
      List<Partial> candidates,
      List<OffsetSpan> noted,
      Predicate<Partial> isUsable,
      List<Partial> lastChosen) {
    this.candidates = candidates;
    this.lastChosen = new HashSet<>(lastChosen);
    for (int place = 0; place < candidates.size(); place++) {
      noteLosses(candidates.get(place).spans(), place);
    }
    noteLosses(noted, candidates.size()); // Their place is unknown, and the last withdraws most.
    disrupted.addAll(lossy);
    disrupted.addAll(voidedAt.keySet());
    chosen =
        choose(
            IntStream.range(0, candidates.size())
                .filter(place -> !isWithdrawn(place))
                .mapToObj(candidates::get)
                .filter(isUsable)
                .toList());
  }

  private void noteLosses(List<OffsetSpan> spans, int place) {
    for (OffsetSpan span : spans) {
      if (span.lossy()) {
        lossy.add(span.partition());
      }
      if (span.voidsWindow() && !Objects.equals(voidedAt.put(span.partition(), place), place)) {
        cuts.put(span.partition(), span.to());
      }
    }
  }

  /** Chooses among one window's partials, which are in the order in which they were saved. */
  public static PartialSelection of(List<Partial> candidates) {
    return of(candidates, List.of(), any -> true, List.of());
  }

  /**
   * The same among some of them. What the others say of losses still counts.
   *
   * @param noted what partials that are not among the candidates have said of losses
   * @param lastChosen an earlier choice, whose gaps helpers may since have filled
   */
  static PartialSelection of(
      List<Partial> candidates,
      List<OffsetSpan> noted,
      Predicate<Partial> isUsable,
      List<Partial> lastChosen) {
    return new PartialSelection(List.copyOf(candidates), noted, isUsable, lastChosen);
  }

  /** Whether a partial may have summed events that the log no longer holds. */
  private boolean isWithdrawn(int place) {
    Set<Integer> withOffsets = new HashSet<>();
    for (OffsetSpan span :
        voidedAt.isEmpty() ? List.<OffsetSpan>of() : candidates.get(place).spans()) {
      Integer voided = voidedAt.get(span.partition());
      if (voided != null && span.length() > 0) {
        withOffsets.add(span.partition());
        if (place < voided || !span.lossy()) {
          return true;
        }
      } else if (span.voidsWindow() && withOffsets.contains(span.partition())) {
        return true;
      }
    }
    return false;
  }

  private DisjointPartials choose(List<Partial> usable) {
    DisjointPartials all = new DisjointPartials(disrupted);
    if (usable.stream().allMatch(all::add)) {
      return all;
    }
    Set<Partial> contested = DisjointPartials.contested(usable, disrupted);
    Map<Long, List<Partial>> bySource = new TreeMap<>();
    DisjointPartials disjoint = new DisjointPartials(disrupted);
    for (Partial partial : usable) {
      if (contested.contains(partial)) {
        bySource.computeIfAbsent(partial.header().source(), s -> new ArrayList<>()).add(partial);
      } else {
        disjoint.add(partial);
      }
    }
    bestOrder(new ArrayList<>(bySource.values())).forEach(source -> source.forEach(disjoint::add));
    // Moving one reader at a time misses a choice that needs several to be swapped at once: when
    // helpers have read again what a dead reader sent, or in full what several had sampled.
    List<Partial> newestFirst = new ArrayList<>(usable);
    Collections.reverse(newestFirst);
    DisjointPartials again = pack(List.of(newestFirst));
    return Stream.of(
            again.offsets() > disjoint.offsets() ? again : disjoint,
            packFirst(usable, each -> each.ranges().isEmpty()),
            packFirst(usable, lastChosen::contains))
        .reduce(BinaryOperator.maxBy(BY_MERIT))
        .orElseThrow();
  }

  private DisjointPartials packFirst(List<Partial> usable, Predicate<Partial> goesFirst) {
    return pack(
        List.of(usable.stream().sorted(Comparator.comparing(goesFirst.negate()::test)).toList()));
  }

  /**
   * A local search for a good order of the sources. It starts with the largest first, and moves one
   * to either end for as long as that covers more.
   */
  private List<List<Partial>> bestOrder(List<List<Partial>> sources) {
    Map<Partial, DisjointPartials> alone = new HashMap<>();
    sources.forEach(source -> alone.put(source.get(0), pack(List.of(source))));
    sources.sort(Comparator.comparing(source -> alone.get(source.get(0)), BY_MERIT.reversed()));
    List<List<Partial>> order = sources;
    DisjointPartials best = pack(order);
    long spans = sources.stream().flatMap(List::stream).mapToLong(p -> p.spans().size()).sum();
    long tries = MOST_SPANS_TRIED / Math.max(1, spans);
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

  /** The chosen partials, in the order in which they were saved. */
  public List<Partial> partials() {
    return candidates.stream().filter(chosen::has).toList();
  }

  /**
   * Where a partition's window lies, as far as the chosen partials show. If it was read from the
   * log's start, deleted records may have been in it, and if it is empty they may be in later ones.
   *
   * @param reachedBefore the offsets before this are known to be in earlier windows
   */
  PartitionWindowOffsets extent(int partition, long reachedBefore) {
    if (voidedAt.containsKey(partition)) {
      return PartitionWindowOffsets.UNKNOWN;
    }
    PartitionWindowOffsets read = chosen.extent(partition);
    read = chosen.wasClosedEarly(partition) ? read.unclosed() : read;
    if (reachedBefore >= read.from() || !chosen.followsDeleted(partition)) {
      return read;
    }
    return read.to() == read.from()
        ? PartitionWindowOffsets.UNKNOWN
        : new PartitionWindowOffsets(
            PartitionWindowOffsets.UNKNOWN_START, read.to(), read.closed());
  }

  /** The same with nothing known of earlier windows. */
  PartitionWindowOffsets extent(int partition) {
    return extent(partition, 0);
  }

  /**
   * The lowest offset of a partition in the chosen partials, or {@code Long.MAX_VALUE} if there is
   * none.
   */
  long firstOffset(int partition) {
    return chosen.firstOffset(partition);
  }

  /** Whether some reader found that input was gone, even in a partial that is not used. */
  boolean isLossy(int partition) {
    return lossy.contains(partition);
  }

  /** Whether the chosen partials reach from a partition's first offset to its last. */
  boolean isWhole(int partition) {
    return !voidedAt.containsKey(partition) && chosen.isWhole(partition);
  }

  /** What is still to be read of a partition. Nothing is, if it has lost or withdrawn input. */
  List<Gap> gaps(long windowMs, int partition, boolean withUnreadable) {
    return disrupted.contains(partition) || chosen.isWhole(partition)
        ? List.of()
        : chosen.gaps(windowMs, partition, withUnreadable);
  }

  /** Whether any chosen partial has skipped offsets. */
  boolean skipsAny() {
    return chosen.offsetsRead() < chosen.offsets();
  }

  /**
   * What a gap has before the chosen partials' last offset, or all of it if they close the window.
   */
  Optional<Gap> coveredStartOf(Gap gap) {
    PartitionWindowOffsets read = chosen.extent(gap.partition());
    if (read.closed()) {
      return Optional.of(gap);
    }
    return read.to() > Math.max(0, gap.from())
        ? Optional.of(gap.before(read.to()))
        : Optional.empty();
  }

  /** The offset at which a reader withdrew a partition's window: its cut, if it has one. */
  OptionalLong withdrawnAt(int partition) {
    Long cut = cuts.get(partition);
    return cut == null ? OptionalLong.empty() : OptionalLong.of(cut);
  }

  /** Whether a reader has withdrawn offsets that the log still holds. */
  boolean hasWithdrawal() {
    return !lossy.containsAll(voidedAt.keySet());
  }

  /** Whether every partition's reader has reported all that it will. */
  public boolean isFinished(int partitions) {
    return isFinished(IntStream.range(0, partitions));
  }

  /** The same for some of them. */
  public boolean isFinished(IntStream partitions) {
    // A partial that is withdrawn because of one partition is not sent again for its other
    // partitions.
    DisjointPartials reported = voidedAt.isEmpty() ? chosen : choose(candidates);
    return partitions.allMatch(p -> voidedAt.containsKey(p) || reported.isWhole(p));
  }

  /** Each partition as the readers alone describe it. */
  public List<MergeDecision.Used> used(int partitions) {
    return IntStream.range(0, partitions)
        .mapToObj(p -> new MergeDecision.Used(p, isLossy(p), extent(p), false))
        .toList();
  }
}

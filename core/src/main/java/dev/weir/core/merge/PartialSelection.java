package dev.weir.core.merge;

import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The partials of one window that a result will use: as many offsets as can be had with none
 * counted twice. A partial sums several partitions, so it is used whole or not at all.
 *
 * <p>Partials overlap after a takeover or a rescue, when the reader that was given up on turns out
 * to have reported more. Each {@linkplain RivalGroups group of rivals} then has a {@link
 * RivalChoice} of its own, so that one rescue among a thousand readers costs what it does among
 * ten.
 */
public final class PartialSelection {

  /** Limits a search to some 10 ms, since it is made again whenever a rival has come. */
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

  private final Predicate<Partial> isUsable;
  private final RivalGroups rivals = new RivalGroups(disrupted);

  /** Read it through {@link #chosen}. */
  private final DisjointPartials disjoint = new DisjointPartials(disrupted);

  private PartialSelection(
      List<Partial> candidates,
      List<OffsetSpan> noted,
      Predicate<Partial> isUsable,
      List<Partial> lastChosen) {
    this.candidates = new ArrayList<>(candidates);
    this.isUsable = isUsable;
    this.lastChosen = new HashSet<>(lastChosen);
    for (int place = 0; place < candidates.size(); place++) {
      noteLosses(candidates.get(place).spans(), place);
    }
    noteLosses(noted, candidates.size()); // Their place is unknown, and the last withdraws most.
    disrupted.addAll(lossy);
    disrupted.addAll(voidedAt.keySet());
    IntStream.range(0, candidates.size())
        .filter(place -> !isWithdrawn(place))
        .mapToObj(candidates::get)
        .filter(isUsable)
        .forEach(this::offer);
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
    return new PartialSelection(candidates, noted, isUsable, lastChosen);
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

  private void offer(Partial partial) {
    if (!rivals.add(partial)) {
      disjoint.add(partial);
    }
  }

  /**
   * Takes one more partial, in a time that does not grow with the window, and says whether it
   * could. It cannot once input is lost or withdrawn, since that changes how all are judged.
   */
  boolean extend(Partial partial) {
    if (!disrupted.isEmpty() || partial.reportsLoss()) {
      return false;
    }
    candidates.add(partial);
    if (isUsable.test(partial)) {
      offer(partial);
    }
    return true;
  }

  /** It chooses again only among the rivals that have been joined by another. */
  private DisjointPartials chosen() {
    for (List<Partial> group : rivals.takeGrown()) {
      long tries = MOST_SPANS_TRIED / Math.max(1, rivals.rivalSpans());
      DisjointPartials best =
          new RivalChoice(group, disrupted)
              .best(each -> disjoint.has(each) || lastChosen.contains(each), tries);
      group.stream().filter(each -> !best.has(each)).forEach(disjoint::remove);
      group.stream().filter(each -> best.has(each) && !disjoint.has(each)).forEach(disjoint::add);
      lastChosen.removeAll(Set.copyOf(group));
    }
    return disjoint;
  }

  /** The chosen partials, in the order in which they were saved. */
  public List<Partial> partials() {
    return candidates.stream().filter(chosen()::has).toList();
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
    PartitionWindowOffsets read = chosen().extent(partition);
    read = chosen().wasClosedEarly(partition) ? read.unclosed() : read;
    if (reachedBefore >= read.from() || !chosen().followsDeleted(partition)) {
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
    return chosen().firstOffset(partition);
  }

  /** Whether some reader found that input was gone, even in a partial that is not used. */
  boolean isLossy(int partition) {
    return lossy.contains(partition);
  }

  /** Whether the chosen partials reach from a partition's first offset to its last. */
  boolean isWhole(int partition) {
    return !voidedAt.containsKey(partition) && chosen().isWhole(partition);
  }

  /** What is still to be read of a partition. Nothing is, if it has lost or withdrawn input. */
  List<Gap> gaps(long windowMs, int partition, boolean withUnreadable) {
    return disrupted.contains(partition) || chosen().isWhole(partition)
        ? List.of()
        : chosen().gaps(windowMs, partition, withUnreadable);
  }

  /** Whether any chosen partial has skipped offsets. */
  boolean skipsAny() {
    return chosen().offsetsRead() < chosen().offsets();
  }

  /**
   * What a gap has before the chosen partials' last offset, or all of it if they close the window.
   */
  Optional<Gap> coveredStartOf(Gap gap) {
    PartitionWindowOffsets read = chosen().extent(gap.partition());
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
    DisjointPartials reported = voidedAt.isEmpty() ? chosen() : withWithdrawn();
    return partitions.allMatch(p -> voidedAt.containsKey(p) || reported.isWhole(p));
  }

  private DisjointPartials withWithdrawn() {
    var all = new PartialSelection(List.of(), List.of(), any -> true, List.copyOf(lastChosen));
    all.disrupted.addAll(disrupted);
    candidates.forEach(all::offer);
    return all.chosen();
  }

  /** Each partition as the readers alone describe it. */
  public List<MergeDecision.Used> used(int partitions) {
    return IntStream.range(0, partitions)
        .mapToObj(p -> new MergeDecision.Used(p, isLossy(p), extent(p), false))
        .toList();
  }
}

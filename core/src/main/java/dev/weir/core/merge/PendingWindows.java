package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.job.Sources;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A merger's unpublished windows, and what their neighbours and the input say of their offsets. */
final class PendingWindows {

  // These limit the size of a report of gaps.
  private static final int OLD_WINDOWS_MENDED = 16;
  private static final int MOST_GAPS = 4096;

  final NavigableMap<Long, PendingWindow> byStart = new TreeMap<>();
  PublicationLedger ledger;
  int partitions;
  IntPredicate isByArrival = partition -> false;

  private final CompiledJob compiled;
  private final DeadlineSchedule schedule;
  private long replacedMs = -1;
  private List<InputGaps> gaps = List.of(InputGaps.NONE);

  PendingWindows(CompiledJob compiled, PublicationLedger ledger, int partitions) {
    this.compiled = compiled;
    this.ledger = ledger;
    this.partitions = partitions;
    schedule = new DeadlineSchedule(compiled.job());
  }

  /** It is made if it is new. */
  PendingWindow get(long windowMs) {
    return byStart.computeIfAbsent(windowMs, w -> new PendingWindow(isByArrival));
  }

  void forgetDrafts() {
    byStart.values().forEach(window -> window.draft = null);
  }

  /** Learns of more partitions from a partial, unless it may be of an input that was replaced. */
  void notePartitionsOf(Partial partial) {
    if (partial.windowMs() > replacedMs) {
      inputHas(partial.header().partitions());
    }
  }

  void inputHas(int partitionCount) {
    if (partitionCount > partitions) {
      partitions = partitionCount;
      forgetDrafts();
    }
  }

  void inputWasReplaced(long byMs, int partitionCount) {
    if (byMs > replacedMs) {
      replacedMs = byMs;
      partitions = partitionCount;
      forgetDrafts();
    }
  }

  void sourcesHave(List<InputGaps> found) {
    if (!found.equals(gaps)) {
      gaps = found;
      forgetDrafts();
    }
  }

  /** Whether every source has, so that nothing is left to count. */
  boolean hasLostInput(long windowMs) {
    return gaps.stream().allMatch(its -> isLost(its, windowMs));
  }

  boolean hasAnySourceLostInput(long windowMs) {
    return gaps.stream().anyMatch(its -> isLost(its, windowMs));
  }

  private boolean isLost(InputGaps ofSource, long windowMs) {
    return windowMs <= replacedMs || ofSource.isLost(windowMs, schedule.endMs(windowMs));
  }

  private InputGaps gapsOf(int partition) {
    int source = gaps.size() == 1 ? 0 : compiled.job().sourceOf(partition);
    return source == Sources.NONE ? InputGaps.NONE : gaps.get(source);
  }

  private MergeDecision.Used allowingForGaps(MergeDecision.Used used, long windowMs) {
    InputGaps its = gapsOf(used.partition());
    if (isLost(its, windowMs)) {
      return used.asLossy();
    }
    return its.isInDoubt(windowMs, schedule.endMs(windowMs)) ? used.inDoubt() : used;
  }

  List<MergeDecision.Used> used(long windowMs) {
    PendingWindow window = get(windowMs);
    window.earlier = lastPublishedBefore(windowMs);
    boolean isBeforeFinal = ledger.has(windowMs - schedule.windowLengthMs());
    List<MergeDecision.Used> used = window.used(partitions, before(windowMs), isBeforeFinal);
    used.replaceAll(each -> allowingForGaps(each, windowMs));
    return used;
  }

  private List<PartitionWindowOffsets> lastPublishedBefore(long windowMs) {
    var last = ledger.boundaries().byTime().floorEntry(windowMs);
    return last != null ? last.getValue() : byStart.firstEntry().getValue().predecessor;
  }

  /** Each partition's extent in the window before. */
  IntFunction<PartitionWindowOffsets> before(long windowMs) {
    IntFunction<PartitionWindowOffsets> ofAny = extentsBefore(windowMs);
    Sources sources = compiled.job().sources();
    return p -> sources.isNewAt(p, windowMs) ? PartitionWindowOffsets.UNKNOWN : ofAny.apply(p);
  }

  private IntFunction<PartitionWindowOffsets> extentsBefore(long windowMs) {
    PendingWindow unpublished = byStart.get(windowMs - schedule.windowLengthMs());
    if (unpublished != null) {
      return p -> unpublished.used(p, PartitionWindowOffsets.UNKNOWN).trustedExtent();
    }
    List<PartitionWindowOffsets> extents =
        ledger.boundaries().byTime().getOrDefault(windowMs, get(windowMs).predecessor);
    return partition -> PublishedEndOffsets.extentIn(extents, partition);
  }

  boolean meetNeighbours(
      long windowMs, long nowMs, LongFunction<Optional<List<MergeDecision.Used>>> decided) {
    if (ledger.has(windowMs) || windowMs > nowMs) {
      return true;
    }
    PendingWindow window = get(windowMs);
    Optional<List<MergeDecision.Used>> before = Optional.of(List.of());
    Optional<List<MergeDecision.Used>> after = Optional.of(List.of());
    if (window.predecessor.isEmpty()
        && ledger.has(windowMs - schedule.windowLengthMs())
        && !ledger.boundaries().byTime().containsKey(windowMs)) {
      before = decided.apply(windowMs - 1);
      before.ifPresent(window::follows);
    }
    long endMs = schedule.endMs(windowMs);
    if (window.successor.isEmpty() && ledger.has(endMs) && schedule.isLate(windowMs, nowMs)) {
      after = decided.apply(endMs);
      after.ifPresent(window::precedes);
    }
    return before.isPresent() && after.isPresent();
  }

  /**
   * What the oldest windows and the live one lack. Readers send a backlog in order, so the tails of
   * all but its oldest window are most likely just to come.
   */
  List<Gap> gaps(long nowMs, boolean withUnreadable) {
    HelpSchedule times = new HelpSchedule(schedule);
    long liveMs = schedule.liveWindow(nowMs);
    return Stream.concat(
            byStart.subMap(liveMs, true, Math.max(liveMs, nowMs), true).keySet().stream(),
            byStart.headMap(liveMs).keySet().stream().limit(OLD_WINDOWS_MENDED))
        .filter(windowMs -> !ledger.has(windowMs) && !hasLostInput(windowMs))
        .flatMap(
            windowMs -> {
              boolean isNext = windowMs >= liveMs || windowMs == ledger.settledBeforeMs();
              boolean withTails = isNext && nowMs >= times.tailsLackingFromMs(windowMs);
              return byStart.get(windowMs).gaps(windowMs, partitions, withTails, withUnreadable);
            })
        .limit(MOST_GAPS)
        .toList();
  }

  /** See {@link PendingWindow#worthReadingAgain}. It is of the window whose cutoff is next. */
  List<Gap> worthReadingAgain(long nowMs) {
    long windowMs = new HelpSchedule(schedule).window(nowMs);
    return byStart.containsKey(windowMs) && !ledger.has(windowMs)
        ? byStart.get(windowMs).worthReadingAgain(windowMs, partitions).limit(MOST_GAPS).toList()
        : List.of();
  }

  /** Each partition's extent, as far as later windows may rely on it. */
  List<PartitionWindowOffsets> extents(long windowMs) {
    IntFunction<PartitionWindowOffsets> before = before(windowMs);
    return IntStream.range(0, partitions)
        .mapToObj(p -> get(windowMs).used(p, before.apply(p)))
        .map(
            used ->
                isLost(gapsOf(used.partition()), windowMs)
                    ? PartitionWindowOffsets.UNKNOWN
                    : used.trustedExtent())
        .toList();
  }
}

package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.TotalsRules;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@link QuarterHourSums} of one query that a gateway holds: those of the last day, and for a
 * while any older one that is being changed or divided. Guarded by the {@link ResultStore}; what it
 * hands out is immutable.
 */
final class DaySums {

  /** How long an older period stays after it was last needed. */
  private static final long REVIVED_FOR_MS = 120_000;

  /** Beyond this the oldest are let go even if unsaved, and left to the {@link GapFiller}. */
  private static final int MOST_OLD_PERIODS = 8 * 96;

  private final TotalsRules rules;
  private final int shards;
  private final long horizonMs;
  private final NavigableMap<Long, QuarterHourSums> byStart = new TreeMap<>();
  private final SavedPeriods saved = new SavedPeriods();

  /** When each period that was read back from Kafka was last needed, by its start. */
  private final Map<Long, Long> revivedAtMs = new HashMap<>();

  /** The starts of the periods that have terms to merge. */
  private final Set<Long> grown = new HashSet<>();

  /** The starts of the periods whose rows have other offsets than their saved rollups say. */
  private final Set<Long> moved = new HashSet<>();

  /** Null unless the newest period's shards end at different windows. Then it is as before that. */
  private QuarterHourSums lastEven;

  /** Whether that has tables of its own, since the period has been merged or recounted. */
  private boolean isLastEvenApart;

  private long bytes;
  private long windowBytes;
  private long entries;
  private long nowMs;

  /** The start of the newest period or, once the query has ended, the time. */
  private long newestMs;

  DaySums(Job job, TotalsRules rules, int shards) {
    this.rules = rules;
    this.shards = shards;
    this.horizonMs = RetentionHorizons.ofTotalsMs(job);
  }

  void note(SavedPeriod period) {
    saved.note(period);
    newestMs = Math.max(newestMs, period.startMs());
  }

  SavedPeriods saved() {
    return saved;
  }

  /** Adds a result, unless it is here already. */
  void add(ShardResult result) {
    ShardQuarterHourSums sums = sums(result);
    if (sums.entry(result.positionMs()).isEmpty()) {
      long startMs = sums.key().periodMs();
      QuarterHourSums before = period(startMs);
      boolean wasApart = isLastEvenApart;
      put(sums.plus(result));
      if (startMs == newestMs) {
        lastEven = period(startMs).endsEvenly() ? null : before.endsEvenly() ? before : lastEven;
        isLastEvenApart = wasApart && lastEven != null && !before.endsEvenly();
      }
    }
  }

  /**
   * The sums of a period's windows before a time, if only some shards have yet published the rest.
   * Without them, each total would take up to 90 single windows until the other shards had come.
   */
  Optional<QuarterHourSums> heldBefore(long startMs, long toMs) {
    return Optional.ofNullable(lastEven)
        .filter(earlier -> earlier.hasSums() && earlier.isPartOf(period(startMs), toMs));
  }

  /** The sums to which a result or a recount belongs. */
  ShardQuarterHourSums sums(ShardResult result) {
    return period(QuarterHourSums.startOf(result.positionMs())).shards().get(result.shard());
  }

  Optional<WindowIndexEntry> entry(long startMs, int shard) {
    return held(QuarterHourSums.startOf(startMs))
        .flatMap(period -> period.shards().get(shard).entry(startMs));
  }

  void put(ShardQuarterHourSums sums) {
    long startMs = sums.key().periodMs();
    replace(startMs, period(startMs).with(sums));
    grown.add(startMs);
    newestMs = Math.max(newestMs, startMs);
  }

  /** Puts sums that differ from those before only in where their rows are. */
  void putMoved(ShardQuarterHourSums sums) {
    put(sums);
    moved.add(sums.key().periodMs());
  }

  boolean isMoved(long startMs) {
    return moved.contains(startMs);
  }

  /** Notes that this gateway has saved a period as it was then. */
  void wasSaved(QuarterHourSums period) {
    long startMs = period.summary().startMs();
    if (period.isPartOf(period(startMs), Long.MAX_VALUE)) {
      moved.remove(startMs);
    }
  }

  /** Puts merged sums in the place of those that they were made from, if those are still there. */
  void swap(ShardQuarterHourSums before, ShardQuarterHourSums merged) {
    if (period(before.key().periodMs()).shards().contains(before)) {
      put(merged);
    }
  }

  List<ShardQuarterHourSums> unmerged() {
    List<ShardQuarterHourSums> all =
        grown.stream()
            .flatMap(startMs -> period(startMs).shards().stream())
            .filter(sums -> sums.unmergedTerms() > 0)
            .toList();
    grown.clear();
    all.forEach(sums -> grown.add(sums.key().periodMs()));
    return all;
  }

  Optional<QuarterHourSums> held(long startMs) {
    return Optional.ofNullable(byStart.get(startMs));
  }

  /** By their starts. */
  NavigableMap<Long, QuarterHourSums> held() {
    return byStart;
  }

  /** What must be read back before a period's single windows are used or changed, if anything. */
  Optional<SavedPeriod> toRevive(long startMs) {
    revivedAtMs.replace(startMs, nowMs);
    QuarterHourSums own = byStart.get(startMs);
    return saved.quarter(startMs).filter(its -> own == null || (!own.hasSums() && !isUnsaved(own)));
  }

  void revive(SavedPeriod period, List<ShardQuarterHourSums> sums) {
    if (toRevive(period.startMs()).equals(Optional.of(period))) {
      sums.forEach(this::put);
      revivedAtMs.put(period.startMs(), nowMs);
    }
  }

  private QuarterHourSums period(long startMs) {
    return held(startMs).orElseGet(() -> new QuarterHourSums(rules, shards, startMs));
  }

  private void replace(long startMs, QuarterHourSums period) {
    forget(startMs);
    isLastEvenApart |= lastEven != null && startMs == newestMs;
    if (period.entries() > 0) {
      byStart.put(startMs, period);
      bytes += period.bytes();
      windowBytes += period.windowBytes();
      entries += period.entries();
    }
  }

  private void forget(long startMs) {
    QuarterHourSums period = byStart.remove(startMs);
    if (period != null) {
      bytes -= period.bytes();
      windowBytes -= period.windowBytes();
      entries -= period.entries();
    }
  }

  /** Forgets a period, and says whether it had anything unsaved. */
  boolean letGo(long startMs) {
    boolean isLoss = held(startMs).filter(this::isUnsaved).isPresent();
    forget(startMs);
    moved.remove(startMs);
    return isLoss;
  }

  long nowMs() {
    return nowMs;
  }

  /** The start of the first period that lies wholly in the last day, by the clock. */
  long dayAgoMs() {
    return QuarterHourSums.startOf(nowMs - horizonMs) + QuarterHourSums.LENGTH_MS;
  }

  /** Whether a period is before the last day. */
  boolean isOld(long startMs) {
    return startMs < oldestRecentMs();
  }

  private long oldestRecentMs() {
    return newestMs - horizonMs - QuarterHourSums.LENGTH_MS;
  }

  /** Whether the last window that starts before a time was due a while ago. */
  boolean hasPassed(long timeMs) {
    ResultSchedule schedule = rules.schedule();
    return schedule.dueMs(schedule.roundUp(timeMs)) + rules.job().windowLengthMs() < nowMs;
  }

  /** Whether it knows of anything that no durable rollup has, even if it had no room for sums. */
  boolean isUnsaved(QuarterHourSums period) {
    QuarterSummary own = period.summary();
    long more = own.progress() - saved.progressOf(own.startMs());
    return isMoved(own.startMs()) || more > 0 || (more == 0 && saved.isGone(own.startMs()));
  }

  /**
   * Whether an old quarter's rollup is gone from Kafka, and has not yet been made again in full.
   */
  boolean isLost(long startMs) {
    return isOld(startMs)
        && saved.isGone(startMs)
        && held(startMs).map(its -> its.summary().progress()).orElse(0L)
            < saved.progressOf(startMs);
  }

  /** A period that is held, and fit to answer from. */
  Optional<QuarterHourSums> usable(long startMs) {
    return held(startMs).filter(any -> !isLost(startMs));
  }

  /** The rollups that have more than the periods that it holds. */
  Stream<SavedPeriod> savedAhead() {
    return byStart.values().stream()
        .map(QuarterHourSums::summary)
        .flatMap(
            own ->
                saved
                    .quarter(own.startMs())
                    .filter(its -> its.progress() > own.progress())
                    .stream());
  }

  /** The oldest first. */
  Stream<QuarterHourSums> unsaved() {
    return byStart.values().stream().filter(this::isUnsaved);
  }

  /**
   * Lets go of the periods that have grown old, and says whether any of them was unsaved.
   *
   * @param willBeSaved whether those that are not saved yet should wait for that
   */
  boolean advanceTo(long timeMs, boolean hasEnded, boolean willBeSaved) {
    nowMs = Math.max(nowMs, timeMs);
    newestMs = hasEnded ? Math.max(newestMs, nowMs) : newestMs;
    revivedAtMs.values().removeIf(atMs -> atMs < nowMs - REVIVED_FOR_MS);
    boolean isLoss = false;
    for (long startMs : List.copyOf(byStart.headMap(oldestRecentMs()).keySet())) {
      boolean isNeeded =
          revivedAtMs.containsKey(startMs)
              || (willBeSaved && (isUnsaved(period(startMs)) || isLost(startMs)));
      if (!isNeeded) {
        isLoss |= letGo(startMs);
      }
    }
    while (byStart.size() > MOST_OLD_PERIODS + horizonMs / QuarterHourSums.LENGTH_MS
        && isOld(byStart.firstKey())) {
      isLoss |= letGo(byStart.firstKey());
    }
    return isLoss;
  }

  /**
   * Frees room by dropping one period's rollups, but not its index entries. That is the oldest that
   * is saved, or else the oldest, which must then be added up again from its results. Returns false
   * if no rollups are left.
   */
  boolean shrink() {
    Optional<Long> chosenMs =
        byStart.keySet().stream()
            .filter(startMs -> !revivedAtMs.containsKey(startMs))
            .filter(
                startMs ->
                    period(startMs).shards().stream().anyMatch(ShardQuarterHourSums::hasSums))
            .min(Comparator.comparing(startMs -> isUnsaved(period(startMs))));
    chosenMs.ifPresent(startMs -> replace(startMs, period(startMs).withoutSums()));
    lastEven = chosenMs.equals(Optional.of(newestMs)) ? null : lastEven;
    return chosenMs.isPresent();
  }

  long bytes() {
    return bytes;
  }

  /**
   * What it holds besides, for now: unmerged windows, and the sums as they were before the last.
   */
  long passingBytes() {
    return windowBytes
        + (isLastEvenApart && lastEven != null ? lastEven.bytes() + lastEven.windowBytes() : 0);
  }

  /** Whether only some shards have published the newest window. */
  boolean endsUnevenly() {
    return lastEven != null;
  }

  /** Lets go of the sums before that window, if that frees anything. Totals then take longer. */
  boolean forgetLastEven() {
    boolean frees = isLastEvenApart && lastEven != null;
    lastEven = frees ? null : lastEven;
    return frees;
  }

  /** Which of some sums' rollups are worth merging now. */
  Predicate<Rollup> dueIn(ShardQuarterHourSums sums) {
    boolean isRecent = sums.key().periodMs() >= newestMs - QuarterHourSums.LENGTH_MS;
    return rollup -> !(isRecent && rollup.awaitsRecounts());
  }

  /** Some sums as they are now. */
  ShardQuarterHourSums sums(ShardQuarterHourSums.Key key) {
    return period(key.periodMs()).shards().get(key.shard());
  }

  /** The part of its {@link #bytes} which is in the heap even if its tables are not. */
  long heapBytes() {
    return entries * WindowIndexEntry.BYTES;
  }

  /** What a new gateway must begin with: the last day, and whatever is not saved elsewhere. */
  Stream<ShardQuarterHourSums> all() {
    return byStart.entrySet().stream()
        .filter(period -> !isOld(period.getKey()) || isUnsaved(period.getValue()))
        .flatMap(period -> period.getValue().shards().stream());
  }

  /** For each window that it holds in a range, the entries of the shards that have published it. */
  List<List<WindowIndexEntry>> windows(long fromMs, long toMs) {
    return byStart.subMap(QuarterHourSums.startOf(fromMs), toMs).values().stream()
        .flatMap(period -> period.windows(fromMs, toMs).stream())
        .toList();
  }

  /** Of the quarters that have windows in a range, held or saved, in order. */
  List<QuarterSummary> summaries(long fromMs, long toMs) {
    if (fromMs >= toMs) {
      return List.of();
    }
    long firstMs = QuarterHourSums.startOf(fromMs);
    return Stream.concat(
            saved.quarters().subMap(firstMs, toMs).values().stream()
                .filter(period -> usable(period.startMs()).isEmpty())
                .map(period -> period.summary().orElseThrow()),
            byStart.subMap(firstMs, toMs).values().stream()
                .map(QuarterHourSums::summary)
                .filter(summary -> !isLost(summary.startMs())))
        .filter(summary -> summary.overlaps(fromMs, toMs))
        .sorted(Comparator.comparingLong(QuarterSummary::firstMs))
        .toList();
  }

  /** The end of the newest window that every shard has published, or else that any has. */
  Optional<Long> newestEndMs() {
    Optional<Long> savedMs =
        Optional.ofNullable(saved.quarters().lastEntry())
            .filter(last -> !byStart.containsKey(last.getKey()))
            .flatMap(last -> last.getValue().summary())
            .map(QuarterSummary::lastMs);
    Optional<Long> heldMs =
        byStart.descendingMap().values().stream()
            .map(QuarterHourSums::newestWholeMs)
            .flatMap(Optional::stream)
            .findFirst();
    return Stream.concat(savedMs.stream(), heldMs.stream())
        .max(Long::compare)
        .map(ms -> ms + rules.schedule().slideMs());
  }

  /** How the bounds of each recounted window in a range held. */
  List<BoundMissCounts> checks(long fromMs, long toMs) {
    return windows(fromMs, toMs).stream()
        .filter(window -> window.stream().anyMatch(WindowIndexEntry::isRecounted))
        .map(
            window ->
                window.stream()
                    .map(WindowIndexEntry::checks)
                    .reduce(BoundMissCounts.NONE, BoundMissCounts::plus))
        .toList();
  }
}

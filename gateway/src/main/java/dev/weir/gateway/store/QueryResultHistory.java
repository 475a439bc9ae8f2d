package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.MovedFields;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.query.decode.ReadingChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One query's results under one version of the job: every row of the last hour's commits, and a day
 * of {@link DaySums}. Guarded by the {@link ResultStore}; what it hands out is immutable.
 */
final class QueryResultHistory {

  /** What is known of one result, apart from its table. */
  private static final int RESULT_HEAP_BYTES = 2048;

  /** A table on disk has a guide to its names, a filter, and an object for each page. */
  private static final int TABLE_BYTES_PER_HEAP_BYTE = 64;

  private final Job job;
  private final int jobVersion;
  private final Query query;
  private final QueryMeaning meaning;
  private final TotalsRules rules;

  private final long firstPositionMs;
  private long endPositionMs = Long.MAX_VALUE;
  private final int shards;
  private final ResultSchedule schedule;
  private final long horizonMs;

  private final NavigableMap<Long, ShardResult[]> byWindow = new TreeMap<>();
  private final List<NavigableMap<Long, ShardResult>> byOffset = new ArrayList<>();
  private final DaySums periods;
  private final RangeCover cover;
  private final Supplier<UnverifiedWindows> unverified;

  private final Map<Integer, RecordLimits> limitsByVersion = new HashMap<>();
  private final Map<Integer, ReadingChange> readingsByVersion = new HashMap<>();
  private final Map<Integer, Boolean> movesByVersion = new HashMap<>();
  private WindowResult latest;
  private boolean longOver;
  private long newestCommitMs;
  private long rowBytes;

  // Nothing after these has been forgotten.
  private ResultsCursor forgotten;
  private long resultsFromMs;

  QueryResultHistory(
      Job job,
      Query query,
      int jobShards,
      int jobVersion,
      long firstWindowMs,
      long firstEndMs,
      QueryHistoryCatalog catalog) {
    this.job = job;

    this.unverified = catalog::unverified;
    this.jobVersion = jobVersion;
    this.rules = new TotalsRules(job, query, jobVersion, firstWindowMs);
    this.query = query;
    this.shards = query.resultShards(jobShards);
    this.periods = new DaySums(job, rules, shards);
    this.cover = catalog.coverOf(rules, shards, periods);
    this.schedule = ResultSchedule.of(job, query);
    this.horizonMs = RetentionHorizons.ofRowsMs(job, query);
    this.forgotten = ResultsCursor.start(jobShards);
    for (int shard = 0; shard < shards; shard++) {
      byOffset.add(new TreeMap<>());
    }
    List<Measure> given =
        query.columns().stream().flatMap(each -> each.measure().stream()).toList();
    meaning = QueryMeaning.of(job, query.stated().withMeasures(given));
    firstPositionMs = firstEndMs - schedule.slideMs();
  }

  /**
   * Notes where the job's next version begins. If that composes a query of this name, it takes over
   * the windows that are still open.
   */
  void endAt(long timeMs, Job next) {
    long openMs = next.composes(query.name()) ? schedule.latenessMs() : 0;
    endPositionMs = schedule.windows().endAfter(timeMs - openMs) - schedule.slideMs();
    if (query.composition().isPresent()) {
      endPositionMs = Math.max(firstPositionMs, endPositionMs); // It may have closed no window yet.
    }
  }

  long firstEndMs() {
    return firstPositionMs + schedule.slideMs();
  }

  Job job() {
    return job;
  }

  int jobVersion() {
    return jobVersion;
  }

  Query query() {
    return query;
  }

  boolean isMisread() {
    return job.isMisread(query);
  }

  /** Whether any of the windows at some positions is unverified. */
  boolean isMisreadIn(long fromMs, long toMs) {
    long firstStartMs = fromMs + schedule.slideMs() - schedule.windows().sizeMs();
    return unverified.get().anyIn(query.name(), jobVersion, firstStartMs, toMs);
  }

  /** One of its windows, without the bounds of a misread one that does not say so itself. */
  WindowResult asBelieved(WindowResult window) {
    long positionMs = window.endMs() - schedule.slideMs();
    return isMisreadIn(positionMs, positionMs + 1)
            && !window.reasons().contains(ShortfallCause.MISREAD.code())
        ? window.asMisread(job.leastOf(query))
        : window;
  }

  QueryMeaning meaning() {
    return meaning;
  }

  /** Whether its bounds are as sure as another version's, and rest on the same group fields. */
  boolean isSampledLike(QueryResultHistory other) {
    return isAsSureAs(other) && inStrata().equals(other.inStrata());
  }

  /** The limits that held in its windows, in the fields of another version. */
  RecordLimits limitsAs(QueryResultHistory other) {
    return other.equals(this)
        ? rules.limits()
        : limitsByVersion.computeIfAbsent(
            other.jobVersion, any -> RecordLimits.under(job, other.job, other.query));
  }

  /** What becomes of this query's input under a later version of the job. */
  ReadingChange readingUnder(int version, Job later) {
    return readingsByVersion.computeIfAbsent(version, any -> ReadingChange.of(job, query, later));
  }

  /** Whether producers may write one of this query's fields in another way for a later version. */
  boolean hasFieldMovedBy(int version, Job later) {
    return movesByVersion.computeIfAbsent(version, any -> MovedFields.any(job, query, later));
  }

  boolean isAsSureAs(QueryResultHistory other) {
    return query.stated().confidence() >= other.query.stated().confidence();
  }

  private List<Boolean> inStrata() {
    return query.groupBy().stream().map(job.strata()::contains).toList();
  }

  TotalsRules rules() {
    return rules;
  }

  ResultSchedule schedule() {
    return schedule;
  }

  long firstPositionMs() {
    return firstPositionMs;
  }

  long endPositionMs() {
    return endPositionMs;
  }

  /** An earlier version gets no more results, and so must be told when its own have grown old. */
  void advanceTo(long nowMs) {
    longOver = nowMs - horizonMs > Math.max(endPositionMs, newestCommitMs);
    if (latest != null && longOver) {
      byOffset.stream()
          .flatMap(results -> results.values().stream())
          .toList()
          .forEach(this::forget);
      latest = null;
    }
    advanceSumsTo(nowMs);
  }

  void advanceSumsTo(long nowMs) {
    RollupArchive archive = facts().archive();
    if (periods.advanceTo(nowMs, nowMs > endPositionMs, rules.hasRollups() && archive.isWritten())
        && rules.hasRollups()) {
      archive.noteLoss();
    }
  }

  /** Whether it ended, and last had a result, longer ago than rows are kept. */
  boolean isLongOver() {
    return longOver;
  }

  /** Where the recount of a result is, or else the result itself. */
  ResultLocation best(ShardResult result) {
    return periods()
        .entry(result.positionMs(), result.shard())
        .map(WindowIndexEntry::best)
        .orElse(result.location());
  }

  /**
   * A cursor that covers this query's results so far, and none that is still to be added. The
   * store's own head would not do: mergers and the composer write to one partition, and their
   * transactions may end in another order than they began.
   */
  ResultsCursor head(ResultsCursor tail) {
    ResultsCursor head = tail;
    for (int shard = 0; shard < shards; shard++) {
      long last = byOffset.get(shard).isEmpty() ? -1 : byOffset.get(shard).lastKey();
      head =
          head.with(shard, Math.max(Math.max(last, forgotten.offset(shard)), tail.offset(shard)));
    }
    return head;
  }

  /** Whether a cursor has reached another, in the partitions that hold this query's results. */
  boolean hasReached(ResultsCursor cursor, ResultsCursor other) {
    return IntStream.range(0, shards).allMatch(s -> cursor.offset(s) >= other.offset(s));
  }

  /** Says whether it completed a window. A window has one result, so any second is ignored. */
  boolean add(ShardResult result) {
    int shard = result.shard();
    ShardResult[] held = byWindow.get(result.positionMs());
    Optional<ResultLocation> known =
        periods.entry(result.positionMs(), shard).map(WindowIndexEntry::result);
    if ((held != null && held[shard] != null)
        || !known.stream().allMatch(result.location()::equals)) {
      return false;
    }
    ShardResult[] parts =
        byWindow.computeIfAbsent(result.positionMs(), start -> new ShardResult[shards]);
    parts[shard] = result;
    byOffset.get(shard).put(result.offset(), result);
    rowBytes += result.bytes();

    Optional<WindowResult> window = whole(parts);
    if (window.isPresent() && (latest == null || window.get().endMs() > latest.endMs())) {
      latest = window.get();
    }
    periods.add(result);
    newestCommitMs = Math.max(newestCommitMs, result.committedMs());
    expire();
    return window.isPresent();
  }

  DaySums periods() {
    return periods;
  }

  RangeFacts facts() {
    return cover.facts();
  }

  RangeCover cover() {
    return cover;
  }

  int shards() {
    return shards;
  }

  /**
   * Notes that the results which are known only from saved sums will never be read. Their offsets
   * may be of a results topic that has since lost them, so none counts past a cursor.
   */
  void forgetUnread(ResultsCursor upTo) {
    ResultsCursor before = forgotten;
    periods
        .all()
        .flatMap(sums -> sums.entries().stream())
        .filter(entry -> rows(entry.result()).isEmpty())
        .forEach(entry -> markForgotten(entry.result()));
    forgotten = forgotten.atMost(upTo);
    for (int shard = 0; shard < shards; shard++) {
      forgotten = forgotten.atLeast(shard, before.offset(shard));
    }
  }

  /** The rows at a place in the log, if they are in memory. */
  Optional<ShardResult> rows(ResultLocation location) {
    return Optional.ofNullable(byOffset.get(location.shard()).get(location.lastOffset()))
        .filter(result -> result.location().equals(location));
  }

  private void expire() {
    long keepFromMs = newestCommitMs - horizonMs;
    while (oldestResult().filter(result -> result.committedMs() < keepFromMs).isPresent()) {
      forget(oldestResult().orElseThrow());
    }
  }

  /**
   * Frees some memory by dropping old data, and prefers to keep sums. Returns false if it cannot.
   */
  boolean shrink() {
    Optional<ShardResult> oldest = oldestResult();
    if ((oldest.isEmpty() || periods.bytes() > 4 * rowBytes) && periods.shrink()) {
      return true;
    }
    return forgetOldestResult();
  }

  /** Returns false if there is none to spare. */
  boolean forgetOldestResult() {
    Optional<ShardResult> oldest = oldestResult();
    oldest.ifPresent(this::forget);
    return oldest.isPresent();
  }

  /** Each shard's last two results always stay, because streams may not have sent them yet. */
  private Optional<ShardResult> oldestResult() {
    return byOffset.stream()
        .filter(results -> results.size() > 2)
        .map(results -> results.firstEntry().getValue())
        .min(Comparator.comparingLong(ShardResult::committedMs));
  }

  private void forget(ShardResult result) {

    int shard = result.shard();
    byOffset.get(shard).remove(result.offset());
    ShardResult[] parts = byWindow.get(result.positionMs());
    parts[shard] = null;
    if (Arrays.stream(parts).allMatch(Objects::isNull)) {
      byWindow.remove(result.positionMs());
    }
    rowBytes -= result.bytes();

    markForgotten(result.location());
  }

  private void markForgotten(ResultLocation location) {
    int shard = location.shard();
    forgotten = forgotten.atLeast(shard, location.lastOffset());
    resultsFromMs = Math.max(resultsFromMs, location.positionMs() + schedule.slideMs());
  }

  long bytes() {
    return rowBytes + periods.bytes();
  }

  /** What it takes of the heap even if its tables are on disk. */
  long heapBytes() {
    return periods.heapBytes()
        + bytes() / TABLE_BYTES_PER_HEAP_BYTE
        + RESULT_HEAP_BYTES * byOffset.stream().mapToLong(Map::size).sum();
  }

  Optional<WindowResult> latest() {
    return Optional.ofNullable(latest);
  }

  List<WindowResult> windows(long fromMs, long toMs) {
    requireResultsFrom(fromMs);
    return held(fromMs, toMs);
  }

  List<WindowResult> held(long fromMs, long toMs) {
    return byWindow.subMap(fromMs, toMs).values().stream()
        .flatMap(parts -> whole(parts).stream())
        .toList();
  }

  /** No result from this position on has been forgotten. */
  long resultsFromMs() {
    return resultsFromMs;
  }

  private void requireResultsFrom(long fromMs) {
    if (fromMs < resultsFromMs) {
      throw new UnanswerableException(
          UnanswerableException.Why.FORGOTTEN,
          "This gateway holds single windows from %s. Start there or later, or ask for totals."
              .formatted(Instant.ofEpochMilli(resultsFromMs)));
    }
  }

  /** The window that a result is part of, unless some shard's has yet to come. */
  Optional<WindowResult> windowOf(ShardResult result) {
    ShardResult[] parts = byWindow.get(result.positionMs());
    for (int shard = 0; shard < shards; shard++) {
      if (parts[shard] == null && wasForgotten(result.positionMs(), shard)) {
        throw cannotResume();
      }
    }
    return whole(parts);
  }

  private boolean wasForgotten(long positionMs, int shard) {
    return periods
        .entry(positionMs, shard)
        .filter(entry -> entry.result().lastOffset() <= forgotten.offset(shard))
        .isPresent();
  }

  void requireResumable(ResultsCursor cursor) {
    if (!cursor.covers(forgotten)) {
      throw cannotResume();
    }
  }

  static UnanswerableException cannotResume() {
    return new UnanswerableException(
        UnanswerableException.Why.FORGOTTEN,
        "The windows after this event id are no longer held. Subscribe again without"
            + " Last-Event-ID, and use totals for the gap.");
  }

  long lastCommitMs(ResultsCursor cursor) {
    return IntStream.range(0, shards)
        .mapToObj(shard -> byOffset.get(shard).floorEntry(cursor.offset(shard)))
        .filter(Objects::nonNull)
        .mapToLong(last -> last.getValue().committedMs())
        .max()
        .orElse(0);
  }

  long lastOffset(ResultsCursor cursor, int shard) {
    Long offset = shard < shards ? byOffset.get(shard).floorKey(cursor.offset(shard)) : null;
    return offset == null ? -1 : offset;
  }

  /** A shard's first result after an offset, or null. */
  ShardResult after(int shard, long offset) {
    var entry = shard < shards ? byOffset.get(shard).higherEntry(offset) : null;
    return entry == null ? null : entry.getValue();
  }

  private Optional<WindowResult> whole(ShardResult[] parts) {
    return Arrays.asList(parts).contains(null)
        ? Optional.empty()
        : Optional.of(rules.windowOf(Arrays.stream(parts).map(ShardResult::asPublished).toList()));
  }
}

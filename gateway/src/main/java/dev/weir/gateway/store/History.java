package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One query's results: every row of the last hour's commits, and a day of {@link Rollup}s. Guarded
 * by the {@link Store}; what it hands out is immutable.
 */
final class History {

  private static final long HOUR_MS = 3_600_000;

  private final Query query;
  private final Totalling totalling;
  private final int shards;
  private final long windowMs;

  private final NavigableMap<Long, Result[]> byWindow = new TreeMap<>();
  private final List<NavigableMap<Long, Result>> byOffset = new ArrayList<>();
  private final NavigableMap<Long, Rollup[]> byPeriod = new TreeMap<>();
  private final List<Result> notRolledUp = new ArrayList<>();
  private Window latest;
  private long newestCommitMs;
  private long resultBytes;
  private long rollupBytes;

  // Nothing after these has been forgotten.
  private Cursor forgotten;
  private long resultsFromMs;
  private long rollupsFromMs;

  History(Job job, Query query, int shards) {
    this.query = query;
    this.totalling = new Totalling(job, query);
    this.shards = shards;
    this.windowMs = job.windowMs();
    this.forgotten = Cursor.start(shards);
    for (int shard = 0; shard < shards; shard++) {
      byOffset.add(new TreeMap<>());
    }
  }

  /** Enough for "the last hour" and "the last 360 windows", with some to spare. */
  static long resultHorizonMs(long windowMs) {
    return Math.max(HOUR_MS, 360 * windowMs) + 6 * windowMs;
  }

  /** Enough for "today" on the day when the clocks go back. */
  static long rollupHorizonMs(long windowMs) {
    return Math.max(25 * HOUR_MS + Rollup.PERIOD_MS, resultHorizonMs(windowMs));
  }

  boolean add(Result result) {
    int shard = result.shard();
    if (rolledUp(result.summary(), shard) || byOffset.get(shard).containsKey(result.offset())) {
      return false;
    }
    Result[] parts = byWindow.computeIfAbsent(result.startMs(), start -> new Result[shards]);
    parts[shard] = result;
    byOffset.get(shard).put(result.offset(), result);
    resultBytes += result.bytes();
    Optional<Window> window = whole(parts);
    if (window.isPresent() && (latest == null || result.startMs() > latest.startMs())) {
      latest = window.get();
    }
    notRolledUp.add(result);
    if (notRolledUp.size() > 2 * shards) {
      rollUp();
    }
    newestCommitMs = Math.max(newestCommitMs, result.committedMs());
    expire();
    return window.isPresent();
  }

  /** Brings the rollups up to date. It is put off so that subscribers need not wait for it. */
  void rollUp() {
    notRolledUp.forEach(this::rollUp);
    notRolledUp.clear();
    while (!byPeriod.isEmpty()
        && byPeriod.firstKey() < byPeriod.lastKey() - rollupHorizonMs(windowMs)) {
      forgetOldestPeriod();
    }
  }

  private void rollUp(Result result) {
    long period = Rollup.periodOf(result.startMs());
    if (period < rollupsFromMs) {
      return;
    }
    Rollup[] rollups = byPeriod.get(period);
    if (rollups == null) {
      rollups = new Rollup[shards];
      Arrays.fill(rollups, new Rollup(totalling));
      byPeriod.put(period, rollups);
      rollupBytes += shards * rollups[0].bytes();
    }
    Rollup before = rollups[result.shard()];
    rollups[result.shard()] = before.plus(result, result.late(query.deadlineMs()));
    rollupBytes += rollups[result.shard()].bytes() - before.bytes();
  }

  private boolean rolledUp(Summary window, int shard) {
    Rollup[] rollups = byPeriod.get(Rollup.periodOf(window.startMs()));
    return rollups != null && rollups[shard].published.get(Rollup.indexOf(window));
  }

  private void expire() {
    long keepFromMs = newestCommitMs - resultHorizonMs(windowMs);
    while (oldestResult().filter(result -> result.committedMs() < keepFromMs).isPresent()) {
      forget(oldestResult().orElseThrow());
    }
  }

  /** Forgets something old, keeping about a third of the bytes for rollups. False if it cannot. */
  boolean shrink() {
    Optional<Result> oldest = oldestResult();
    if (!byPeriod.isEmpty() && (oldest.isEmpty() || 2 * rollupBytes > resultBytes)) {
      forgetOldestPeriod();
      return true;
    }
    oldest.ifPresent(this::forget);
    return oldest.isPresent();
  }

  /** Each shard's last two results always stay, because streams may not have sent them yet. */
  private Optional<Result> oldestResult() {
    return byOffset.stream()
        .filter(results -> results.size() > 2)
        .map(results -> results.firstEntry().getValue())
        .min(Comparator.comparingLong(Result::committedMs));
  }

  private void forget(Result result) {
    if (notRolledUp.contains(result)) {
      rollUp();
    }
    int shard = result.shard();
    byOffset.get(shard).remove(result.offset());
    Result[] parts = byWindow.get(result.startMs());
    parts[shard] = null;
    if (Arrays.stream(parts).allMatch(Objects::isNull)) {
      byWindow.remove(result.startMs());
    }
    resultBytes -= result.bytes();
    forgotten = forgotten.with(shard, Math.max(forgotten.offset(shard), result.offset()));
    resultsFromMs = Math.max(resultsFromMs, result.summary().endMs());
  }

  private void forgetOldestPeriod() {
    Map.Entry<Long, Rollup[]> oldest = byPeriod.pollFirstEntry();
    rollupBytes -= Arrays.stream(oldest.getValue()).mapToLong(Rollup::bytes).sum();
    rollupsFromMs = Math.max(rollupsFromMs, oldest.getKey() + Rollup.PERIOD_MS);
  }

  long bytes() {
    return resultBytes + rollupBytes;
  }

  Optional<Window> latest() {
    return Optional.ofNullable(latest);
  }

  List<Window> windows(long fromMs, long toMs) {
    requireResultsFrom(fromMs);
    return held(fromMs, toMs);
  }

  List<Window> held(long fromMs, long toMs) {
    return byWindow.subMap(fromMs, toMs).values().stream()
        .flatMap(parts -> whole(parts).stream())
        .toList();
  }

  /** Covers a range of whole windows with rollups where they fit and with results at the edges. */
  Span span(long fromMs, long toMs, long firstWindowMs) {
    Span span = new Span(totalling);
    for (long at = fromMs; at < toMs; ) {
      long period = Rollup.periodOf(at);
      long periodEndMs = roundUp(period + Rollup.PERIOD_MS);
      boolean wholePeriod = at == Math.max(roundUp(period), firstWindowMs) && periodEndMs <= toMs;
      long endMs = Math.min(periodEndMs, toMs);
      int complete =
          wholePeriod && period >= rollupsFromMs
              ? addRollups(span, period)
              : addResults(span, at, endMs);
      span.addMissing((int) ((endMs - at) / windowMs) - complete);
      at = endMs;
    }
    return span;
  }

  private int addRollups(Span span, long period) {
    Rollup[] rollups = byPeriod.get(period);
    if (rollups == null) {
      return 0;
    }
    BitSet complete = (BitSet) rollups[0].published.clone();
    BitSet late = new BitSet();
    for (Rollup rollup : rollups) {
      complete.and(rollup.published);
      late.or(rollup.late);
    }
    span.add(List.of(rollups), late.cardinality());
    return complete.cardinality();
  }

  private int addResults(Span span, long fromMs, long toMs) {
    requireResultsFrom(fromMs);
    int complete = 0;
    for (Result[] parts : byWindow.subMap(fromMs, toMs).values()) {
      List<Result> present = Arrays.stream(parts).filter(Objects::nonNull).toList();
      boolean late = present.stream().anyMatch(result -> result.late(query.deadlineMs()));
      span.add(present.stream().map(r -> new Piece.Single(r, totalling)).toList(), late ? 1 : 0);
      complete += present.size() == shards ? 1 : 0;
    }
    return complete;
  }

  private void requireResultsFrom(long fromMs) {
    if (fromMs < resultsFromMs) {
      throw new Unanswerable(
          Unanswerable.Why.FORGOTTEN,
          ("This gateway holds single windows from %s. Start there or later. Totals reach back to"
                  + " %s if both ends before that are on a quarter of an hour.")
              .formatted(
                  Instant.ofEpochMilli(resultsFromMs),
                  Instant.ofEpochMilli(byPeriod.isEmpty() ? resultsFromMs : byPeriod.firstKey())));
    }
  }

  /**
   * The first window after a cursor. The cursor moves over one result at a time, so each move
   * completes at most one window, and the cursor that comes with a window covers no other new one.
   *
   * @param loadedFromMs results of earlier windows may be in the log and not yet in this history
   */
  Optional<Store.Step> next(Cursor cursor, long loadedFromMs) {
    requireResumable(cursor);
    for (Result result = after(cursor); result != null; result = after(cursor)) {
      cursor = cursor.with(result.shard(), result.offset());
      Result[] parts = byWindow.get(result.startMs());
      Optional<Window> window = whole(parts);
      if (window.isEmpty()) {
        for (int shard = 0; shard < shards; shard++) {
          if (parts[shard] == null && rolledUp(result.summary(), shard)) {
            throw cannotResume();
          }
        }
        if (result.startMs() < loadedFromMs) {
          break;
        }
      } else if (Arrays.stream(parts).allMatch(cursor::covers)) {
        return Optional.of(new Store.Step(window.get(), cursor));
      }
    }
    return Optional.empty();
  }

  void requireResumable(Cursor cursor) {
    if (!cursor.covers(forgotten)) {
      throw cannotResume();
    }
  }

  static Unanswerable cannotResume() {
    return new Unanswerable(
        Unanswerable.Why.FORGOTTEN,
        "The windows after this event id are no longer held. Subscribe again without"
            + " Last-Event-ID, and use totals for the gap.");
  }

  private Result after(Cursor cursor) {
    Result first = null;
    for (int shard = 0; shard < shards; shard++) {
      var entry = byOffset.get(shard).higherEntry(cursor.offset(shard));
      if (entry != null
          && (first == null || entry.getValue().committedMs() < first.committedMs())) {
        first = entry.getValue();
      }
    }
    return first;
  }

  private Optional<Window> whole(Result[] parts) {
    return Arrays.asList(parts).contains(null)
        ? Optional.empty()
        : Optional.of(Window.of(query, List.of(parts)));
  }

  private long roundUp(long timeMs) {
    return -Math.floorDiv(-timeMs, windowMs) * windowMs;
  }
}

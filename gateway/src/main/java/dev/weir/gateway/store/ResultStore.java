package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.totals.TotalsMemory;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The recent part of the results topic and the index of its rollups, in bounded room. It knows
 * which part that is, and refuses a question that reaches outside it, so two gateways give the same
 * answer or one gives none.
 *
 * <p>Thread safe. The lock is held to find immutable pieces, never to add them up or send them.
 * {@link RangeTotals}, {@link StoredVersions} and {@link StreamCursors} share it.
 */
public final class ResultStore {

  /** Results that come faster than the store is tidied are merged once there are so many. */
  static final int MOST_UNMERGED_TERMS = 16;

  private final long firstWindowMs;
  private final StoreRoom room;
  private final RollupArchive archive = new RollupArchive(this);
  private final RecountRate recountRate = new RecountRate();
  private final QueryHistoryCatalog catalog;
  private final StoreLoadProgress progress;
  private final RangeTotals totals;
  private final StreamCursors cursors;
  private final StoredVersions versions;
  private volatile String resultsTopicId = "";
  private volatile int shards;
  private RowCache cache;
  private long revision;
  private long partResults;
  private long recounts;
  private long newestCommitMs;
  private int clearings;

  private long movedMs;

  /** One that keeps everything in the heap. */
  public ResultStore(Job job, int shards, long firstWindowMs, long budgetBytes) {
    this(job, shards, firstWindowMs, new StoreRoom(budgetBytes, DiskCache.NONE));
  }

  /** For the first version of a job. */
  public ResultStore(Job job, int shards, long firstWindowMs, StoreRoom room) {
    catalog = new QueryHistoryCatalog(job, shards, firstWindowMs, archive);
    progress = new StoreLoadProgress();
    this.firstWindowMs = firstWindowMs;
    this.room = room;
    totals = new RangeTotals(this, catalog, progress, TotalsMemory.beside(room.heapBytes()));
    cursors = new StreamCursors(this, catalog, progress);
    versions = new StoredVersions(this, catalog);
    clear();
  }

  /** For every version of a job. */
  public static ResultStore of(JobHistory history, StoreRoom room) {
    JobManifest first = history.versions().get(0);
    ResultStore store =
        new ResultStore(history.job(first), first.shards(), first.firstWindowMs(), room);
    for (JobManifest each : history.versions()) {
      store.addJobVersion(each.jobVersion(), history.outline(each), each.firstWindowMs());
    }
    store.movedMs = history.movedMs();
    store.disbelieve(history.unverified());
    store.clear();
    return store;
  }

  public RangeTotals totals() {
    return totals;
  }

  public StoredVersions versions() {
    return versions;
  }

  public StreamCursors cursors() {
    return cursors;
  }

  /** Forgets everything, and makes room for every shard that it knows of. */
  public synchronized void clear() {
    shards = Collections.max(catalog.shardCounts());
    progress.clear(shards);
    archive.clear();
    totals.forgetSpans();
    newestCommitMs = 0;
    clearings++;
    revision++;
    recounts++;
    long windowsHeld = RetentionHorizons.ofRowsMs(job()) / job().windowLengthMs();
    cache = new RowCache(room, Math.toIntExact(windowsHeld * shards));
    catalog.clear();
  }

  /** Adds the job's next version, unless it is here already. */
  public synchronized void addJobVersion(int number, Job job, long fromMs) {
    if (number == catalog.versions() + 1) {
      catalog.add(job, fromMs);
      totals.forgetSpans();
    }
  }

  /** Tells it which windows are to have no bounds. */
  public synchronized void disbelieve(UnverifiedWindows unverified) {
    if (!catalog.unverified().equals(unverified)) {
      catalog.setUnverified(unverified);
      totals.forgetSpans();
      revision++;
    }
  }

  /** Tells it a time that the log's clock has reached. Results tell it too. */
  public synchronized void advanceTo(long timeMs) {
    catalog.advanceTo(timeMs);
  }

  /** The job as it is now. */
  public synchronized Job job() {
    return catalog.job(catalog.current());
  }

  public StoreRoom room() {
    return room;
  }

  public RollupArchive archive() {
    return archive;
  }

  QueryHistoryCatalog catalog() {
    return catalog;
  }

  /** How many it follows. That changes only when it is cleared. */
  public int shards() {
    return shards;
  }

  /** As {@link JobHistory#movedMs}. The offsets in earlier sums are those of another cluster. */
  public long movedMs() {
    return movedMs;
  }

  public long firstWindowMs() {
    return firstWindowMs;
  }

  /** How far back in the log there is anything worth adding. */
  public long horizonMs() {
    return RetentionHorizons.ofTotalsMs(job());
  }

  /** How far back single windows are kept. */
  public long resultHorizonMs() {
    return RetentionHorizons.ofRowsMs(job());
  }

  /** Lets totals and recounts use rows that are no longer in memory. */
  public synchronized void readOldRowsFrom(EvictedRowReader source) {
    cache.readFrom(source);
  }

  /**
   * Adds a result unless it is here already, and says whether it completed a window.
   *
   * @throws UnanswerableException if an old rollup must be read first
   */
  public boolean add(ShardResult result) {
    boolean completed = addUnmerged(result);
    limitUnmerged(result);
    return completed;
  }

  /** Merges what cannot wait until the store is tidied, for its number or for its size. */
  private void limitUnmerged(ShardResult added) {
    ShardQuarterHourSums sums = sumsOf(added);
    if (sums.unmergedTerms() > MOST_UNMERGED_TERMS) {
      merge(sums, rollup -> true);
    }
    if (outgrowsRoom()) {
      mergeAll(this::dueIn, this::outgrowsRoom);
      mergeAll(any -> rollup -> true, this::outgrowsRoom);
    }
  }

  private synchronized boolean outgrowsRoom() {
    return catalog.outgrows(room);
  }

  /** The same for a result that is too old for anything but totals. Says whether it was new. */
  boolean addToSums(ShardResult result) {
    synchronized (this) {
      if (hasResultOf(result)) {
        return false;
      }
      put(sumsOf(result).plus(result));
      revision++;
      recounts++;
      changed();
    }
    // Its rows count against no budget until they are merged.
    merge(sumsOf(result), rollup -> true);
    return true;
  }

  private synchronized boolean addUnmerged(ShardResult result) {
    archive.requireQuarterOf(result);
    boolean completed = catalog.history(result).add(result);
    catalog.advanceTo(result.committedMs());
    TotalsRules rules = catalog.history(result).rules();
    if (catalog
        .shortWindows()
        .note(rules, result.positionMs(), result.summary().stragglersBefore())) {
      recounts++;
    } else if (!completed) {
      partResults++;
    }
    progress.addedResult(result);
    newestCommitMs = Math.max(newestCommitMs, result.committedMs());
    revision++;
    changed();
    return completed;
  }

  /** Opens totals over the window before a boundary, until a recount has its stragglers. */
  public synchronized void add(StragglerNotice notice) {
    if (catalog.shortWindows().note(notice)) {
      totals.forgetSpans();
      recounts++;
      revision++;
    }
  }

  /** Whether it has heard of any stragglers lately. */
  public synchronized boolean knowsOfStragglers() {
    return !catalog.shortWindows().isEmpty();
  }

  /** Throws {@link UnanswerableException} if an old rollup must be read first. */
  public synchronized boolean hasResultOf(ShardResult recount) {
    return heldSumsOf(recount).entry(recount.positionMs()).isPresent();
  }

  /**
   * Compares one query's results for a window with their recounts, and uses the recounts in totals
   * from then on. It takes all shards at once, so that no total has half of a recount. A recount is
   * ignored if the window already has one or has no result, or if it lacks input itself. A
   * correction is taken in the same way, if it has more stragglers.
   *
   * @throws UnanswerableException if old rows must be read first
   */
  public void addRecount(ShardResult... shardsOfWindow) {
    QueryResultHistory history = historyOf(shardsOfWindow[0]);
    Stream.of(shardsOfWindow).forEach(this::followMove);
    Map<ShardResult, ShardQuarterHourSums> changes = new HashMap<>();
    do {
      changes.clear();
      Map<ShardResult, ShardQuarterHourSums> before = new HashMap<>();
      Stream.of(shardsOfWindow).forEach(recount -> before.put(recount, heldSumsOf(recount)));
      before.entrySet().removeIf(each -> !each.getValue().canUse(each.getKey()));
      List<ResultLocation> needed = new ArrayList<>();
      before.forEach((recount, sums) -> needed.addAll(sums.neededFor(recount)));
      Map<ResultLocation, ShardResult> rows = new HashMap<>();
      rows(history, needed).forEach(result -> rows.put(result.location(), result));
      before.forEach((recount, sums) -> changes.put(recount, sums.recounted(recount, rows)));
    } while (!finishRecount(shardsOfWindow, changes));
    changes.keySet().forEach(this::limitUnmerged);
  }

  private synchronized void followMove(ShardResult recount) {
    Optional<ShardQuarterHourSums> moved = heldSumsOf(recount).movedTo(recount);
    if (moved.isPresent()) {
      catalog.history(recount).periods().putMoved(moved.get());
      revision++;
      changed();
    }
  }

  synchronized RollupGaps gapsIn(ResultTopic topic, long oldestMs) {
    return new RollupGaps(this, topic, oldestMs);
  }

  /** How many quarters' sums it holds only because they are not saved yet. */
  synchronized long oldUnsavedQuarters() {
    return catalog.totalled().stream()
        .map(QueryResultHistory::periods)
        .flatMap(all -> all.unsaved().filter(each -> all.isOld(each.summary().startMs())))
        .filter(QuarterHourSums::hasSums)
        .count();
  }

  synchronized EvictedRowReader oldRows() {
    return cache.source();
  }

  private synchronized QueryResultHistory historyOf(ShardResult result) {
    return catalog.history(result);
  }

  private synchronized ShardQuarterHourSums heldSumsOf(ShardResult recount) {
    archive.requireQuarterOf(recount);
    return sumsOf(recount);
  }

  private synchronized ShardQuarterHourSums sumsOf(ShardResult recount) {
    return catalog.history(recount).periods().sums(recount);
  }

  /** False if results were added to the sums while the new ones were being worked out. */
  private synchronized boolean finishRecount(
      ShardResult[] all, Map<ShardResult, ShardQuarterHourSums> changes) {
    if (!changes.keySet().stream().allMatch(each -> changes.get(each).follows(sumsOf(each)))) {
      return false;
    }
    changes.values().forEach(this::put);
    changes.keySet().forEach(cache::put);
    if (!all[0].isCorrection()) {
      Stream.of(all).forEach(progress::addedRecount);
      if (all[0].summary().query().equals(job().mostFrequentQuery().name())) {
        recountRate.add(all[0].committedMs());
      }
    }
    revision += changes.size();
    recounts += changes.size();
    changed();
    return true;
  }

  /** The rows at some places in the log, in order. */
  synchronized List<ShardResult> rows(QueryResultHistory history, List<ResultLocation> wanted) {
    if (catalog.firstWindowMs(history.jobVersion()) < movedMs && !wanted.isEmpty()) {
      throw new UnanswerableException(
          UnanswerableException.Why.FORGOTTEN,
          "The job has since moved to this cluster, without its single windows. That far back, begin"
              + " and end a range on a quarter of an hour.");
    }
    Iterator<ShardResult> others =
        cache.get(wanted.stream().filter(each -> history.rows(each).isEmpty()).toList()).iterator();
    return wanted.stream().map(each -> history.rows(each).orElseGet(others::next)).toList();
  }

  /** When recounts will have made some windows exact, if they keep their present pace. */
  public synchronized Optional<Long> exactByMs(WindowCountsByCertainty counts, long nowMs) {
    return recountRate.doneByMs(counts.estimated() + counts.open(), nowMs);
  }

  /** Grows with each result and recount. */
  public synchronized long revision() {
    return revision;
  }

  /** The same, but it stays as it is while a window's shards come in, until the last. */
  public synchronized long revisionOfWholeWindows() {
    return revision - partResults;
  }

  /**
   * Grows with each recount or news of stragglers, after which any total that was worked out before
   * may be out of date.
   */
  public synchronized long recounts() {
    return recounts;
  }

  /**
   * The day's sums with their cursors. They are complete up to those cursors once the store is
   * {@link #summed}.
   */
  public synchronized DaySumsSnapshot snapshot() {
    List<ShardQuarterHourSums> all =
        catalog.all().stream().flatMap(history -> history.periods().all()).toList();
    return progress.snapshotOf(all);
  }

  /** Notes that every result up to a cursor has been added, and that later ones may have gaps. */
  public synchronized void resultsSettled(ResultsCursor upTo) {
    progress.resultsSettled(upTo);
  }

  /** The same for recounts. */
  public synchronized void recountsSettled(ResultsCursor upTo) {
    progress.recountsSettled(upTo);
  }

  /** Notes the id of the results topic, before any of its results is added. */
  public void follow(String topicId) {
    resultsTopicId = topicId;
  }

  /** The topic to which its cursors refer. */
  public String resultsTopicId() {
    return resultsTopicId;
  }

  /** Begins from a snapshot, before anything else is added. */
  public synchronized void restore(DaySumsSnapshot snapshot) {
    snapshot.sums().forEach(this::put);
    progress.restored(snapshot);
    revision += snapshot.sums().stream().mapToLong(sums -> sums.entries().size()).sum();
    changed();
  }

  /** Where to read from, to get every result of the windows that start at or after a time. */
  public synchronized long[] firstOffsets(long fromMs) {
    long[] offsets = new long[shards];
    Arrays.setAll(offsets, shard -> progress.summedTo().offset(shard) + 1);
    for (QueryResultHistory history : catalog.all()) {
      for (List<WindowIndexEntry> window : history.periods().windows(fromMs, Long.MAX_VALUE)) {
        for (ResultLocation at : window.stream().map(WindowIndexEntry::result).toList()) {
          offsets[at.shard()] = Math.min(offsets[at.shard()], at.firstOffset());
        }
      }
    }
    return offsets;
  }

  /** The start of the newest window that the sums have from every shard, or 0. */
  public synchronized long newestSummedMs() {
    return catalog.all().stream()
        .flatMap(
            history ->
                history.periods().windows(0, Long.MAX_VALUE).stream()
                    .filter(window -> window.size() == history.shards()))
        .mapToLong(window -> window.get(0).positionMs())
        .max()
        .orElse(0);
  }

  /** Does the work that {@link #add} put off. Call it when nobody is waiting. */
  public void tidy() {
    mergeAll(this::dueIn, () -> true);
    room.disk().reclaim(usedBytes());
  }

  private synchronized List<ShardQuarterHourSums> unmerged() {
    return catalog.all().stream()
        .flatMap(history -> history.periods().unmerged().stream())
        .toList();
  }

  /**
   * Whether it has put off merging some large, inexact windows. They would be dear to save, too.
   */
  public synchronized boolean awaitsRecounts() {
    return unmerged().stream().anyMatch(sums -> sums.hasUnmerged(dueIn(sums).negate()));
  }

  /** Whether only some shards have published some query's newest window. */
  public synchronized boolean isAmidWindow() {
    return catalog.all().stream().anyMatch(history -> history.periods().endsUnevenly());
  }

  private synchronized DaySums periodsOf(ShardQuarterHourSums sums) {
    return catalog.history(sums.key().query()).orElseThrow().periods();
  }

  private synchronized Predicate<Rollup> dueIn(ShardQuarterHourSums sums) {
    return periodsOf(sums).dueIn(sums);
  }

  /** It takes each shard's sums as they are by its turn, and holds no older ones meanwhile. */
  private void mergeAll(
      Function<ShardQuarterHourSums, Predicate<Rollup>> due, BooleanSupplier isWanted) {
    for (var key : unmerged().stream().map(ShardQuarterHourSums::key).toList()) {
      ShardQuarterHourSums sums = sumsOf(key);
      if (sums.hasUnmerged(due.apply(sums)) && isWanted.getAsBoolean()) {
        merge(sums, due.apply(sums));
      }
    }
  }

  private synchronized ShardQuarterHourSums sumsOf(ShardQuarterHourSums.Key key) {
    return catalog.history(key.query()).orElseThrow().periods().sums(key);
  }

  private void merge(ShardQuarterHourSums sums, Predicate<Rollup> isDue) {
    ShardQuarterHourSums merged = sums.merged(room, room.largestRollupBytes(), isDue);
    synchronized (this) {
      periodsOf(sums).swap(sums, merged);
      changed();
    }
  }

  private synchronized long usedBytes() {
    return bytes() + cache.bytes() + archive.bytes() + catalog.runs().bytes();
  }

  private void changed() {
    catalog.shrinkTo(room);
    totals.forgetSpans();
  }

  /**
   * Notes how far back the log has been read.
   *
   * @param after every result after this has been added
   * @param fromMs and so has every result of a window that starts at or after this; zero once
   *     nothing older is to come
   */
  public synchronized void loaded(ResultsCursor after, long fromMs) {
    progress.loaded(after, fromMs);
    if (fromMs == 0) {
      catalog.all().forEach(history -> history.forgetUnread(after));
    }
  }

  /** Whether the sums hold every result of the last day, from the log or from a snapshot. */
  public synchronized boolean summed() {
    return progress.isSummed();
  }

  /** Sets whether the log may hold older recounts that this store has not yet read. */
  public synchronized void expectRecounts(boolean expecting) {
    progress.expectRecounts(expecting);
  }

  /** Whether it can total any range of the last day. */
  public synchronized boolean ready() {
    return progress.isReady();
  }

  public synchronized boolean rebuilding() {
    return progress.isRebuilding();
  }

  public synchronized long bytes() {
    return catalog.bytes() + catalog.passingBytes();
  }

  /** The newest window that every shard has published. */
  public synchronized Optional<WindowResult> latest(Query query) {
    Optional<WindowResult> latest = catalog.lineage(query).latest();
    // A newer window could be in the part of the log that has not been read.
    progress.requireResultsFrom(latest.map(WindowResult::endMs).orElse(firstWindowMs));
    return latest;
  }

  /** Where that window ends. The sums still know this when its rows are gone. */
  public synchronized Optional<Long> latestEndMs(Query query) {
    QueryAcrossVersions lineage = catalog.lineage(query);
    return (lineage.hasAnEnd() || lineage.latest().isEmpty()) && summed()
        ? lineage.summedToMs()
        : latest(query).map(WindowResult::endMs);
  }

  /** The complete windows that start in a range, oldest first. */
  public synchronized List<WindowResult> windows(Query query, long fromMs, long toMs) {
    progress.requireResultsFrom(fromMs);
    List<WindowResult> windows = catalog.lineage(query).windows(fromMs, toMs);
    requireWithinHorizon(query, fromMs);
    return windows;
  }

  /** Whichever complete windows are held from some time on; for display, as some may be absent. */
  public synchronized List<WindowResult> held(Query query, long fromMs) {
    return catalog.lineage(query).held(fromMs);
  }

  /** From when it knows a query's single windows. */
  synchronized long horizonStartMs(Query query) {
    QueryAcrossVersions lineage = catalog.lineage(query);
    return lineage.latest().map(WindowResult::endMs).or(lineage::summedToMs).orElse(0L)
        - horizonMs();
  }

  synchronized void requireWithinHorizon(Query query, long fromMs) {
    long oldestMs = horizonStartMs(query);
    if (fromMs < oldestMs) {
      throw new UnanswerableException(
          UnanswerableException.Why.FORGOTTEN,
          "This gateway reaches back %d hours. Start after %s."
              .formatted(horizonMs() / 3_600_000, Instant.ofEpochMilli(oldestMs)));
    }
  }

  public synchronized long newestCommitMs() {
    return newestCommitMs;
  }

  /** How often it has forgotten everything, after which a cursor may mean something else. */
  public synchronized int clearings() {
    return clearings;
  }

  private void put(ShardQuarterHourSums sums) {
    QueryResultHistory history = catalog.history(sums.key().query()).orElseThrow();
    history.periods().put(sums);
    sums.entries()
        .forEach(
            e ->
                catalog
                    .shortWindows()
                    .note(history.rules(), e.positionMs(), e.stragglers().before()));
  }
}

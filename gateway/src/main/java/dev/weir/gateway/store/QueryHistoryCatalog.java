package dev.weir.gateway.store;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.TotalsRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The versions of a job, and a {@link QueryResultHistory} for each query of each. A {@link Query}
 * object belongs to one version, and so says which history is meant. Guarded by the {@link
 * ResultStore}.
 */
final class QueryHistoryCatalog {

  /**
   * A breakdown's bytes count this many times when choosing what to evict, since breakdowns are
   * large and seldom read.
   */
  private static final int BREAKDOWN_WEIGHT = 8;

  private record Version(Job job, long firstWindowMs) {}

  private final int shards;
  private final RollupArchive archive;
  private final MergedRuns runs = new MergedRuns();
  private final List<Version> versions = new ArrayList<>();
  private final Map<String, QueryResultHistory> byKey = new LinkedHashMap<>();
  private final IdentityHashMap<Query, String> keys = new IdentityHashMap<>();
  private final Map<String, QueryAcrossVersions> lineages = new HashMap<>();

  private final ShortWindows shortWindows = new ShortWindows();

  /** The number of the version that holds now. */
  private int current = 1;

  private volatile UnverifiedWindows unverified = UnverifiedWindows.NONE;

  QueryHistoryCatalog(Job job, int shards, long firstWindowMs, RollupArchive archive) {
    this.shards = shards;
    this.archive = archive;
    versions.add(new Version(job, firstWindowMs));
    open(1);
  }

  /**
   * Adds the next version. Its queries are copied, since an earlier version may be the same job.
   */
  void add(Job job, long firstWindowMs) {
    List<Query> own = job.queries().stream().map(q -> q.withMeasures(q.measures())).toList();
    versions.add(new Version(job.with(own, job.labelsPerStratum()), firstWindowMs));
    open(versions.size());
  }

  /** Forgets every result. */
  void clear() {
    shortWindows.clear();
    runs.clear();
    IntStream.rangeClosed(1, versions.size()).forEach(this::open);
  }

  private void open(int number) {
    Version version = versions.get(number - 1);
    if (number > 1) {
      job(number - 1)
          .asRun()
          .queries()
          .forEach(query -> history(query).endAt(version.firstWindowMs, version.job));
    }
    for (Query query : version.job.asRun().queries()) {
      long firstEndMs =
          number == 1
              ? ResultSchedule.of(version.job, query).firstEndMs(version.firstWindowMs)
              : ResultSchedule.firstEndAfterChangeMs(
                  job(number - 1),
                  version.job,
                  query,
                  version.firstWindowMs,
                  name -> byKey.get(TotalsRules.key(name, number - 1)).firstEndMs());
      var history =
          new QueryResultHistory(
              version.job,
              query,
              version.job.shardsOr(shards),
              number,
              version.firstWindowMs,
              firstEndMs,
              this);
      String key = TotalsRules.key(query.name(), number);
      int before = lastVersionWith(query.name(), number - 1);
      QueryAcrossVersions earlier =
          before == 0 ? null : lineages.get(TotalsRules.key(query.name(), before));
      byKey.put(key, history);
      keys.put(query, key);
      lineages.put(
          key,
          earlier != null && before == number - 1 && earlier.extend(history)
              ? earlier
              : new QueryAcrossVersions(history, earlier, this));
    }
  }

  /** The last version up to a number that has a query of this name, or 0. */
  int lastVersionWith(String name, int upTo) {
    int number = upTo;
    while (number > 0 && !byKey.containsKey(TotalsRules.key(name, number))) {
      number--;
    }
    return number;
  }

  /** Tells it that the log's clock has reached a time. */
  void advanceTo(long timeMs) {
    while (current < versions.size() && versions.get(current).firstWindowMs <= timeMs) {
      current++;
    }
    byKey.values().forEach(history -> history.advanceTo(timeMs));
  }

  UnverifiedWindows unverified() {
    return unverified;
  }

  void setUnverified(UnverifiedWindows all) {
    unverified = all;
  }

  ShortWindows shortWindows() {
    return shortWindows;
  }

  MergedRuns runs() {
    return runs;
  }

  RangeCover coverOf(TotalsRules rules, int shards, DaySums periods) {
    return new RangeCover(new RangeFacts(rules, shards, periods, shortWindows, archive), runs);
  }

  /** Each number of shards that the job has had, in ascending order. */
  List<Integer> shardCounts() {
    return versions.stream().map(each -> each.job.shardsOr(shards)).distinct().toList();
  }

  int versions() {
    return versions.size();
  }

  int current() {
    return current;
  }

  Job job(int number) {
    return versions.get(number - 1).job;
  }

  long firstWindowMs(int number) {
    return versions.get(number - 1).firstWindowMs;
  }

  /** A query object from no known version stands for the current query of that name. */
  String key(Query query) {
    String key = keys.get(query);
    return key != null ? key : TotalsRules.key(query.name(), current);
  }

  QueryResultHistory history(Query query) {
    return byKey.get(key(query));
  }

  QueryResultHistory history(ShardResult result) {
    return byKey.get(TotalsRules.key(result.query(), result.jobVersion()));
  }

  Optional<QueryResultHistory> history(String key) {
    return Optional.ofNullable(byKey.get(key));
  }

  QueryAcrossVersions lineage(Query query) {
    return lineages.get(key(query));
  }

  List<Query> otherVersionsDuring(Query query, long fromMs, long toMs) {
    int own = history(query).jobVersion();
    return lineage(query).versions().stream()
        .filter(each -> each.jobVersion() != own)
        .filter(each -> each.firstPositionMs() < toMs && fromMs < reachMs(each))
        .map(QueryResultHistory::query)
        .toList();
  }

  /** A composed window that is open at a change has panes of the version before its own. */
  private long reachMs(QueryResultHistory history) {
    int next = history.jobVersion() + 1;
    return next > versions.size()
        ? Long.MAX_VALUE
        : Math.max(history.endPositionMs(), firstWindowMs(next));
  }

  Collection<QueryResultHistory> all() {
    return byKey.values();
  }

  /** Those of which rollups are saved. */
  List<QueryResultHistory> totalled() {
    return all().stream().filter(history -> history.rules().hasRollups()).toList();
  }

  long bytes() {
    return all().stream().mapToLong(QueryResultHistory::bytes).sum();
  }

  /** A window that is not merged yet counts here too, even while it also counts as a result. */
  long passingBytes() {
    return all().stream().mapToLong(history -> history.periods().passingBytes()).sum();
  }

  boolean outgrows(StoreRoom room) {
    return bytes() + passingBytes() > room.dayBytes();
  }

  /** Evicts from the heaviest histories until all fit in a budget, or none can shrink further. */
  void shrinkTo(StoreRoom room) {
    shrinkWhile(() -> bytes() > room.dayBytes(), QueryResultHistory::shrink);
    shrinkWhile(
        () -> outgrows(room),
        history -> history.forgetOldestResult() || history.periods().forgetLastEven());
    shrinkWhile(
        () -> all().stream().mapToLong(QueryResultHistory::heapBytes).sum() > room.heapBytes(),
        QueryResultHistory::forgetOldestResult);
  }

  private void shrinkWhile(BooleanSupplier isTooLarge, Predicate<QueryResultHistory> shrink) {
    boolean shrunk = true;
    while (shrunk && isTooLarge.getAsBoolean()) {
      shrunk =
          all().stream()
              .sorted(Comparator.comparingLong(QueryHistoryCatalog::weight).reversed())
              .anyMatch(shrink);
    }
  }

  private static long weight(QueryResultHistory history) {
    return history.bytes() * (history.job().isBreakdown(history.query()) ? BREAKDOWN_WEIGHT : 1);
  }
}

package dev.weir.gateway.store;

import dev.weir.core.job.WindowArithmetic;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.TotalsMemory;
import dev.weir.gateway.totals.TotalsRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each quarter of an hour that has passed, and each day, and saves it whole again whenever a
 * late result, a recount or a correction has changed it. Any number of gateways may do so at once,
 * with no lock: see {@link SavedPeriod}. For one thread.
 */
public final class RollupWriter {

  private static final Logger LOG = LoggerFactory.getLogger(RollupWriter.class);

  /** A day is not added up again sooner than this, since recounts come in runs. */
  private static final long DAY_PAUSE_MS = 10 * 60_000;

  private record Quarter(String query, QuarterSummary summary, List<ShardQuarterHourSums> shards) {}

  private record Day(TotalsRules rules, long startMs) {}

  private record Attempt(long atMs, long progress) {}

  private final ResultStore store;
  private final RollupLog log;
  private final Map<Day, Attempt> attempts = new HashMap<>();

  public RollupWriter(ResultStore store, RollupLog log) {
    this.store = store;
    this.log = log;
  }

  /** Whether it has sums that are too old to be held, and so cannot wait until it is ready. */
  public boolean hasOldQuarters() {
    return !unsaved(false).isEmpty();
  }

  public void saveQuarters() {
    boolean isReady = store.ready();
    long resumeMs = isReady ? Math.max(0, store.newestCommitMs() - store.horizonMs()) : 0;
    List<Quarter> quarters = unsaved(isReady);
    for (int index = 0; index < quarters.size(); index++) {
      Quarter quarter = quarters.get(index);
      List<SavedPart> parts =
          quarter.shards.stream()
              .map(sums -> log.write(SavedPart.Tier.QUARTERS, sums.edition(), sums.toBytes()))
              .toList();
      boolean isLast = index == quarters.size() - 1;
      index(
          new SavedPeriod(
              quarter.query,
              quarter.summary.startMs(),
              parts,
              Optional.of(quarter.summary),
              isLast ? resumeMs : 0));
    }
  }

  private List<Quarter> unsaved(boolean withRecent) {
    List<Quarter> found = new ArrayList<>();
    synchronized (store) {
      for (QueryResultHistory history : totalled()) {
        DaySums periods = history.periods();
        periods
            .held()
            .forEach(
                (startMs, period) -> {
                  boolean isDue =
                      periods.isOld(startMs)
                          || (withRecent && periods.hasPassed(startMs + QuarterHourSums.LENGTH_MS));
                  if (isDue && periods.isUnsaved(period)) {
                    found.add(
                        new Quarter(history.rules().key(), period.summary(), period.shards()));
                  }
                });
      }
    }
    found.sort(Comparator.comparingLong(quarter -> quarter.summary.firstMs()));
    return found;
  }

  private List<QueryResultHistory> totalled() {
    return store.catalog().all().stream().filter(history -> history.rules().hasRollups()).toList();
  }

  private void index(SavedPeriod period) {
    log.index(period);
    store.archive().note(period);
  }

  /** Saves one day that is due, the newest first, and says whether there was one. */
  public boolean saveNextDay() {
    Map.Entry<Day, List<WholePeriod>> next = nextDay();
    if (next == null) {
      return false;
    }
    try {
      save(next.getKey(), next.getValue());
    } catch (UnanswerableException e) {
      LOG.warn(
          "There is no rollup of the day from {}: {}",
          Instant.ofEpochMilli(next.getKey().startMs),
          e.getMessage());
    }
    attempts.put(next.getKey(), new Attempt(store.newestCommitMs(), progressOf(next.getValue())));
    return true;
  }

  private static long progressOf(List<WholePeriod> quarters) {
    return quarters.stream().mapToLong(quarter -> quarter.id().progress()).sum();
  }

  /** It takes the lock for one day at a time, since there are hundreds. */
  private Map.Entry<Day, List<WholePeriod>> nextDay() {
    List<QueryResultHistory> histories;
    synchronized (store) {
      histories = totalled();
    }
    for (QueryResultHistory history : histories) {
      for (long dayMs = dayBefore(history, Long.MAX_VALUE);
          dayMs >= 0;
          dayMs = dayBefore(history, dayMs)) {
        Day day = new Day(history.rules(), dayMs);
        List<WholePeriod> quarters = quartersIfDue(history, day);
        if (!quarters.isEmpty()) {
          return Map.entry(day, quarters);
        }
      }
    }
    return null;
  }

  /** The start of the last day before a time that has a saved quarter, or -1. */
  private long dayBefore(QueryResultHistory history, long timeMs) {
    synchronized (store) {
      Long quarterMs = history.periods().saved().quarters().lowerKey(timeMs);
      return quarterMs == null ? -1 : WindowArithmetic.floor(quarterMs, SavedPeriod.DAY_MS);
    }
  }

  private List<WholePeriod> quartersIfDue(QueryResultHistory history, Day day) {
    synchronized (store) {
      DaySums periods = history.periods();
      long endMs = day.startMs + SavedPeriod.DAY_MS;
      List<QuarterSummary> summaries = periods.summaries(day.startMs, endMs);
      if (!periods.hasPassed(endMs) || periods.saved().day(day.startMs, summaries).isPresent()) {
        return List.of();
      }
      List<WholePeriod> quarters =
          summaries.stream().flatMap(each -> history.cover().wholeQuarter(each).stream()).toList();
      Attempt last = attempts.getOrDefault(day, new Attempt(Long.MIN_VALUE, 0));
      long pauseMs = last.progress == progressOf(quarters) ? SavedPeriod.DAY_MS : DAY_PAUSE_MS;
      return quarters.size() == summaries.size() && last.atMs <= store.newestCommitMs() - pauseMs
          ? quarters
          : List.of();
    }
  }

  /** Throws if it is too large to save. */
  private Map<Certainty, Rollup> sumOfShard(Day day, List<PeriodRollups> quarters, int shard) {
    PageSpace scratch = store.room().disk().forPagesOf(DiskCache.Lifetime.SECONDS);
    Map<Certainty, Rollup> sums = PeriodRollups.sumOfShard(day.rules, quarters, shard, scratch);
    if (sums.values().stream().mapToLong(Rollup::bytes).sum() > store.room().largestRollupBytes()) {
      throw TotalsMemory.tooLarge();
    }
    return sums;
  }

  /**
   * Tries one shard's sum whenever what it has read has doubled, so that a day of ids that never
   * come back is given up before it fills the disk.
   */
  private List<PeriodRollups> readUnlessTooLarge(Day day, List<WholePeriod> quarters) {
    List<PeriodRollups> rollups =
        new ArrayList<>(store.archive().readFirst(quarters, store.room().fullRunBytes()));
    while (rollups.size() < quarters.size()) {
      sumOfShard(day, rollups, 0);
      List<WholePeriod> rest = quarters.subList(rollups.size(), quarters.size());
      rollups.addAll(store.archive().readFirst(rest, PeriodRollups.bytesOf(rollups)));
    }
    return rollups;
  }

  private void save(Day day, List<WholePeriod> quarters) {
    List<PeriodRollups> rollups = readUnlessTooLarge(day, quarters);
    List<SavedPart> parts = new ArrayList<>();
    for (int shard = 0; shard < rollups.get(0).shards().size(); shard++) {
      Map<Certainty, Rollup> sums = sumOfShard(day, rollups, shard);
      // Only the sum over its shards is compared, so the first has it all.
      var edition =
          new ShardQuarterHourSums.Edition(
              shard == 0 ? Math.toIntExact(progressOf(quarters)) : 0, 0, true);
      parts.add(log.write(SavedPart.Tier.DAYS, edition, PeriodRollups.shardToBytes(sums)));
    }
    index(new SavedPeriod(day.rules.key(), day.startMs, parts, Optional.empty(), 0));
  }
}

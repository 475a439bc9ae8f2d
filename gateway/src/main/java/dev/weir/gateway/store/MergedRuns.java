package dev.weir.gateway.store;

import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.TotalsRules;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the exact sums of a long range's settled periods as one table, for all shards. Bots and
 * dashboards ask about ranges with only a few starts, such as midnight or the first of the month,
 * so a total is then one search where it would be a thousand. Exact sums are whole numbers, which
 * add up alike in any order, so a run changes no answer.
 *
 * <p>Thread safe. Runs are made in the background, once they have been asked for.
 */
final class MergedRuns {

  private static final Logger LOG = LoggerFactory.getLogger(MergedRuns.class);

  private static final int MOST_RUNS = 64;

  /** So many periods are merged at a time, if there is room. */
  private static final int PERIODS_PER_MERGE = 32;

  private record Key(TotalsRules rules, long startMs) {}

  /**
   * @param exact the one table of exact sums, unless it has no period
   * @param inexact each period's own rollups, by its start
   * @param isFull whether it has no room to grow, as happens when ids never come back
   */
  private record Run(
      Set<WholePeriod.Id> periods,
      List<Rollup> exact,
      SortedMap<Long, List<List<Rollup>>> inexact,
      boolean isFull) {
    static final Run NONE = new Run(Set.of(), List.of(), Collections.emptySortedMap(), false);

    List<List<Rollup>> stretches() {
      return Stream.concat(Stream.of(exact), inexact.values().stream().flatMap(List::stream))
          .toList();
    }

    Run asFull() {
      return new Run(periods, exact, inexact, true);
    }

    boolean isExact() {
      return inexact.values().stream().allMatch(List::isEmpty);
    }

    long bytes() {
      return stretches().stream().flatMap(List::stream).mapToLong(Rollup::bytes).sum();
    }
  }

  private final Map<Key, Run> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Key, List<WholePeriod>> wanted = new LinkedHashMap<>();

  /**
   * Removes from a list the periods that a run stands for, and gives that run's stretches.
   *
   * @param isGrowing whether the range reaches the present, and so is worth a run of its own
   */
  synchronized List<List<Rollup>> takeFrom(
      List<WholePeriod> periods, TotalsRules rules, boolean isGrowing) {
    List<WholePeriod> settled = periods.stream().filter(WholePeriod::isSettled).toList();
    if (settled.size() < 2) {
      return List.of();
    }
    Key key = new Key(rules, periods.get(0).id().startMs());
    Run run = usable(key, settled);
    if (isGrowing
        && !run.isFull
        && run.periods.size() < settled.size()
        && wanted.size() < MOST_RUNS) {
      wanted.put(key, settled);
    }
    periods.removeIf(period -> run.periods.contains(period.id()));
    return run.stretches();
  }

  /**
   * The longest that has none but these periods. A run that is all exact serves other starts too.
   * Any other would change the order in which bounds are added, and so their last digits.
   */
  private synchronized Run usable(Key key, List<WholePeriod> periods) {
    Set<WholePeriod.Id> ids = periods.stream().map(WholePeriod::id).collect(Collectors.toSet());
    return leastRecentFirst.entrySet().stream()
        .filter(each -> each.getKey().rules.equals(key.rules))
        .filter(each -> each.getKey().equals(key) || each.getValue().isExact())
        .filter(each -> ids.containsAll(each.getValue().periods))
        .max(Comparator.comparingInt(each -> each.getValue().periods.size()))
        .map(each -> leastRecentFirst.get(each.getKey()))
        .orElse(Run.NONE);
  }

  /** Makes or extends one of the runs that are wanted, and says whether there was one. */
  boolean mergeNext(RollupArchive archive, StoreRoom room) {
    Map.Entry<Key, List<WholePeriod>> next = takeWanted();
    if (next == null) {
      return false;
    }
    Run run = usable(next.getKey(), next.getValue());
    Set<WholePeriod.Id> merged = run.periods;
    List<WholePeriod> more =
        next.getValue().stream().filter(each -> !merged.contains(each.id())).toList();
    for (int from = 0; from < more.size() && !run.isFull; ) {
      List<WholePeriod> some = more.subList(from, Math.min(more.size(), from + PERIODS_PER_MERGE));
      List<PeriodRollups> read = archive.readFirst(some, room.fullRunBytes() - run.bytes());
      run = extended(next.getKey().rules, run, some.subList(0, read.size()), read, room);
      from += read.size();
    }
    LOG.debug(
        "Merged {} periods into the {} from {}",
        more.size(),
        merged.size(),
        Instant.ofEpochMilli(next.getKey().startMs));
    put(next.getKey(), run, room.mergedRunsBytes());
    archive.release(more.subList(0, run.periods.size() - merged.size()));
    return true;
  }

  private static Run extended(
      TotalsRules rules,
      Run run,
      List<WholePeriod> periods,
      List<PeriodRollups> rollups,
      StoreRoom room) {
    Set<WholePeriod.Id> ids = new HashSet<>(run.periods);
    SortedMap<Long, List<List<Rollup>>> inexact = new TreeMap<>(run.inexact);
    for (int index = 0; index < periods.size(); index++) {
      ids.add(periods.get(index).id());
      inexact.put(
          periods.get(index).id().startMs(),
          Stream.of(Certainty.ESTIMATED, Certainty.OPEN)
              .map(rollups.get(index)::of)
              .filter(its -> !its.isEmpty())
              .toList());
    }
    PageSpace scratch = room.disk().forPagesOf(DiskCache.Lifetime.SECONDS);
    PageSpace space = room.disk().forPagesOf(DiskCache.Lifetime.AN_HOUR);
    Rollup exact = PeriodRollups.exactSum(rules, run.exact, rollups, scratch).merged(space);
    Run longer = new Run(ids, List.of(exact), inexact, false);
    return longer.bytes() > room.fullRunBytes() ? longer.asFull() : longer;
  }

  /** The one that starts last, since the others may then build on it. */
  private synchronized Map.Entry<Key, List<WholePeriod>> takeWanted() {
    return wanted.keySet().stream()
        .max(Comparator.comparingLong(Key::startMs))
        .map(key -> Map.entry(key, wanted.remove(key)))
        .orElse(null);
  }

  /** The newest stays whatever its size, or it would be made again and again. */
  private synchronized void put(Key key, Run run, long mostBytes) {
    leastRecentFirst.put(key, run);
    long bytes = bytes();
    var oldest = leastRecentFirst.values().iterator();
    while (leastRecentFirst.size() > (bytes > mostBytes ? 1 : MOST_RUNS)) {
      bytes -= oldest.next().bytes();
      oldest.remove();
    }
  }

  synchronized long bytes() {
    return leastRecentFirst.values().stream().mapToLong(Run::bytes).sum();
  }

  synchronized void clear() {
    leastRecentFirst.clear();
    wanted.clear();
  }
}

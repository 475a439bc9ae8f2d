package dev.weir.gateway.store;

import dev.weir.gateway.table.PageSpace;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the exact sums of a long range's settled periods as one table, for all shards. Bots and
 * dashboards ask about ranges with only a few starts, such as midnight or the first of the month,
 * so a total is then one search where it would be a thousand. Exact sums are whole numbers, which
 * add up alike in any order, so a run changes no answer.
 *
 * <p>Thread safe. Runs are made in the background, once they have been asked for.
 */
final class MergedRuns {

  private static final int MOST_RUNS = 64;

  /** So many periods are read from Kafka and merged at a time. */
  private static final int PERIODS_PER_MERGE = 32;

  private record Key(TotalsRules rules, long startMs) {}

  /** The first stretch is the one table of exact sums. The others are the periods' own. */
  private record Run(Set<WholePeriod.Id> periods, List<List<Rollup>> stretches) {
    static final Run NONE = new Run(Set.of(), List.of(List.of()));

    long bytes() {
      return stretches.stream().flatMap(List::stream).mapToLong(Rollup::bytes).sum();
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
    if (isGrowing && run.periods.size() < settled.size() && wanted.size() < MOST_RUNS) {
      wanted.put(key, settled);
    }
    periods.removeIf(period -> run.periods.contains(period.id()));
    return run.stretches;
  }

  private synchronized Run usable(Key key, List<WholePeriod> periods) {
    Run run = leastRecentFirst.getOrDefault(key, Run.NONE);
    return periods.stream().map(WholePeriod::id).filter(run.periods::contains).count()
            == run.periods.size()
        ? run
        : Run.NONE;
  }

  /** Makes or extends one of the runs that are wanted, and says whether there was one. */
  boolean mergeNext(RollupArchive archive, PageSpace scratch, PageSpace space, long mostBytes) {
    Map.Entry<Key, List<WholePeriod>> next = takeWanted();
    if (next == null) {
      return false;
    }
    Run run = usable(next.getKey(), next.getValue());
    Set<WholePeriod.Id> merged = run.periods;
    List<WholePeriod> more =
        next.getValue().stream().filter(each -> !merged.contains(each.id())).toList();
    for (int from = 0; from < more.size(); from += PERIODS_PER_MERGE) {
      List<WholePeriod> some = more.subList(from, Math.min(more.size(), from + PERIODS_PER_MERGE));
      run = extended(next.getKey().rules, run, some, archive.read(some), scratch, space);
    }
    put(next.getKey(), run, mostBytes);
    return true;
  }

  private static Run extended(
      TotalsRules rules,
      Run run,
      List<WholePeriod> periods,
      List<PeriodRollups> rollups,
      PageSpace scratch,
      PageSpace space) {
    List<List<Rollup>> stretches = new ArrayList<>(run.stretches);
    stretches.set(
        0,
        List.of(
            PeriodRollups.exactSum(rules, run.stretches.get(0), rollups, scratch).merged(space)));
    for (PeriodRollups period : rollups) {
      Stream.of(Certainty.ESTIMATED, Certainty.OPEN)
          .map(period::of)
          .filter(its -> !its.isEmpty())
          .forEach(stretches::add);
    }
    Set<WholePeriod.Id> ids = new HashSet<>(run.periods);
    periods.forEach(period -> ids.add(period.id()));
    return new Run(ids, stretches);
  }

  private synchronized Map.Entry<Key, List<WholePeriod>> takeWanted() {
    return wanted.keySet().stream()
        .findFirst()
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

package dev.weir.gateway.store;

import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.TotalsRules;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the results that Kafka has, and that no rollup has. It needs only the index of rollups, so
 * it works where no gateway runs.
 *
 * @param beforeMs later results are not looked for
 */
public record UnsavedResults(ResultStore store, PastResults past, long beforeMs) {

  /** It reads a result or so for each gap. */
  public Optional<ShardResult> oldest() {
    List<QueryResultHistory> histories;
    synchronized (store) {
      histories = store.catalog().totalled();
    }
    return histories.stream()
        .flatMap(history -> oldestOf(history).stream())
        .min(Comparator.comparingLong(ShardResult::committedMs));
  }

  private Optional<ShardResult> oldestOf(QueryResultHistory history) {
    NavigableMap<Long, Long> startsByEnd = gapsOf(history);
    for (var gap = startsByEnd.firstEntry(); gap != null && gap.getValue() < beforeMs; ) {
      Optional<ShardResult> first = firstFrom(history, gap.getValue());
      long positionMs = first.map(ShardResult::positionMs).orElse(Long.MAX_VALUE);
      gap = startsByEnd.higherEntry(positionMs);
      if (gap != null && gap.getValue() <= positionMs) {
        return first;
      }
    }
    return Optional.empty();
  }

  private Optional<ShardResult> firstFrom(QueryResultHistory history, long positionMs) {
    String key = history.rules().key();
    return past.first(
            positionMs + history.schedule().slideMs(),
            each ->
                each.committedMs() >= beforeMs
                    || (each.query().equals(history.query().name())
                        && each.positionMs() >= positionMs)
                    || each.positionMs() - store.horizonMs() > history.endPositionMs())
        .filter(each -> each.committedMs() < beforeMs)
        .filter(each -> key.equals(TotalsRules.key(each.query(), each.jobVersion())));
  }

  private NavigableMap<Long, Long> gapsOf(QueryResultHistory history) {
    NavigableMap<Long, Long> startsByEnd = new TreeMap<>();
    synchronized (store) {
      long atMs = history.firstPositionMs();
      for (SavedPeriod saved : history.periods().saved().quarters().values()) {
        QuarterSummary quarter = saved.summary().orElseThrow();
        if (atMs < quarter.firstMs()) {
          startsByEnd.put(quarter.firstMs(), atMs);
        }
        atMs = quarter.lastMs() + history.schedule().slideMs();
      }
      if (atMs < history.endPositionMs()) {
        startsByEnd.put(history.endPositionMs(), atMs);
      }
    }
    return startsByEnd;
  }
}

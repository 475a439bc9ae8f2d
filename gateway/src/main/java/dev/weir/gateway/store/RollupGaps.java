package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultTopic;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The windows for which a topic may have something that a store's sums lack. They are worked out
 * from the sums alone, so it does not matter which gateway left a gap, or why. Immutable.
 */
final class RollupGaps implements PastResults.Windows {
  /** By the key of a query's version, the end of each range of positions by its start. */
  private final Map<String, NavigableMap<Long, Long>> byQuery = new HashMap<>();

  /** Nothing that the gaps lack was written to the log before this. */
  private long sinceMs = Long.MAX_VALUE;

  /**
   * The caller holds the store's lock.
   *
   * @param oldestMs the log has no result of an earlier window
   */
  RollupGaps(ResultStore store, ResultTopic topic, long oldestMs) {
    for (QueryResultHistory history : store.catalog().totalled()) {
      addLost(history, topic, oldestMs);
      switch (topic) {
        case RESULTS -> addMissing(history);
        case RECOUNTS -> addInexact(history);
        case CORRECTIONS ->
            history
                .facts()
                .shortIn(history.firstPositionMs(), history.periods().nowMs())
                .forEach(atMs -> add(history, atMs, atMs + 1));
      }
    }
    // Nothing is written about a window before it starts.
    sinceMs = Math.min(sinceMs, Math.max(firstMs(), store.archive().savedBeforeMs()));
  }

  /** Those that were saved once, but that Kafka has lost. */
  private void addLost(QueryResultHistory history, ResultTopic topic, long oldestMs) {
    for (QuarterSummary quarter : history.periods().summaries(oldestMs, Long.MAX_VALUE)) {
      if (history.periods().isLost(quarter.startMs())
          && (topic == ResultTopic.RESULTS || quarter.counts().recounted() > 0)) {
        add(history, quarter.firstMs(), quarter.lastMs() + history.schedule().slideMs());
        sinceMs = Math.min(sinceMs, quarter.firstMs());
      }
    }
  }

  /** It leaves out the last day, since a store that is ready has all results of that. */
  private void addMissing(QueryResultHistory history) {
    long slideMs = history.schedule().slideMs();
    long atMs = history.firstPositionMs();
    long toMs = Math.min(history.endPositionMs(), history.periods().dayAgoMs());
    for (QuarterSummary quarter : history.periods().summaries(atMs, toMs)) {
      if (quarter.hasNoHoles(slideMs)) {
        add(history, atMs, quarter.firstMs());
        atMs = quarter.lastMs() + slideMs;
      }
    }
    add(history, atMs, toMs);
  }

  private void addInexact(QueryResultHistory history) {
    for (QuarterSummary quarter : history.periods().summaries(0, Long.MAX_VALUE)) {
      if (!quarter.counts().areAllExact()) {
        add(history, quarter.firstMs(), quarter.lastMs() + 1);
      }
    }
  }

  private void add(QueryResultHistory history, long fromMs, long toMs) {
    if (fromMs < toMs) {
      var ranges = byQuery.computeIfAbsent(history.rules().key(), any -> new TreeMap<>());
      long startMs = has(history.rules().key(), fromMs) ? ranges.floorKey(fromMs) : fromMs;
      var overlapped = ranges.subMap(startMs, toMs);
      long endMs = overlapped.values().stream().reduce(toMs, Math::max);
      overlapped.clear();
      ranges.put(startMs, endMs);
    }
  }

  /** The position of the oldest window, or the largest long if there is none. */
  long firstMs() {
    return byQuery.values().stream().mapToLong(NavigableMap::firstKey).min().orElse(Long.MAX_VALUE);
  }

  /** The largest long if there is no gap. */
  long sinceMs() {
    return sinceMs;
  }

  @Override
  public boolean has(String query, long positionMs) {
    NavigableMap<Long, Long> ranges = byQuery.get(query);
    Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(positionMs);
    return range != null && positionMs < range.getValue();
  }
}

package dev.weir.engine;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Collects what a node's reader threads and mergers do at each close, for its {@link
 * WindowCloseReport}s. A window is named by its end, and other times are milliseconds after that.
 * Thread safe.
 */
public final class WindowCloseTimeRecorder {

  /** Only the latest windows are kept. */
  public static final int MOST_WINDOWS = 32;

  private static final long UNFINISHED = Long.MAX_VALUE;

  private record Partition(int number, int broker, long doneMs) {}

  private static final class Close {
    final Map<Integer, Partition> partitions = new HashMap<>();
    final Map<Integer, WindowCloseReport.Commit> commits = new TreeMap<>();
    Long savedMs;
    boolean reported;
  }

  private final NavigableMap<Long, Close> closes = new TreeMap<>();

  /** Notes that the node has not yet read a partition to the window's end. */
  public synchronized void reading(long windowEnd, int partition, int broker) {
    read(windowEnd, partition, broker, UNFINISHED);
  }

  public synchronized void read(long windowEnd, int partition, int broker, long doneMs) {
    change(windowEnd).partitions.put(partition, new Partition(partition, broker, doneMs));
  }

  /** Notes that another reader thread or node has taken over a partition that was not finished. */
  public synchronized void released(long windowEnd, int partition) {
    change(windowEnd).partitions.remove(partition);
  }

  public synchronized void saved(long windowEnd, long savedMs) {
    change(windowEnd).savedMs = savedMs;
  }

  public synchronized void committed(long windowEnd, WindowCloseReport.Commit commit) {
    change(windowEnd).commits.put(commit.shard(), commit);
  }

  private Close change(long windowEnd) {
    Close close = closes.computeIfAbsent(windowEnd, any -> new Close());
    close.reported = false;
    if (closes.size() > MOST_WINDOWS) {
      closes.pollFirstEntry();
    }
    return close;
  }

  /** The reports that have changed since they were last taken, of windows that ended by a time. */
  public synchronized List<WindowCloseReport> takeReports(String node, long endedByMs) {
    List<WindowCloseReport> reports = new ArrayList<>();
    closes
        .headMap(endedByMs, true)
        .forEach(
            (windowEnd, close) -> {
              if (!close.reported) {
                close.reported = true;
                reports.add(report(node, windowEnd, close));
              }
            });
    return reports;
  }

  private static WindowCloseReport report(String node, long windowEnd, Close close) {
    Map<Integer, List<Partition>> byBroker =
        close.partitions.values().stream()
            .collect(groupingBy(Partition::broker, TreeMap::new, toList()));
    return new WindowCloseReport(
        node,
        windowEnd,
        byBroker.values().stream().map(WindowCloseTimeRecorder::summarise).toList(),
        close.savedMs,
        List.copyOf(close.commits.values()));
  }

  private static WindowCloseReport.Read summarise(List<Partition> ofOneBroker) {
    Partition last = Collections.max(ofOneBroker, Comparator.comparingLong(Partition::doneMs));
    int unfinished = (int) ofOneBroker.stream().filter(p -> p.doneMs() == UNFINISHED).count();
    return new WindowCloseReport.Read(
        last.broker(),
        ofOneBroker.size(),
        unfinished,
        last.number(),
        unfinished > 0 ? null : last.doneMs());
  }
}

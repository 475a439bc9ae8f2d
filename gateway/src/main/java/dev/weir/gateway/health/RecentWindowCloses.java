package dev.weir.gateway.health;

import dev.weir.engine.WindowCloseReport;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the nodes have reported of the latest windows' closes. Thread safe. */
public final class RecentWindowCloses {

  /**
   * The most reads and commits that all stored reports may hold. Beyond this the oldest windows are
   * dropped.
   */
  private static final int MOST_ENTRIES = 100_000;

  /** A node that held partitions just before a window ended. */
  public record Reader(String node, List<Integer> partitions) {}

  /**
   * One window's close.
   *
   * @param unheard the readers that have not reported it, as a dead or frozen one will not
   */
  public record Close(long windowEnd, List<WindowCloseReport> reports, List<Reader> unheard) {}

  private record Held(List<Reader> readers, Map<String, WindowCloseReport> reports) {}

  private final NavigableMap<Long, Held> windows = new TreeMap<>();
  private int entries;

  /** It asks for the window's readers when the first report of that window comes. */
  synchronized void add(WindowCloseReport report, Supplier<List<Reader>> readers) {
    Held held = windows.get(report.windowEnd());
    if (held == null) {
      held = new Held(readers.get(), new TreeMap<>());
      windows.put(report.windowEnd(), held);
      entries += held.readers().size();
    }
    WindowCloseReport replaced = held.reports().put(report.node(), report);
    entries += entriesOf(report) - (replaced == null ? 0 : entriesOf(replaced));
    while (!windows.isEmpty()
        && (entries > MOST_ENTRIES
            || windows.lastKey() - windows.firstKey() > ClusterState.TIMELINE_MS)) {
      Held oldest = windows.pollFirstEntry().getValue();
      entries -= oldest.readers().size();
      entries -= oldest.reports().values().stream().mapToInt(RecentWindowCloses::entriesOf).sum();
    }
  }

  private static int entriesOf(WindowCloseReport report) {
    return 1 + report.reads().size() + report.commits().size();
  }

  /** The latest window that ended by a time, of those that any node has reported. */
  public synchronized Optional<Close> latestBy(long timeMs) {
    return Optional.ofNullable(windows.floorEntry(timeMs))
        .map(
            entry -> {
              Map<String, WindowCloseReport> reports = entry.getValue().reports();
              return new Close(
                  entry.getKey(),
                  List.copyOf(reports.values()),
                  entry.getValue().readers().stream()
                      .filter(reader -> !reports.containsKey(reader.node()))
                      .toList());
            });
  }
}

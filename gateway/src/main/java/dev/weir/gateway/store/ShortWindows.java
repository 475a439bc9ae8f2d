package dev.weir.gateway.store;

import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Stragglers;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * Knows which windows' results lack {@link Stragglers}. Only the next window says so, and that may
 * be of another version of the job, so all queries share one instance. Guarded by the {@link
 * ResultStore}.
 */
final class ShortWindows {

  /** For a window's start, how many stragglers were found before it. */
  private final NavigableMap<Long, Long> foundBefore = new TreeMap<>();

  /** Takes what the window that starts at a time says, and returns whether that was news. */
  boolean note(long startMs, long offsets) {
    boolean isNews = offsets > foundBefore.getOrDefault(startMs, 0L);
    if (isNews) {
      foundBefore.put(startMs, offsets);
    }
    return isNews;
  }

  boolean isEmpty() {
    return foundBefore.isEmpty();
  }

  void forgetBefore(long timeMs) {
    foundBefore.headMap(timeMs).clear();
  }

  /**
   * The positions of a query's windows in a range whose best rows lack stragglers. In event time
   * that is any window which was still taking events.
   *
   * @param entries gives a window's entries by its position
   */
  Set<Long> in(
      ResultSchedule schedule,
      long fromMs,
      long toMs,
      LongFunction<List<WindowIndexEntry>> entries) {
    Set<Long> positions = new TreeSet<>();
    long slideMs = schedule.slideMs();
    foundBefore
        .subMap(fromMs, false, toMs + schedule.latenessMs(), true)
        .forEach(
            (boundaryMs, found) -> {
              long firstMs = schedule.roundUp(boundaryMs - schedule.latenessMs()) - slideMs;
              for (long ms = Math.max(fromMs, firstMs);
                  ms < Math.min(toMs, boundaryMs);
                  ms += slideMs) {
                if (entries.apply(ms).stream().anyMatch(e -> e.stragglers().included() < found)) {
                  positions.add(ms);
                }
              }
            });
    return positions;
  }
}

package dev.weir.engine.read;

import dev.weir.core.job.Job;
import dev.weir.engine.WindowCloseTimeRecorder;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Times how long after a window's end a reader thread has read each of its partitions to that end.
 * Between closes a check costs one comparison. Only the reader thread may use it.
 */
final class WindowReadDelayMeter {

  /**
   * What it asks of its reader thread.
   *
   * @param windows for each partition that the reader thread holds, the start of the window it is
   *     reading
   * @param leaders the id of the broker that leads a partition
   * @param liveWindow the oldest window that the reader thread has not given up, at a time
   */
  record Source(
      Supplier<Map<Integer, Long>> windows,
      IntUnaryOperator leaders,
      LongUnaryOperator liveWindow) {}

  private final Job job;
  private final WindowCloseTimeRecorder times;
  private final Source readerThread;

  /** For each window's end, the partitions that have not reached it. */
  private final NavigableMap<Long, Set<Integer>> unfinished = new TreeMap<>();

  private long nextEndMs;

  WindowReadDelayMeter(Job job, long nowMs, WindowCloseTimeRecorder times, Source readerThread) {
    this.job = job;
    this.times = times;
    this.readerThread = readerThread;
    nextEndMs = job.windowOf(nowMs) + job.windowLengthMs();
  }

  void look(long nowMs) {
    if (nowMs < nextEndMs && unfinished.isEmpty()) {
      return;
    }
    Map<Integer, Long> windows = readerThread.windows().get();
    if (nowMs >= nextEndMs) {
      // After a pause, every window that ended during it was held up.
      long earliestMs =
          job.windowOf(nowMs) - (WindowCloseTimeRecorder.MOST_WINDOWS - 1) * job.windowLengthMs();
      for (nextEndMs = Math.max(nextEndMs, earliestMs);
          nextEndMs <= nowMs;
          nextEndMs += job.windowLengthMs()) {
        begin(nextEndMs, windows.keySet());
      }
      unfinished.headMap(earliestMs).clear();
    }
    // Cursors jump past a window that is given up, so its partitions stay unfinished.
    unfinished.headMap(readerThread.liveWindow().applyAsLong(nowMs), true).clear();
    unfinished.entrySet().removeIf(each -> finish(each.getKey(), each.getValue(), windows, nowMs));
  }

  private void begin(long endMs, Set<Integer> partitions) {
    if (!partitions.isEmpty()) {
      unfinished.put(endMs, new HashSet<>(partitions));
      partitions.forEach(
          each -> times.reading(endMs, each, readerThread.leaders().applyAsInt(each)));
    }
  }

  /** Takes out the partitions that are done, and says whether that was all of them. */
  private boolean finish(long endMs, Set<Integer> left, Map<Integer, Long> windows, long nowMs) {
    for (var partitions = left.iterator(); partitions.hasNext(); ) {
      int partition = partitions.next();
      if (!windows.containsKey(partition)) {
        times.released(endMs, partition);
        partitions.remove();
      } else if (windows.get(partition) >= endMs) {
        times.read(endMs, partition, readerThread.leaders().applyAsInt(partition), nowMs - endMs);
        partitions.remove();
      }
    }
    return left.isEmpty();
  }
}

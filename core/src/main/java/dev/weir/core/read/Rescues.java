package dev.weir.core.read;

import dev.weir.core.control.Ruling;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.sample.Budget;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.BiFunction;

/**
 * A reader's extra cursors, each of which finishes one window of a partition whose own reader is
 * dead, cut off or slow. They are read ahead of the next window, which has seconds to catch up, and
 * at whatever keep probability gets them done in time.
 *
 * <p>That probability follows the speed that the rescue has had so far, by the clock. So it allows
 * for a CPU quota, cold code, a slow broker and the reader's own unfinished work alike.
 */
public final class Rescues {

  /** The speed that costs predict counts for as much as this long a measurement. */
  private static final double PRIOR_MS = 100;

  /** An event's cost on a node that has yet to read any. */
  private static final double UNKNOWN_NS = 2000;

  /** The least CPU time for each range that is read, so that most of it goes on events. */
  private static final double RANGE_CPU_MS = 4;

  private static final int FEWEST_RANGES = 2;
  private static final int MOST_RANGES = 16;

  /** Decoding everything gains little over a sample that meets the target, so it must be safe. */
  private static final double EXACT_MARGIN = 2;

  private static final long BUDGET_LASTS_MS = 40;

  /** A cursor that has got nothing for this long waits for a broker, and holds nothing back. */
  private static final long STUCK_MS = 300;

  private final RescueSchedule times;
  private final BiFunction<Integer, Checkpoint, Cursor> newCursor;
  private final Map<Integer, Cursor> cursors = new TreeMap<>();
  private final Map<Cursor, Double> strides = new WeakHashMap<>();

  private long windowMs = -1;
  private long settledBeforeMs;
  private double cores;
  private long saveMs;
  private long progressMs;
  private long firstReadMs;
  private long opened;
  private Budget budget;
  private long budgetedMs;

  Rescues(RescueSchedule times, BiFunction<Integer, Checkpoint, Cursor> newCursor) {
    this.times = times;
    this.newCursor = newCursor;
  }

  /**
   * Takes on partitions to rescue. Those that it has already carry on where they are.
   *
   * @param tasks where to start in each; all are in one window
   * @param unfinished the partitions that any node is to rescue. It drops the others.
   * @param coresGiven the CPU that this reader may use for them
   * @param usualSaveMs how long its partials have taken to be saved at recent closes
   */
  public void take(
      Map<Integer, Checkpoint> tasks,
      Set<Integer> unfinished,
      double coresGiven,
      long usualSaveMs,
      long nowMs) {
    cores = coresGiven;
    saveMs = Math.min(2 * times.roundMs(), usualSaveMs);
    cursors.keySet().retainAll(unfinished);
    tasks.forEach(
        (partition, from) -> {
          if (from.windowMs() != windowMs) {
            windowMs = from.windowMs();
            cursors.clear();
          }
          if (!cursors.containsKey(partition)) {
            add(partition, from, nowMs);
          }
        });
    expire(nowMs, settledBeforeMs);
  }

  private void add(int partition, Checkpoint from, long nowMs) {
    if (!isUnderWay()) {
      firstReadMs = opened = 0;
    }
    Cursor cursor = newCursor.apply(partition, from);
    cursor.stopAt(cursor.windowEndMs());
    cursors.put(partition, cursor);
    progressMs = nowMs;
    budget = null;
  }

  /** The cursors that have yet to finish. */
  List<Cursor> unfinished() {
    return cursors.isEmpty()
        ? List.of()
        : cursors.values().stream().filter(c -> !c.isDone()).toList();
  }

  public boolean isUnderWay() {
    return !unfinished().isEmpty();
  }

  /**
   * The cursors to read for now. A reader first finishes its own part of the window, as its
   * controller has planned, unless that takes too long. One whose round trips are slow, as under a
   * small CPU quota, has no time for that.
   */
  List<Cursor> toRead(Collection<Cursor> own, long nowMs) {
    if (isUnderWay()
        && nowMs < times.ownFirstUntilMs(windowMs) - 2 * saveMs
        && own.stream().anyMatch(c -> c.windowMs() == windowMs && c.backlog() > 0)) {
      progressMs = nowMs;
      return List.of();
    }
    return unfinished();
  }

  boolean owns(Cursor cursor) {
    return cursors.get(cursor.partition()) == cursor;
  }

  /** Whether one of the reader's own cursors should wait for the rescue. */
  boolean holdsBack(Cursor own, long nowMs) {
    return own.windowMs() > windowMs && nowMs - progressMs < STUCK_MS && isUnderWay();
  }

  /** Drops the cursors once their window is published or past its cutoff. */
  void expire(long nowMs, long newSettledBeforeMs) {
    settledBeforeMs = newSettledBeforeMs;
    if (windowMs < settledBeforeMs || nowMs >= times.schedule().cutoffMs(windowMs)) {
      cursors.clear();
    }
  }

  /** Notes that the cursors have scanned so many more events. */
  void scanned(long events, long nowMs) {
    opened += events;
    progressMs = nowMs;
  }

  /** What a cursor's next offsets may cost. */
  Budget budget(Cursor cursor, Ruling ruling, long nowMs) {
    if (cursor.heardMs() == 0 || cursor.isDone()) {
      // This decides only whether the log is first asked for events, or for the window's end.
      return ruling.budget().inRangesEvery(Integer.MAX_VALUE);
    }
    if (budget == null || nowMs - budgetedMs >= BUDGET_LASTS_MS) {
      firstReadMs = firstReadMs == 0 ? nowMs : firstReadMs;
      budgetedMs = nowMs;
      budget = choose(ruling, nowMs);
    }
    return budget.inRangesEvery(strides.computeIfAbsent(cursor, c -> stride(c, nowMs)));
  }

  /**
   * A range costs a round trip and some whole batches however short it is. So their number is fixed
   * at the start, and only their length follows the speed.
   */
  private double stride(Cursor cursor, long nowMs) {
    double affordable = cores * (double) leftMs(nowMs) / RANGE_CPU_MS / unfinished().size();
    return cursor.leftOfWindow() / Math.max(FEWEST_RANGES, Math.min(MOST_RANGES, affordable));
  }

  /** Closing a cursor takes about as many round trips as saving its partial. */
  private long leftMs(long nowMs) {
    return Math.max(times.roundMs() / 2, times.dueMs(windowMs) - 2 * saveMs - nowMs);
  }

  private Budget choose(Ruling ruling, long nowMs) {
    List<Cursor> unfinished = unfinished();
    double usualLeft =
        unfinished.stream()
            .filter(c -> c.heardMs() > 0)
            .mapToDouble(Cursor::leftOfWindow)
            .average()
            .orElse(0);
    double left = 1 + usualLeft * unfinished.size();
    double priorEvents = PRIOR_MS * 1e6 * cores / known(ruling.sampledNs());
    double affordable = (priorEvents + opened) * leftMs(nowMs) / (PRIOR_MS + (nowMs - firstReadMs));
    if (affordable * known(ruling.sampledNs()) >= EXACT_MARGIN * left * known(ruling.exactNs())) {
      return Budget.EXACT;
    }
    return new Budget(Math.min(1, affordable / left), Math.min(1, ruling.budget().effort()));
  }

  private static double known(double costNs) {
    return costNs > 0 ? costNs : UNKNOWN_NS;
  }
}

package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import java.util.List;

/**
 * The keep probability below which a cursor makes its window's first skip. That skip costs every
 * group its exact counts, while lag costs nothing until the close. With a long tail, skipping a
 * thousandth of a window takes half of all spend off its target.
 */
final class FirstSkipLimit {

  /** Above this keep probability, fetching a range in pieces costs what skipping it saves. */
  static final double WORTH_SKIPPING = 0.9;

  /** Below this keep probability, a cursor that is behind skips without waiting for more lag. */
  static final double SURELY_SHORT = 0.55;

  /**
   * With a long tail, it is better to read some offsets in full and the rest at this keep
   * probability than all at a higher one. If an event of a range that skips costs k times as much,
   * then making up a given shortage at p adds a variance in proportion to (1 − p) / (p (1 − kp)).
   * This is where that is least.
   */
  static final double BEST_WITH_A_LONG_TAIL =
      1 - Math.sqrt(1 - 1 / ThroughputEstimator.COST_IN_A_RANGE);

  /** A lag of this share of the time left in a window may still be made good by its close. */
  private static final double RECOVERABLE_LAG = 0.2;

  /** That lag is never taken to be more than this share of the deadline. */
  private static final double MOST_RECOVERABLE_LAG = 0.45;

  /**
   * With a long tail and a whole window to go, a reader skips only if it could not finish at this
   * many times the best speed that it has lately had. The factor falls to 1 at the close.
   */
  private static final double HOPED_SPEEDUP = 2;

  private final DeadlineSchedule schedule;
  private final ThroughputEstimator throughput;

  FirstSkipLimit(DeadlineSchedule schedule, ThroughputEstimator throughput) {
    this.schedule = schedule;
    this.throughput = throughput;
  }

  /**
   * With few groups, a cursor with little lag skips only if it is far too slow, and the limit rises
   * as its lag nears the most that it could still make good.
   */
  double limitByLag(double lagMs, double leftMs) {
    double recoverableMs =
        Math.min(
            schedule.readerLagMs() / 2.0 + RECOVERABLE_LAG * leftMs,
            MOST_RECOVERABLE_LAG * (double) schedule.deadlineMs());
    double evidence = Math.min(1, lagMs / recoverableMs);
    return SURELY_SHORT + (WORTH_SKIPPING - SURELY_SHORT) * evidence * evidence;
  }

  /**
   * A reader is slowest just after its start and in a burst's first seconds, while it compiles code
   * and grows its tables. So with a long tail it goes on for as long as a higher speed could save
   * the window. See {@code journal/experiments/reading/reading-it-all.md}.
   */
  double limitByHope(double leftMs) {
    return WORTH_SKIPPING / hopedSpeedup(leftMs);
  }

  /**
   * Whether a cursor of a long tail may yet read its window whole: by getting faster, or because
   * the surge that it has met ends soon.
   *
   * @param readable the share of what is left that it can read in time, at its present speed
   */
  boolean mayReadAll(double readable, double lagMs, double leftMs) {
    double openMs = leftMs - (double) schedule.deadlineMs();
    return readable * hopedSpeedup(leftMs) >= 1 || lagMs < RECOVERABLE_LAG / 2 * openMs;
  }

  /**
   * Whether a first skip in a long window would save more time than its slower close then costs. It
   * saves nothing if the window can be read whole by the time that it is due. If mergers wait for
   * as long as it takes, it saves at most the time that the rest takes to read.
   *
   * <p>Both are judged by the reader's steady speed and the cursor's lag alone. A forecast from a
   * cursor's last turns takes a moment's theft of its CPU, or one slow fetch, for a lasting
   * shortage. See {@code journal/decisions/the-slowest-reader.md}.
   *
   * @param all the cursors that share the reader's time
   * @param hasRoom whether the other readers will skip nothing. This skip would then be all that
   *     spoils the window, so it must save a whole deadline.
   */
  boolean savesTime(
      PartitionCursor cursor,
      List<PartitionCursor> all,
      long doneByMs,
      boolean mergersWait,
      boolean hasRoom,
      long nowMs) {
    double left = 0;
    for (PartitionCursor each : all) {
      left += each.windowMs() <= cursor.windowMs() ? each.leftOfWindow() + each.queuedBehind : 0;
    }
    double takesMs = left / (throughput.lastingSpeedAt(1) * throughput.speedIfExact());
    // A task lags from its start. That says nothing of its link, but is all there is to go by.
    if (cursor.isOwn() || !mergersWait) {
      double waiting = Math.min((double) cursor.backlog(), cursor.leftOfWindow());
      double lagMs = 1e3 * waiting / (1 + cursor.eventsPerSecond());
      takesMs = Math.max(takesMs, (double) Math.max(0, cursor.windowEndMs() - nowMs) + lagMs);
    }
    long worthMs = hasRoom ? schedule.deadlineMs() : slowerCloseMs();
    return takesMs > (double) Math.max(doneByMs - nowMs, mergersWait ? worthMs : 0);
  }

  /** About how much longer a long window takes to close if any of it was skipped. */
  private long slowerCloseMs() {
    return schedule.deadlineMs() * 3 / 10;
  }

  /** How many times its present speed it may hope to have, over the time that is left. */
  private double hopedSpeedup(double leftMs) {
    double openMs = Math.max(0, leftMs - (double) schedule.readerLagMs());
    double hope =
        throughput.mayBeLongTailed()
            ? HOPED_SPEEDUP * Math.max(throughput.slowdown(), throughput.hopedWarmUp())
            : 1;
    return 1 + (hope - 1) * openMs / (double) schedule.windowLengthMs();
  }
}

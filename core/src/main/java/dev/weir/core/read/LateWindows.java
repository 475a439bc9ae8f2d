package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Decides when a reader works on the windows that can no longer be on time, and how fast. */
final class LateWindows {

  /** Late windows get a short round this often, even when no time is spare. */
  private static final long LATE_TRICKLE_MS = 400;

  /** The same for those that are hurried. A window takes several rounds, however little is read. */
  private static final long HURRIED_TRICKLE_MS = 150;

  /**
   * Late windows that are more than so many windows old are hurried. Otherwise a busy reader would
   * take about as long to work off an outage as the outage lasted.
   */
  private static final int VERY_OLD_WINDOWS = 3;

  /** Work that takes no more than this share of a window costs the live one little. */
  private static final double LITTLE_WORK = 0.05;

  /** The live window counts on only this share of the time until it is due. */
  private static final double SURE_SHARE = 0.9;

  final CursorGroup late;

  private final DeadlineSchedule schedule;
  private long lateWindowMs;
  private long lateSinceMs;
  private long lateDueMs;

  /** The time that the live window can spare, if the late one goes first and needs more. */
  private double spareMs = Double.POSITIVE_INFINITY;

  /** {@code newGroup} makes a cursor group, given when each of its windows is due. */
  LateWindows(DeadlineSchedule schedule, Function<LongUnaryOperator, CursorGroup> newGroup) {
    this.schedule = schedule;
    late = newGroup.apply(windowMs -> lateDueMs);
  }

  /**
   * Whether the window that has just missed its deadline should be finished first. Mergers are
   * waiting for it, and the live window loses nothing by that if both fit in the time it has. If
   * they do not, the late one is sampled to fit. It would get as much CPU in a trickle, but only
   * over most of a window. That is left for when the next close is near.
   *
   * @param speed in offsets a millisecond
   */
  boolean goesFirst(CursorGroup live, double speed, long nowMs) {
    spareMs = Double.POSITIVE_INFINITY;
    long liveMs = schedule.liveWindow(nowMs);
    List<PartitionCursor> behind = late.cursors().stream().filter(c -> !c.isDone()).toList();
    if (behind.isEmpty() || behind.stream().anyMatch(c -> c.windowEndMs() != liveMs)) {
      return false;
    }
    double workMs = behind.stream().mapToDouble(PartitionCursor::leftOfWindow).sum() / speed;
    double liveWorkMs = leftOfLiveWindow(live, behind, liveMs) / speed;
    double leftMs = (double) (schedule.endMs(liveMs) + schedule.readerLagMs() - nowMs);
    double lengthMs = (double) schedule.windowLengthMs();
    if (workMs + liveWorkMs <= SURE_SHARE * leftMs
        || (nowMs < schedule.endMs(liveMs) && workMs <= LITTLE_WORK * lengthMs)) {
      return true;
    }
    boolean isEarly = nowMs < liveMs + schedule.windowLengthMs() / 2;
    spareMs = isEarly ? SURE_SHARE * leftMs - liveWorkMs : spareMs;
    return isEarly;
  }

  /**
   * A live cursor that is kept waiting hears nothing of its partition's growth, and a new one has
   * never heard any. So it goes by what the late cursor of the same partition hears.
   */
  private double leftOfLiveWindow(CursorGroup live, List<PartitionCursor> behind, long liveMs) {
    Map<Integer, Double> perMs = new HashMap<>();
    behind.forEach(c -> perMs.merge(c.partition(), c.eventsPerSecond() / 1e3, Math::max));
    double left = 0;
    for (PartitionCursor cursor : live.cursors()) {
      boolean isAtIt = cursor.isOwn() && cursor.windowMs() == liveMs;
      long unreadMs = isAtIt ? schedule.endMs(liveMs) - Math.max(liveMs, cursor.readToMs()) : 0;
      double byRate = perMs.getOrDefault(cursor.partition(), 0.0) * (double) unreadMs;
      left += Math.max(cursor.leftOf(liveMs), byRate);
    }
    return left;
  }

  /**
   * Chooses the late cursors to fetch for.
   *
   * @param isSpare whether the live cursors are keeping up, or the late window {@link #goesFirst}
   */
  void choose(boolean isSpare, long nowMs) {
    double roundMs = (double) schedule.roundMs();
    long trickleMs = isHurried(lateWindowMs, nowMs) ? HURRIED_TRICKLE_MS : LATE_TRICKLE_MS;
    boolean isLatesTurn = isSpare || nowMs - late.deliveredMs() > trickleMs;
    // Windows that a trailing partition has passed over are not worth trailing again for.
    long owedBeforeMs = isSpare ? Long.MAX_VALUE : schedule.liveWindow(nowMs);
    late.choose(
        c -> isLatesTurn && c.windowMs() < owedBeforeMs, roundMs / (isSpare ? 2 : 4), nowMs);
    allowForLateWindow(nowMs);
  }

  /**
   * Sets when the oldest late window is due. It gets four fifths of a window's length, or three
   * tenths if it is very old. If it goes first it gets what is spare, and at least a tenth. That
   * time starts again if no batch has come for a while.
   */
  private void allowForLateWindow(long nowMs) {
    long oldestMs =
        late.ready().stream().mapToLong(PartitionCursor::windowMs).min().orElse(lateWindowMs);
    if (oldestMs != lateWindowMs || nowMs - late.deliveredMs() > 4 * LATE_TRICKLE_MS) {
      lateWindowMs = oldestMs;
      lateSinceMs = nowMs;
    }
    long lengthMs = schedule.windowLengthMs();
    long latestMs = lateSinceMs + lengthMs * (isHurried(oldestMs, lateSinceMs) ? 3 : 8) / 10;
    long soonestMs = lateSinceMs + lengthMs / 10;
    lateDueMs =
        (long) Math.min((double) latestMs, Math.max((double) soonestMs, (double) nowMs + spareMs));
  }

  private boolean isHurried(long windowMs, long nowMs) {
    return nowMs - windowMs > VERY_OLD_WINDOWS * schedule.windowLengthMs();
  }

  /**
   * Makes a cursor a late one. During a long outage an existing late cursor is extended instead, so
   * that their number stays bounded.
   */
  void leaveForLater(PartitionCursor behind, long untilMs) {
    for (PartitionCursor earlier : late.ownCursors()) {
      if (earlier.partition() == behind.partition()
          && earlier.stopsAtMs() == behind.windowMs()
          && behind.isAtStart()) {
        earlier.stopAt(untilMs);
        return;
      }
    }
    behind.stopAt(untilMs);
    late.add(behind);
  }
}

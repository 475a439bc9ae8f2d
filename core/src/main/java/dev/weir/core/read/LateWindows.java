package dev.weir.core.read;

import dev.weir.core.job.DeadlineSchedule;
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

  final CursorGroup late;

  private final DeadlineSchedule schedule;
  private long lateWindowMs;
  private long lateDueMs;

  /** {@code newGroup} makes a cursor group, given when each of its windows is due. */
  LateWindows(DeadlineSchedule schedule, Function<LongUnaryOperator, CursorGroup> newGroup) {
    this.schedule = schedule;
    late = newGroup.apply(windowMs -> lateDueMs);
  }

  /**
   * Chooses the late cursors to fetch for.
   *
   * @param isSpare whether the live cursors are keeping up
   * @param helpedMs the window in which the reader is helping another, or {@link Long#MAX_VALUE}
   */
  void choose(boolean isSpare, long helpedMs, long nowMs) {
    double roundMs = (double) schedule.roundMs();
    long trickleMs = isHurried(lateWindowMs, nowMs) ? HURRIED_TRICKLE_MS : LATE_TRICKLE_MS;
    boolean isLatesTurn =
        (helpedMs == Long.MAX_VALUE || nowMs < schedule.endMs(helpedMs))
            && (isSpare || nowMs - late.deliveredMs() > trickleMs);
    // Windows that a trailing partition has passed over are not worth trailing again for.
    long owedBeforeMs = isSpare ? Long.MAX_VALUE : schedule.liveWindow(nowMs);
    late.choose(
        c -> isLatesTurn && c.windowMs() < owedBeforeMs, roundMs / (isSpare ? 2 : 4), nowMs);
    allowForLateWindow(nowMs);
  }

  /**
   * Sets when the oldest late window is due. It gets four fifths of a window's length, or three
   * tenths if it is very old. That time starts again if no batch has come for a while.
   */
  private void allowForLateWindow(long nowMs) {
    long oldestMs =
        late.ready().stream().mapToLong(PartitionCursor::windowMs).min().orElse(lateWindowMs);
    if (oldestMs != lateWindowMs || nowMs - late.deliveredMs() > 4 * LATE_TRICKLE_MS) {
      lateWindowMs = oldestMs;
      long lengthMs = schedule.windowLengthMs();
      lateDueMs = nowMs + lengthMs * (isHurried(oldestMs, nowMs) ? 3 : 8) / 10;
    }
  }

  private boolean isHurried(long windowMs, long nowMs) {
    return nowMs - windowMs > VERY_OLD_WINDOWS * schedule.windowLengthMs();
  }

  /**
   * Makes a cursor a late one. During a long outage an existing late cursor is extended instead, so
   * that their number stays bounded.
   */
  void leaveForLater(PartitionCursor behind, long untilMs) {
    for (PartitionCursor earlier : late.cursors()) {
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

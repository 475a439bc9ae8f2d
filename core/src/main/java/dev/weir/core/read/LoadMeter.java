package dev.weir.core.read;

import dev.weir.core.control.Controller;
import dev.weir.core.job.Schedule;
import java.util.Collection;
import java.util.List;

/**
 * Adds up a reader's cursors into the arrival rate and the backlogs that its controller is told.
 */
final class LoadMeter {

  /** A cursor that has heard nothing for this long has a broker in trouble, not work to do. */
  static final long SILENT_MS = 500;

  /** After this long, its last figures are left out altogether. */
  private static final long STALE_MS = 3000;

  private final Schedule schedule;
  private long leastBehindMs;

  LoadMeter(Schedule schedule) {
    this.schedule = schedule;
  }

  Controller.Live live(Collection<Cursor> cursors, long nowMs) {
    List<Cursor> heard =
        cursors.stream().filter(c -> nowMs - c.heardMs() < STALE_MS && !c.isParked(nowMs)).toList();
    double rate = 0;
    long backlog = 0;
    long closeMs = schedule.endMs(schedule.windowOf(nowMs));
    for (Cursor cursor : heard) {
      rate += cursor.eventsPerSecond();
      long unseenMs = Math.max(0, Math.min(SILENT_MS, nowMs - cursor.heardMs()));
      backlog += cursor.backlog() + (long) (cursor.eventsPerSecond() * unseenMs / 1e3);
      closeMs = cursor.backlog() > 0 ? Math.min(closeMs, cursor.windowEndMs()) : closeMs;
    }
    double closing = 0;
    for (Cursor cursor : heard) {
      closing += cursor.windowEndMs() <= closeMs ? cursor.leftOfWindow() : 0;
    }
    return new Controller.Live(
        rate, backlog, closeMs, closing, heard.stream().map(Cursor::usualEventsPerSecond).toList());
  }

  /** Starts afresh when no late cursor is being read, since that wait is not for want of CPU. */
  Controller.Late late(Collection<Cursor> cursors, long nowMs) {
    long backlog = 0;
    long behindMs = 0;
    for (Cursor cursor : cursors) {
      backlog += cursor.backlog();
      if (nowMs - cursor.heardMs() < STALE_MS) {
        behindMs = Math.max(behindMs, nowMs - Math.max(cursor.windowMs(), cursor.readToMs()));
      }
    }
    leastBehindMs = leastBehindMs == 0 ? behindMs : Math.min(leastBehindMs, behindMs);
    return new Controller.Late(backlog, behindMs - leastBehindMs);
  }
}

package dev.weir.core.merge;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.HelpSchedule;

/**
 * Moves the cutoff of a shard with many groups by how long its closes have taken. There a window
 * that is read whole is worth far more than one that is not, and is also quicker to close. So a
 * shard with quick closes waits a little longer. Any other could hardly be on time with input
 * missing, so it waits as for a late window, unless that was in vain for the last. See {@code
 * journal/decisions/the-slowest-reader.md}. So does a new replica, which has timed no close, and
 * one whose window is being rescued, since its node may have just taken over the dead nodes'
 * shards.
 *
 * <p>A shard with few groups and quick closes waits that little longer only for helpers, whose
 * partials come late and may be slow to save.
 */
final class CloseTimes {

  /** A close with input missing or skipped takes about so many times as long as a whole one. */
  private static final int SLOWER_IF_MISSING = 2;

  private final DeadlineSchedule schedule;

  // From when each of the last two windows was due until it was committed; 0 until known.
  private long lastMs;
  private long earlierMs;

  /** What the last close would have taken with some input skipped; 0 until known. */
  private long ifSkippedMs;

  private boolean hasManyGroups;
  private boolean wasWhole = true;

  CloseTimes(DeadlineSchedule schedule) {
    this.schedule = schedule;
  }

  void took(long closeMs, boolean hadManyGroups, boolean hadSkipped) {
    ifSkippedMs = hadSkipped ? closeMs : SLOWER_IF_MISSING * closeMs;
    earlierMs = hadManyGroups == hasManyGroups ? lastMs : 0;
    hasManyGroups = hadManyGroups;
    lastMs = Math.max(1, closeMs);
  }

  /** Tells it whether the live window has many groups, which counts until it has timed a close. */
  void expect(boolean manyGroups) {
    hasManyGroups = lastMs == 0 ? manyGroups : hasManyGroups;
  }

  /** Tells it whether the last window that was committed had been read to its end. */
  void wasWhole(boolean isWhole) {
    wasWhole = isWhole;
  }

  /** A window with few groups was late, so nothing is known, and the usual cutoff holds. */
  void forget() {
    lastMs = earlierMs = ifSkippedMs = 0;
    hasManyGroups = false;
  }

  /**
   * How long after the usual cutoff the shard stops waiting.
   *
   * @param isOldest whether all earlier windows are published, so that no outage is under way
   */
  long graceMs(boolean isOldest, boolean awaitsHelpers) {
    return graceMs(isOldest, awaitsHelpers, 0);
  }

  /**
   * The same if partials may be slow to save. Helpers are done two steps before the cutoff at the
   * latest, and their partials take about as long as the others did.
   *
   * @param saveMs how long after the window's end the quickest reader's last partial came
   */
  long graceMs(boolean isOldest, boolean awaitsHelpers, long saveMs) {
    long stepMs = schedule.deadlineMs() / 20;
    long spareMs =
        doneByMs(0) - schedule.cutoffMs(0) - SLOWER_IF_MISSING * Math.max(lastMs, earlierMs);
    boolean mayBeSlow = lastMs == 0 || awaitsHelpers || spareMs < 2 * stepMs;
    if (hasManyGroups && mayBeSlow && wasWhole && isOldest) {
      return schedule.deadlineMs();
    } else if (lastMs == 0 || !(hasManyGroups || awaitsHelpers)) {
      return 0;
    }
    long wantedMs = Math.max(2 * stepMs, awaitsHelpers ? saveMs - 2 * stepMs : 0);
    return Math.max(0, Math.min(wantedMs, spareMs));
  }

  /** When a window stops waiting for its samples to be replaced, to be on time with them. */
  long lastChanceMs(long windowMs) {
    long usualMs = new HelpSchedule(schedule).lastChanceMs(windowMs);
    return hasManyGroups ? Math.min(usualMs, doneByMs(windowMs) - ifSkippedMs) : usualMs;
  }

  /** A step before a result is marked late. */
  private long doneByMs(long windowMs) {
    long lateMs =
        schedule.endMs(windowMs) + schedule.deadlineMs() - DeadlineSchedule.LATE_MARGIN_MS;
    return lateMs - schedule.deadlineMs() / 20;
  }
}

package dev.weir.core.job;

/**
 * How the time between a window's end and its deadline is shared out. With a 2 s deadline:
 *
 * <pre>
 *   0.7 s  readers have shed whatever it takes to be done
 *   1.0 s  a reader that is not done sends what it has
 *   1.3 s  cutoff: the publisher stops waiting, and publishes with whatever is missing
 *   1.55 s readers give the window up, and turn to the next
 *   1.9 s  a commit requested after this is marked late
 * </pre>
 */
public record DeadlineSchedule(long windowLengthMs, long deadlineMs) {

  /**
   * A commit requested closer to the deadline than this is marked late, since it may not finish in
   * time.
   */
  public static final long LATE_MARGIN_MS = 100;

  private static final int BACKLOG_WINDOWS_AHEAD = 30;

  private static final long LONGEST_REGISTRY_WAIT_MS = 1000;
  private static final long SETTLING_IN_MS = 4000;
  private static final long ASSIGNMENT_SKEW_MS = 500;
  private static final long SHORTEST_ROUND_MS = 100;
  private static final long LONGEST_ROUND_MS = 500;

  public DeadlineSchedule(Job job) {
    this(job.windowLengthMs(), job.deadlineMs());
  }

  /** The start of the window that a time is in. */
  public long windowOf(long timeMs) {
    return WindowArithmetic.floor(timeMs, windowLengthMs);
  }

  public long endMs(long window) {
    return window + windowLengthMs;
  }

  /** How far behind the log a reader may be when a window ends. */
  public long readerLagMs() {
    return deadlineMs * 7 / 20;
  }

  /** About how long a reader that is behind takes to visit each of its partitions once. */
  public long roundMs() {
    long wantedMs = Math.max(SHORTEST_ROUND_MS, Math.min(LONGEST_ROUND_MS, windowLengthMs / 50));
    return Math.max(1, Math.min(wantedMs, deadlineMs / 10));
  }

  /** When a reader sends what it has of a window, finished or not. */
  public long sendByMs(long window) {
    return endMs(window) + deadlineMs / 2;
  }

  /** How long a finished partial may wait for a schema registry's word, and still be in time. */
  public long registryPatienceMs(long window, long nowMs) {
    long spareMs = nowMs < cutoffMs(window) ? sendByMs(window) - nowMs : deadlineMs;
    long wantedMs = Math.max(deadlineMs / 40, Math.min(deadlineMs / 10, spareMs));
    return Math.min(LONGEST_REGISTRY_WAIT_MS, wantedMs);
  }

  /**
   * When mergers stop waiting for readers: at 65% of the deadline. {@link HelpSchedule} depends on
   * that share.
   */
  public long cutoffMs(long window) {
    return endMs(window) + deadlineMs * 13 / 20;
  }

  public long abandonMs(long window) {
    return endMs(window) + deadlineMs * 31 / 40;
  }

  /** How long after a time the close of a long window may still need every core and broker. */
  public long longCloseLeftMs(long nowMs) {
    return Math.max(0, windowOf(nowMs) + Math.min(deadlineMs, windowLengthMs / 2) - nowMs);
  }

  /** Whether a commit requested now is late for the most urgent query. */
  public boolean isLate(long window, long nowMs) {
    return isLate(window, deadlineMs, nowMs);
  }

  public boolean isLate(long window, long queryDeadlineMs, long nowMs) {
    return nowMs > endMs(window) + queryDeadlineMs - LATE_MARGIN_MS;
  }

  /**
   * When a reader may give up a partition that has just been assigned to another. Near a close it
   * finishes the window first, since nobody reads a partition during a handover.
   */
  public long handoverMs(long nowMs) {
    long window = liveWindow(nowMs);
    return endMs(window) - nowMs < SETTLING_IN_MS ? abandonMs(window) : nowMs;
  }

  /**
   * The same as a new owner must reckon it. The old one may hear of the assignment a little later,
   * and so keep the partition through a close that seemed far enough away.
   */
  public long latestHandoverMs(long nowMs) {
    return handoverMs(nowMs + ASSIGNMENT_SKEW_MS);
  }

  /**
   * How long before a close a new owner should get its partitions, so that it can catch up in time.
   */
  public long settlingInMs() {
    return Math.min(SETTLING_IN_MS, windowLengthMs * 2 / 5);
  }

  /** The oldest window that could still be published on time. */
  public long liveWindow(long nowMs) {
    return windowOf(nowMs - (abandonMs(0) - windowLengthMs));
  }

  /**
   * The window at which cursors that work off a backlog wait, given the oldest unpublished one.
   * That spares their own memory and the mergers'.
   */
  public long backlogHeldAtMs(long oldestMs) {
    return oldestMs + BACKLOG_WINDOWS_AHEAD * windowLengthMs();
  }
}

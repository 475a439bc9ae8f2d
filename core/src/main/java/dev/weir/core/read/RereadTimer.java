package dev.weir.core.read;

/** Says when a reader is to read a window again that stays unpublished. */
final class RereadTimer {

  private static final long FIRST_WAIT_MS = 6000;
  private static final long SHORTEST_WAIT_MS = 300;

  /** It doubles with each reading, since mergers keep the partials of all of them. */
  private long waitMs = FIRST_WAIT_MS;

  /** 0 if the wait has not begun. */
  private long dueMs;

  /** When the oldest window was last read again; 0 if it was not. */
  private long rereadMs;

  private long tickMs;

  /**
   * Call it at each tick.
   *
   * @param isStuck whether the reader has done its part, and the window is still unpublished
   * @param graceMs how much longer to wait each time
   */
  boolean isDue(boolean isStuck, long graceMs, long nowMs) {
    tickMs = nowMs;
    if (!isStuck) {
      dueMs = 0;
      waitMs = Math.max(FIRST_WAIT_MS, waitMs);
    } else if (dueMs == 0) {
      dueMs = nowMs + graceMs + waitMs;
    } else if (nowMs >= dueMs) {
      dueMs = 0;
      rereadMs = nowMs;
      waitMs = Math.max(FIRST_WAIT_MS, 2 * waitMs);
      return true;
    }
    return false;
  }

  void startWaitAgain() {
    dueMs = 0;
  }

  /**
   * Notes that another window is now the oldest. Gaps come in runs, so if the last had to be read
   * again, this one is given only a few times as long as that then took to be published.
   */
  void reset() {
    dueMs = 0;
    long afterGapMs = Math.max(SHORTEST_WAIT_MS, 3 * (tickMs - rereadMs));
    waitMs = rereadMs == 0 ? FIRST_WAIT_MS : Math.min(FIRST_WAIT_MS, afterGapMs);
    rereadMs = 0;
  }
}

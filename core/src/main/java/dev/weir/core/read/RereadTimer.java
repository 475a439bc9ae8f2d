package dev.weir.core.read;

/** Says when a reader is to read a window again that stays unpublished. */
final class RereadTimer {

  private static final long FIRST_WAIT_MS = 6000;

  /** It doubles with each reading, since mergers keep the partials of all of them. */
  private long waitMs = FIRST_WAIT_MS;

  /** 0 if the wait has not begun. */
  private long dueMs;

  /**
   * Call it at each tick.
   *
   * @param isStuck whether the reader has done its part, and the window is still unpublished
   * @param graceMs how much longer to wait each time
   */
  boolean isDue(boolean isStuck, long graceMs, long nowMs) {
    if (!isStuck) {
      dueMs = 0;
    } else if (dueMs == 0) {
      dueMs = nowMs + graceMs + waitMs;
    } else if (nowMs >= dueMs) {
      dueMs = 0;
      waitMs *= 2;
      return true;
    }
    return false;
  }

  void startWaitAgain() {
    dueMs = 0;
  }

  /** Notes that another window is now the oldest. */
  void reset() {
    dueMs = 0;
    waitMs = FIRST_WAIT_MS;
  }
}

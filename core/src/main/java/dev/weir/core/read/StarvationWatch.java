package dev.weir.core.read;

/**
 * Notices that a reader has input waiting and CPU to spare, so that a broker, a link or a
 * connection must be what holds it back.
 */
final class StarvationWatch {

  /** A reader that works for less than this share of its time is waiting for input. */
  private static final double WAITS_BELOW = 0.75;

  private final long patienceMs;
  private long waitedMs;

  /** A shorter wait than {@code patienceMs} may be a broker's pause. */
  StarvationWatch(long patienceMs) {
    this.patienceMs = patienceMs;
  }

  /** Call it at each tick, with the share of the time since the last in which the reader worked. */
  void tick(boolean isBehind, double busyShare, long elapsedMs) {
    long stepMs = Math.min(elapsedMs, 2 * Reader.TICK_MS); // A longer one was the reader's pause.
    waitedMs += isBehind && busyShare < WAITS_BELOW ? stepMs : -stepMs / 2;
    waitedMs = Math.max(0, Math.min(2 * patienceMs, waitedMs));
  }

  boolean isStarved() {
    return waitedMs > patienceMs;
  }
}

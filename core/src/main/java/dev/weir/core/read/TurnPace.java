package dev.weir.core.read;

/**
 * How long a lagging cursor's last turns really took, and how much they read. A reader's speed is a
 * mean over seconds, which near a close is too slow to show that a CPU or a link has failed it.
 *
 * <p>It gives the better of the last two turns, so that a single pause changes nothing.
 */
final class TurnPace {

  private static final long NONE = Long.MIN_VALUE;

  private long beganMs = NONE;
  private long read;
  private long lastMs;
  private long lastRead;
  private long earlierMs;
  private long earlierRead;

  void read(long offsets) {
    read += offsets;
  }

  /** A turn that has read nothing goes on. */
  void beginTurn(long nowMs) {
    if (beganMs != NONE) {
      if (read == 0) {
        return;
      }
      earlierMs = lastMs;
      earlierRead = lastRead;
      lastMs = nowMs - beganMs;
      lastRead = read;
    }
    beganMs = nowMs;
    read = 0;
  }

  /** Leaves the present turn out, since the cursor was made to wait in it. */
  void interrupt() {
    beganMs = NONE;
  }

  /** Starts afresh, since the cursor has caught up. */
  void forget() {
    interrupt();
    lastMs = earlierMs = 0;
  }

  /** How long a turn takes; 0 until there have been two. */
  long turnMs() {
    return Math.max(0, Math.min(lastMs, earlierMs));
  }

  long offsetsPerTurn() {
    return Math.max(lastRead, earlierRead);
  }

  /** Takes the pace of the cursor that is ahead of it in the same partition. */
  void follow(TurnPace first) {
    lastMs = first.lastMs;
    lastRead = first.lastRead;
    earlierMs = first.earlierMs;
    earlierRead = first.earlierRead;
  }
}

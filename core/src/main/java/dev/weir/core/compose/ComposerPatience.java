package dev.weir.core.compose;

/**
 * How long a composer leaves the windows in hand to another. It has no heartbeats of its own, and
 * so goes by the clock and by how long windows have been taking.
 */
final class ComposerPatience {

  /** The least time that the leader gets to publish a window that the standby has already built. */
  private static final long LEAST_MS = 400;

  /** The time that a standby needs to claim and publish. */
  private static final long TAKEOVER_MS = 700;

  /** How long it waits after a rival has claimed, or when the leader's window is late anyway. */
  private static final long USUAL_MS = 2000;

  private static final long LONGEST_MS = 128_000;
  private static final long LONGEST_CLAIM_MS = 15_000;

  /**
   * It doubles with each further claim for one window, since the leader may only need longer to
   * write it. It comes down again as windows are written faster.
   */
  private long patienceMs = USUAL_MS;

  private long waitingSinceMs;
  private long rivalClaimedMs = Long.MIN_VALUE / 2;
  private long leaderWatchedUntilMs;
  private boolean inHandWasClaimed;

  void leaderIsWatchedUntil(long timeMs) {
    leaderWatchedUntilMs = timeMs;
  }

  /** The leader needs about as long to build the windows, and as long again to write them. */
  void built(long beganMs, long nowMs) {
    waitingSinceMs = 2 * nowMs - beganMs;
  }

  void claimed(long nowMs, boolean hasWindowsInHand) {
    waitingSinceMs = nowMs;
    patienceMs = inHandWasClaimed ? Math.min(2 * patienceMs, LONGEST_MS) : patienceMs;
    inHandWasClaimed = hasWindowsInHand;
  }

  void rivalClaimed(long nowMs, boolean hasWindowsInHand) {
    rivalClaimedMs = nowMs;
    claimed(nowMs, hasWindowsInHand);
  }

  /** A claim most often fails because a rival is making one, which will take about as long. */
  void failed(long nowMs, long claimTookMs) {
    waitingSinceMs = nowMs + Math.min(LONGEST_CLAIM_MS, claimTookMs);
  }

  void published(long nowMs) {
    patienceMs = Math.max(USUAL_MS, Math.min(patienceMs, 2 * (nowMs - waitingSinceMs)));
    inHandWasClaimed = false;
  }

  /** Whether even a composer that should lead leaves a rival's claim alone. */
  boolean yields(long nowMs) {
    return nowMs < rivalClaimedMs + patienceMs;
  }

  /**
   * When a standby takes over a window that the leader has not published. It waits as long as it
   * can, since fencing a leader that is merely slow adds to the delay.
   */
  long takeoverMs(long dueMs) {
    long soonestMs = waitingSinceMs + LEAST_MS;
    long claimMs =
        soonestMs < dueMs && patienceMs == USUAL_MS
            ? Math.max(soonestMs, dueMs - TAKEOVER_MS)
            : waitingSinceMs + patienceMs;
    // If the leader is watched then, it is alive, and may yet be in time.
    return claimMs < leaderWatchedUntilMs ? Math.max(dueMs, waitingSinceMs + patienceMs) : claimMs;
  }
}

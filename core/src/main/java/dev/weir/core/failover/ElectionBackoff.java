package dev.weir.core.failover;

import java.util.SplittableRandom;

/**
 * How long a replica refrains from claiming, so that two replicas do not fence each other by turns.
 * The wait doubles while nothing gets published, since a slow log may need longer than was allowed.
 */
final class ElectionBackoff {

  private static final long BASE_MS = 1000;
  private static final int MOST_DOUBLINGS = 3;
  private static final long LONGEST_YIELD_MS = 30_000;

  private final SplittableRandom random;
  private long untilMs;
  private long yieldsUntilMs;
  private int doublings;

  ElectionBackoff(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Starts a backoff, so that the replica which has just claimed is not fenced at once. */
  void rivalClaimed(long nowMs) {
    extend(nowMs, BASE_MS);
  }

  /**
   * Starts a backoff so that the other replica can lead, since a request most often fails because
   * this one was fenced.
   */
  void requestFailed(long nowMs) {
    extend(nowMs, BASE_MS / 4 + random.nextLong(BASE_MS / 2));
  }

  /** A rival needs about as long to claim as this replica last did, and then has to publish. */
  void lostLead(long nowMs, long claimTookMs) {
    yieldsUntilMs = nowMs + Math.min(LONGEST_YIELD_MS, 2 * claimTookMs);
  }

  /** Whether a rival that is alive, and says that it leads, should still be left alone. */
  boolean yields(long nowMs) {
    return nowMs < yieldsUntilMs;
  }

  void resultPublished() {
    doublings = 0;
    yieldsUntilMs = 0;
  }

  boolean isOver(long nowMs) {
    return nowMs >= untilMs;
  }

  private void extend(long nowMs, long waitMs) {
    untilMs = Math.max(untilMs, nowMs + (waitMs << doublings));
    doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
  }
}

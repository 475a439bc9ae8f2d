package dev.weir.kafka.log;

import dev.weir.core.control.ExponentialDecay;

/**
 * One fetcher's share of what its process has lately had from a broker. Threads that each plan by
 * their share of a quota fit under it together, and what one leaves unused goes to the others.
 */
final class FetchShare {

  private static final double HALF_LIFE_MS = 1000;

  /** So that one which has been idle can begin. */
  private static final double LEAST = 0.05;

  private double own = 1;
  private double all = 1;
  private long lastTotalBytes;
  private long lastMs;

  /** Notes a response, after which the process has had {@code totalBytes} since it started. */
  void fetched(long bytes, long totalBytes, long nowMs) {
    double kept = ExponentialDecay.kept((double) Math.abs(nowMs - lastMs), HALF_LIFE_MS);
    long ofOthers = Math.max(0, totalBytes - lastTotalBytes - bytes);
    own = kept * own + (double) (bytes + 1);
    all = kept * (all + (double) ofOthers) + (double) (bytes + 1);
    lastTotalBytes = totalBytes;
    lastMs = nowMs;
  }

  double share() {
    return Math.max(LEAST, own / all);
  }
}

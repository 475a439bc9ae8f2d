package dev.weir.kafka.log;

/**
 * The most of a quota or a slow link that counts and recounts take from live reading. Each window
 * that misses input calls for both, so with no limit they would make the next one miss input too.
 */
final class SideShare {

  /** It may be saved up for this long, since a count needs it all just before a cutoff. */
  private static final long SAVINGS_MS = 5000;

  private final double share;
  private long spentUntilMs = Long.MIN_VALUE;

  SideShare(double share) {
    this.share = share;
  }

  boolean isLeft(long nowMs) {
    return nowMs >= spentUntilMs;
  }

  /** Bytes cost nothing while the whole rate is infinite. */
  void spend(long bytes, double wholeBytesPerMs, long nowMs) {
    long worthMs = (long) ((double) bytes / (share * wholeBytesPerMs));
    spentUntilMs = Math.max(spentUntilMs, nowMs - SAVINGS_MS) + Math.min(SAVINGS_MS, worthMs);
  }
}

package dev.weir.kafka.follow;

/**
 * When a partition was last read to its end, and under which leader. A deposed leader goes on
 * giving its own end, so what vouches for one leader says nothing of an end that another gave.
 */
final class PartitionEnd {

  private int epoch = -1;
  private long reachedMs;

  /** An end that the partition has grown past, as it does only if replicas follow its leader. */
  private long passedMs;

  void reached(int leaderEpoch, long askedAtMs) {
    epoch = leaderEpoch;
    reachedMs = askedAtMs;
  }

  void grew(int leaderEpoch) {
    if (leaderEpoch == epoch) {
      passedMs = reachedMs;
    }
  }

  /** 0 at first. */
  long reachedMs() {
    return reachedMs;
  }

  /** When it was last read to its true end, given when a replica vouched for some leader. */
  long trueAsOfMs(int leaderEpoch, long vouchedMs) {
    return Math.max(passedMs, leaderEpoch == epoch ? Math.min(reachedMs, vouchedMs) : 0);
  }
}

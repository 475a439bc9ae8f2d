package dev.weir.engine.clock;

import java.util.OptionalLong;

/**
 * Decides what time one broker's stamp stands for, given a {@link ClockVote}. A cut cannot be
 * undone, so no stamp is believed on its own word while another clock could be asked. One thread
 * owns an instance.
 */
final class StampJudge {

  private static final long MOST_DISAGREEMENT_MS = 500;

  /** Two clocks that differ by more are not merely out of step. */
  private static final long LEAST_DISPUTE_MS = 5000;

  /** If a first vote takes so long, this machine's clock may second a stamp. */
  static final long FIRST_VOTE_PATIENCE_MS = 5000;

  /** A stamp, the time of its round trip, and this machine's two clocks at the end of that. */
  record Stamp(long timeMs, long tripMs, long wallMs, long monotonicMs) {

    boolean isDisputedByMachine() {
      return timeMs > wallMs + LEAST_DISPUTE_MS || timeMs < wallMs - tripMs - LEAST_DISPUTE_MS;
    }

    boolean agreesWith(long otherMs) {
      return timeMs <= otherMs + MOST_DISAGREEMENT_MS
          && timeMs >= otherMs - tripMs - MOST_DISAGREEMENT_MS;
    }
  }

  /** By how much most brokers were last ahead of this machine. */
  private OptionalLong aheadMs = OptionalLong.empty();

  private OptionalLong firstAskedMs = OptionalLong.empty();

  /**
   * Empty while nothing seconds the stamp.
   *
   * @param votedAheadMs empty unless most brokers have just answered
   * @param canVote false if there is no other broker, or Kafka has refused the topics for a vote
   */
  OptionalLong timeOf(Stamp stamp, OptionalLong votedAheadMs, boolean canVote) {
    firstAskedMs = OptionalLong.of(firstAskedMs.orElse(stamp.monotonicMs));
    if (votedAheadMs.isPresent()) {
      aheadMs = votedAheadMs;
      long votedMs = stamp.wallMs + aheadMs.getAsLong();
      return OptionalLong.of(stamp.agreesWith(votedMs) ? stamp.timeMs : votedMs);
    }
    boolean hasWaited =
        aheadMs.isPresent()
            || stamp.monotonicMs - firstAskedMs.getAsLong() >= FIRST_VOTE_PATIENCE_MS;
    return !canVote || (hasWaited && stamp.agreesWith(stamp.wallMs + aheadMs.orElse(0)))
        ? OptionalLong.of(stamp.timeMs)
        : OptionalLong.empty();
  }
}

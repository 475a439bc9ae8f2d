package dev.weir.core.failover;

import java.util.OptionalLong;

/**
 * Decides from a shard's heartbeats whether its leader has failed. One thread owns an instance.
 *
 * <p>A standby times the leader's silence by its own heartbeats coming back, not by a clock. Both
 * take the same way through the log, so a slow broker, or a standby that was itself paused, does
 * not look like a dead leader.
 */
public final class FailureDetector {

  /** Allows the leader a pause of 0.4 s, and still claims long before the cutoff. */
  private static final int UNANSWERED_HEARTBEATS = 5;

  /** Both replicas beat at the same moments, so two of a standby's often come in a row. */
  private static final int UNANSWERED_FOR_DOUBT = 3;

  /** Behind a slow broker, a commit shows in the ledger this long after its leader fell idle. */
  private static final long LONGEST_COMMIT_LAG_MS = 1000;

  private static final long RIVAL_LASTS_MS = 600;

  /** Once a result is late, heartbeats are half a second apart, and may take as long to come. */
  private static final long SLOW_RIVAL_LASTS_MS = 1500;

  /** The time between heartbeats once a result is late. */
  private static final long WORD_LASTS_MS = 500;

  private final String node;
  private int unanswered;
  private long rivalUntilMs;
  private long slowRivalUntilMs;
  private long readToMs;
  private long rivalBusyUntilMs;
  private boolean isRivalBusy;

  /** When the other replica sent its last heartbeat, if it said that it leads. */
  private OptionalLong leaderSentMs = OptionalLong.empty();

  public FailureDetector(String node) {
    this.node = node;
  }

  /**
   * Takes the next heartbeat in the log.
   *
   * @param alertSinceMs from when the leader is sure to send them as often as this replica
   */
  public void hear(Heartbeat heartbeat, long alertSinceMs, long nowMs) {
    readToMs = Math.max(readToMs, Math.min(heartbeat.sentMs(), nowMs));
    if (heartbeat.node().equals(node)) {
      unanswered += heartbeat.leading() || heartbeat.sentMs() < alertSinceMs ? 0 : 1;
    } else if (heartbeat.leading()) {
      unanswered = 0;
      leaderSentMs = OptionalLong.of(heartbeat.sentMs());
      rivalUntilMs = Math.min(heartbeat.sentMs(), nowMs) + RIVAL_LASTS_MS;
      slowRivalUntilMs = Math.min(heartbeat.sentMs(), nowMs) + SLOW_RIVAL_LASTS_MS;
      if (heartbeat.signs().contains(Heartbeat.Sign.IS_BUSY)) {
        rivalBusyUntilMs = heartbeat.sentMs() + LONGEST_COMMIT_LAG_MS;
      }
      isRivalBusy = heartbeat.sentMs() < rivalBusyUntilMs;
    } else {
      isRivalBusy = false;
      leaderSentMs = OptionalLong.empty();
      slowRivalUntilMs = 0;
    }
  }

  /** Notes a new claim or result in the ledger, which also shows that the leader is alive. */
  public void ledgerMoved() {
    unanswered = 0;
  }

  public boolean leaderIsSilent() {
    return unanswered >= UNANSWERED_HEARTBEATS;
  }

  /** Whether it may well prove silent, so that a standby should get ready. */
  public boolean leaderIsInDoubt() {
    return unanswered >= UNANSWERED_FOR_DOUBT;
  }

  /** Whether the leader was at work by its last word. One that has died since falls silent. */
  public boolean leaderIsBusy() {
    return isRivalBusy;
  }

  /**
   * The time up to which it knows what the leader is doing. Behind a slow log that is long ago, and
   * the leader may have been at work ever since.
   */
  public long knowsOfLeaderUntilMs(long nowMs) {
    return Math.min(nowMs, leaderSentMs.orElse(nowMs) + WORD_LASTS_MS);
  }

  /** Whether another replica has just said that it leads. Its claim may not be saved yet. */
  public boolean hasRival(long nowMs) {
    return nowMs < rivalUntilMs;
  }

  /** The same with allowance for a slow log, unless that replica has since said otherwise. */
  public boolean mayHaveRival(long nowMs) {
    return nowMs < slowRivalUntilMs;
  }

  /** Every partial that was saved before this time has been read. */
  public long readToMs() {
    return readToMs;
  }
}

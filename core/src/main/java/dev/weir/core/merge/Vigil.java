package dev.weir.core.merge;

/**
 * What one seat makes of its shard's pulses. One thread owns an instance.
 *
 * <p>A standby times the publisher's silence by its own pulses coming back, not by a clock. Both
 * take the same way through the log, so a slow broker, or a standby that was itself paused, does
 * not look like a dead publisher.
 */
public final class Vigil {

  /** Allows the publisher a pause of 0.4 s, and still claims long before the cutoff. */
  private static final int UNANSWERED_PULSES = 5;

  private static final long RIVAL_LASTS_MS = 600;

  private final String node;
  private int unanswered;
  private long rivalUntilMs;
  private long readToMs;

  public Vigil(String node) {
    this.node = node;
  }

  /**
   * Takes the next pulse in the log.
   *
   * @param owedSinceMs the end of the oldest window that is not published
   */
  public void hear(Pulse pulse, long owedSinceMs, long nowMs) {
    readToMs = Math.max(readToMs, Math.min(pulse.sentMs(), nowMs));
    if (pulse.node().equals(node)) {
      unanswered += pulse.publishing() || pulse.sentMs() < owedSinceMs ? 0 : 1;
    } else if (pulse.publishing()) {
      unanswered = 0;
      rivalUntilMs = Math.min(pulse.sentMs(), nowMs) + RIVAL_LASTS_MS;
    }
  }

  /** A new claim or result in the ledger is a sign of life too. */
  public void ledgerMoved() {
    unanswered = 0;
  }

  public boolean publisherIsSilent() {
    return unanswered >= UNANSWERED_PULSES;
  }

  /** Whether another seat has just said that it publishes. Its claim may not be saved yet. */
  public boolean hasRival(long nowMs) {
    return nowMs < rivalUntilMs;
  }

  /** Every partial that was saved before this time has been read. */
  public long readToMs() {
    return readToMs;
  }
}

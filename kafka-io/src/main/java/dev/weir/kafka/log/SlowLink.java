package dev.weir.kafka.log;

/**
 * How many bytes of input may be in flight on the link that a process shares with its heartbeats
 * and commits. Responses queue on a slow link, and a commit waits behind them all. So the limit is
 * the link's rate × (round trip + 0.1 s), which keeps it busy and its queue short.
 *
 * <p>Only a response that trickles in shows a slow link, and only if no other came quickly
 * meanwhile. A slow CPU, a broker that is slow to begin, and one slow broker among others do not
 * look like that.
 */
final class SlowLink {

  private static final long QUEUE_MS = 100;
  private static final long SLOW_BYTES_PER_MS = 2000;
  private static final long TRICKLE_MS = 30;
  private static final long QUEUED_MS = 200;

  /** Unless quick responses disprove it. A node may fetch only now and then, for a rescue. */
  private static final long SLOW_LASTS_MS = 30_000;

  /** TCP's slow start can take this many round trips over a link that is wide and long. */
  private static final int SLOW_START_ROUND_TRIPS = 8;

  /** A response raises the limit by at most this share of its bytes. */
  private static final double EARNED_SHARE = 2 / 3.0;

  private static final long CLEAR_FOR_MS = 100;

  /** Before a commit it rests this many times as long as a fetch takes, for partials to pass. */
  private static final int CLEAR_AHEAD_FETCHES = 3;

  private double bytesPerMs;
  private long roundTripMs = Long.MAX_VALUE;
  private long quickMs = Long.MIN_VALUE;
  private long slowUntilMs = Long.MIN_VALUE;
  private long clearUntilMs = Long.MIN_VALUE;
  private long usualMs;

  /** The most bytes that may be in flight. It is infinite unless the link is slow. */
  double limit(long nowMs) {
    return isSlow(nowMs) ? bytesPerMs * (double) allowedMs() : Double.POSITIVE_INFINITY;
  }

  /** It is infinite unless the link is slow. */
  double bytesPerMs(long nowMs) {
    return isSlow(nowMs) ? bytesPerMs : Double.POSITIVE_INFINITY;
  }

  /** Rests for the next moment, if it is slow and a commit is soon due. */
  void keepClear(long dueInMs, long nowMs) {
    if (dueInMs <= CLEAR_AHEAD_FETCHES * usualMs) {
      clearUntilMs = nowMs + CLEAR_FOR_MS;
    }
  }

  boolean isResting(long nowMs) {
    return isSlow(nowMs) && nowMs < clearUntilMs;
  }

  /** Notes how long any request took to be answered. */
  void answeredIn(long tookMs) {
    roundTripMs = Math.min(roundTripMs, tookMs);
  }

  /**
   * Learns from a response.
   *
   * @param deliveredPerMs the rate at which all responses together came, while it was awaited
   */
  void arrived(FetchTiming response, double deliveredPerMs, long nowMs) {
    boolean isLong = response.transferMs() > TRICKLE_MS;
    double ownPerMs = isLong ? (double) response.bytes() / (double) response.transferMs() : 0;
    boolean trickled = isLong && ownPerMs < SLOW_BYTES_PER_MS;
    double seenPerMs = Math.max(1, Math.max(ownPerMs, deliveredPerMs));
    if (isSlow(nowMs)) {
      slowUntilMs = trickled ? nowMs + SLOW_LASTS_MS : slowUntilMs;
      usualMs = (3 * usualMs + response.tookMs()) / 4;
      revise(response, seenPerMs);
      // A response that waited in the socket looks fast, but only by its own timing.
      if (Math.min(bytesPerMs, deliveredPerMs) > 2 * SLOW_BYTES_PER_MS) {
        slowUntilMs = Long.MIN_VALUE;
      }
    } else if (trickled && showsQueue(response, nowMs)) {
      slowUntilMs = nowMs + SLOW_LASTS_MS;
      usualMs = response.tookMs();
      bytesPerMs = seenPerMs;
    }
    quickMs = response.tookMs() <= TRICKLE_MS ? nowMs : quickMs;
  }

  /**
   * A response that comes in time may have been short, so it only gives a lower limit. And it earns
   * room only by its size: a shaper lets a few through at once after a rest, however slow its rate.
   */
  private void revise(FetchTiming response, double seenPerMs) {
    if (response.bytes() == 0) {
      return;
    }
    double least = response.tookMs() > allowedMs() ? bytesPerMs / 2 : bytesPerMs;
    double earned = EARNED_SHARE * (double) response.bytes() / (double) allowedMs();
    bytesPerMs = Math.max(least, Math.min(bytesPerMs + Math.min(bytesPerMs, earned), seenPerMs));
  }

  private long allowedMs() {
    return roundTripMs + QUEUE_MS;
  }

  private boolean isSlow(long nowMs) {
    return nowMs < slowUntilMs;
  }

  private boolean showsQueue(FetchTiming response, long nowMs) {
    return quickMs < nowMs - QUEUED_MS / 2
        && (response.tookMs() - QUEUED_MS) / SLOW_START_ROUND_TRIPS > roundTripMs;
  }
}

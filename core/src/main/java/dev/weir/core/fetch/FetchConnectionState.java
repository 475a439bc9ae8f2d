package dev.weir.core.fetch;

/** The request that is under way on one connection, and how fast that connection has been. */
final class FetchConnectionState {

  /**
   * Several responses in a row that take this long show that a broker or a link is at its limit.
   */
  private static final long SLOW_RESPONSE_MS = 220;

  private static final int SLOW_IN_A_ROW = 3;

  /** Responses are kept short near a close, so congestion is remembered from before it. */
  private static final long CONGESTION_LASTS_MS = 5000;

  /** A response that fits in a stock broker's socket buffer gains nothing by being split. */
  private static final double SOCKET_BUFFER_BYTES = 100 << 10;

  /** A close needs two or three responses in a row, so longer ones delay it. */
  private static final long LONG_RESPONSE_MS = 100;

  /** A reader that was idle for less of a response's time may itself have been the delay. */
  private static final double TELLING_IDLE_SHARE = 0.15;

  private static final int LONG_IN_A_ROW = 2;

  boolean busy;
  boolean moreWaits;
  long askedMs;
  long trustedMs;
  int turn;

  /** How long in all the reader had been idle at {@link #askedMs}. */
  double idleAtAskMs;

  // The speed of its last two responses. One slow response may only be this node's own pause.
  private double bytesPerMs = Double.POSITIVE_INFINITY;
  private double earlierBytesPerMs = Double.POSITIVE_INFINITY;

  private int longResponses;
  private int slowResponses;
  private long congestedUntilMs;

  /** Notes a response. A quick one gives only a lower limit on the connection's speed. */
  void measure(double bytes, double roundMs, long nowMs) {
    long tookMs = Math.max(1, nowMs - askedMs);
    double seen = bytes / (double) tookMs;
    earlierBytesPerMs = bytesPerMs;
    bytesPerMs = (double) tookMs > roundMs ? seen : Math.max(bytesPerMs, seen);
    slowResponses = tookMs > SLOW_RESPONSE_MS ? slowResponses + 1 : 0;
    if (slowResponses >= SLOW_IN_A_ROW) {
      congestedUntilMs = nowMs + CONGESTION_LASTS_MS;
    }
  }

  /**
   * Notes a response, and says whether the connection has too much to carry: the reader has sat
   * idle while several large ones came.
   */
  boolean provesOverloaded(double bytes, double idleMs, long nowMs) {
    long tookMs = nowMs - askedMs;
    boolean isLong =
        bytes > SOCKET_BUFFER_BYTES
            && tookMs > LONG_RESPONSE_MS
            && idleMs - idleAtAskMs > TELLING_IDLE_SHARE * (double) tookMs;
    longResponses = isLong ? longResponses + 1 : 0;
    return isLong && longResponses % LONG_IN_A_ROW == 0;
  }

  /** The most to ask for, so that the response takes little more than a round. */
  double mostBytes(double roundMs) {
    return 1.5 * roundMs * Math.max(bytesPerMs, earlierBytesPerMs);
  }

  boolean isCongested(long nowMs) {
    return nowMs < congestedUntilMs;
  }
}

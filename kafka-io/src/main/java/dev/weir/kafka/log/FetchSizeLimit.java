package dev.weir.kafka.log;

/**
 * The most to ask for in one fetch on one connection. Over a slow link a large response holds up
 * everything behind it for many seconds, and is lost whole if the connection breaks.
 */
final class FetchSizeLimit {
  private static final int LEAST_BYTES = 32 << 10;

  /** A reader may be busy for a second before it looks at a response, so that is not yet slow. */
  private static final long SLOW_MS = 2000;

  private static final long QUICK_MS = 500;

  private int bytes = BrokerClient.FETCH_BYTES;

  int bytes() {
    return bytes;
  }

  /** Notes how long a fetch took to bring so many bytes of batches, or to fail with none. */
  void took(long tookMs, long broughtBytes) {
    // A short response says little about the link: the broker or this node may only have paused.
    boolean wasLong = broughtBytes >= bytes / 4;
    if (tookMs > SLOW_MS) {
      long fewer = wasLong ? broughtBytes * QUICK_MS / tookMs : bytes / 4;
      bytes = (int) Math.max(LEAST_BYTES, Math.min(bytes, fewer));
    } else if (tookMs < QUICK_MS && wasLong) {
      bytes = Math.min(BrokerClient.FETCH_BYTES, 2 * bytes);
    }
  }
}

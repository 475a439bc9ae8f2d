package dev.weir.kafka.log;

/**
 * The most to ask for in one fetch on one connection. On a slow link a large response fills the
 * queue that heartbeats and commits also wait in, and is lost whole if the connection breaks.
 *
 * <p>It goes by the time from a response's first byte to its last. A broker that is far away or
 * slow to begin would be no quicker with less.
 */
final class FetchSizeLimit {
  private static final int LEAST_BYTES = 8 << 10;
  private static final int MOST_SHRINKAGE = 16;
  private static final long SLOW_MS = 400;
  private static final long QUICK_MS = 150;

  private int bytes = BrokerClient.FETCH_BYTES;

  int bytes() {
    return bytes;
  }

  /** A broker always sends one whole batch, so at the least size a fetch must be waited for. */
  boolean canShrink() {
    return bytes > LEAST_BYTES;
  }

  /** Notes how long a response with so many bytes of batches took to arrive, or to be given up. */
  void arrived(long broughtBytes, long transferMs) {
    if (transferMs > SLOW_MS) {
      shrinkTo(Math.max(broughtBytes * QUICK_MS / transferMs, bytes / MOST_SHRINKAGE));
    } else if (transferMs < QUICK_MS && broughtBytes >= bytes / 4) {
      bytes = Math.min(BrokerClient.FETCH_BYTES, 2 * bytes);
    }
  }

  private void shrinkTo(long fewer) {
    bytes = (int) Math.max(LEAST_BYTES, Math.min(bytes, fewer));
  }
}

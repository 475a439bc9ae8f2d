package dev.weir.core.failover;

import java.util.Arrays;

/**
 * What a replicated write to a shard's broker takes, as its heartbeats show. One that was appended
 * behind partials has waited for those to be replicated. A result is written only after that, so
 * such a heartbeat can show that writes are quick, but not that they are slow. For one thread at a
 * time.
 */
public final class RoundTrips {
  private static final int KEPT = 3;

  /** From a heartbeat to the next, if only the other replica's lies between. */
  private static final int MOST_OFFSETS_APART = 2;

  private final long[] tookMs = new long[KEPT];
  private int next;
  private long lastOffset = Long.MAX_VALUE;

  /** Takes the acknowledgement of a heartbeat that was sent once the last was saved. */
  public void saved(long offset, long heartbeatMs) {
    boolean followsPartials = offset - lastOffset > MOST_OFFSETS_APART;
    lastOffset = offset;
    if (!followsPartials || heartbeatMs < leastMs()) {
      tookMs[next] = heartbeatMs;
      next = (next + 1) % KEPT;
    }
  }

  public long leastMs() {
    return Arrays.stream(tookMs).min().orElseThrow();
  }
}

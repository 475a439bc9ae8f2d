package dev.weir.core.failover;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Optional;

/**
 * A replica's sign of life, written among its shard's partials while a result is owed. Whoever
 * reads one has also read every partial that was saved before it was sent.
 *
 * @param leading whether the replica holds the shard's claim, or is taking it
 */
public record Heartbeat(String node, boolean leading, long sentMs) {

  private static final long PERIOD_MS = 100;
  private static final long PERIOD_WHEN_LATE_MS = 500;

  /**
   * When a replica that owes a result should next send one.
   *
   * @param sinceCloseMs the time since any window last ended
   */
  public static long untilNextMs(long sinceCloseMs, long deadlineMs) {
    long periodMs = sinceCloseMs < deadlineMs ? PERIOD_MS : PERIOD_WHEN_LATE_MS;
    return periodMs - sinceCloseMs % periodMs;
  }

  public byte[] toBytes() {
    return new Out().text(node).flag(leading).number(sentMs).seal();
  }

  /** Empty if it is corrupt. */
  public static Optional<Heartbeat> parse(byte[] bytes) {
    return In.unseal(bytes).map(in -> new Heartbeat(in.text(), in.flag(), in.number()));
  }
}

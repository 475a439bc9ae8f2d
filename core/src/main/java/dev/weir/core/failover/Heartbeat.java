package dev.weir.core.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Optional;

/**
 * A replica's sign of life, written among its shard's partials. Whoever reads one has also read
 * every partial that was saved before it was sent.
 *
 * @param leading whether the replica holds the shard's claim, or is taking it
 */
public record Heartbeat(String node, boolean leading, long sentMs) {

  private static final int VERSION = 1;

  private static final long PERIOD_MS = 100;
  private static final long PERIOD_WHEN_LATE_MS = 500;
  private static final long PERIOD_WHEN_IDLE_MS = 1000;

  /**
   * When a replica should next send one. They are frequent only while a result is owed. The rest
   * show the replica which broker leads the shard, before a close depends on that.
   *
   * @param owedSinceMs the end of the oldest window that is not published
   */
  public static long untilNextMs(Job job, long nowMs, long owedSinceMs) {
    long sinceCloseMs = nowMs - job.windowOf(nowMs);
    if (nowMs < owedSinceMs) {
      long untilIdleMs = PERIOD_WHEN_IDLE_MS - sinceCloseMs % PERIOD_WHEN_IDLE_MS;
      return Math.min(untilIdleMs, owedSinceMs - nowMs);
    }
    long periodMs = sinceCloseMs < job.deadlineMs() ? PERIOD_MS : PERIOD_WHEN_LATE_MS;
    return periodMs - sinceCloseMs % periodMs;
  }

  public byte[] toBytes() {
    return new WireWriter()
        .number(VERSION)
        .bytes(node.getBytes(UTF_8))
        .flag(leading)
        .number(sentMs)
        .seal();
  }

  /** Empty if it is corrupt or of another version. */
  public static Optional<Heartbeat> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Heartbeat read(WireReader in) {
    return new Heartbeat(new String(in.bytes(), UTF_8), in.flag(), in.number());
  }
}

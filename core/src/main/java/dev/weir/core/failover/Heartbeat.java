package dev.weir.core.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A replica's sign of life, written among its shard's partials. Whoever reads one has also read
 * every partial that was saved before it was sent.
 *
 * @param leading whether the replica holds the shard's claim, or is taking it
 * @param staysAlert whether it leads and goes on sending them often after its commit, for the sake
 *     of the composer beside it
 * @param edges by window and partition, what the input's leaders have told a standby. The publisher
 *     may be cut off from some of them. Only confirmed edges are sent.
 */
public record Heartbeat(
    String node,
    boolean leading,
    boolean staysAlert,
    long sentMs,
    Map<Long, Map<Integer, LeaderWindowOffsets>> edges) {

  private static final int VERSION = 1;

  /** In place of the flag that it leads. */
  private static final int LEADS_AND_STAYS_ALERT = 2;

  private static final long PERIOD_MS = 100;
  private static final long PERIOD_WHEN_LATE_MS = 500;
  private static final long PERIOD_WHEN_IDLE_MS = 1000;

  /** One that passes nothing on. */
  public Heartbeat(String node, boolean leading, long sentMs) {
    this(node, leading, false, sentMs, Map.of());
  }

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
    WireWriter out = new WireWriter().number(VERSION).bytes(node.getBytes(UTF_8));
    (staysAlert ? out.number(LEADS_AND_STAYS_ALERT) : out.flag(leading)).number(sentMs);
    for (var window : edges.entrySet()) {
      for (var told : window.getValue().entrySet()) {
        if (told.getValue().isConfirmed()) {
          told.getValue().write(out.number(window.getKey()).number(told.getKey()));
        }
      }
    }
    return out.seal();
  }

  /** Empty if it is corrupt or of another version. */
  public static Optional<Heartbeat> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Heartbeat read(WireReader in) {
    String node = new String(in.bytes(), UTF_8);
    long role = in.number();
    Heartbeat heartbeat =
        new Heartbeat(node, role != 0, role == LEADS_AND_STAYS_ALERT, in.number(), new TreeMap<>());
    while (in.remaining() > Integer.BYTES) {
      heartbeat
          .edges
          .computeIfAbsent(in.number(), windowMs -> new TreeMap<>())
          .put(in.integer(), LeaderWindowOffsets.read(in));
    }
    return heartbeat;
  }
}

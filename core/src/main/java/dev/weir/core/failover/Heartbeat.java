package dev.weir.core.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A replica's sign of life, written among its shard's partials. Whoever reads one has also read
 * every partial that was saved before it was sent.
 *
 * @param edges by window and partition, what the input's leaders have told a standby. The publisher
 *     may be cut off from some of them. Only confirmed edges are sent.
 * @param lastClose from a standby, how its node closed the shards that it leads
 */
public record Heartbeat(
    String node,
    Set<Sign> signs,
    long sentMs,
    Map<Long, Map<Integer, LeaderWindowOffsets>> edges,
    Optional<NodeClose> lastClose) {

  /**
   * A node's commits of one window.
   *
   * @param endMs when the window ended
   * @param lastCommitMs how long after that the last of its shards was committed
   */
  public record NodeClose(long endMs, int shards, long lastCommitMs) {}

  /** What a replica says of itself. A standby says none of these. */
  public enum Sign {
    /** It holds the shard's claim, or is taking it. */
    LEADS(1),
    /** It goes on sending heartbeats often after its commit, for the composer beside it. */
    STAYS_ALERT(2),
    /** It sends them often before a close too, since a long window has no time for a takeover. */
    IS_ALERT_EARLY(4),
    /** It is at work on a claim or a result, or its commit has yet to show in the ledger. */
    IS_BUSY(8),
    /** Its node is much slower than the standby's, which should claim the shard. */
    OFFERS_LEAD(16);

    private final int bit;

    Sign(int bit) {
      this.bit = bit;
    }
  }

  private static final int VERSION = 1;

  /** A bit beside those of the signs. */
  private static final int HAS_LAST_CLOSE = 32;

  private static final long PERIOD_MS = 100;
  private static final long PERIOD_WHEN_LATE_MS = 500;
  private static final long PERIOD_WHEN_IDLE_MS = 1000;

  /** One that passes nothing on. */
  public Heartbeat(String node, boolean leading, long sentMs) {
    this(node, leading ? Set.of(Sign.LEADS) : Set.of(), sentMs, Map.of());
  }

  /** One that says nothing of its node's last close. */
  public Heartbeat(
      String node,
      Set<Sign> signs,
      long sentMs,
      Map<Long, Map<Integer, LeaderWindowOffsets>> edges) {
    this(node, signs, sentMs, edges, Optional.empty());
  }

  public boolean leading() {
    return signs.contains(Sign.LEADS);
  }

  /**
   * When a replica should next send one. They are frequent only around a close. The rest show the
   * replica which broker leads the shard, before a close depends on that.
   *
   * @param alertSinceMs the end of the oldest window that is not published, or a little before
   */
  public static long untilNextMs(Job job, long nowMs, long alertSinceMs) {
    long sinceCloseMs = nowMs - job.windowOf(nowMs);
    if (nowMs < alertSinceMs) {
      long untilIdleMs = PERIOD_WHEN_IDLE_MS - sinceCloseMs % PERIOD_WHEN_IDLE_MS;
      return Math.min(untilIdleMs, alertSinceMs - nowMs);
    }
    boolean isLate = sinceCloseMs >= job.deadlineMs() && alertSinceMs <= job.windowOf(nowMs);
    long periodMs = isLate ? PERIOD_WHEN_LATE_MS : PERIOD_MS;
    return periodMs - sinceCloseMs % periodMs;
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).bytes(node.getBytes(UTF_8));
    int bits = signs.stream().mapToInt(sign -> sign.bit).sum();
    out.number(lastClose.isPresent() ? bits | HAS_LAST_CLOSE : bits).number(sentMs);
    lastClose.ifPresent(
        close -> out.number(close.endMs()).number(close.shards()).number(close.lastCommitMs()));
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
    long bits = in.number();
    Set<Sign> signs = EnumSet.allOf(Sign.class);
    signs.removeIf(sign -> (bits & sign.bit) == 0);
    long sentMs = in.number();
    Optional<NodeClose> lastClose =
        (bits & HAS_LAST_CLOSE) == 0
            ? Optional.empty()
            : Optional.of(new NodeClose(in.number(), in.integer(), in.number()));
    Heartbeat heartbeat = new Heartbeat(node, signs, sentMs, new TreeMap<>(), lastClose);
    while (in.remaining() > Integer.BYTES) {
      heartbeat
          .edges
          .computeIfAbsent(in.number(), windowMs -> new TreeMap<>())
          .put(in.integer(), LeaderWindowOffsets.read(in));
    }
    return heartbeat;
  }
}

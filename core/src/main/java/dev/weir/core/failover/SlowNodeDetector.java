package dev.weir.core.failover;

import dev.weir.core.failover.Heartbeat.NodeClose;
import dev.weir.core.job.DeadlineSchedule;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether this node closes windows so much later than a partner, a node with which it
 * shares a shard, that the partner should lead that shard. It is not thread safe. See
 * journal/decisions/the-slowest-merger.md.
 *
 * <p>A close counts against this node if its first commit came after the partner's last, which one
 * large shard or slow broker cannot cause, and if the partner would have ended sooner even with one
 * more shard. A slow reader delays both alike.
 *
 * <p>A node may be so slow that partners fence it before its closes can be compared. Once may be a
 * pause, but twice within a few windows proves it slow too.
 *
 * <p>A node that leads nothing has no commits to show that it has recovered. So it takes its share
 * back after a rest, which doubles each time that it proves slow again.
 */
public final class SlowNodeDetector implements NodeSlowness {

  private static final int SLOW_CLOSES = 3;
  private static final int AMONG_CLOSES = 4;
  private static final int MARGINS_PER_DEADLINE = 40;
  private static final int FENCED_AGAIN_WINDOWS = 10;

  static final int FIRST_REST_WINDOWS = 60;
  private static final int LONGEST_REST_WINDOWS = 8 * FIRST_REST_WINDOWS;

  private final DeadlineSchedule schedule;
  private final BooleanSupplier isClosing;

  /** By partner, the ends of the recent windows that count against this node. */
  private final Map<String, NavigableSet<Long>> slowCloses = new HashMap<>();

  private NodeClose close = new NodeClose(0, 0, 0);
  private long firstCommitMs;
  private long fencedMs;
  private long restsUntilMs;
  private long restWindows = FIRST_REST_WINDOWS;

  /**
   * Has seen no close yet.
   *
   * @param isClosing whether any shard that the node leads owes a result. It must not block
   */
  public SlowNodeDetector(DeadlineSchedule schedule, BooleanSupplier isClosing) {
    this.schedule = schedule;
    this.isClosing = isClosing;
  }

  @Override
  public void committed(long endMs, long nowMs) {
    long afterMs = Math.max(0, nowMs - endMs);
    if (endMs > close.endMs()) {
      firstCommitMs = afterMs;
      close = new NodeClose(endMs, 1, afterMs);
      long oldestMs = endMs - (AMONG_CLOSES - 1) * schedule.windowLengthMs();
      slowCloses.values().forEach(ends -> ends.headSet(oldestMs).clear());
      slowCloses.values().removeIf(NavigableSet::isEmpty);
    } else if (endMs == close.endMs()) {
      close = new NodeClose(endMs, close.shards() + 1, afterMs);
    }
  }

  @Override
  public Optional<NodeClose> lastClose(long nowMs) {
    return close.endMs() == schedule.windowOf(nowMs) && !isClosing.getAsBoolean()
        ? Optional.of(close)
        : Optional.empty();
  }

  @Override
  public boolean shouldOffer(String partner, NodeClose theirs, long nowMs) {
    if (lastClose(nowMs).isEmpty() || !isSlowerThan(theirs, nowMs)) {
      return false;
    }
    NavigableSet<Long> ends = slowCloses.computeIfAbsent(partner, any -> new TreeSet<>());
    if (!ends.add(close.endMs()) || ends.size() < SLOW_CLOSES) {
      return false;
    }
    ends.headSet(close.endMs()).clear();
    rest(nowMs);
    return true;
  }

  @Override
  public void wasFenced(long nowMs) {
    long lengthMs = schedule.windowLengthMs();
    long sinceMs = nowMs - fencedMs;
    // One pause loses all of its shards at once.
    if (sinceMs > lengthMs / 2 && sinceMs < FENCED_AGAIN_WINDOWS * lengthMs) {
      rest(nowMs);
    }
    fencedMs = nowMs;
  }

  private void rest(long nowMs) {
    if (!isResting(nowMs)) {
      long lengthMs = schedule.windowLengthMs();
      boolean isRelapse = nowMs < restsUntilMs + restWindows * lengthMs;
      restWindows =
          isRelapse ? Math.min(LONGEST_REST_WINDOWS, 2 * restWindows) : FIRST_REST_WINDOWS;
      restsUntilMs = schedule.windowOf(nowMs) + restWindows * lengthMs;
    }
  }

  /** One commit cannot tell a slow node from a slow shard, unless the node is known to be slow. */
  private boolean isSlowerThan(NodeClose theirs, long nowMs) {
    long marginMs = schedule.deadlineMs() / MARGINS_PER_DEADLINE;
    return theirs.endMs() == close.endMs()
        && (close.shards() > 1 || isResting(nowMs))
        && firstCommitMs > theirs.lastCommitMs() + marginMs
        && close.lastCommitMs() * theirs.shards() > theirs.lastCommitMs() * (theirs.shards() + 1L);
  }

  @Override
  public boolean isResting(long nowMs) {
    return nowMs < restsUntilMs;
  }
}

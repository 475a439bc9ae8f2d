package dev.weir.engine.cluster;

import dev.weir.core.job.DeadlineSchedule;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps changes to a node's merger replicas away from the close of a long window. A new replica
 * begins by fetching and adding all partials of its shard's unpublished windows. After the death of
 * other nodes, the node has just taken over their shards and has no CPU for that. See
 * journal/decisions/seats-wait-for-the-close.md. One thread owns an instance.
 */
final class SeatChanges {

  private final DeadlineSchedule schedule;
  private final String node;

  /** The end of the window whose close the latest assignment waits for. */
  private long closeMs;

  SeatChanges(DeadlineSchedule schedule, String node) {
    this.schedule = schedule;
    this.node = node;
  }

  void assigned(long nowMs) {
    closeMs = schedule.windowOf(nowMs + schedule.settlingInMs());
  }

  /**
   * Whether that close is over. A late one is waited for until the middle of the next window.
   *
   * @param settledBeforeMs all shards have published the windows that start before this
   */
  boolean areDue(long settledBeforeMs, long nowMs) {
    long halfMs = schedule.windowLengthMs() / 2;
    long waitMs = settledBeforeMs >= closeMs ? Math.min(schedule.deadlineMs(), halfMs) : halfMs;
    return nowMs >= closeMs + waitMs;
  }

  /**
   * The seats to hold until then: those that it has, and those of shards that have no other
   * replica.
   *
   * @param seats for each shard that it is given, the nodes that merge it, the senior first
   */
  Map<Integer, List<String>> urgent(Map<Integer, List<String>> seats, Collection<Integer> running) {
    Map<Integer, List<String>> urgent = new TreeMap<>(seats);
    urgent
        .entrySet()
        .removeIf(its -> !running.contains(its.getKey()) && !its.getValue().get(0).equals(node));
    return urgent;
  }
}

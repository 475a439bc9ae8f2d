package dev.weir.core.failover;

import dev.weir.core.job.DeadlineSchedule;
import java.util.List;
import java.util.Optional;

/**
 * Spreads the leaders of a job with many groups over its nodes. Otherwise the first node to start,
 * or the last to survive, would write every row while the other's cores were idle.
 *
 * <p>Of a shard's two replicas, one is {@linkplain EvenLeaders preferred}. It claims the shard
 * between two closes, and only once for each partner until it has published, so that a node which
 * cannot does not keep taking over.
 *
 * <p>A leader whose node is {@linkplain SlowNodeDetector much slower} than the standby's offers it
 * the shard, in its heartbeats. The standby then claims in the same way.
 */
final class LeaderShare {

  private final int shard;
  private final DeadlineSchedule schedule;
  private volatile boolean isPreferred;
  private volatile NodeSlowness slowness;
  private volatile long offersUntilMs;
  private boolean isOffered;
  private List<String> claimedAmong = List.of();

  LeaderShare(int shard, DeadlineSchedule schedule) {
    this.shard = shard;
    this.schedule = schedule;
    slowness = new SlowNodeDetector(schedule, () -> false);
  }

  /** Has it judge its node by all of the node's shards. For any thread. */
  void judgeBy(NodeSlowness ofItsNode) {
    slowness = ofItsNode;
  }

  /** For any thread. */
  void prefer(boolean thisReplica) {
    isPreferred = thisReplica;
  }

  /**
   * Its replica has published the window that ended at a time, and so may take the shard back if a
   * pause loses it.
   */
  void published(long endMs, long nowMs) {
    claimedAmong = List.of();
    slowness.committed(endMs, nowMs);
  }

  /** The other replica has claimed the shard from this one. */
  void lost(long nowMs) {
    if (isPreferred && !offersLead(nowMs)) {
      slowness.wasFenced(nowMs);
    }
  }

  /** Takes a heartbeat of the other replica. */
  void hear(Heartbeat partner, boolean leadsLongWindows, long nowMs) {
    isOffered = partner.signs().contains(Heartbeat.Sign.OFFERS_LEAD);
    if (partner.leading()) {
      offersUntilMs = 0;
    } else if (leadsLongWindows
        && shard != 0
        && partner.lastClose().isPresent()
        && slowness.shouldOffer(partner.node(), partner.lastClose().get(), nowMs)) {
      // Between short windows, the standby may hear of it too late for this turn.
      offersUntilMs = schedule.windowOf(nowMs) + 2 * schedule.windowLengthMs();
    }
  }

  /** For any thread. */
  boolean offersLead(long nowMs) {
    return nowMs < offersUntilMs;
  }

  /** As {@link NodeSlowness#lastClose}. For any thread. */
  Optional<Heartbeat.NodeClose> lastClose(long nowMs) {
    return slowness.lastClose(nowMs);
  }

  /**
   * Whether this standby should claim now. It takes a yes to have been acted on.
   *
   * @param readToMs how far it has read the shard's partials
   * @param owedSinceMs the end of the shard's oldest unpublished window
   */
  boolean isTurn(List<String> replicas, long readToMs, long owedSinceMs, long nowMs) {
    // The first shard's leader has a composer beside it, so it stays. Until the deadline, a leader
    // may owe a receipt. A claim would abort the write of a late result, so that has a while
    // longer.
    long sinceCloseMs = nowMs - schedule.windowOf(nowMs);
    if (shard == 0
        || readToMs < schedule.windowOf(nowMs)
        || sinceCloseMs <= schedule.deadlineMs()
        || (owedSinceMs <= nowMs && sinceCloseMs < schedule.windowLengthMs() / 2)
        || sinceCloseMs >= schedule.windowLengthMs() - schedule.settlingInMs()) {
      return false;
    }
    List<String> sorted = replicas.stream().sorted().toList();
    boolean shouldLead = isOffered || (isPreferred && !slowness.isResting(nowMs));
    if (!shouldLead || sorted.equals(claimedAmong)) {
      return false;
    }
    claimedAmong = sorted;
    return true;
  }
}

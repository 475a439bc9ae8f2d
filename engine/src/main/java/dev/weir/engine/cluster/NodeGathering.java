package dev.weir.engine.cluster;

import dev.weir.core.job.ShardAdvice;
import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps a large job's first nodes waiting while more are joining. Otherwise the first reader would
 * get every partition and skip nearly all of them, and each later node would move partitions and
 * shards again. See journal/decisions/starting-under-load.md. One thread owns an instance.
 */
public final class NodeGathering {

  /** Nodes that are started together join closer to each other than this. */
  private static final long QUIET_MS = 1500;

  private static final long LONGEST_MS = 10_000;
  private static final long NOBODY_WAITS = Long.MAX_VALUE;

  private final boolean isLargeJob;
  private long sinceMs = NOBODY_WAITS;
  private long arrivedMs;

  public NodeGathering(int shards) {
    isLargeJob = ShardAdvice.showsLargeJob(shards);
  }

  /**
   * The shares of one rebalance, by node.
   *
   * @param placement shares out all work among some members
   */
  public Map<String, Share> shares(
      List<Member> members, long nowMs, Function<List<Member>, Map<String, Share>> placement) {
    Map<String, Share> shares = new HashMap<>();
    waiting(members, nowMs).forEach(each -> shares.put(each.node(), Share.WAITING));
    shares.putAll(
        placement.apply(members.stream().filter(m -> !shares.containsKey(m.node())).toList()));
    return shares;
  }

  /**
   * The members that get no work in this rebalance. They are cold, and so are all others that could
   * do their work. Once any node has some, it can carry on while the rest join.
   */
  private List<Member> waiting(List<Member> members, long nowMs) {
    boolean noneReads = areAllNew(members, Member::reads);
    boolean noneMerges = areAllNew(members, Member::merges);
    List<Member> first =
        members.stream()
            .filter(each -> isLargeJob && (each.reads() || each.merges()))
            .filter(each -> (noneReads || !each.reads()) && (noneMerges || !each.merges()))
            .toList();
    if (first.stream().anyMatch(each -> each.generation() == Member.NEVER_ASSIGNED)) {
      sinceMs = Math.min(sinceMs, nowMs);
      arrivedMs = nowMs;
    }
    if (first.isEmpty() || isOver(nowMs)) {
      sinceMs = NOBODY_WAITS;
    }
    return sinceMs == NOBODY_WAITS ? List.of() : first;
  }

  private static boolean areAllNew(List<Member> members, Predicate<Member> role) {
    return members.stream().filter(role).allMatch(Member::isColdNewcomer);
  }

  /** Whether members are waiting, and a rebalance would now give them work. */
  public boolean isOver(long nowMs) {
    return sinceMs != NOBODY_WAITS
        && (Math.abs(nowMs - arrivedMs) >= QUIET_MS || nowMs - sinceMs >= LONGEST_MS);
  }

  /** Another node has become the group's leader. */
  void standDown() {
    sinceMs = NOBODY_WAITS;
  }
}

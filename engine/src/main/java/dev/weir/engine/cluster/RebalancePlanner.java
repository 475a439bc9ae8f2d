package dev.weir.engine.cluster;

import dev.weir.engine.cluster.WorkPlacement.Member;
import dev.weir.engine.cluster.WorkPlacement.Share;
import dev.weir.engine.status.NodeStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the group's leader does: it makes each {@link WorkPlacement}, and asks for a new one when
 * hot partitions, slow nodes or moved leaders make that a clear and lasting gain. It does no I/O.
 */
final class RebalancePlanner {

  private static final double RATIO_WORTH_A_REBALANCE = 0.9;
  private static final long LEAST_EVENTS_TO_JUDGE = 100_000;
  private static final int LASTING_WINDOWS = 6;

  /** Readers that are busy for so long are not in a burst. */
  private static final int LASTING_WINDOWS_IF_BUSY = 30;

  private static final double CROSSING_WORTH_A_REBALANCE = 0.01;

  /** Leaders move one after another, and may soon move back, so they are followed after a while. */
  static final long LASTING_CROSSING_MS = 15_000;

  private static final long LASTING_CROSSING_IF_BUSY_MS = 300_000;

  private final int shards;
  private final NodeSpeedEstimator speeds = new NodeSpeedEstimator();

  private final Map<String, Double> cpusNeeded = new HashMap<>();

  private LeaderZones leaders = LeaderZones.UNKNOWN;
  private long crossingSinceMs = Long.MAX_VALUE;
  private List<Member> lastMembers = List.of();
  private int partitions;
  private long[] judgedEvents = {};

  /** The first placement was made without knowing the load, so it is corrected at once. */
  private int windowsUneven = LASTING_WINDOWS - 1;

  private int windowsSinceAsked = LASTING_WINDOWS;
  private int windowsBusy;
  private long relievedMs = Long.MIN_VALUE / 2;

  RebalancePlanner(int shards) {
    this.shards = shards;
  }

  /** Shares by node, given a recent window's events by partition. */
  Map<String, Share> place(
      List<Member> members, int partitionCount, long[] events, LeaderZones zones) {
    partitions = partitionCount;
    leaders = zones;
    crossingSinceMs = Long.MAX_VALUE;
    cpusNeeded.clear();
    members.forEach(member -> cpusNeeded.put(member.node(), member.cpusNeeded()));
    speeds.follow(members);
    Map<String, Share> shares = placement(members, events).shares();
    lastMembers =
        members.stream().map(member -> member.holding(shares.get(member.node()))).toList();
    return shares;
  }

  private WorkPlacement placement(List<Member> members, long[] events) {
    List<Member> measured =
        members.stream().map(m -> m.at(speeds.of(m.node()), cpusNeeded.get(m.node()))).toList();
    return new WorkPlacement(measured, partitions, shards, events, leaders);
  }

  /** Called when another node has become the group's leader. */
  void standDown() {
    lastMembers = List.of();
    speeds.follow(lastMembers);
  }

  /** Whether this node leads the group, and there is any load to balance. */
  boolean isWatching() {
    return lastMembers.size() > 1;
  }

  void hear(NodeStatus status) {
    speeds.hear(status);
    cpusNeeded.replace(status.node(), status.cpusNeeded());
  }

  /**
   * Whether to ask for a rebalance for the sake of zones. Call it every few seconds. A zone that
   * cannot keep up is relieved at once, unless one just was.
   */
  boolean wantsOtherZones(long[] events, LeaderZones zones, long nowMs) {
    leaders = zones;
    if (lastMembers.stream().allMatch(member -> member.zone().isEmpty())) {
      return false;
    }
    WorkPlacement next = placement(lastMembers, events);
    boolean isNearEnough = next.crossingSaved() < CROSSING_WORTH_A_REBALANCE;
    crossingSinceMs = isNearEnough ? Long.MAX_VALUE : Math.min(crossingSinceMs, nowMs);
    if (next.relievesAZone()
        && next.peakLoadRatio() < RATIO_WORTH_A_REBALANCE
        && Math.abs(nowMs - relievedMs) >= LASTING_CROSSING_MS) {
      relievedMs = nowMs;
      return true;
    }
    long patienceMs = speeds.isBusyButCoping() ? LASTING_CROSSING_IF_BUSY_MS : LASTING_CROSSING_MS;
    return nowMs - crossingSinceMs >= patienceMs;
  }

  /**
   * Whether to ask for a rebalance. It considers each window's event counts once. In a burst it
   * asks only for a reader that stays overloaded, and never twice in quick succession.
   */
  boolean wantsRebalance(long[] events) {
    if (Arrays.equals(events, judgedEvents)
        || Arrays.stream(events).sum() < LEAST_EVENTS_TO_JUDGE) {
      return false;
    }
    judgedEvents = events;
    speeds.compareNodes();
    if (++windowsSinceAsked < LASTING_WINDOWS) {
      return false;
    }
    boolean isPatient = speeds.isBusyButCoping() && ++windowsBusy < LASTING_WINDOWS_IF_BUSY;
    windowsBusy = speeds.isBusyButCoping() ? windowsBusy : 0;
    if (isPatient) {
      return false;
    }
    boolean revised = speeds.revise();
    boolean uneven = placement(lastMembers, events).peakLoadRatio() < RATIO_WORTH_A_REBALANCE;
    boolean wanted =
        (uneven && (revised || ++windowsUneven >= LASTING_WINDOWS))
            || lastMembers.stream().anyMatch(this::isToBeTriedAgain);
    if (wanted || !uneven) {
      windowsUneven = 0;
    }
    windowsSinceAsked = wanted ? 0 : LASTING_WINDOWS;
    return wanted;
  }

  /** One reader among many seldom lowers the peak, but it must be told that it may work again. */
  private boolean isToBeTriedAgain(Member member) {
    return NodeSpeedEstimator.isStarved(member.speed())
        && !NodeSpeedEstimator.isStarved(speeds.of(member.node()));
  }
}

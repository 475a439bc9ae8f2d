package dev.weir.core.help;

import dev.weir.core.job.HelpSchedule;
import java.util.Collection;
import java.util.Optional;

/**
 * Says which nodes plan, and when one sends its orders. Every node reads all that are sent, so only
 * the replicas of shard 0 send theirs at once. Those of shard 1 send the ones that nobody else has,
 * which keeps the other shards whole if both of the first die. One thread owns an instance.
 */
public final class OrderSender {

  private static final int ROUNDS_OF_PATIENCE = 2;

  private final HelpSchedule times;
  private HelpOrders unsent = HelpOrders.NONE;
  private long waitsSinceMs;

  public OrderSender(HelpSchedule times) {
    this.times = times;
  }

  /** Whether a node that merges some shards runs a {@link HelpPlanner}. */
  public static boolean plans(Collection<Integer> shards) {
    return shards.contains(0) || shards.contains(1);
  }

  /** Takes its planner's latest orders. */
  public void made(HelpOrders orders) {
    waitsSinceMs = unsent.equals(HelpOrders.NONE) ? orders.madeMs() : waitsSinceMs;
    unsent = orders;
  }

  /**
   * The orders to send now, if any.
   *
   * @param followed the last that its node has heard, from any planner
   */
  public Optional<HelpOrders> due(Collection<Integer> shards, HelpOrders followed, long nowMs) {
    waitsSinceMs = followed.madeMs() >= waitsSinceMs ? unsent.madeMs() : waitsSinceMs;
    boolean isWanted = unsent.isFresh(nowMs) && unsent.replaces(followed);
    if (isWanted
        && !shards.contains(0)
        && nowMs < waitsSinceMs + ROUNDS_OF_PATIENCE * times.roundMs()) {
      return Optional.empty();
    }
    Optional<HelpOrders> due = Optional.of(unsent).filter(orders -> isWanted);
    unsent = HelpOrders.NONE;
    return due;
  }
}

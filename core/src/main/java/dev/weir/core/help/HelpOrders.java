package dev.weir.core.help;

import static java.util.Objects.requireNonNull;

import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * Who reads which gaps. These orders replace all earlier ones.
 *
 * @param madeMs the log's time of the report that led to them
 * @param hasRoom whether all readers together can read everything, so that one may lend
 * @param skippedWindowMs the last window that will be extrapolated whatever readers do, or 0
 */
public record HelpOrders(long madeMs, boolean hasRoom, long skippedWindowMs, List<Order> orders) {

  private static final int VERSION = 6;

  public static final HelpOrders NONE = new HelpOrders(0, false, List.of());

  /** Orders that seem older than the last by more than this show that a clock was set back. */
  private static final long MOST_BEHIND_MS = 2000;

  private static final long STALE_MS = 1300;

  /** A rescue that is finished stays in the orders, for nobody, so that no new owner repeats it. */
  public record Order(String node, HelpTask task) {

    static final String NOBODY = "";

    void write(WireWriter out) {
      task.write(out.text(node));
    }

    static Order read(WireReader in) {
      return new Order(requireNonNull(in.text()), HelpTask.read(in));
    }
  }

  /** For readers that have never skipped. */
  public HelpOrders(long madeMs, boolean hasRoom, List<Order> orders) {
    this(madeMs, hasRoom, 0, orders);
  }

  /** Two planners write each, and one may be behind the other. */
  public boolean replaces(HelpOrders last) {
    return madeMs > last.madeMs || madeMs < last.madeMs - MOST_BEHIND_MS;
  }

  /** False if their planner made them from reports that it is only catching up on. */
  public boolean isFresh(long nowMs) {
    return madeMs >= nowMs - STALE_MS;
  }

  public List<HelpTask> tasksOf(String node) {
    return orders.stream().filter(order -> order.node().equals(node)).map(Order::task).toList();
  }

  /**
   * The gaps of which a shard may get two copies. That is so of a rescue even after a successor has
   * lent it, since the frozen owner sends what it had read once it wakes.
   */
  public List<Gap> contested() {
    return orders.stream()
        .map(Order::task)
        .filter(task -> task.isContested() || task.gap().isTail())
        .map(HelpTask::gap)
        .toList();
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(madeMs).flag(hasRoom);
    return out.number(skippedWindowMs).list(orders, Order::write).seal();
  }

  /** Empty if they are corrupt, or of another version. */
  public static Optional<HelpOrders> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? new HelpOrders(in.number(), in.flag(), in.number(), in.list(Order::read))
                : null);
  }
}

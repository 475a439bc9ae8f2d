package dev.weir.engine.help;

import dev.weir.core.help.HelpOrders;
import dev.weir.core.help.OrderChanges;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.TopicFollower;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Hands new orders to a node's reader threads and mergers. */
public final class HelpOrdersFollower implements AutoCloseable {
  private final Consumer<HelpOrders> onOrders;
  private final OrderChanges.Reader changes = new OrderChanges.Reader();
  private final TopicFollower.Following following;
  private volatile HelpOrders followed = HelpOrders.NONE;

  public HelpOrdersFollower(NodeContext context, Consumer<HelpOrders> onOrders) {
    this.onOrders = onOrders;
    following =
        context.follow(
            TopicFollower.Lane.RESCUE,
            new TopicPartition(context.topics().rescue(), TopicNames.RESCUE_PLANS),
            FollowFrom.END,
            record -> changes.read(record.value()).ifPresent(this::follow));
  }

  /** The last that it has handed on. For any thread. */
  public HelpOrders followed() {
    return followed;
  }

  private void follow(HelpOrders orders) {
    if (orders.replaces(followed)) {
      followed = orders;
      onOrders.accept(orders);
    }
  }

  @Override
  public void close() {
    following.close();
  }
}

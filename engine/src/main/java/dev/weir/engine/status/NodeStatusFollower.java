package dev.weir.engine.status;

import dev.weir.engine.NodeContext;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.TopicFollower;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** The nodes' reports. It begins when first polled, and never waits. */
public final class NodeStatusFollower implements AutoCloseable {
  private final NodeContext context;
  private final FollowFrom from;
  private Inbox reports;

  public NodeStatusFollower(NodeContext context) {
    this(context, FollowFrom.END);
  }

  public NodeStatusFollower(NodeContext context, FollowFrom from) {
    this.from = from;
    this.context = context;
  }

  public void poll(Consumer<NodeStatus> listener) {
    if (reports == null) {
      var partition = new TopicPartition(context.topics().status(), 0);
      reports = new Inbox(context.kafka(), TopicFollower.Lane.CONTROL, partition, from);
    }
    reports.take(0).forEach(record -> NodeStatus.parse(record.value()).ifPresent(listener));
  }

  /** Stops until it is next polled. */
  @Override
  public void close() {
    if (reports != null) {
      reports.close();
      reports = null;
    }
  }
}

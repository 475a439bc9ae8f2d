package dev.weir.engine;

import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.Inbox;
import dev.weir.kafka.follow.TopicFollower;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** The nodes' reports. It begins when first polled, and never waits. */
public final class NodeStatusFollower implements AutoCloseable {
  private final NodeContext context;
  private Inbox reports;

  public NodeStatusFollower(NodeContext context) {
    this.context = context;
  }

  public void poll(Consumer<NodeStatus> listener) {
    if (reports == null) {
      var partition = new TopicPartition(context.topics().status(), 0);
      reports = new Inbox(context.kafka(), TopicFollower.Lane.CONTROL, partition, FollowFrom.END);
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

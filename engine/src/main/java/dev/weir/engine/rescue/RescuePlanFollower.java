package dev.weir.engine.rescue;

import dev.weir.core.rescue.RescuePlan;
import dev.weir.engine.NodeContext;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.TopicFollower;
import org.apache.kafka.common.TopicPartition;

/** Hands each new rescue plan to a node's reader threads. */
public final class RescuePlanFollower implements AutoCloseable {
  private final ReaderThreads readerThreads;
  private final TopicFollower.Following following;
  private RescuePlan followed = RescuePlan.NONE;

  public RescuePlanFollower(NodeContext context, ReaderThreads readerThreads) {
    this.readerThreads = readerThreads;
    following =
        context.follow(
            TopicFollower.Lane.RESCUE,
            new TopicPartition(context.topics().rescue(), TopicNames.RESCUE_PLANS),
            FollowFrom.END,
            record -> RescuePlan.parse(record.value()).ifPresent(this::follow));
  }

  private void follow(RescuePlan plan) {
    if (plan.replaces(followed)) {
      followed = plan;
      readerThreads.follow(plan);
    }
  }

  @Override
  public void close() {
    following.close();
  }
}

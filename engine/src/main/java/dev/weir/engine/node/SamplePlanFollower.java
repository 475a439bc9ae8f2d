package dev.weir.engine.node;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.SamplePlan;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.TopicFollower;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Keeps each shard's latest plan at hand. Nothing ever waits for it. */
final class SamplePlanFollower implements Supplier<LatestSamplePlans>, AutoCloseable {
  private final List<TopicFollower.Following> shards;
  private final AtomicReference<LatestSamplePlans> plans;

  SamplePlanFollower(NodeContext context) {
    plans =
        new AtomicReference<>(
            new LatestSamplePlans(context.compiled(), context.manifest().shards()));
    shards =
        IntStream.range(0, context.manifest().shards())
            .mapToObj(shard -> new TopicPartition(context.topics().plan(), shard))
            .map(
                each ->
                    context.follow(
                        TopicFollower.Lane.CONTROL, each, FollowFrom.LAST_RECORD, this::hear))
            .toList();
  }

  private void hear(ConsumerRecord<byte[], byte[]> record) {
    SamplePlan.parse(record.value())
        .ifPresent(plan -> plans.set(get().with(record.partition(), plan)));
  }

  @Override
  public LatestSamplePlans get() {
    return plans.get();
  }

  @Override
  public void close() {
    shards.forEach(TopicFollower.Following::close);
  }
}

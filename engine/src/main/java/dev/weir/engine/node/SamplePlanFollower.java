package dev.weir.engine.node;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.SamplePlan;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;

/** Keeps each shard's latest plan at hand. Nothing ever waits for it. */
final class SamplePlanFollower implements WorkerThread.Task, Supplier<LatestSamplePlans> {

  private final NodeContext context;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final List<TopicPartition> partitions;
  private volatile LatestSamplePlans plans;
  private boolean positioned;

  SamplePlanFollower(NodeContext context) {
    this.context = context;
    int shards = context.manifest().shards();
    plans = new LatestSamplePlans(context.compiled(), shards);
    consumer =
        context.kafka().consumer(Map.of("fetch.max.wait.ms", 3000, "request.timeout.ms", 5000));
    partitions =
        IntStream.range(0, shards)
            .mapToObj(shard -> new TopicPartition(context.topics().plan(), shard))
            .toList();
    consumer.assign(partitions);
  }

  @Override
  public LatestSamplePlans get() {
    return plans;
  }

  @Override
  public void step() {
    try {
      if (!positioned) {
        consumer
            .endOffsets(partitions, Duration.ofSeconds(2))
            .forEach((partition, end) -> consumer.seek(partition, Math.max(0, end - 1)));
        positioned = true;
      }
      for (var record : DamagedBatches.pollPast(consumer, Duration.ofSeconds(5))) {
        plans =
            SamplePlan.parse(record.value())
                .filter(any -> !context.isForeign(record))
                .map(p -> plans.with(record.partition(), p))
                .orElse(plans);
      }
    } catch (RetriableException | WakeupException e) {
      // The old plans will do until the next step.
    }
  }

  @Override
  public void wakeUp() {
    consumer.wakeup();
  }

  @Override
  public void finish() {
    KafkaSettings.closeNow(consumer);
  }
}

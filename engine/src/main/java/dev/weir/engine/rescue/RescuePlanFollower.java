package dev.weir.engine.rescue;

import dev.weir.core.rescue.RescuePlan;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.read.ReaderThreads;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;

/** Hands each new rescue plan to a node's reader threads. Without faults there are none. */
public final class RescuePlanFollower implements WorkerThread.Task {

  /** For a consumer of either partition of the rescue topic, where old records are of no use. */
  static final Map<String, Object> SETTINGS =
      Map.of(
          "auto.offset.reset", "latest",
          "fetch.max.wait.ms", 3000,
          "request.timeout.ms", 5000,
          "max.poll.records", 5000);

  private final NodeContext context;
  private final ReaderThreads readerThreads;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private RescuePlan followed = RescuePlan.NONE;

  public RescuePlanFollower(NodeContext context, ReaderThreads readerThreads) {
    this.context = context;
    this.readerThreads = readerThreads;
    consumer = context.kafka().consumer(SETTINGS);
    consumer.assign(
        List.of(new TopicPartition(context.topics().rescue(), TopicNames.RESCUE_PLANS)));
  }

  @Override
  public void step() {
    try {
      for (var record : DamagedBatches.pollPast(consumer, Duration.ofSeconds(5))) {
        RescuePlan.parse(record.value())
            .filter(any -> !context.isForeign(record))
            .ifPresent(this::follow);
      }
    } catch (RetriableException | WakeupException e) {
      // The next step tries again.
    }
  }

  private void follow(RescuePlan plan) {
    if (plan.replaces(followed)) {
      followed = plan;
      readerThreads.rescue(plan);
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

package dev.weir.engine.group;

import dev.weir.engine.NodeContext;
import dev.weir.engine.NodeStatus;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes' reports, for the group's leader. It connects when first polled, never waits, and never
 * fails: without reports, nodes are merely taken to be as fast as before.
 */
final class NodeStatusFollower implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(NodeStatusFollower.class);

  private final NodeContext context;
  private KafkaConsumer<byte[], byte[]> consumer;

  NodeStatusFollower(NodeContext context) {
    this.context = context;
  }

  void poll(Consumer<NodeStatus> listener) {
    try {
      if (consumer == null) {
        consumer =
            context
                .kafka()
                .consumer(Map.of("auto.offset.reset", "latest", "max.poll.records", 5000));
        consumer.assign(List.of(new TopicPartition(context.topics().status(), 0)));
      }
      for (var record : DamagedBatches.pollPast(consumer, Duration.ZERO)) {
        NodeStatus.parse(record.value()).ifPresent(listener);
      }
    } catch (KafkaException e) {
      LOG.debug("The nodes' reports cannot be read", e);
    }
  }

  /** Disconnects until it is next polled. */
  @Override
  public void close() {
    if (consumer != null) {
      KafkaSettings.closeNow(consumer);
      consumer = null;
    }
  }
}

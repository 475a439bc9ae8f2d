package dev.weir.lab.faults.rig;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;

/**
 * A thread that follows a topic from its start with a stock {@code read_committed} consumer. It
 * passes over the junk that the harness itself has written.
 */
public final class TopicSubscription implements AutoCloseable {

  /** The header on such junk. */
  public static final String JUNK = "junk";

  private final KafkaConsumer<byte[], byte[]> consumer;

  public TopicSubscription(
      KafkaSettings kafka,
      String topic,
      int partitions,
      Consumer<ConsumerRecord<byte[], byte[]>> listener) {
    consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 400, "metadata.max.age.ms", 1000));
    consumer.assign(
        IntStream.range(0, partitions).mapToObj(p -> new TopicPartition(topic, p)).toList());
    Thread thread = new Thread(() -> follow(listener), "follow-" + topic);
    thread.setDaemon(true);
    thread.start();
  }

  private void follow(Consumer<ConsumerRecord<byte[], byte[]>> listener) {
    try {
      while (true) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          if (record.headers().lastHeader(JUNK) == null) {
            listener.accept(record);
          }
        }
      }
    } catch (WakeupException closed) {
      KafkaSettings.closeNow(consumer);
    }
  }

  @Override
  public void close() {
    consumer.wakeup();
  }
}

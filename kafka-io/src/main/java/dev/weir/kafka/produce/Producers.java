package dev.weir.kafka.produce;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.connect.SlowRequests;
import dev.weir.kafka.probe.SlowBrokerProbe;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;

/** Opens producers that keep their {@link SlowRequests}. */
public final class Producers {
  private Producers() {}

  public static KafkaProducer<byte[], byte[]> open(KafkaSettings kafka, ProducerKind kind) {
    return SlowBrokerProbe.watch(kafka, kafka.producer(kind.settings()));
  }

  /** The settings must name a {@code transactional.id}. */
  public static KafkaProducer<byte[], byte[]> transactional(
      KafkaSettings kafka, Map<String, ?> settings) {
    return SlowBrokerProbe.watch(kafka, kafka.producer(settings));
  }

  /** Closes one that would try for ever, and gives its last records a moment to be saved. */
  public static void closeSoon(Producer<?, ?> producer) {
    producer.close(Duration.ofMillis(200));
  }
}

package dev.weir.engine.node;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;

/**
 * Makes the producers that a node's threads share. They retry for ever, and so must not use Kafka's
 * idempotence. A broker that has lost power has forgotten the producer's sequence numbers, and may
 * accept a later batch first. It then refuses the earlier one at every retry (KAFKA-14359), and all
 * of a reader thread's partials would wait behind that. Whoever reads these records tolerates
 * repeats.
 */
final class RetryingProducers {

  private static final int MOST_CONTROL_REQUESTS = 5;

  /** A deposed leader's answer, that the write timed out, does not make a client ask who leads. */
  private static final int CHECK_LEADERS_MS = 2000;

  private RetryingProducers() {}

  static Producer<byte[], byte[]> forControl(KafkaSettings kafka) {
    return open(kafka, MOST_CONTROL_REQUESTS);
  }

  /** With one request in flight, a retry cannot change the order of a reader's partials. */
  static Producer<byte[], byte[]> inOrder(KafkaSettings kafka) {
    return open(kafka, 1);
  }

  private static Producer<byte[], byte[]> open(KafkaSettings kafka, int requestsInFlight) {
    return kafka.producer(
        Map.ofEntries(
            Map.entry("acks", "all"),
            Map.entry("enable.idempotence", false),
            Map.entry("delivery.timeout.ms", Integer.MAX_VALUE),
            Map.entry("max.block.ms", Integer.MAX_VALUE),
            Map.entry("metadata.max.age.ms", CHECK_LEADERS_MS),
            Map.entry("metadata.max.idle.ms", Integer.MAX_VALUE),
            Map.entry("max.in.flight.requests.per.connection", requestsInFlight),
            Map.entry("send.buffer.bytes", -1),
            Map.entry("linger.ms", 2),
            Map.entry("batch.size", 128 << 10),
            Map.entry("max.request.size", TopicNames.LARGEST_RECORD_BYTES)));
  }

  static void close(Producer<byte[], byte[]> producer) {
    producer.close(Duration.ofMillis(200));
  }
}

package dev.weir.kafka.log;

import dev.weir.kafka.KafkaSettings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks a given broker how many partitions a topic has. Kafka's clients ask any broker, and one that
 * is split from the others goes on giving an old count. For one thread.
 */
public final class PartitionCountProbe implements AutoCloseable {

  private static final int UNANSWERED = -1;

  private final KafkaSettings kafka;
  private final String topic;
  private BrokerClient brokers;
  private Node asked;
  private AtomicInteger answer;

  public PartitionCountProbe(KafkaSettings kafka, String topic) {
    this.kafka = kafka;
    this.topic = topic;
  }

  /** Puts the question, and does not wait. */
  public void ask(Node broker, String topicId) {
    if (!broker.equals(asked)) {
      close();
      brokers = new BrokerClient(kafka.at(KafkaInternalRules.address(broker)), topic);
      asked = broker;
    }
    var count = new AtomicInteger(UNANSWERED);
    answer = count;
    brokers.send(
        broker,
        new MetadataRequest.Builder(List.of(topic), false),
        MetadataResponse.class,
        reply ->
            count.set(
                reply.stream()
                    .flatMap(response -> response.topicMetadata().stream())
                    .filter(found -> found.topicId().toString().equals(topicId))
                    .mapToInt(found -> found.partitionMetadata().size())
                    .sum()));
    brokers.poll(0);
  }

  /** The last question's answer: 0 if it knows no topic with that id, or is not in time. */
  public int count(long timeoutMs) {
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    while (answer.get() == UNANSWERED && System.nanoTime() - untilNs < 0) {
      brokers.poll(5);
    }
    return Math.max(0, answer.get());
  }

  /** Drops its connection. It makes another when it needs one. */
  @Override
  public void close() {
    if (brokers != null) {
      brokers.close();
      brokers = null;
      asked = null;
    }
  }
}

package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks a given broker how many partitions a topic has. Kafka's clients ask any broker, and one that
 * is split from the others goes on giving an old count. For one thread.
 */
public final class PartitionCountProbe implements AutoCloseable {
  private static final long RETRY_NS = 5_000_000;

  private final KafkaSettings kafka;
  private final String topic;
  private ProbeClient client;
  private Node asked;
  private String topicId;

  /** Empty if the request failed. */
  private CompletableFuture<Optional<MetadataResponse>> answer;

  public PartitionCountProbe(KafkaSettings kafka, String topic) {
    this.kafka = kafka;
    this.topic = topic;
  }

  /** Puts the question, and does not wait. */
  public void ask(Node broker, String topicId) {
    client = client == null ? new ProbeClient(kafka) : client;
    asked = broker;
    this.topicId = topicId;
    var reply = new CompletableFuture<Optional<MetadataResponse>>();
    answer = reply;
    var request = new MetadataRequest.Builder(List.of(topic), false);
    client.execute(
        brokers -> brokers.send(broker, request, MetadataResponse.class, reply::complete));
  }

  /**
   * The last question's answer, which is 0 if the broker knows no topic with that id.
   *
   * @throws TimeoutException if none comes in time
   */
  public int count(long timeoutMs) {
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    while (!KafkaFutures.isDoneWithin(answer, Duration.ofNanos(untilNs - System.nanoTime()))
        || answer.join().isEmpty()) {
      if (System.nanoTime() - untilNs >= 0 || Thread.currentThread().isInterrupted()) {
        throw new TimeoutException(asked + " does not say how many partitions " + topic + " has");
      }
      LockSupport.parkNanos(RETRY_NS);
      ask(asked, topicId);
    }
    return answer.join().orElseThrow().topicMetadata().stream()
        .filter(found -> found.topicId().toString().equals(topicId))
        .mapToInt(found -> found.partitionMetadata().size())
        .sum();
  }

  /** It can still be used again. */
  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }
}

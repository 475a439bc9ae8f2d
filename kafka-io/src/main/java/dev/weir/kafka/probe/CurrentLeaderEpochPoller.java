package dev.weir.kafka.probe;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.BrokerClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks brokers for the leader epochs of a topic's partitions, which an admin client does not give.
 * It asks several, since one may be frozen, or deposed unawares. One thread owns an instance.
 */
public final class CurrentLeaderEpochPoller implements AutoCloseable {
  private static final int BROKERS_ASKED = 3;

  /** Hears each broker's answer, which may be older than one that came before. */
  public interface Listener {
    void heard(String topicId, int partition, int leaderEpoch);
  }

  private final BrokerClient brokers;
  private final Listener listener;
  private final Set<Node> asked = new HashSet<>();

  public CurrentLeaderEpochPoller(KafkaSettings kafka, InputPartitions input, Listener listener) {
    brokers = new BrokerClient(kafka, input);
    this.listener = listener;
  }

  /** Its connections to the replicas, which are kept open. They are served during a watch. */
  public BrokerClient brokers() {
    return brokers;
  }

  /** Asks once, and returns after the given time. A later call hears the slower answers. */
  public void watch(long forMs) {
    long untilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(forMs);
    List<Node> replicas = new ArrayList<>(brokers.replicas());
    replicas.removeAll(asked);
    Collections.shuffle(replicas);
    replicas.stream().limit(BROKERS_ASKED).forEach(this::ask);
    for (long leftMs = forMs; leftMs > 0; leftMs = (untilNs - System.nanoTime()) / 1_000_000) {
      brokers.poll(leftMs);
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptException("Interrupted while asking for leader epochs");
      }
    }
  }

  private void ask(Node broker) {
    asked.add(broker);
    brokers.send(
        broker,
        new MetadataRequest.Builder(brokers.partitions().topics(), false),
        MetadataResponse.class,
        response -> {
          asked.remove(broker);
          response.ifPresent(this::hear);
        });
  }

  private void hear(MetadataResponse response) {
    for (var topic : response.topicMetadata()) {
      String topicId = topic.topicId().toString();
      for (var told : topic.partitionMetadata()) {
        int number = brokers.partitions().numberOf(told.topicPartition);
        told.leaderEpoch.ifPresent(epoch -> listener.heard(topicId, number, epoch));
      }
    }
  }

  @Override
  public void close() {
    brokers.close();
  }
}

package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.connect.StockClients;
import dev.weir.kafka.log.TopicLeaders;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Tells a consumer of leaders that are newer than its own. One that was deposed unawares answers
 * each fetch with nothing new, and may be the only broker that the consumer would ever ask who
 * leads (journal/bugs/kafka/plans-stay-with-deposed-leader.md). For the consumer's thread.
 */
public final class SuccessorProbe implements AutoCloseable {
  private static final long EVERY_NS = Duration.ofSeconds(2).toNanos();

  private final KafkaSettings kafka;
  private final Metadata believed;
  private final Witnesses witnesses = new Witnesses();

  /** Those that owe an answer. They are not asked again, so nothing piles up at a frozen one. */
  private final Set<Node> asking = ConcurrentHashMap.newKeySet();

  /** Partitions that must not be fetched yet, and the proofs that are asked for, by topic. */
  private final Set<TopicPartition> doubted = new HashSet<>();

  private final Map<String, CompletableFuture<TopicLeaders>> proofs = new HashMap<>();

  private ProbeClient client;
  private TopicLeadersProbe quorum;
  private long askedNs = System.nanoTime();

  public SuccessorProbe(KafkaSettings kafka, KafkaConsumer<?, ?> consumer) {
    this.kafka = kafka;
    believed = StockClients.metadataOf(consumer);
  }

  /** Asks the next broker about some partitions, if it is time to. It does not wait. */
  public void check(Collection<TopicPartition> partitions) {
    if (System.nanoTime() - askedNs < EVERY_NS) {
      return;
    }
    askedNs = System.nanoTime();
    List<Node> brokers = believed.fetch().nodes();
    if (brokers.size() < 2 || believed.fetch().isBootstrapConfigured()) {
      // A consumer whose leader answers would not hear for minutes that other replicas are back.
      if (partitions.stream()
          .map(believed.fetch()::partition)
          .anyMatch(known -> known != null && known.replicas().length > 1)) {
        believed.requestUpdate(true);
      }
      return;
    }
    Node witness = witnesses.next(brokers, any -> true).orElseThrow();
    if (asking.add(witness)) {
      ask(witness, partitions.stream().map(TopicPartition::topic).distinct().toList());
    }
  }

  private void ask(Node witness, List<String> topics) {
    client = client == null ? new ProbeClient(kafka) : client;
    client.execute(
        brokers ->
            brokers.send(
                witness,
                new MetadataRequest.Builder(topics, false),
                MetadataResponse.class,
                answer -> {
                  asking.remove(witness);
                  answer.ifPresent(this::heed);
                }));
  }

  /** Runs on the probes' thread, which Kafka's metadata allows. */
  private void heed(MetadataResponse answer) {
    answer
        .topicMetadata()
        .forEach(told -> TopicLeaders.of(told, answer.brokersById()).teach(believed));
  }

  /**
   * Waits for proof of a topic's partitions and leaders, and moves the consumer on to those
   * leaders. Empty if the consumer has been told of only one broker, so that there is no other to
   * ask.
   */
  public Optional<TopicLeaders> prove(String topic, Duration patience) {
    if (isOnlyBroker()) {
      return Optional.empty();
    }
    TopicLeaders proven = KafkaFutures.await(quorum().ask(topic, patience));
    proven.teach(believed);
    return Optional.of(proven);
  }

  private TopicLeadersProbe quorum() {
    quorum = quorum == null ? new TopicLeadersProbe(kafka) : quorum;
    return quorum;
  }

  /** Makes a partition {@link #unproven} until a proof that is asked for after this call. */
  public void doubt(TopicPartition partition) {
    doubted.add(partition);
    proofs.remove(partition.topic());
  }

  /** Those of some partitions whose leaders are still in doubt. It asks, and does not wait. */
  public Set<TopicPartition> unproven(
      Set<TopicPartition> partitions, Consumer<TopicPartition> onProven) {
    doubted.retainAll(isOnlyBroker() ? Set.of() : partitions);
    for (TopicPartition each : List.copyOf(doubted)) {
      if (doubted.contains(each) && knowsLeadersOf(List.of(each))) {
        settle(each.topic(), onProven);
      }
    }
    return new HashSet<>(doubted);
  }

  private void settle(String topic, Consumer<TopicPartition> onProven) {
    var proof =
        proofs.computeIfAbsent(topic, any -> quorum().ask(topic, TopicLeadersProbe.USUAL_PATIENCE));
    if (proof.isDone() && proofs.remove(topic, proof) && !proof.isCompletedExceptionally()) {
      proof.join().teach(believed);
      var proven = doubted.stream().filter(each -> each.topic().equals(topic)).toList();
      proven.forEach(doubted::remove);
      proven.forEach(onProven);
    }
  }

  /** Whether the consumer has been told of a cluster of one broker. */
  public boolean isOnlyBroker() {
    return knowsBrokers() && believed.fetch().nodes().size() == 1;
  }

  /** Whether the consumer has been told of any. It does not connect before its first question. */
  public boolean knowsBrokers() {
    return !believed.fetch().nodes().isEmpty() && !believed.fetch().isBootstrapConfigured();
  }

  /** Whether the consumer has ever been told who leads each of these. */
  public boolean knowsLeadersOf(Collection<TopicPartition> partitions) {
    return partitions.stream().allMatch(each -> believed.fetch().partition(each) != null);
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    if (quorum != null) {
      quorum.close();
    }
  }
}

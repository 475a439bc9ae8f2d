package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.connect.SlowRequestHooks;
import dev.weir.kafka.connect.SlowRequests;
import dev.weir.kafka.log.TopicLeaders;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds out for one client whether a broker that is slow to answer it is alive, and still leads.
 * See {@link SlowRequests}. It asks over the process's {@link ProbeClient}, and only while an
 * answer is late.
 */
public final class SlowBrokerProbe implements SlowRequests.Check {
  private final KafkaSettings kafka;
  private final Metadata believed;
  private final Witnesses witnesses = new Witnesses();

  /** Those that owe an answer. They are not asked again, so nothing piles up at a frozen one. */
  private final Set<Node> asking = ConcurrentHashMap.newKeySet();

  /** Those that the last witness did not count among the live brokers. */
  private final Set<Node> fenced = ConcurrentHashMap.newKeySet();

  private ProbeClient client;
  private boolean isClosed;

  private SlowBrokerProbe(KafkaSettings kafka, Metadata believed) {
    this.kafka = kafka;
    this.believed = believed;
  }

  /** Has a new producer keep its slow requests. */
  public static <K, V> KafkaProducer<K, V> watch(
      KafkaSettings kafka, KafkaProducer<K, V> producer) {
    SlowRequestHooks.install(producer, believed -> new SlowBrokerProbe(kafka, believed));
    return producer;
  }

  /** The same for a consumer. */
  public static void watch(KafkaSettings kafka, KafkaConsumer<?, ?> consumer) {
    SlowRequestHooks.install(consumer, believed -> new SlowBrokerProbe(kafka, believed));
  }

  @Override
  public void ask(String node, List<TopicPartition> written) {
    brokerOf(node)
        .ifPresent(
            slow -> {
              List<String> topics = written.stream().map(TopicPartition::topic).distinct().toList();
              ask(slow, slow, List.of());
              witnesses
                  .next(
                      believed.fetch().nodes(),
                      other -> !other.equals(slow) && !asking.contains(other))
                  .ifPresent(witness -> ask(witness, slow, topics));
            });
  }

  private synchronized void ask(Node witness, Node slow, List<String> topics) {
    if (isClosed || !asking.add(witness)) {
      return;
    }
    client = client == null ? new ProbeClient(kafka) : client;
    client.execute(
        brokers ->
            brokers.send(
                witness,
                new MetadataRequest.Builder(topics, false),
                MetadataResponse.class,
                answer -> {
                  asking.remove(witness);
                  answer.filter(any -> !witness.equals(slow)).ifPresent(told -> heed(told, slow));
                }));
  }

  /** Runs on the probes' thread, which Kafka's metadata allows. */
  private void heed(MetadataResponse answer, Node slow) {
    if (answer.brokersById().containsKey(slow.id())) {
      fenced.remove(slow);
    } else {
      fenced.add(slow);
    }
    answer
        .topicMetadata()
        .forEach(told -> TopicLeaders.of(told, answer.brokersById()).teach(believed));
  }

  @Override
  public boolean isReplaced(String node, List<TopicPartition> written) {
    return brokerOf(node)
        .map(
            slow ->
                fenced.contains(slow)
                    || written.stream()
                        .flatMap(partition -> believed.currentLeader(partition).leader.stream())
                        .anyMatch(leader -> leader.id() != slow.id()))
        .orElse(true);
  }

  /** Empty for a bootstrap address, and for a broker that the client no longer knows of. */
  private Optional<Node> brokerOf(String node) {
    int id = Integer.parseInt(node);
    return id < 0 ? Optional.empty() : Optional.ofNullable(believed.fetch().nodeById(id));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (client != null) {
      client.close();
    }
  }
}

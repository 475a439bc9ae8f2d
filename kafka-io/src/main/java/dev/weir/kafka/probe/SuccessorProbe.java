package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.connect.StockClients;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.Metadata.LeaderIdAndEpoch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Tells a consumer of leaders that are newer than its own. One that was deposed unawares answers
 * each fetch with nothing new, and may be the only broker that the consumer would ever ask who
 * leads (journal/bug-plans-stay-with-deposed-leader.md). For the consumer's thread.
 */
public final class SuccessorProbe implements AutoCloseable {
  private static final long EVERY_NS = Duration.ofSeconds(2).toNanos();

  /** It asks only so many brokers in turn, to keep few connections. Each process has its own. */
  private static final int WITNESSES = 3;

  private static final int FIRST_WITNESS = ThreadLocalRandom.current().nextInt(1 << 20);

  private final KafkaSettings kafka;
  private final Metadata believed;

  /** Those that owe an answer. They are not asked again, so nothing piles up at a frozen one. */
  private final Set<Node> asking = ConcurrentHashMap.newKeySet();

  private ProbeClient client;
  private long askedNs = System.nanoTime();
  private int turn;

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
    List<Node> brokers =
        believed.fetch().nodes().stream().sorted(Comparator.comparingInt(Node::id)).toList();
    if (brokers.size() < 2 || believed.fetch().isBootstrapConfigured()) {
      return;
    }
    turn = (turn + 1) % Math.min(WITNESSES, brokers.size());
    Node witness = brokers.get((FIRST_WITNESS + turn) % brokers.size());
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
    Map<TopicPartition, LeaderIdAndEpoch> successors = new HashMap<>();
    for (var topic : answer.topicMetadata()) {
      for (var told : topic.partitionMetadata()) {
        // The epochs of a topic that was made again say nothing of this one's.
        if (topic.topicId().equals(believed.topicIds().get(topic.topic()))
            && told.leaderEpoch.orElse(-1)
                > believed.currentLeader(told.topicPartition).epoch.orElse(-1)) {
          successors.put(
              told.topicPartition, new LeaderIdAndEpoch(told.leaderId, told.leaderEpoch));
        }
      }
    }
    if (!successors.isEmpty()) {
      believed.updatePartitionLeadership(successors, List.copyOf(answer.brokers()));
      believed.requestUpdate(true);
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }
}

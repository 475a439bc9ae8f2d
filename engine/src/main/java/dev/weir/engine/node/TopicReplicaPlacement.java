package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.WorkerThread;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.log.KafkaInternalRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Chooses the brokers for the replicas of a job's topics. The choice affects latency, and never an
 * answer.
 */
final class TopicReplicaPlacement {

  static final int MOST_REPLICAS = 3;
  private static final int TRANSACTION_LOG_ATTEMPTS = 20;

  private final Admin admin;
  private final TopicNames topics;
  private final List<Integer> brokers;
  private final int replicas;

  TopicReplicaPlacement(Admin admin, TopicNames topics, List<Integer> brokers, int inputReplicas) {
    this.admin = admin;
    this.topics = topics;
    this.brokers = brokers;
    // A cluster that is still starting has more brokers than are live.
    replicas = Math.min(MOST_REPLICAS, Math.max(brokers.size(), inputReplicas));
  }

  int replicas() {
    return replicas;
  }

  int leastInSync() {
    return replicas == MOST_REPLICAS ? 2 : 1;
  }

  /**
   * A shard's partitions get one leader, so that a result joins its transaction in one step. Three
   * leaders would each ask the coordinator, which serves one and tells the others to retry.
   */
  boolean followsLedger(TopicSpec spec) {
    return List.of(
                topics.partials(),
                topics.plan(),
                topics.results(),
                topics.decisions(),
                topics.panes())
            .contains(spec.name())
        || followsShardZero(spec);
  }

  private boolean followsShardZero(TopicSpec spec) {
    return List.of(topics.composerLedger(), topics.composerSnapshots()).contains(spec.name());
  }

  /** Each partition's replicas; empty if Kafka may choose. */
  Map<Integer, List<Integer>> homesOf(TopicSpec spec) {
    Map<Integer, List<Integer>> homes = new HashMap<>();
    if (spec.name().equals(topics.clock())) {
      brokers.forEach(broker -> homes.put(homes.size(), List.of(broker)));
    } else if (spec.name().equals(topics.ledger()) && topics.jobVersion() > 1) {
      partitionsOf(topics.results()).forEach(each -> homes.put(each.partition(), replicasOf(each)));
      if (homes.size() < spec.partitions()) { // The results have only just grown.
        coordinatorReplicas(spec.partitions()).forEach(homes::putIfAbsent);
      }
    } else if (spec.name().equals(topics.ledger())) {
      homes.putAll(coordinatorReplicas(spec.partitions()));
    } else if (followsShardZero(spec)) {
      List<Integer> home = replicasOf(partitionsOf(topics.ledger()).get(0));
      IntStream.range(0, spec.partitions()).forEach(each -> homes.put(each, home));
    } else if (followsLedger(spec)) {
      partitionsOf(topics.ledger()).forEach(each -> homes.put(each.partition(), replicasOf(each)));
    }
    return homes;
  }

  /**
   * The replicas of the partitions that a topic gains when shards are raised; none if Kafka may
   * choose.
   */
  List<List<Integer>> homesOfNewShards(TopicSpec spec, List<TopicPartitionInfo> existing) {
    boolean isPlaced =
        topics.jobVersion() > 1
            && followsLedger(spec)
            && existing.get(0).replicas().size() == replicas;
    Map<Integer, List<Integer>> homes =
        isPlaced ? coordinatorReplicas(spec.partitions()) : Map.of();
    return IntStream.range(existing.size(), homes.size()).mapToObj(homes::get).toList();
  }

  /**
   * The replicas of the transaction log's partition for each shard, or none if they are hidden or
   * too few. A ledger on the same replicas is led by the broker that coordinates its transactions,
   * so a split between two brokers cannot come between them.
   */
  private Map<Integer, List<Integer>> coordinatorReplicas(int shards) {
    for (int attempt = 0; attempt < TRANSACTION_LOG_ATTEMPTS; attempt++) {
      try {
        List<TopicPartitionInfo> log = partitionsOf(TopicNames.TRANSACTION_LOG);
        Map<Integer, List<Integer>> homes = new HashMap<>();
        for (int shard = 0; shard < shards; shard++) {
          int partition =
              KafkaInternalRules.transactionLogPartition(
                  topics.ofVersion(1).transactionalId(shard), log.size());
          homes.put(shard, replicasOf(log.get(partition)));
        }
        return homes.get(0).size() == replicas ? homes : Map.of();
      } catch (UnknownTopicOrPartitionException notMadeYet) {
        WorkerThread.rest(50);
      } catch (ApiException refused) {
        break;
      }
    }
    return Map.of();
  }

  private List<TopicPartitionInfo> partitionsOf(String topic) {
    return await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic)).partitions();
  }

  private static List<Integer> replicasOf(TopicPartitionInfo partition) {
    return partition.replicas().stream().map(replica -> replica.id()).toList();
  }
}

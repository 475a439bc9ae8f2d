package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.WorkerThread;
import dev.weir.engine.failover.WriterIds;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.log.KafkaInternalRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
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
  private final List<Integer> coordinators;
  private final List<Integer> brokers;
  private final int replicas;

  /** The coordinators are as in the job's manifest. */
  TopicReplicaPlacement(
      Admin admin,
      TopicNames topics,
      List<Integer> coordinators,
      List<Integer> brokers,
      int inputReplicas) {
    this.coordinators = coordinators;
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

  /** Two of the replicas of each shard's ledger; empty unless the topic is better off with two. */
  Map<Integer, List<Integer>> pairsFor(TopicSpec spec) {
    Map<Integer, List<Integer>> pairs = new HashMap<>();
    if (spec.mayLoseRecords()) {
      List<TopicPartitionInfo> ledger = partitionsOf(topics.ledger());
      if (ledger.stream().allMatch(each -> each.replicas().size() > 2)) {
        ledger.forEach(each -> pairs.put(each.partition(), pairOf(each.replicas())));
      }
    }
    return pairs;
  }

  /**
   * The leader and its successor, so that partials and ledger also fail over to one broker. But a
   * follower in another rack comes first.
   */
  static List<Integer> pairOf(List<Node> home) {
    Node leader = home.get(0);
    Node follower =
        home.stream()
            .filter(
                each -> leader.hasRack() && each.hasRack() && !each.rack().equals(leader.rack()))
            .findFirst()
            .filter(any -> home.get(1).hasRack())
            .orElse(home.get(1));
    return List.of(leader.id(), follower.id());
  }

  /**
   * The replicas of the partitions that a topic gains when shards are raised; none if Kafka may
   * choose.
   */
  List<List<Integer>> homesOfNewShards(TopicSpec spec, List<TopicPartitionInfo> existing) {
    int copies = existing.get(0).replicas().size();
    boolean isPaired = spec.mayLoseRecords() && copies == 2 && replicas > 2;
    boolean isPlaced =
        topics.jobVersion() > 1 && followsLedger(spec) && (isPaired || copies == replicas);
    return (isPlaced ? coordinatorsOf(spec.partitions()) : List.<TopicPartitionInfo>of())
        .stream()
            .skip(existing.size())
            .map(home -> isPaired ? pairOf(home.replicas()) : replicasOf(home))
            .toList();
  }

  /** For the manifest of a new job. */
  List<Integer> evenCoordinators(int shards) {
    List<TopicPartitionInfo> log = brokers.size() > 1 ? transactionLog() : List.of();
    return log.isEmpty()
        ? List.of()
        : EvenCoordinators.choose(
            log.stream().map(TopicReplicaPlacement::replicasOf).toList(),
            coordinatorOf(0, log).partition(),
            shards);
  }

  /**
   * The replicas of the transaction log's partition for each shard, or none if they are hidden or
   * too few. A ledger on the same replicas is led by the broker that coordinates its transactions,
   * so a split between two brokers cannot come between them.
   */
  private Map<Integer, List<Integer>> coordinatorReplicas(int shards) {
    Map<Integer, List<Integer>> homes = new HashMap<>();
    coordinatorsOf(shards).forEach(each -> homes.put(homes.size(), replicasOf(each)));
    return homes;
  }

  private List<TopicPartitionInfo> coordinatorsOf(int shards) {
    List<TopicPartitionInfo> log = transactionLog();
    return IntStream.range(0, log.isEmpty() ? 0 : shards)
        .mapToObj(shard -> coordinatorOf(shard, log))
        .toList();
  }

  private TopicPartitionInfo coordinatorOf(int shard, List<TopicPartitionInfo> log) {
    String id = WriterIds.nameOfMergers(topics, coordinators, shard);
    return log.get(KafkaInternalRules.transactionLogPartition(id, log.size()));
  }

  /** Empty if it is hidden, or has another number of replicas than the job's topics should. */
  private List<TopicPartitionInfo> transactionLog() {
    for (int attempt = 0; attempt < TRANSACTION_LOG_ATTEMPTS; attempt++) {
      try {
        List<TopicPartitionInfo> log = partitionsOf(TopicNames.TRANSACTION_LOG);
        return log.get(0).replicas().size() == replicas ? log : List.of();
      } catch (UnknownTopicOrPartitionException notMadeYet) {
        WorkerThread.rest(50);
      } catch (ApiException refused) {
        break;
      }
    }
    return List.of();
  }

  private List<TopicPartitionInfo> partitionsOf(String topic) {
    return await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic)).partitions();
  }

  private static List<Integer> replicasOf(TopicPartitionInfo partition) {
    return partition.replicas().stream().map(replica -> replica.id()).toList();
  }
}

package dev.weir.engine.failover;

import static dev.weir.kafka.KafkaFutures.await;

import dev.weir.engine.Metric;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.KafkaInternalRules;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the partitions of a result's transaction whose preferred leader is not its coordinator,
 * as after a rebalancer has moved them. A split between those two brokers would stall the shard. It
 * moves nothing back, since that would fight the rebalancer. For one thread.
 */
public final class MisplacedPartitions {

  private static final Logger LOG = LoggerFactory.getLogger(MisplacedPartitions.class);

  private final Admin admin;
  private final TopicNames topics;
  private volatile Map<String, List<Integer>> homes = Map.of();
  private boolean isHidden;

  public MisplacedPartitions(Admin admin, TopicNames topics, MeterRegistry meters) {
    this.admin = admin;
    this.topics = topics;
    Metric.PARTITIONS_MISPLACED.gauge(meters, () -> homes.size());
  }

  /** A node that is not elected to look reports none. */
  public void check(JobHistory history, boolean isElected) {
    try {
      Map<String, List<Integer>> found =
          isHidden || !isElected ? Map.of() : homesOfMisplaced(history);
      if (!found.isEmpty() && !found.equals(homes)) {
        LOG.warn(
            "Some partitions are away from their transaction coordinator, so a split between brokers could hold results up. Give them these replicas with kafka-reassign-partitions.sh: {}",
            found);
      }
      homes = found;
    } catch (AuthorizationException asOnHostedClusters) {
      isHidden = true;
    } catch (UnknownTopicOrPartitionException notMadeYet) {
      homes = Map.of();
    }
  }

  private Map<String, List<Integer>> homesOfMisplaced(JobHistory history) {
    JobManifest version = history.latest();
    TopicNames own = version.namesIn(topics);
    List<TopicPartition> written =
        written(own, version.shards(), history.outline(version).composes());
    List<String> names =
        Stream.concat(
                Stream.of(TopicNames.TRANSACTION_LOG), written.stream().map(TopicPartition::topic))
            .distinct()
            .toList();
    var described = await(admin.describeTopics(names).allTopicNames());
    List<TopicPartitionInfo> log = described.get(TopicNames.TRANSACTION_LOG).partitions();
    Map<String, List<Integer>> found = new TreeMap<>();
    for (TopicPartition each : written) {
      String id = WriterIds.nameOfMergers(own, version.coordinators(), each.partition());
      List<Node> home =
          log.get(KafkaInternalRules.transactionLogPartition(id, log.size())).replicas();
      if (described.get(each.topic()).partitions().stream()
          .filter(info -> info.partition() == each.partition())
          .anyMatch(info -> info.replicas().get(0).id() != home.get(0).id())) {
        found.put(each.toString(), home.stream().map(Node::id).toList());
      }
    }
    return found;
  }

  /** Each partition's number is that of its shard. */
  private static List<TopicPartition> written(TopicNames own, int shards, boolean composes) {
    List<TopicPartition> written =
        new ArrayList<>(
            TransactionalId.partitionsOf(shards, own.ledger(), own.decisions(), own.results()));
    if (composes) {
      written.addAll(TransactionalId.partitionsOf(shards, own.panes()));
      written.addAll(
          TransactionalId.partitionsOf(1, own.composerLedger(), own.composerSnapshots()));
    }
    return written;
  }
}

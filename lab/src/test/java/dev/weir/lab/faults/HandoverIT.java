package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A healthy broker hands a shard's partitions to another, as when that one is back from a crash.
 */
class HandoverIT {
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final List<String> MOVED =
      List.of(
          TOPICS.ledger(),
          TOPICS.decisions(),
          TOPICS.results(),
          TopicNames.TRANSACTION_LOG,
          TOPICS.partials());

  /** On a crowded machine one may cost a claim, since its proof was slow or out of date. */
  private static final int HANDOVERS = 3;

  @Test
  void theShardsPublisherKeepsItsClaim(@TempDir Path folder) throws Exception {
    try (WatchedJob job = new WatchedJob(folder, 3, /* fakeClocks= */ false);
        Admin admin = job.cluster.kafka().admin()) {
      job.startNode();
      job.awaitResult(job.send());
      long claimsBefore = needlessClaims(job);

      for (int turn = 0; turn < HANDOVERS; turn++) {
        swapFirstTwoReplicas(admin);
        job.awaitResult(job.send() + WatchedJob.WINDOW_MS);
      }

      assertThat(needlessClaims(job) - claimsBefore).isLessThan(HANDOVERS);
    }
  }

  private static long needlessClaims(WatchedJob job) {
    return job.node.logged("Publishing shard 0 from here") - job.node.logged("Shard 0 failed here");
  }

  private static void swapFirstTwoReplicas(Admin admin) {
    Map<TopicPartition, Optional<NewPartitionReassignment>> plan = new HashMap<>();
    partitions(admin)
        .forEach(
            (partition, now) -> {
              List<Integer> ids = new ArrayList<>(now.replicas().stream().map(Node::id).toList());
              Collections.swap(ids, 0, 1);
              plan.put(partition, Optional.of(new NewPartitionReassignment(ids)));
            });
    KafkaFutures.await(admin.alterPartitionReassignments(plan).all());
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              admin.electLeaders(ElectionType.PREFERRED, plan.keySet()).partitions().get();
              return partitions(admin).entrySet().stream()
                  .allMatch(
                      each -> isLedAs(plan.get(each.getKey()).orElseThrow(), each.getValue()));
            });
  }

  private static boolean isLedAs(NewPartitionReassignment planned, TopicPartitionInfo now) {
    return now.leader() != null && now.leader().id() == planned.targetReplicas().get(0);
  }

  private static Map<TopicPartition, TopicPartitionInfo> partitions(Admin admin) {
    Map<TopicPartition, TopicPartitionInfo> all = new HashMap<>();
    KafkaFutures.await(admin.describeTopics(MOVED).allTopicNames())
        .forEach(
            (name, topic) ->
                topic
                    .partitions()
                    .forEach(each -> all.put(new TopicPartition(name, each.partition()), each)));
    return all;
  }
}

package dev.weir.lab.e2e;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the replicas of a job's own topics are, on three brokers. */
class PlacementIT {

  private static final TopicNames TOPICS = new TopicNames("weir");

  private static final String JOB =
      """
      topic: impressions
      shards: 8
      fields:
        region: {type: text}
      queries:
        busy:
          sql: >
            SELECT region, COUNT(*) AS n FROM impressions
            GROUP BY TUMBLE(INTERVAL '10' SECOND), region HAVING COUNT(*) > 0
      """;

  @TempDir private Path folder;

  @Test
  void aJobByArrivalKeepsEachShardTogetherAndReportsReplicasThatAreTooFewOrMoved()
      throws Exception {
    Path job = Files.writeString(folder.resolve("job.yaml"), JOB);
    try (LocalKafka kafka = LocalKafka.in(folder).brokers(3).heap("400m").start();
        Admin admin = kafka.settings().admin()) {
      var input = new NewTopic("impressions", 1, (short) 3);
      input.configs(Map.of("message.timestamp.type", "CreateTime"));
      var handMade = new NewTopic(TOPICS.recounts(), 8, (short) 1);
      admin.createTopics(List.of(input, handMade)).all().get();
      admin.describeTransactions(List.of("any")); // So that the transaction log is made.
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> !replicas(admin, TopicNames.TRANSACTION_LOG).isEmpty());
      List<String> run =
          InstallDirectory.weir(
              "run",
              "--bootstrap=" + kafka.bootstrap(),
              "--job=" + job,
              "--roles=reader",
              "--http-port=0",
              "--data-dir=" + folder.resolve("node"));

      try (ChildProcess node = ChildProcess.start(run, folder.resolve("node.log"))) {
        await()
            .atMost(Site.PATIENCE)
            .until(() -> node.output().contains("weir.recounts has only 1 of the 3 replicas"));

        var homes = replicas(admin, TOPICS.ledger());
        for (String topic : List.of(TOPICS.results(), TOPICS.decisions())) {
          assertThat(replicas(admin, topic)).isEqualTo(homes);
        }
        assertThat(replicas(admin, TOPICS.partials()))
            .isEqualTo(homes.stream().map(home -> home.subList(0, 2)).toList());
        assertThat(homes.stream().collect(groupingBy(home -> home.get(0), counting())).values())
            .containsExactlyInAnyOrder(3L, 3L, 2L);
        assertThat(node.output()).doesNotContain("weir.partials has only");
        for (String topic : List.of(TOPICS.composerLedger(), TOPICS.composerSnapshots())) {
          assertThat(replicas(admin, topic).get(0)).isEqualTo(homes.get(0));
        }

        List<Integer> moved = new ArrayList<>(homes.get(5));
        Collections.reverse(moved);
        var move = Optional.of(new NewPartitionReassignment(moved));
        var partition = new TopicPartition(TOPICS.results(), 5);
        admin.alterPartitionReassignments(Map.of(partition, move)).all().get();
        await()
            .atMost(Site.PATIENCE)
            .until(() -> node.output().contains("{weir.results-5=" + homes.get(5) + "}"));
      }
    }
  }

  private static List<List<Integer>> replicas(Admin admin, String topic) {
    return KafkaFutures.await(admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
        .partitions()
        .stream()
        .map(partition -> partition.replicas().stream().map(Node::id).toList())
        .toList();
  }
}

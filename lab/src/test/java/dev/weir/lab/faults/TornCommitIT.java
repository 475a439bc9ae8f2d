package dev.weir.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.PartitionTail;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A broker comes back without the last marker of the results, and without an export's last rows.
 */
class TornCommitIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long WINDOW_MS = 4000;
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final TopicPartition RESULTS = new TopicPartition(TOPICS.results(), 0);
  private static final TopicPartition ROWS = new TopicPartition("weir.rows.pacing", 0);

  @TempDir private Path folder;

  @Test
  void everyWindowIsPublishedAndExportedOnce() throws IOException, InterruptedException {
    try (TestCluster cluster = PowerCutIT.loneBroker(folder);
        TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      FaultableHost node = cluster.nodes().get(0);
      node.start();
      TopicAdmin.require("the job's topics", () -> admin.exists(TOPICS.results()));
      try (ChildProcess export = export(cluster)) {
        await().atMost(PATIENCE).until(() -> export.output().contains("Exporting to"));
        await().atMost(PATIENCE).until(() -> windows(cluster, ROWS).size() >= 3);
        node.kill();
      }
      // A commit that was under way as the node died is then complete.
      try (Admin client = cluster.kafka().admin()) {
        KafkaFutures.await(client.fenceProducers(List.of(TOPICS.transactionalId(0))).all());
      }
      List<Long> before = windows(cluster, RESULTS);
      long lastMs = Collections.max(before);

      // No event has come, so a result is one record, and its marker follows.
      long markerOffset = offsetOfLastWindow(cluster) + 1;
      FaultableHost broker = cluster.brokers().get(0);
      broker.kill();
      broker.cutLog(RESULTS, markerOffset);
      broker.cutLog(ROWS, 1);
      cluster.startBrokers();
      assertThat(windows(cluster, RESULTS)).hasSize(before.size() - 1);

      node.start();
      try (ChildProcess export = export(cluster)) {
        await().atMost(PATIENCE).until(() -> windows(cluster, ROWS).contains(lastMs + WINDOW_MS));
        assertThat(export.isAlive()).isTrue();
      }
      assertThat(windows(cluster, RESULTS)).containsOnlyOnceElementsOf(before);
      assertThat(windows(cluster, ROWS)).containsOnlyOnceElementsOf(before);
    }
  }

  private ChildProcess export(TestCluster cluster) {
    return ChildProcess.start(
        InstallDirectory.weir("export", "--bootstrap", cluster.kafka().bootstrap()),
        folder.resolve("export-" + System.nanoTime() + ".log"));
  }

  private static long offsetOfLastWindow(TestCluster cluster) {
    List<Long> offsets = new ArrayList<>();
    new PartitionTail(PartitionTail.readersOf(cluster.kafka()), RESULTS, 0)
        .read(
            IsolationLevel.READ_COMMITTED,
            record -> windowIn(record.value()).isPresent() && offsets.add(record.offset()));
    return Collections.max(offsets);
  }

  private static Optional<Long> windowIn(byte[] value) {
    return JsonRecords.parse(value, JsonNode.class)
        .filter(json -> json.path("kind").asText().equals("window"))
        .map(json -> json.path("window_start").asLong());
  }

  private static List<Long> windows(TestCluster cluster, TopicPartition partition) {
    List<Long> starts = new ArrayList<>();
    try (var reader =
        new CommittedRecordReader<>(
            cluster.kafka(), partition.topic(), 0, (value, timeMs) -> windowIn(value))) {
      while (!reader.isCaughtUp()) {
        starts.addAll(reader.poll());
      }
    }
    return starts;
  }
}

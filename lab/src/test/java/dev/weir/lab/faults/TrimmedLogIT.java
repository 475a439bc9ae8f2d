package dev.weir.lab.faults;

import static dev.weir.kafka.KafkaFutures.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.OffsetRequests;
import dev.weir.lab.faults.rig.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log has a segment for each of three records, and is trimmed so that the first is deleted. */
class TrimmedLogIT {

  private static final TopicPartition INPUT = new TopicPartition("input", 0);
  private static final long HOUR_MS = 3_600_000;

  @TempDir private Path folder;
  private final long firstMs = System.currentTimeMillis() - 3 * HOUR_MS;

  @Test
  void aSearchThatStopsInADeletedSegmentStillFindsWhatIsLeft() {
    var keepsSegments = Map.of("log.initial.task.delay.ms", String.valueOf(HOUR_MS));
    var spec =
        new TestCluster.Spec(
            folder, folder, 0, 1, false, 0, false, false, false, false, keepsSegments);
    var oneBroker = new TestCluster.Placement(1, folder, List.of("-Xmx512m"), (n, same) -> same);
    try (TestCluster cluster = new TestCluster(spec, oneBroker)) {
      cluster.startBrokers();
      try (Admin admin = cluster.kafka().admin()) {
        fillAndTrim(cluster.kafka(), admin);
        var byKafka = admin.listOffsets(Map.of(INPUT, OffsetSpec.forTimestamp(0)));
        assertThat(await(byKafka.partitionResult(INPUT)).offset()).as("is misled").isNegative();

        TimeSearch search = new TimeSearch(admin);
        assertThat(search.first(INPUT, 0)).contains(new TimeSearch.Found(1, firstMs + HOUR_MS));
        assertThat(search.first(INPUT, firstMs + 3 * HOUR_MS)).isEmpty();
      }
      assertThat(locate(cluster.kafka(), firstMs).offset()).isEqualTo(1);
      assertThat(locate(cluster.kafka(), firstMs + 3 * HOUR_MS).offset()).isEqualTo(3);
    }
  }

  private void fillAndTrim(KafkaSettings kafka, Admin admin) {
    var topic = new NewTopic(INPUT.topic(), 1, (short) 1).configs(Map.of("segment.ms", "60000"));
    await(admin.createTopics(List.of(topic)).all());
    try (var producer = kafka.producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      for (int i = 0; i < 3; i++) {
        long stampMs = firstMs + i * HOUR_MS;
        await(producer.send(new ProducerRecord<>(INPUT.topic(), 0, stampMs, null, new byte[1])));
      }
    }
    await(admin.deleteRecords(Map.of(INPUT, RecordsToDelete.beforeOffset(1))).all());
  }

  private static Place locate(KafkaSettings kafka, long timeMs) {
    Map<Integer, Place> places = new HashMap<>();
    try (BrokerClient brokers = new BrokerClient(kafka, INPUT.topic())) {
      OffsetRequests offsets = new OffsetRequests(brokers);
      Awaitility.await()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                brokers
                    .leaderOf(0)
                    .ifPresent(
                        leader ->
                            offsets.locate(
                                leader.node(),
                                List.of(new Question(0, leader.epoch(), timeMs)),
                                places::putAll));
                brokers.exchange(100);
                return !places.isEmpty();
              });
    }
    return places.get(0);
  }
}

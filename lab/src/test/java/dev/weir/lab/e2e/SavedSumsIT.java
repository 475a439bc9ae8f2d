package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.gateway.Gateway;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.subscribers.SyntheticResults;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Gateways that save the day's sums, and others that start from them, on a real broker. */
class SavedSumsIT {

  private static final int SHARDS = 2;
  private static final int WINDOWS = 600;
  private static final long WINDOW_MS = 10_000;

  private final KafkaSettings kafka = SharedKafka.get().settings();
  private final Job job = JobFile.parse(JobFile.defaultText() + "\nnamespace: saved\n");
  private final TopicNames topics = new TopicNames(job.namespace());
  private final TopicPartition manifests = new TopicPartition(topics.sums(), 0);
  private final TopicPartition parts = new TopicPartition(topics.sums(), 1);
  private final long firstMs = job.windowOf(System.currentTimeMillis()) - WINDOWS * WINDOW_MS;

  @Test
  void aNewGatewayIsRightWhateverOthersHaveLeftInTheSumsTopic() throws Exception {
    createTopics(kafka, topics);
    try (var results = new SyntheticResults(kafka, topics.results(), SHARDS, 1);
        var recounts = new SyntheticResults(kafka, topics.recounts(), SHARDS, 1)) {
      try (Gateway one = start();
          Gateway other = start()) {
        publish(results, 0, WINDOWS - 20);
        await().atMost(Site.PATIENCE).until(() -> !read(manifests).isEmpty());
        int early = read(manifests).size();
        publish(results, WINDOWS - 20, WINDOWS - 2);
        recount(recounts, 0, 300);
        await().atMost(Site.PATIENCE).until(() -> read(manifests).size() > early);
        JsonNode totals = awaitRecounted(one, 30);
        assertThat(awaitRecounted(other, 30)).isEqualTo(totals);

        recounts.write(startMs(300), true);
        recounts.commitInTurn(() -> assertHasAllOrNoneOfARecount(one, totals));
      }
      // With no gateway running, so that no snapshot has these.
      publish(results, WINDOWS - 2, WINDOWS);
      recount(recounts, 301, WINDOWS);
      recount(recounts, 0, 1);
    }

    // What a writer leaves that comes back stale, or dies before its manifest, or is no gateway.
    append(manifests, read(manifests).get(0).value(), "junk".getBytes(UTF_8), null);
    append(parts, read(parts).get(0).value(), "junk".getBytes(UTF_8));
    assertANewGatewayIsExactFrom(0, 1, 97, 203);

    deleteAll(parts);
    long before = read(manifests).size();
    try (Gateway rebuilt = start()) {
      assertExactFrom(rebuilt, 0);
      await().atMost(Site.PATIENCE).until(() -> read(manifests).size() > before);
    }

    // Only saved sums can give the answer now.
    try (Admin admin = kafka.admin()) {
      var old = RecordsToDelete.beforeOffset(1000);
      admin.deleteRecords(Map.of(new TopicPartition(topics.results(), 0), old)).all().get();
    }
    assertANewGatewayIsExactFrom(0);
  }

  private void assertHasAllOrNoneOfARecount(Gateway gateway, JsonNode before) {
    await()
        .atMost(Site.PATIENCE)
        .during(Duration.ofSeconds(2))
        .until(
            () -> withoutAge(GatewayIT.ask(gateway.port(), "totals?from=0")),
            now -> now.equals(before) || now.get("recounted_windows").asInt() == 31);
  }

  private void assertANewGatewayIsExactFrom(int... windows) throws Exception {
    try (Gateway gateway = start()) {
      for (int from : windows) {
        assertExactFrom(gateway, from);
      }
    }
  }

  /** Once it says that it is ready, it gets one try. */
  private void assertExactFrom(Gateway gateway, int from) throws Exception {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> GatewayIT.get(gateway.port(), "/readyz").has("status"));
    JsonNode totals = GatewayIT.ask(gateway.port(), "totals?from=" + startMs(from));

    long truth = 0;
    for (int nth = from; nth < WINDOWS; nth++) {
      for (int region = 0; region < SyntheticResults.REGIONS; region++) {
        truth += SyntheticResults.exactSpend(startMs(nth), 0, region);
      }
    }
    assertThat(totals.at("/rows/0/measures/spend")).as("%s", totals).hasSize(3);
    assertThat(totals.at("/rows/0/measures/spend")).map(JsonNode::asLong).containsOnly(truth);
    JsonNode audit = GatewayIT.ask(gateway.port(), "audit?from=0");
    assertThat(audit.at("/by_basis/sampled/held").asInt()).isEqualTo(60 * SyntheticResults.REGIONS);
  }

  private JsonNode awaitRecounted(Gateway gateway, int windows) {
    return withoutAge(
        GatewayIT.awaitAnswer(
            gateway.port(),
            "totals?from=0",
            all -> all.path("recounted_windows").asInt() == windows));
  }

  /** How stale a total is follows the clock, so no two answers agree on it. */
  private static JsonNode withoutAge(JsonNode totals) {
    return ((ObjectNode) totals).without("stale_ms");
  }

  private long startMs(int nth) {
    return firstMs + nth * WINDOW_MS;
  }

  /** Every tenth window is sampled. */
  private void publish(SyntheticResults results, int from, int to) {
    for (int nth = from; nth < to; nth++) {
      results.write(startMs(nth), nth % 10 > 0);
      if (nth % 7 == 0 || nth == to - 1) {
        results.commit();
      }
    }
  }

  private void recount(SyntheticResults recounts, int from, int to) {
    IntStream.range(from, to)
        .filter(n -> n % 10 == 0)
        .forEach(n -> recounts.write(startMs(n), true));
    recounts.commit();
  }

  private Gateway start() {
    return GatewayIT.follow(kafka, job, firstMs, SHARDS);
  }

  static void createTopics(KafkaSettings kafka, TopicNames topics) throws Exception {
    try (Admin admin = kafka.admin()) {
      var stamped = Map.of("message.timestamp.type", "LogAppendTime");
      List<String> names =
          List.of(topics.results(), topics.recounts(), topics.status(), topics.sums());
      admin
          .createTopics(
              names.stream().map(n -> new NewTopic(n, SHARDS, (short) 1).configs(stamped)).toList())
          .all()
          .get();
    }
  }

  private List<ConsumerRecord<byte[], byte[]>> read(TopicPartition partition) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try (var consumer = kafka.consumer(Map.of("fetch.max.wait.ms", 10))) {
      if (!consumer.partitionsFor(partition.topic()).isEmpty()) {
        consumer.assign(List.of(partition));
        long end = consumer.endOffsets(List.of(partition)).get(partition);
        while (consumer.position(partition) < end) {
          consumer.poll(Duration.ofMillis(100)).forEach(records::add);
        }
      }
    }
    return records;
  }

  private void append(TopicPartition to, byte[]... values) throws Exception {
    try (var producer = kafka.producer(Map.of("request.timeout.ms", 30_000))) {
      for (byte[] value : values) {
        producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, value)).get();
      }
    }
  }

  private void deleteAll(TopicPartition partition) throws Exception {
    try (Admin admin = kafka.admin()) {
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1))).all().get();
    }
  }
}

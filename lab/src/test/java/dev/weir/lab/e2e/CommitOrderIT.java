package dev.weir.lab.e2e;

import static dev.weir.lab.e2e.GatewayIT.awaitAnswer;
import static dev.weir.lab.e2e.GatewayIT.row;
import static dev.weir.lab.e2e.GatewayIT.transactional;
import static dev.weir.lab.e2e.GatewayIT.window;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.Gateway;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Transactions in one partition that end in another order than they began. */
class CommitOrderIT {

  private static final long WINDOW_MS = 10_000;
  private static final int WINDOWS = 20;

  private final KafkaSettings kafka = SharedKafka.get().settings();
  private TopicNames topics;

  @Test
  void anOpenStreamGetsAWindowThatWasOvertaken() throws Exception {
    createTopics("overtaken");
    try (var slow = transactional(kafka, "overtaken-slow");
        var fast = transactional(kafka, "overtaken-fast");
        Gateway gateway = follow(1)) {
      publish(fast, topics.results(), 0, 0);
      awaitAnswer(gateway.port(), "latest", answer -> answer.has("rows"));

      try (var lines = GatewayIT.subscribe(gateway, "").body()) {
        write(slow, topics.results(), 0, 1);
        publish(fast, topics.results(), 0, 2);
        // A stream that was going to pass over the slow window has then had time to.
        await().pollDelay(Duration.ofSeconds(2)).until(() -> true);
        slow.commitTransaction();
        publish(fast, topics.results(), 0, 3);

        assertThat(
                lines
                    .filter(line -> line.startsWith("data: "))
                    .map(
                        line -> JsonRecords.read(line.substring(6).getBytes(UTF_8), JsonNode.class))
                    .map(event -> event.path("window_start").asLong() / WINDOW_MS)
                    .takeWhile(nth -> nth != 3))
            .containsExactlyInAnyOrder(0L, 1L, 2L);
      }
    }
  }

  @Test
  void aGatewayThatStartsFromSavedSumsGetsARecountThatWasOvertaken() throws Exception {
    createTopics("resaved");
    try (var slow = transactional(kafka, "resaved-slow");
        var fast = transactional(kafka, "resaved-fast")) {
      for (int nth = 0; nth < WINDOWS; nth++) {
        publish(fast, topics.results(), 0, nth);
      }
      write(slow, topics.recounts(), 0, 1);
      publish(fast, topics.recounts(), 0, 2);
      try (Gateway saver = follow(1)) {
        assertThat(recountedOnceReady(saver)).isOne();
        awaitSavedSums();
      }
      slow.commitTransaction();
      // Its marker is in the log once the producer can commit again.
      publish(slow, topics.results(), 0, WINDOWS);
    }

    try (Gateway next = follow(1)) {
      assertThat(recountedOnceReady(next)).isEqualTo(2);
    }
  }

  @Test
  void aGatewayIsNotReadyBeforeItHasTheRecountsThatOnlyOneShardHas() throws Exception {
    createTopics("oneshard");
    try (var producer = transactional(kafka, "oneshard")) {
      for (int nth = 0; nth < WINDOWS; nth++) {
        publish(producer, topics.recounts(), 0, nth);
        publish(producer, topics.results(), 0, nth);
        publish(producer, topics.results(), 1, nth);
      }
    }

    try (Gateway gateway = follow(2)) {
      assertThat(recountedOnceReady(gateway)).isEqualTo(WINDOWS);
    }
  }

  private static int recountedOnceReady(Gateway gateway) throws Exception {
    await()
        .atMost(Site.PATIENCE)
        .until(() -> GatewayIT.get(gateway.port(), "/readyz").has("status"));
    return awaitAnswer(gateway.port(), "audit?from=0", answer -> answer.has("windows"))
        .get("windows")
        .asInt();
  }

  private void awaitSavedSums() {
    var indexes = new TopicPartition(topics.sums(), 0);
    try (var consumer = kafka.consumer(Map.of())) {
      await()
          .atMost(Site.PATIENCE)
          .until(() -> consumer.endOffsets(List.of(indexes)).get(indexes) > 0);
    }
  }

  private void createTopics(String namespace) throws Exception {
    topics = new TopicNames(namespace);
    SavedSumsIT.createTopics(kafka, topics);
  }

  private Gateway follow(int shards) {
    return GatewayIT.follow(kafka, GatewayIT.jobIn(topics.namespace()), 0, shards);
  }

  private static void publish(Producer<byte[], byte[]> producer, String topic, int shard, int nth)
      throws Exception {
    write(producer, topic, shard, nth);
    producer.commitTransaction();
  }

  private static void write(Producer<byte[], byte[]> producer, String topic, int shard, int nth)
      throws Exception {
    producer.beginTransaction();
    for (String json : List.of(row(3), window(nth * WINDOW_MS, shard))) {
      producer.send(new ProducerRecord<>(topic, shard, null, json.getBytes(UTF_8))).get();
    }
  }
}

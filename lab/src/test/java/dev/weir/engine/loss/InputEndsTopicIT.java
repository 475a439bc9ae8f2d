package dev.weir.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.e2e.SharedKafka;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A node has a note of far more ends than the topic holds. */
class InputEndsTopicIT {

  private static final long WINDOW_MS = 10_000;
  private static final long HOUR_MS = 3_600_000;

  private final KafkaSettings kafka = SharedKafka.get().settings();
  private final TopicNames topics =
      new TopicNames("ends" + UUID.randomUUID().toString().substring(0, 8));
  private final long backupMs = System.currentTimeMillis() - 2 * HOUR_MS;

  @Test
  void whatElseSurvivedTellsABackupFromBeforeTheTopicFromItsDeletion() {
    try (Admin admin = kafka.admin()) {
      var all =
          Stream.of(topics.inputEnds(), topics.status(), topics.decisions())
              .map(name -> new NewTopic(name, 2, (short) 1))
              .toList();
      KafkaFutures.await(admin.createTopics(all).all());
    }
    assertThat(restoredToMs(HOUR_MS)).as("nothing is left to go by").isEmpty();

    write(topics.decisions(), backupMs - 5000);
    assertThat(restoredToMs(WINDOW_MS)).as("its status has only expired").isEmpty();
    assertThat(restoredToMs(HOUR_MS)).hasValue(backupMs - 5000);

    write(topics.status(), backupMs);
    assertThat(restoredToMs(2000)).as("only its ends were deleted").isEmpty();
    assertThat(restoredToMs(25_000)).hasValue(backupMs);
  }

  /** For a node that last ran so long after the backup. */
  private OptionalLong restoredToMs(long afterMs) {
    try (var topic = new InputEndsTopic(kafka, topics)) {
      long ranMs = backupMs + afterMs;
      return topic.restoredToMs(new ReachedEnd(1000, ranMs, ranMs), WINDOW_MS);
    }
  }

  private void write(String topic, long stampMs) {
    try (var producer = kafka.producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      KafkaFutures.await(producer.send(new ProducerRecord<>(topic, 0, stampMs, null, new byte[1])));
    }
  }
}

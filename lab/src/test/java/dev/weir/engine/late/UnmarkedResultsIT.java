package dev.weir.engine.late;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.lab.e2e.SharedKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class UnmarkedResultsIT {
  private static final String TOPIC = "open-receipt";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final KafkaSettings kafka = SharedKafka.get().settings();

  /** If a power cut makes Kafka forget that transaction, nobody else would look for it. */
  @Test
  void theNextMarkerBeginsAtAReceiptThatIsStillOpen() throws Exception {
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
    }
    var results = new UnmarkedResults();
    try (var writer = kafka.patient().producer(Map.of("transactional.id", TOPIC));
        var log =
            new BatchFollower(kafka, TOPIC, new long[1], (batch, any) -> results.take(batch))) {
      byte[] value = "{\"kind\":\"receipt\"}".getBytes(UTF_8);
      writer.initTransactions();
      writer.beginTransaction();
      writer.send(RecordKind.RECEIPT.mark(new ProducerRecord<>(TOPIC, value), 0)).get();

      log.read(0, 0, 1, PATIENCE);
      assertThat(results.resumeOffset()).isZero();

      writer.abortTransaction();
      log.read(0, 1, 2, PATIENCE);
      assertThat(results.resumeOffset()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void aGlanceTellsACommitFromAReceiptAndLeavesEveryBatchToBeRead() throws Exception {
    String topic = TOPIC + "-glanced-at";
    try (Admin admin = kafka.admin()) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    }
    List<Long> taken = new ArrayList<>();
    Predicate<FetchedBatch> isACommit = last -> ShardLateMarker.isACommit(last, Long.MAX_VALUE);
    try (var writer = kafka.patient().producer(Map.of("transactional.id", topic));
        var log =
            new BatchFollower(
                kafka, topic, new long[1], (batch, any) -> taken.add(batch.baseOffset()))) {
      writer.initTransactions();
      writer.beginTransaction();
      writer.send(new ProducerRecord<>(topic, new byte[1])).get();
      writer.commitTransaction();
      assertThat(log.endsWith(0, 2, PATIENCE, isACommit)).isTrue();

      writer.beginTransaction();
      writer.send(new ProducerRecord<>(topic, new byte[1])).get();
      writer.abortTransaction();
      assertThat(log.endsWith(0, 4, PATIENCE, isACommit)).isFalse();

      assertThat(taken).isEmpty();
      log.read(0, 0, 4, PATIENCE);
      assertThat(taken).containsExactly(0L, 1L, 2L, 3L);
    }
  }
}

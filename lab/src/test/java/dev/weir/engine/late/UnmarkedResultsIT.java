package dev.weir.engine.late;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.lab.e2e.SharedKafka;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
}

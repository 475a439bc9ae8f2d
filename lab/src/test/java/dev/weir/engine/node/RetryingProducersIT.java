package dev.weir.engine.node;

import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.produce.Producers;
import dev.weir.lab.e2e.SharedKafka;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class RetryingProducersIT {
  private static final String TOPIC = "changes-quietly";

  private final KafkaSettings kafka = SharedKafka.get().settings();

  /** A new partition stands for a new leader, of which the deposed one says nothing. */
  @Test
  void aProducerHearsOfAChangeThatNoErrorAnnounces() throws Exception {
    try (Admin admin = kafka.admin();
        var producer = Producers.open(kafka, ProducerKind.IN_ORDER)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      producer.partitionsFor(TOPIC);

      admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(2))).all().get();

      await().atMost(Duration.ofMinutes(1)).until(() -> producer.partitionsFor(TOPIC).size() == 2);
    }
  }
}

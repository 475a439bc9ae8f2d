package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;

class NewTopicIT {

  /** With five requests in flight, the first batch is lost in a few rounds of a hundred. */
  private static final int ROUNDS = 200;

  @Test
  void weirsProducersLoseNoBatchToATopicThatIsStillBeingCreated() {
    KafkaSettings kafka = SharedKafka.get().settings();
    try (Admin admin = kafka.admin();
        var producer = kafka.producer(Map.of("request.timeout.ms", 30_000))) {
      for (int round = 0; round < ROUNDS; round++) {
        String topic = "new-topic-" + round;
        KafkaFutures.await(admin.createTopics(List.of(new NewTopic(topic, 2, (short) 1))).all());
        List<Future<RecordMetadata>> sends = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
          sends.add(producer.send(new ProducerRecord<>(topic, 0, null, new byte[91])));
        }
        assertThat(sends.stream().map(send -> KafkaFutures.await(send).offset())).isSorted();
        KafkaFutures.await(admin.deleteTopics(List.of(topic)).all());
      }
    }
  }
}

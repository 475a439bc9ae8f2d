package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.e2e.SharedKafka;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CurrentLogEndsIT {
  private final KafkaSettings kafka = SharedKafka.get().settings();
  private final TopicPartition partition = new TopicPartition("t" + UUID.randomUUID(), 0);

  @Test
  void anAdminClientThatStillGetsAnOldEndIsRefused() {
    try (Admin admin = kafka.admin();
        var producer = kafka.patient().producer(Map.of())) {
      var topic = new NewTopic(partition.topic(), 1, (short) 1);
      KafkaFutures.await(admin.createTopics(List.of(topic)).all());
      var record = new ProducerRecord<byte[], byte[]>(partition.topic(), new byte[1]);
      KafkaFutures.await(producer.send(record));
      var old = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
      KafkaFutures.await(old.all());
      KafkaFutures.await(producer.send(record));
      Class<?>[] type = {Admin.class};
      var misled =
          (Admin)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), type, (proxy, method, arguments) -> old);

      assertThatThrownBy(() -> new CurrentLogEnds(kafka, misled).of(List.of(partition)))
          .hasMessageContaining("out of date");
      assertThat(new CurrentLogEnds(kafka, admin).of(List.of(partition)))
          .isEqualTo(Map.of(partition, 2L));
    }
  }
}

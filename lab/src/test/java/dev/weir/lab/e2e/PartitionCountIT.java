package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.FreePorts;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.TopicLeadersProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class PartitionCountIT {
  private static final String TOPIC = "counted";

  private final KafkaSettings kafka = SharedKafka.get().settings();

  @Test
  void brokersAreAskedAfreshAboutTheTopicWithAGivenId() throws Exception {
    try (Admin admin = kafka.admin();
        var probe = new TopicLeadersProbe(kafka);
        var ofNobody =
            new TopicLeadersProbe(new KafkaSettings("127.0.0.1:" + FreePorts.free(), Map.of()))) {
      var created = admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1)));
      String id = created.topicId(TOPIC).get().toString();

      await().atMost(Site.PATIENCE).pollInSameThread().until(() -> count(probe, id) == 1);

      admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(3))).all().get();

      await().atMost(Site.PATIENCE).pollInSameThread().until(() -> count(probe, id) == 3);
      assertThat(count(probe, "another")).isZero();

      assertThatThrownBy(() -> KafkaFutures.await(ofNobody.ask(TOPIC, Duration.ofMillis(100))))
          .isInstanceOf(TimeoutException.class);
    }
  }

  private static int count(TopicLeadersProbe probe, String id) {
    return KafkaFutures.await(probe.ask(TOPIC, Site.PATIENCE)).partitionsOf(id);
  }
}

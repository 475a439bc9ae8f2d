package dev.weir.engine.recount;

import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaSettings;
import dev.weir.lab.e2e.SharedKafka;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class OldPartitionCountIT {
  private static final String TOPIC = "has-grown";

  private final KafkaSettings kafka = SharedKafka.get().settings();

  @Test
  void aDescriptionFromBeforeTheInputGrewIsNotBelieved() throws Exception {
    try (Admin admin = kafka.admin()) {
      Uuid id = admin.createTopics(List.of(new NewTopic(TOPIC, 3, (short) 1))).topicId(TOPIC).get();
      Node live = admin.describeCluster().nodes().get().iterator().next();
      List<Node> replicas = List.of(new Node(live.id() + 1, live.host(), 1), live);
      var only = new TopicPartitionInfo(0, live, replicas, replicas);
      var old = new TopicDescription(TOPIC, false, List.of(only), Set.of(), id);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> JobTopicRangeReader.partitionsOf(kafka, old) == 3);
    }
  }
}

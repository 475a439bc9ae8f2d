package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.FreePorts;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.PartitionCountProbe;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class PartitionCountIT {
  private static final String TOPIC = "counted";

  private final KafkaSettings kafka = SharedKafka.get().settings();

  @Test
  void aGivenBrokerIsAskedAfreshAboutTheTopicWithAGivenId() throws Exception {
    try (Admin admin = kafka.admin();
        var probe = new PartitionCountProbe(kafka, TOPIC)) {
      var created = admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1)));
      String id = created.topicId(TOPIC).get().toString();
      Node broker = admin.describeCluster().nodes().get().iterator().next();
      await().atMost(Site.PATIENCE).pollInSameThread().until(() -> count(probe, broker, id) == 1);

      admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(3))).all().get();

      await().atMost(Site.PATIENCE).pollInSameThread().until(() -> count(probe, broker, id) == 3);
      assertThat(count(probe, broker, "another")).isZero();

      probe.ask(new Node(broker.id() + 1, broker.host(), FreePorts.free()), id);
      assertThatThrownBy(() -> probe.count(100)).isInstanceOf(TimeoutException.class);
    }
  }

  private static int count(PartitionCountProbe probe, Node broker, String id) {
    probe.ask(broker, id);
    return probe.count(Site.PATIENCE.toMillis());
  }
}

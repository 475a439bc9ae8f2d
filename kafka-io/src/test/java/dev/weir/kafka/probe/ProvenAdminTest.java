package dev.weir.kafka.probe;

import static dev.weir.kafka.KafkaFutures.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** The first broker is split off. Each new admin client of Kafka's own picks one at random. */
class ProvenAdminTest extends ThreeStubBrokers {
  private static final int CLIENTS = 15;

  @Test
  void aSettingIsKnownThoughOneBrokerHasNotHeardOfIt() {
    brokers.subList(1, 3).forEach(broker -> broker.cleanupPolicy = "compact");
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    for (int client = 0; client < CLIENTS; client++) {
      try (Admin admin = ProvenAdmin.own(kafka)) {
        var settings = await(admin.describeConfigs(List.of(topic)).all()).get(topic);

        assertThat(settings.get("cleanup.policy").value()).isEqualTo("compact");
      }
    }
  }

  @Test
  void aGroupsOffsetsAreNotTakenFromADeposedCoordinator() {
    othersElectASuccessor();
    brokers.subList(1, 3).forEach(broker -> broker.dropped = Set.of(0));
    for (int client = 0; client < CLIENTS; client++) {
      try (Admin admin = ProvenAdmin.own(kafka)) {
        var saved =
            await(admin.listConsumerGroupOffsets("readers").partitionsToOffsetAndMetadata());

        assertThat(saved.get(new TopicPartition(TOPIC, 0)).offset()).isEqualTo(12);
      }
    }
  }
}

package dev.weir.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.cli.doctor.ClusterFacts.Topic;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;

class ClusterLimitsTest {

  @Test
  void quotasAreNamedUnlessTheyAreAnotherClients() {
    Map<ClientQuotaEntity, Map<String, Double>> quotas =
        Map.of(
            entity("user", null), Map.of("request_percentage", 12.5),
            entity("client-id", "ads-fetch"), Map.of("consumer_byte_rate", 4e7),
            entity("client-id", "other"), Map.of("consumer_byte_rate", 1.0));

    assertThat(ClusterLimits.ofQuotas(quotas, "ads"))
        .extracting(DoctorFinding::subject, DoctorFinding::setting)
        .containsExactly(
            tuple("quota of client-id ads-fetch", "consumer_byte_rate=40000000"),
            tuple("quota of user (default)", "request_percentage=12.5"));
  }

  @Test
  void onlyTopicsThatHaveLessThanTheyNeedAreNamed() {
    Map<String, String> capped =
        Map.of("max.message.bytes", "8388608", "retention.ms", "86400000", "retention.bytes", "-1");
    List<Topic> topics =
        Stream.of("w.partials", "w.results", "w.recounts", "w.status")
            .map(name -> new Topic(name, 1, 3, capped))
            .toList();
    TopicNames names = new TopicNames("w");

    assertThat(
            ClusterLimits.ofTopics(
                new ClusterFacts(Map.of(), topics), names, TopicSpec.all(names, 1, false)))
        .extracting(DoctorFinding::subject, DoctorFinding::setting)
        .containsExactly(
            tuple("topic w.partials", "max.message.bytes=8388608"),
            tuple("topic w.results and 1 more", "retention.ms=86400000"));
  }

  @Test
  void brokersLimitsOnConnectionsAndTransactionsAreNamed() {
    Map<String, String> small =
        Map.of(
            "max.connections", "1000",
            "max.connections.per.ip", Integer.toString(Integer.MAX_VALUE),
            "listener.name.iam.max.connection.creation.rate", "4",
            "transaction.max.timeout.ms", "5000");
    var facts = new ClusterFacts(Map.of(0, small, 1, small, 2, small), List.of());

    assertThat(ClusterSettingsRules.of(facts, "in", true, List.of()))
        .extracting(DoctorFinding::setting)
        .containsExactlyInAnyOrder(
            "max.connections=1000",
            "listener.name.iam.max.connection.creation.rate=4",
            "transaction.max.timeout.ms=5000");
  }

  private static ClientQuotaEntity entity(String type, String name) {
    return new ClientQuotaEntity(Collections.singletonMap(type, name));
  }
}

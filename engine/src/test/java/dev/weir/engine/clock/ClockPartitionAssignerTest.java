package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsResult;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class ClockPartitionAssignerTest {

  private final List<NewTopic> created = new ArrayList<>();

  @Test
  void withoutTheRightToAddAPartitionANewBrokerGetsATopicOfItsOwn() {
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) ->
                    method.getName().equals("createTopics")
                        ? create((List<?>) arguments[0])
                        : refuse());
    var assigner = new ClockPartitionAssigner(admin, new TopicNames("weir"));
    List<PartitionInfo> input = List.of(ledBy(0, "input"), ledBy(3, "input"));

    assertThat(assigner.mend(List.of(ledBy(0, "weir.clock")), input, 0)).isTrue();

    assertThat(assigner.extraTopics()).containsExactly("weir.clock-3");
    assertThat(created.get(0).replicasAssignments()).isEqualTo(Map.of(0, List.of(3)));
    assertThat(created.get(0).configs()).containsEntry("message.timestamp.type", "LogAppendTime");
    List<PartitionInfo> clocks = List.of(ledBy(0, "weir.clock"), ledBy(3, "weir.clock-3"));
    assertThat(assigner.mend(clocks, input, 10_000)).isFalse();
  }

  @Test
  void aRefusedTopicIsAskedForAgainAndUsedOnceItIsAllowed() {
    var refusal = new KafkaFutureImpl<CreateTopicsResult.TopicMetadataAndConfig>();
    refusal.completeExceptionally(new TopicAuthorizationException("No right to create"));
    var answers =
        List.<CreateTopicsResult>of(
                new CreateTopicsResult(Map.of("any", refusal)) {}, create(List.of()))
            .iterator();
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) ->
                    method.getName().equals("createTopics") ? answers.next() : described(Map.of()));
    var assigner = new ClockPartitionAssigner(admin, new TopicNames("weir"));
    assigner.hasTopicFor(3, 0);
    assertThat(assigner.wasRefused()).isTrue();

    assigner.hasTopicFor(3, 60_000);

    assertThat(assigner.hasTopicFor(3, 60_001)).isTrue();
    assertThat(assigner.wasRefused()).isFalse();
  }

  @Test
  void aTopicThatAlreadyHasThatNameIsUsedOnlyIfANodeMadeIt() {
    var exists = new TopicExistsException("It exists");

    assertThat(usedAfter(exists, TopicSpec.ofClock("any").settings())).hasSize(1);
    assertThat(usedAfter(exists, Map.of("message.timestamp.type", "LogAppendTime"))).isEmpty();
  }

  @Test
  void oneThatAnAdministratorMadeIsUsedThoughNodesMayCreateNone() {
    var forbidden = new TopicAuthorizationException("No right to create");

    assertThat(usedAfter(forbidden, TopicSpec.ofClock("any").settings())).hasSize(1);
    assertThat(usedAfter(forbidden, Map.of("message.timestamp.type", "LogAppendTime"))).isEmpty();
  }

  private static DescribeConfigsResult described(Map<String, String> settings) {
    var own = ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG;
    List<ConfigEntry> entries = new ArrayList<>();
    settings.forEach(
        (name, value) ->
            entries.add(new ConfigEntry(name, value, own, false, false, List.of(), null, null)));
    var described =
        Map.of(
            new ConfigResource(ConfigResource.Type.TOPIC, "weir.clock-3"),
            KafkaFuture.completedFuture(new Config(entries)));
    return new DescribeConfigsResult(described) {};
  }

  private static Set<String> usedAfter(Exception refusal, Map<String, String> settings) {
    var exists = new KafkaFutureImpl<CreateTopicsResult.TopicMetadataAndConfig>();
    exists.completeExceptionally(refusal);
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "createTopics" -> new CreateTopicsResult(Map.of("any", exists)) {};
                      case "describeConfigs" -> described(settings);
                      default -> refuse();
                    });
    var assigner = new ClockPartitionAssigner(admin, new TopicNames("weir"));
    assigner.mend(List.of(ledBy(0, "weir.clock")), List.of(ledBy(0, "in"), ledBy(3, "in")), 0);
    return assigner.extraTopics();
  }

  private CreateTopicsResult create(List<?> topics) {
    topics.forEach(topic -> created.add((NewTopic) topic));
    return new CreateTopicsResult(Map.of()) {};
  }

  private static CreatePartitionsResult refuse() throws ReflectiveOperationException {
    var refusal = new KafkaFutureImpl<Void>();
    refusal.completeExceptionally(new TopicAuthorizationException("No right to alter"));
    var constructor = CreatePartitionsResult.class.getDeclaredConstructor(Map.class);
    constructor.setAccessible(true);
    return constructor.newInstance(Map.of("weir.clock", refusal));
  }

  private static PartitionInfo ledBy(int broker, String topic) {
    Node[] only = {new Node(broker, "host", 9092 + broker)};
    return new PartitionInfo(topic, 0, only[0], only, only);
  }
}

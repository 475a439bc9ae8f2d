package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.TopicNames;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsResult;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.errors.TopicAuthorizationException;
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

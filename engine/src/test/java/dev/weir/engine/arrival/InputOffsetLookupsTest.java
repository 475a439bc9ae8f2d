package dev.weir.engine.arrival;

import static org.apache.kafka.common.KafkaFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.kafka.InputPartitions;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class InputOffsetLookupsTest {
  private static final String TOPIC = "events";

  private Uuid topicId = new Uuid(1, 1);
  private int answeringEpoch = 8;
  private final InputOffsetLookups offsets =
      new InputOffsetLookups(admin(), InputPartitions.of(TOPIC));

  @Test
  void theEndThatADeposedLeaderGivesIsNotBelieved() {
    offsets.heardOfLeader(topicId.toString(), 0, 9);
    offsets.heardOfLeader(topicId.toString(), 0, 8);
    assertThat(ends()).isEmpty();
    assertThat(offsets.list(List.of(0), OffsetSpec.latest()).join()).isEmpty();

    answeringEpoch = 9;
    assertThat(ends()).containsOnlyKeys(0);
  }

  @Test
  void aRecordThatIsFoundByTimeMayBeOfAnyEpoch() {
    offsets.heardOfLeader(topicId.toString(), 0, 9);

    assertThat(offsets.list(List.of(0), OffsetSpec.forTimestamp(1)).join()).containsOnlyKeys(0);
  }

  @Test
  void aTopicThatIsCreatedAgainBeginsItsEpochsAgain() {
    String deleted = topicId.toString();
    offsets.heardOfLeader(deleted, 0, 9);
    topicId = new Uuid(2, 2);
    answeringEpoch = 0;
    offsets.describe();
    offsets.heardOfLeader(deleted, 0, 9);

    assertThat(ends()).containsOnlyKeys(0);
  }

  private Map<Integer, ListOffsetsResultInfo> ends() {
    return offsets.list(List.of(0), OffsetSpec.latest()).join();
  }

  private Admin admin() {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (proxy, method, arguments) ->
                method.getName().equals("listOffsets") ? listed() : described());
  }

  private ListOffsetsResult listed() {
    var end = new ListOffsetsResultInfo(100, -1, Optional.of(answeringEpoch));
    return new ListOffsetsResult(Map.of(new TopicPartition(TOPIC, 0), completedFuture(end)));
  }

  private DescribeTopicsResult described() {
    var topic = new TopicDescription(TOPIC, false, List.of(), Set.of(), topicId);
    return new DescribeTopicsResult(null, Map.of(TOPIC, completedFuture(topic))) {};
  }
}

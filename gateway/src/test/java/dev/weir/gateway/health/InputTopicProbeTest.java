package dev.weir.gateway.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

class InputTopicProbeTest {
  private static final String TOPIC = "input";

  /** A broker says the same of an empty partition, and of one whose newest record is not saved. */
  private static Admin findingNoLastStamp() {
    var none = KafkaFuture.completedFuture(new ListOffsetsResultInfo(-1, -1, Optional.empty()));
    var stamps = new ListOffsetsResult(Map.of(new TopicPartition(TOPIC, 0), none));
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    var settings =
        new DescribeConfigsResult(Map.of(resource, KafkaFuture.completedFuture(null))) {};
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (proxy, method, arguments) ->
                method.getName().equals("listOffsets") ? stamps : settings);
  }

  @Test
  void aTopicIsNotCalledEmptyBeforeItHasHadTimeToGrow() {
    var input = new InputProbeConfig(TOPIC, false);
    var probe = new InputTopicProbe(null, findingNoLastStamp(), null, input, () -> 1000);
    var partitions = List.of(new PartitionInfo(TOPIC, 0, null, null, null));

    probe.ask(partitions);
    probe.ask(partitions);
    assertThat(probe.state().lastEventMs()).as("unknown").isZero();

    probe.ask(partitions);
    assertThat(probe.state().lastEventMs()).as("empty").isEqualTo(-1);
  }
}

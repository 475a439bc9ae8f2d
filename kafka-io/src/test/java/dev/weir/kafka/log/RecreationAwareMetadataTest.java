package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class RecreationAwareMetadataTest {

  private final RecreationAwareMetadata metadata =
      new RecreationAwareMetadata(List.of("input"), new LogContext());

  @Test
  void listsAPartitionThatANewTopicGainsThoughTheOldOneHadItAtALaterEpoch() {
    assertThat(partitionsAfter(new Uuid(1, 1), 4, 7)).isEqualTo(4);
    assertThat(partitionsAfter(new Uuid(2, 2), 2, 0)).isEqualTo(2);
    assertThat(partitionsAfter(new Uuid(2, 2), 3, 0)).isEqualTo(3);
  }

  private int partitionsAfter(Uuid id, int partitions, int epoch) {
    var topic = new MetadataResponseTopic().setName("input").setTopicId(id);
    for (int i = 0; i < partitions; i++) {
      topic
          .partitions()
          .add(new MetadataResponsePartition().setPartitionIndex(i).setLeaderEpoch(epoch));
    }
    var answer = new MetadataResponseData();
    answer.brokers().add(new MetadataResponseBroker().setHost("broker").setPort(9092));
    answer.topics().add(topic);
    metadata.updateWithCurrentRequestVersion(
        new MetadataResponse(answer, ApiKeys.METADATA.latestVersion()), false, 0);
    return metadata.fetch().partitionsForTopic("input").size();
  }
}

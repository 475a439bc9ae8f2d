package dev.weir.kafka.probe;

import dev.weir.kafka.log.BrokerClient;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Reads a broker's clock, by having it stamp an empty record. */
public final class BrokerClockProbe {

  private static final short LEADER_ONLY = 1;
  private static final int TIMEOUT_MS = 1000;

  private final BrokerClient brokers;

  public BrokerClockProbe(BrokerClient brokers) {
    this.brokers = brokers;
  }

  /**
   * The handler gets nothing unless the broker that is listed as leader stamped the record: not if
   * it no longer leads the partition, nor if the topic keeps its producers' stamps.
   */
  public void ask(PartitionInfo partition, Consumer<OptionalLong> handler) {
    TopicProduceData topic =
        new TopicProduceData()
            .setName(partition.topic())
            .setTopicId(brokers.topicId(partition.topic()));
    MemoryRecords empty =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[0]));
    topic
        .partitionData()
        .add(new PartitionProduceData().setIndex(partition.partition()).setRecords(empty));
    ProduceRequestData request =
        new ProduceRequestData().setAcks(LEADER_ONLY).setTimeoutMs(TIMEOUT_MS);
    request.topicData().add(topic);
    brokers.send(
        partition.leader(),
        ProduceRequest.builder(request),
        ProduceResponse.class,
        response -> {
          OptionalLong stamp =
              response.stream()
                  .flatMap(answer -> answer.data().responses().stream())
                  .flatMap(ofTopic -> ofTopic.partitionResponses().stream())
                  .filter(one -> one.errorCode() == Errors.NONE.code() && one.logAppendTimeMs() > 0)
                  .mapToLong(one -> one.logAppendTimeMs())
                  .findAny();
          if (stamp.isEmpty()) {
            brokers.refresh();
          }
          handler.accept(stamp);
        });
  }
}

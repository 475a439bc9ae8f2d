package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.kafka.KafkaSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Against a partition whose oldest records are deleted, and whose others are all in a remote tier.
 * Its broker then names no newest record, and every fetch is slow.
 */
@Timeout(120)
class WindowStartLocatorTest {

  private static final long START = 1000;
  private static final long END = 5000;
  private static final long MS_PER_OFFSET = 1000;
  private static final Uuid TOPIC_ID = new Uuid(1, 2);

  private final List<Long> fetched = new CopyOnWriteArrayList<>();

  @Test
  void aWindowAfterTheLastRecordCostsOneFetch() throws IOException {
    assertThat(locate((END + 60) * MS_PER_OFFSET).offset()).isEqualTo(END);
    assertThat(fetched).containsExactly(END - 1);
  }

  @Test
  void aWindowAmongTheRecordsIsFoundThoughTheBrokersSearchIsEmpty() throws IOException {
    assertThat(locate(3000 * MS_PER_OFFSET).offset()).isBetween(2990L, 3000L);
  }

  private Place locate(long timeMs) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Node broker = new Node(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
      StubBroker.accept(server, 0, request -> answer(broker, request));
      var kafka = new KafkaSettings(KafkaInternalRules.address(broker), Map.of());
      try (BrokerClient client = new BrokerClient(kafka, "events")) {
        while (client.leaderOf(0).isEmpty()) {
          client.poll(50);
        }
        List<Map<Integer, Place>> found = new ArrayList<>();
        new WindowStartLocator(client, Fetcher.ofUncommitted(client))
            .locate(broker, List.of(new Question(0, 1, timeMs)), timeMs, found::add);
        while (found.isEmpty()) {
          client.poll(50);
        }
        return found.get(0).get(0);
      }
    }
  }

  private ApiMessage answer(Node broker, ApiMessage request) {
    if (request instanceof ListOffsetsRequestData search) {
      return offsetAt(search.topics().get(0).partitions().get(0).timestamp());
    } else if (request instanceof FetchRequestData fetch) {
      return batchAt(fetch.topics().get(0).partitions().get(0).fetchOffset());
    }
    var metadata = BrokerClientTest.ledBy(broker, 1);
    metadata.topics().forEach(topic -> topic.setTopicId(TOPIC_ID));
    return metadata;
  }

  private static ApiMessage offsetAt(long timeMs) {
    long offset =
        Map.of(
                ListOffsetsRequest.EARLIEST_TIMESTAMP,
                START,
                ListOffsetsRequest.LATEST_TIMESTAMP,
                END)
            .getOrDefault(timeMs, -1L);
    var partition = new ListOffsetsPartitionResponse().setOffset(offset);
    var topic = new ListOffsetsTopicResponse().setName("events").setPartitions(List.of(partition));
    return new ListOffsetsResponseData().setTopics(List.of(topic));
  }

  private ApiMessage batchAt(long offset) {
    fetched.add(offset);
    var records =
        MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1]));
    records
        .batches()
        .forEach(
            batch -> batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, offset * MS_PER_OFFSET));
    var partition =
        new PartitionData().setHighWatermark(END).setLastStableOffset(END).setRecords(records);
    var topic = new FetchableTopicResponse().setTopicId(TOPIC_ID).setPartitions(List.of(partition));
    return new FetchResponseData().setResponses(List.of(topic));
  }
}

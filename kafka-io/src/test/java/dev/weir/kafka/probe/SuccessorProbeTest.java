package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.FollowFrom;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicFollower;
import dev.weir.kafka.log.KafkaInternalRules;
import dev.weir.kafka.log.StubBroker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower of one partition, and two brokers, each with its own belief. */
class SuccessorProbeTest {
  private static final TopicPartition PLANS = new TopicPartition("plans", 0);
  private static final Duration LONG = Duration.ofMinutes(1);

  private record Belief(Uuid topicId, int leader, int epoch, long end) {}

  private static final Belief FIRST = new Belief(new Uuid(1, 2), 0, 1, 1);

  private final List<Broker> brokers = new ArrayList<>();
  private final List<Object> heard = new CopyOnWriteArrayList<>();
  private TopicFollower.Following following;

  @BeforeEach
  void start() throws IOException {
    brokers.addAll(List.of(new Broker(0), new Broker(1)));
    brokers.forEach(broker -> StubBroker.accept(broker.server, 0, broker::answer));
    following =
        TopicFollower.follow(
            new KafkaSettings(KafkaInternalRules.address(brokers.get(0).node), Map.of()),
            TopicFollower.Lane.RESCUE,
            PLANS,
            FollowFrom.offset(0),
            RecordSink.of(record -> heard.add(record.offset())),
            heard::add);
    await().atMost(LONG).until(() -> !heard.isEmpty());
  }

  @AfterEach
  void stop() throws IOException {
    following.close();
    for (Broker broker : brokers) {
      broker.server.close();
    }
  }

  @Test
  void aFollowerLeavesALeaderThatWasDeposedUnawaresAndIsNotTalkedBack() {
    brokers.get(1).belief = new Belief(FIRST.topicId(), 1, 2, 2);
    await().atMost(LONG).until(() -> heard.size() > 1);

    brokers.get(0).awaitTwoQuestions();
    brokers.get(1).belief = new Belief(FIRST.topicId(), 1, 2, 3);
    await().atMost(LONG).until(() -> heard.size() > 2);

    assertThat(heard).containsExactly(0L, 1L, 2L);
  }

  private final class Broker {
    final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    final Node node;
    final AtomicInteger descriptions = new AtomicInteger();
    volatile Belief belief = FIRST;

    Broker(int id) throws IOException {
      node = new Node(id, server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    /** By then its first answer has been heard. */
    void awaitTwoQuestions() {
      int before = descriptions.get();
      await().atMost(LONG).until(() -> descriptions.get() > before + 1);
    }

    ApiMessage answer(ApiMessage request) {
      return request instanceof FetchRequestData asked ? fetch(asked) : describe();
    }

    private ApiMessage fetch(FetchRequestData request) {
      if (request.topics().isEmpty()) {
        return new FetchResponseData();
      }
      long offset = request.topics().get(0).partitions().get(0).fetchOffset();
      Belief now = belief;
      var data = new PartitionData().setHighWatermark(now.end()).setLastStableOffset(now.end());
      if (offset < now.end()) {
        data.setRecords(
            MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1])));
      } else {
        data.setRecords(MemoryRecords.EMPTY);
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
      var topic = new FetchableTopicResponse().setTopicId(now.topicId());
      return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(data))));
    }

    private ApiMessage describe() {
      descriptions.incrementAndGet();
      Belief now = belief;
      var data = new MetadataResponseData().setClusterId("c");
      for (Broker each : brokers) {
        var told = new MetadataResponseBroker().setNodeId(each.node.id());
        data.brokers().add(told.setHost(each.node.host()).setPort(each.node.port()));
      }
      var partition =
          new MetadataResponsePartition().setLeaderId(now.leader()).setLeaderEpoch(now.epoch());
      var topic = new MetadataResponseTopic().setName(PLANS.topic()).setTopicId(now.topicId());
      data.topics().add(topic.setPartitions(List.of(partition)));
      return data;
    }
  }
}

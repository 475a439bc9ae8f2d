package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.KafkaInternalRules;
import dev.weir.kafka.log.StubBroker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against three brokers, each with its own belief. The probe starts from the first leader. */
@Timeout(120)
class TopicEndsProbeTest {
  private static final String TOPIC = "owners";
  private static final Duration LONG = Duration.ofMinutes(1);

  private record Belief(Errors error, int partitions, int leader, int epoch, List<Integer> inSync) {
    static Belief ledBy(int leader, int epoch, Integer... inSync) {
      return new Belief(Errors.NONE, 1, leader, epoch, List.of(inSync));
    }

    static Belief refusing(Errors error) {
      return new Belief(error, 0, -1, -1, List.of());
    }
  }

  private static final Belief FIRST = Belief.ledBy(0, 1, 0, 1, 2);
  private static final Belief SECOND = Belief.ledBy(1, 2, 1, 2);
  private static final Belief ABSENT = Belief.refusing(Errors.UNKNOWN_TOPIC_OR_PARTITION);

  private final List<Broker> brokers = new ArrayList<>();
  private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
  private KafkaSettings kafka;
  private TopicEndsProbe probe;

  @BeforeEach
  void start() throws IOException {
    for (int id = 0; id < 3; id++) {
      brokers.add(new Broker(id));
    }
    brokers.forEach(broker -> StubBroker.accept(broker.server, 0, broker::answer));
    kafka = new KafkaSettings(KafkaInternalRules.address(brokers.get(0).node), Map.of());
    probe = new TopicEndsProbe(kafka, TOPIC);
  }

  @AfterEach
  void stop() throws IOException {
    testEnded.complete(null);
    probe.close();
    for (Broker broker : brokers) {
      broker.server.close();
    }
  }

  @Test
  void aLeaderThatWasDeposedUnawaresIsNotBelieved() {
    assertThat(ends().offsets()).containsExactly(10L);

    othersElectASuccessor();

    assertThat(ends().offsets()).containsExactly(12L);
    assertThat(ends().leaders()).containsExactly(brokers.get(1).node);
  }

  @Test
  void aDeposedLeaderThatThinksItselfTheOnlyReplicaInSyncIsNotBelieved() {
    brokers.get(0).belief = Belief.ledBy(0, 1, 0);
    othersElectASuccessor();

    assertThat(ends().offsets()).containsExactly(12L);
  }

  @Test
  void oneFollowerThatIsOutOfDateTooDoesNotVouchForADeposedLeader() {
    othersElectASuccessor();
    brokers.get(2).belief = FIRST;

    var answer = probe.ask(LONG);
    assertThatItKeepsAsking(answer);
    brokers.get(2).belief = SECOND;

    assertThat(answer.join().offsets()).containsExactly(12L);
  }

  @Test
  void aPausedLeaderIsLeftOnceItIsReplaced() {
    assertThat(ends().offsets()).containsExactly(10L);
    brokers.get(0).beforeDescribing = testEnded::join;

    var answer = probe.ask(LONG);
    assertThatItKeepsAsking(answer);
    othersElectASuccessor();

    assertThat(answer.join().offsets()).containsExactly(12L);
  }

  @Test
  void aLeaderThatIsReplacedBeforeItGivesItsEndIsFollowedByItsSuccessor() {
    brokers.get(0).beforeListing =
        () -> {
          othersElectASuccessor();
          brokers.get(0).belief = SECOND;
        };

    assertThat(ends().offsets()).containsExactly(12L);
  }

  @Test
  void recordsThatALaggingFollowerHoldsBackAreAwaited() {
    brokers.get(0).logEnd = 11;

    var answer = probe.ask(LONG);
    assertThatItKeepsAsking(answer);
    brokers.get(0).watermark = 11;

    assertThat(answer.join().offsets()).containsExactly(11L);
  }

  @Test
  void aPartitionThatOneBrokerHasNotHeardOfIsNotLeftOut() {
    var grown = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
    brokers.get(1).belief = grown;

    var answer = probe.ask(LONG);
    assertThatItKeepsAsking(answer);
    brokers.forEach(broker -> broker.belief = grown);

    assertThat(answer.join().offsets()).containsExactly(10L, 10L);
  }

  @Test
  void aTopicIsAbsentOnlyIfEveryBrokerSaysSo() {
    brokers.get(0).belief = ABSENT;
    othersElectASuccessor();
    assertThat(ends().offsets()).containsExactly(12L);

    brokers.forEach(broker -> broker.belief = ABSENT);
    assertThatThrownBy(this::ends).isInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @Test
  void aClientThatReachesOnlyTheLeaderGetsNoEnds() {
    brokers.get(1).beforeDescribing = testEnded::join;
    brokers.get(2).beforeDescribing = testEnded::join;

    assertThatThrownBy(() -> KafkaFutures.await(probe.ask(Duration.ofSeconds(1))))
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void aLackOfRightsIsNamed() {
    brokers.forEach(broker -> broker.belief = Belief.refusing(Errors.TOPIC_AUTHORIZATION_FAILED));

    assertThatThrownBy(this::ends)
        .isInstanceOf(TopicAuthorizationException.class)
        .hasMessageContaining(TOPIC);
  }

  @Test
  void aReaderTakesNoEndFromADeposedLeader() {
    var partition = new TopicPartition(TOPIC, 0);
    try (var reader = new TopicReader(kafka)) {
      assertThat(reader.end(partition)).isEqualTo(10);
      othersElectASuccessor();
      assertThat(reader.end(partition)).isEqualTo(12);
    }
  }

  @Test
  void aReaderCountsAPartitionThatOneBrokerHasNotHeardOf() {
    try (var reader = new TopicReader(kafka)) {
      reader.end(new TopicPartition(TOPIC, 0));
      var grown = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
      brokers.subList(1, 3).forEach(broker -> broker.belief = grown);
      assertThat(reader.partitionsOf(TOPIC)).hasSize(2);
    }
  }

  @Test
  void aCutterAsksTheSuccessorOfALeaderThatIsFrozen() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);
      brokers.get(0).beforeDescribing = testEnded::join;
      othersElectASuccessor();
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      await()
          .atMost(LONG)
          .ignoreExceptions()
          .until(
              () ->
                  leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0).join().offset()
                      == 12);
    }
  }

  @Test
  void aCutterThatReachesOnlyTheLeaderProvesNothing() {
    brokers.subList(1, 3).forEach(broker -> broker.beforeDescribing = testEnded::join);
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThatThrownBy(() -> KafkaFutures.await(leaders.prove(Duration.ofSeconds(1))))
          .isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void anOffsetThatADeposedLeaderLacksIsNotLost() {
    try (var client = new BrokerClient(kafka, TOPIC)) {
      assertThat(fetch(client, 5).outcome()).isEqualTo(Outcome.OUT_OF_RANGE);
      othersElectASuccessor();
      brokers.get(1).fetchError = Errors.NONE;
      assertThat(fetch(client, 12).outcome()).isEqualTo(Outcome.READ);
    }
  }

  @Test
  void aBatchThatEveryBrokerCallsCorruptIsDamage() {
    brokers.forEach(broker -> broker.fetchError = Errors.CORRUPT_MESSAGE);
    List<Long> damaged = new ArrayList<>();
    var sink =
        RecordSink.of(record -> {})
            .whenPassedOver((partition, offset) -> damaged.add(offset))
            .onDamage(RecordSink.Damage.MEND_OR_PASS_OVER);
    try (var reader = new TopicReader(kafka)) {
      reader.readRange(new TopicPartition(TOPIC, 0), 0, 1, sink);
    }
    assertThat(damaged).containsExactly(0L);
  }

  /** The first answer that is not one to try again. */
  private static Fetched<?> fetch(BrokerClient client, long offset) {
    var fetcher = new Fetcher(client);
    while (true) {
      client.poll(10);
      var leader = client.leaderOf(0);
      if (leader.isPresent()) {
        List<Fetched<?>> answers = new ArrayList<>();
        var want = new Want(0, leader.get().epoch(), offset, Optional.empty());
        fetcher.probe(
            leader.get().node(),
            List.of(want),
            found -> answers.add(found.getOrDefault(0, Fetched.failed(Outcome.RETRY))));
        while (answers.isEmpty()) {
          client.poll(10);
        }
        if (answers.get(0).outcome() != Outcome.RETRY) {
          return answers.get(0);
        }
      }
    }
  }

  private TopicEnds ends() {
    return KafkaFutures.await(probe.ask(LONG));
  }

  private void othersElectASuccessor() {
    for (Broker other : brokers.subList(1, 3)) {
      other.logEnd = 12;
      other.watermark = 12;
      other.belief = SECOND;
    }
  }

  private void assertThatItKeepsAsking(CompletableFuture<TopicEnds> answer) {
    AtomicInteger asked = brokers.get(1).descriptions;
    int before = asked.get();
    await().atMost(LONG).until(() -> answer.isDone() || asked.get() > before + 5);
    assertThat(answer).isNotDone();
  }

  private final class Broker {
    final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    final Node node;
    final AtomicInteger descriptions = new AtomicInteger();
    volatile Belief belief = FIRST;
    volatile Errors fetchError = Errors.OFFSET_OUT_OF_RANGE;
    volatile long logEnd = 10;
    volatile long watermark = 10;
    volatile Runnable beforeDescribing = () -> {};
    volatile Runnable beforeListing = () -> {};

    Broker(int id) throws IOException {
      node = new Node(id, server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    ApiMessage answer(ApiMessage request) {
      if (request instanceof FetchRequestData) {
        var refusal =
            new FetchResponseData.PartitionData()
                .setErrorCode(fetchError.code())
                .setRecords(MemoryRecords.EMPTY);
        var topic = new FetchResponseData.FetchableTopicResponse().setTopicId(new Uuid(1, 2));
        return new FetchResponseData().setResponses(List.of(topic.setPartitions(List.of(refusal))));
      }
      if (request instanceof ListOffsetsRequestData asked) {
        return watermarks(asked);
      }
      return request instanceof OffsetForLeaderEpochRequestData asked ? logEnds(asked) : describe();
    }

    private short errorIn(int epoch) {
      if (epoch != belief.epoch()) {
        return Errors.FENCED_LEADER_EPOCH.code();
      }
      return (belief.leader() == node.id() ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER).code();
    }

    private ApiMessage watermarks(ListOffsetsRequestData request) {
      beforeListing.run();
      var topic = new ListOffsetsTopicResponse().setName(TOPIC);
      for (var asked : request.topics().get(0).partitions()) {
        var end = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
        end.setOffset(watermark).setErrorCode(errorIn(asked.currentLeaderEpoch()));
        topic.partitions().add(end);
      }
      return new ListOffsetsResponseData().setTopics(List.of(topic));
    }

    private ApiMessage logEnds(OffsetForLeaderEpochRequestData request) {
      var topic = new OffsetForLeaderTopicResult().setTopic(TOPIC);
      for (var asked : request.topics().find(TOPIC).partitions()) {
        var end = new EpochEndOffset().setPartition(asked.partition()).setEndOffset(logEnd);
        topic.partitions().add(end.setErrorCode(errorIn(asked.currentLeaderEpoch())));
      }
      var data = new OffsetForLeaderEpochResponseData();
      data.topics().add(topic);
      return data;
    }

    private ApiMessage describe() {
      beforeDescribing.run();
      descriptions.incrementAndGet();
      Belief now = belief;
      var data = new MetadataResponseData().setClusterId("c");
      for (Broker each : brokers) {
        var told = new MetadataResponseBroker().setNodeId(each.node.id());
        data.brokers().add(told.setHost(each.node.host()).setPort(each.node.port()));
      }
      var topic = new MetadataResponseTopic().setName(TOPIC).setErrorCode(now.error().code());
      for (int p = 0; p < now.partitions(); p++) {
        var partition = new MetadataResponsePartition().setPartitionIndex(p);
        partition.setLeaderId(now.leader()).setLeaderEpoch(now.epoch()).setIsrNodes(now.inSync());
        topic.setTopicId(new Uuid(1, 2)).partitions().add(partition);
      }
      data.topics().add(topic);
      return data;
    }
  }
}

package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class SplitBrokerTest extends ThreeStubBrokers {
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
      assertThat(
              answerOf(() -> leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0))
                  .offset())
          .isEqualTo(12);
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
  void aCutterNeverGoesBackToAnOlderEpoch() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      othersElectASuccessor();
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      brokers.forEach(broker -> broker.belief = FIRST);

      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      assertThat(leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0)).failsWithin(LONG);
    }
  }

  @Test
  void aRecordThatIsFoundByTimeMayBeOfAnyEpoch() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);

      assertThat(answerOf(() -> leaders.firstFrom(List.of(0), 1).get(0)).leaderEpoch()).contains(0);
    }
  }

  @Test
  void aTopicThatIsCreatedAgainBeginsItsEpochsAgain() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);
      for (Broker other : brokers.subList(1, 3)) {
        other.topicId = new Uuid(2, 2);
        other.belief = Belief.ledBy(1, 0, 1, 2);
        other.watermark = 3;
      }

      assertThat(leaders.prove(LONG).join().epochOf(0)).isZero();
      assertThat(
              answerOf(() -> leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0))
                  .offset())
          .isEqualTo(3);
    }
  }

  /** A cutter's lookup gives up after a second, which a busy machine may need. */
  private static <T> T answerOf(Supplier<CompletableFuture<T>> lookup) {
    return await().atMost(LONG).ignoreExceptions().until(() -> lookup.get().join(), any -> true);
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
}

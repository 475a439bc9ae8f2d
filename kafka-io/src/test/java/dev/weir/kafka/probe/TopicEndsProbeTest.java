package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaFutures;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicEndsProbeTest extends ThreeStubBrokers {
  private TopicEndsProbe probe;

  @BeforeEach
  void open() {
    probe = new TopicEndsProbe(kafka, TOPIC);
  }

  @AfterEach
  void close() {
    probe.close();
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
  void replicasThatWereAllCutOffDoNotVouchForEachOther() throws IOException {
    addBrokers(2);
    brokers.subList(0, 2).forEach(cutOff -> cutOff.belief = Belief.ledBy(0, 1, 0, 1));
    for (Broker other : brokers.subList(2, 5)) {
      other.belief = Belief.ledBy(2, 2, 2, 3);
      other.logEnd = 12;
      other.watermark = 12;
    }

    assertThat(ends().offsets()).containsExactly(12L);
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

  private TopicEnds ends() {
    return KafkaFutures.await(probe.ask(LONG));
  }

  private void assertThatItKeepsAsking(CompletableFuture<TopicEnds> answer) {
    AtomicInteger asked = brokers.get(1).descriptions;
    int before = asked.get();
    await().atMost(LONG).until(() -> answer.isDone() || asked.get() > before + 5);
    assertThat(answer).isNotDone();
  }
}

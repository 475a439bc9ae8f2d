package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers 0 and 1 cannot reach the controllers, which are apart. Broker 2 is slow to answer. */
class CutOffMajorityTest extends ThreeStubBrokers {
  private static final Duration SHORT = Duration.ofSeconds(2);

  private final CompletableFuture<Void> thirdAnswers = new CompletableFuture<>();
  private TopicLeadersProbe quorum;

  @BeforeEach
  void cutOff() {
    voters = List.of(7, 8, 9);
    tellTheMajority(Errors.REQUEST_TIMED_OUT);
    brokers.get(2).beforeDescribing = thirdAnswers::join;
    quorum = new TopicLeadersProbe(kafka);
  }

  @AfterEach
  void close() {
    thirdAnswers.complete(null);
    quorum.close();
  }

  private void tellTheMajority(Errors ofControllers) {
    brokers.subList(0, 2).forEach(broker -> broker.controllersError = ofControllers);
  }

  @Test
  void theyDoNotHideAPartitionThatOnlyTheThirdKnows() {
    brokers.get(2).belief = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
    assertThat(quorum.ask(TOPIC, SHORT)).failsWithin(LONG);

    thirdAnswers.complete(null);
    assertThat(quorum.ask(TOPIC, LONG).join().partitions()).isEqualTo(2);
  }

  @Test
  void theyDoNotOutvoteTheThirdOnWhetherATopicExists() {
    brokers.subList(0, 2).forEach(broker -> broker.belief = ABSENT);
    thirdAnswers.complete(null);

    assertThat(quorum.ask(TOPIC, SHORT)).failsWithin(LONG);
    assertThat(quorum.list(SHORT)).failsWithin(LONG);
  }

  @Test
  void aControllerThatIsCutOffWithThemDoesNotVouchForThem() {
    tellTheMajority(Errors.NONE);
    brokers.forEach(broker -> broker.isCaughtUp = true);
    brokers.forEach(broker -> broker.controllerAloneMs = 2000);
    assertThat(quorum.ask(TOPIC, SHORT)).failsWithin(LONG);

    brokers.forEach(broker -> broker.controllerAloneMs = 0);
    assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);
  }

  @Test
  void aControllersRefusalShowsThatTheyAreBackInTouch() {
    tellTheMajority(Errors.CLUSTER_AUTHORIZATION_FAILED);

    assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);
  }

  @Test
  void thoseThatAreMostOfTheControllersNeedNotWaitForAnElection() {
    voters = List.of(0, 1, 2);
    tellTheMajority(Errors.NONE);
    assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);

    tellTheMajority(Errors.REQUEST_TIMED_OUT);
    assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);
  }
}

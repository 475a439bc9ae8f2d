package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class SharedTopicDescriptionTest {
  private static final String TOPIC = "events";
  private static final long WINDOW_MS = 10_000;

  private final SharedTopicDescription description =
      new SharedTopicDescription(fake(Admin.class), TOPIC, fake(LogClock.class));
  private long nowMs = WINDOW_MS;
  private long answerMs;
  private long firstAnswerMs;
  private boolean timesOut;
  private int questions;

  @Test
  void aQuestionFromBeforeAWindowEndedIsNotSharedWithThoseWhoAskAfter() {
    nowMs = WINDOW_MS - 1;
    var before = description.askedSince(0);
    nowMs++;
    var after = description.askedSince(WINDOW_MS);

    assertThat(after).isNotSameAs(before).isSameAs(description.askedSince(WINDOW_MS));
  }

  @Test
  void nearKafkaARetryIsANewQuestion() {
    var first = description.askedSince(WINDOW_MS);
    nowMs += 100;

    assertThat(description.askedSince(WINDOW_MS)).isNotSameAs(first);
  }

  @Test
  void kafkaIsTooFarForManyShardsSoonerThanForOne() {
    answerMs = 20;
    description.measure(8);

    assertThat(description.isTooFarToShare(8)).isTrue();
    assertThat(description.isTooFarToShare(1)).isFalse();
  }

  @Test
  void oneSlowAnswerDoesNotMakeItFar() {
    firstAnswerMs = 500;
    description.measure(8);

    assertThat(description.isTooFarToShare(8)).isFalse();
    assertThat(questions).isEqualTo(2);
  }

  @Test
  void norDoesAFrozenBroker() {
    answerMs = 1000;
    timesOut = true;
    description.measure(8);

    assertThat(description.isTooFarToShare(8)).isFalse();
    assertThat(questions).isOne();
  }

  private <T> T fake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, args) -> method.getName().equals("nowMs") ? nowMs : describe()));
  }

  private DescribeTopicsResult describe() {
    nowMs += questions++ == 0 ? Math.max(firstAnswerMs, answerMs) : answerMs;
    var answer = new KafkaFutureImpl<TopicDescription>();
    if (timesOut) {
      answer.completeExceptionally(new TimeoutException());
    } else {
      answer.complete(new TopicDescription(TOPIC, false, List.of()));
    }
    return new DescribeTopicsResult(
        null, Map.<String, KafkaFuture<TopicDescription>>of(TOPIC, answer)) {};
  }
}

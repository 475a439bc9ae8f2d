package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.log.KafkaInternalRules;
import dev.weir.kafka.produce.Producers;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** One broker of three is dead, frozen or slow. */
class OneBadBrokerTest extends ThreeStubBrokers {

  private final AtomicInteger requests = new AtomicInteger();

  @Test
  void clientsThatEnterAtABrokerWhichHasDiedTurnToTheUsualOnes() throws IOException {
    brokers.get(2).server.close();
    KafkaSettings entry = kafka.at(KafkaInternalRules.address(brokers.get(2).node));

    try (var consumer = entry.briefConsumer(IsolationLevel.READ_COMMITTED);
        var producer = entry.producer(Map.of("enable.idempotence", false))) {
      assertThat(consumer.partitionsFor(TOPIC, Duration.ofSeconds(20))).hasSize(1);
      assertThat(producer.partitionsFor(TOPIC)).hasSize(1);
    }
  }

  @Test
  void theListOfBrokersIsAskedForAgainIfTheFirstToBeAskedIsFrozen() {
    Runnable freezeOnce =
        () -> {
          if (requests.incrementAndGet() == 1) {
            testEnded.join();
          }
        };
    brokers.forEach(each -> each.beforeNamingBrokers = freezeOnce);

    try (Admin admin = kafka.admin()) {
      assertThat(kafka.liveBrokers(admin)).isNotEmpty();
    }
  }

  @Test
  void aFenceThatIsOnlySlowOutlastsTheProducersWaitAndIsSentOnce() {
    brokers.get(0).beforeFencing =
        () -> {
          requests.incrementAndGet();
          new CompletableFuture<Integer>().completeOnTimeout(0, 3600, TimeUnit.MILLISECONDS).join();
        };
    Producer<byte[], byte[]> producer = writer();
    try {
      Transactions.fence(producer);
    } finally {
      producer.close(Duration.ZERO);
    }

    assertThat(requests).hasValue(1);
  }

  @Test
  void oneThatAFrozenBrokerHoldsStillFails() {
    Producer<byte[], byte[]> producer = writer();
    brokers.get(0).beforeFencing =
        () -> {
          brokers.get(0).beforeDescribing = testEnded::join;
          testEnded.join();
        };
    try {
      assertThatThrownBy(() -> Transactions.fence(producer)).isInstanceOf(TimeoutException.class);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  @Test
  void aLeaderThatFailsAtOnceIsNotAskedForItsEndInATightLoop() {
    try (var follower = new BatchFollower(kafka, TOPIC, new long[1], (batch, any) -> {})) {
      assertThat(follower.end(0, IsolationLevel.READ_COMMITTED, LONG)).isEqualTo(10);
      brokers.get(0).belief = Belief.ledBy(0, 0, 0, 1, 2);
      brokers.get(0).beforeListing = requests::incrementAndGet;
      long beganNs = System.nanoTime();

      assertThatThrownBy(
              () -> follower.end(0, IsolationLevel.READ_COMMITTED, Duration.ofSeconds(2)))
          .isInstanceOf(TimeoutException.class);

      long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNs);
      assertThat((long) requests.get()).isBetween(1L, tookMs / 100 + 2);
    }
  }

  private Producer<byte[], byte[]> writer() {
    Producer<byte[], byte[]> producer =
        Producers.transactional(
            kafka,
            Map.of("transactional.id", "id", "request.timeout.ms", 2500, "max.block.ms", 3300));
    assertThat(producer.partitionsFor(TOPIC)).hasSize(1);
    return producer;
  }
}

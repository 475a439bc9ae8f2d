package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.kafka.Transactions.StrayRequestException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class TransactionsTest {

  private static final MetricName CLOSES =
      new MetricName("connection-close-total", "producer-metrics", "", Map.of());

  private double connectionsClosed = 3;
  private int requests;

  @Test
  void aProducerMayGoOnAfterATransactionThatEndedAtTheFirstRequest() {
    Transactions.commitBy(producerThat(() -> {}), 3_600_000, 0);
    Transactions.abort(producerThat(() -> {}));

    assertThat(requests).isEqualTo(2);
  }

  @Test
  void aProducerIsSpentOnceItsCommitOrAbortMayHaveBeenSentTwice() {
    var producer = producerThat(() -> connectionsClosed++);

    assertThatThrownBy(() -> Transactions.commit(producer))
        .isInstanceOf(StrayRequestException.class);
    assertThatThrownBy(() -> Transactions.commitBy(producer, 3_600_000, 0))
        .isInstanceOf(StrayRequestException.class);
    assertThatThrownBy(() -> Transactions.abort(producer))
        .isInstanceOf(StrayRequestException.class);
  }

  @Test
  void kafkasProducerCountsTheConnectionsThatItCloses() {
    try (var real = new KafkaSettings("127.0.0.1:1", Map.of()).producer(Map.of())) {
      assertThat(real.metrics().keySet()).extracting(MetricName::name).contains(CLOSES.name());
    }
  }

  @Test
  void aCommitThatIsUnansweredAtTheDeadlineIsGivenUp() {
    CompletableFuture<Void> answer = new CompletableFuture<>();

    assertThatThrownBy(() -> Transactions.commitBy(producerThat(answer::join), 2000, 1990))
        .isInstanceOf(TimeoutException.class);
    answer.complete(null);
  }

  @Test
  void noCommitIsAskedForAfterTheDeadline() {
    assertThatThrownBy(() -> Transactions.commitBy(producerThat(() -> {}), 2000, 2001))
        .isInstanceOf(TimeoutException.class);
    assertThat(requests).isZero();
  }

  private MockProducer<byte[], byte[]> producerThat(Runnable whileEnding) {
    var producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public void commitTransaction() {
            requests++;
            whileEnding.run();
          }

          @Override
          public void abortTransaction() {
            commitTransaction();
          }
        };
    producer.setMockMetrics(
        CLOSES,
        new Metric() {
          @Override
          public MetricName metricName() {
            return CLOSES;
          }

          @Override
          public Object metricValue() {
            return connectionsClosed;
          }
        });
    return producer;
  }
}

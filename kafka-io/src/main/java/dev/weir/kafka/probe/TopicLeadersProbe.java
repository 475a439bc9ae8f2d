package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.log.TopicQuorum;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.RetriableException;

/** Asks a {@link TopicQuorum} for a topic's partitions and leaders. For any thread. */
public final class TopicLeadersProbe implements AutoCloseable {
  /** Longer than Kafka takes to replace a broker. */
  public static final Duration USUAL_PATIENCE = Duration.ofSeconds(15);

  private static final long RETRY_MS = 50;

  /** By then the broker that a round waits for may have been dropped from the cluster. */
  private static final long ROUND_MS = 1000;

  private final ProbeClient client;

  public TopicLeadersProbe(KafkaSettings kafka) {
    client = new ProbeClient(kafka);
  }

  /** Asks once, and waits. */
  public static TopicLeaders await(KafkaSettings kafka, String topic) {
    try (var probe = new TopicLeadersProbe(kafka)) {
      return KafkaFutures.await(probe.ask(topic, USUAL_PATIENCE));
    }
  }

  /**
   * The topic as it was at some time after this call. It does not wait, and fails with Kafka's
   * {@code TimeoutException} if nothing is proven in time.
   */
  public CompletableFuture<TopicLeaders> ask(String topic, Duration patience) {
    var answer = new CompletableFuture<TopicLeaders>();
    attempt(topic, answer);
    return answer
        .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException ? TopicQuorum.unanswered(topic) : failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome goes to the answer.
  private void attempt(String topic, CompletableFuture<TopicLeaders> answer) {
    if (answer.isDone()) {
      return;
    }
    client.execute(
        brokers ->
            TopicQuorum.ask(brokers, topic)
                .handle(
                    (leaders, failure) ->
                        failure == null
                            ? answer.complete(leaders)
                            : !(failure instanceof RetriableException)
                                && answer.completeExceptionally(failure))
                .completeOnTimeout(false, ROUND_MS, TimeUnit.MILLISECONDS)
                .thenRunAsync(() -> attempt(topic, answer), ProbeClient.after(RETRY_MS)));
  }

  @Override
  public void close() {
    client.close();
  }
}

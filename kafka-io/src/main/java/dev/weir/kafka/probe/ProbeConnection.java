package dev.weir.kafka.probe;

import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;

/**
 * The connection over which a broker has answered this process's {@link ProbeClient}. None outlives
 * its broker, so two that are equal show that the broker ran all the while between them.
 */
public record ProbeConnection(long client, int broker, int number) {

  /** Asks a broker for any answer, and does not wait. Empty if none comes in time. */
  public static CompletableFuture<Optional<ProbeConnection>> to(
      KafkaSettings kafka, Node broker, Duration patience) {
    var answer = new CompletableFuture<Optional<ProbeConnection>>();
    var client = new ProbeClient(kafka);
    long id = client.id();
    client.execute(
        brokers ->
            brokers.ping(
                broker,
                hasAnswered -> {
                  var used =
                      new ProbeConnection(id, broker.id(), brokers.connectionsMadeTo(broker));
                  answer.complete(Optional.of(used).filter(any -> hasAnswered));
                }));
    return answer
        .completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((found, failure) -> client.close());
  }
}

package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.log.BrokerClient;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** One of a thousand readers must not fetch the list of all partitions for each of its doubts. */
class DoubtsOfALargeTopicTest extends ThreeStubBrokers {
  private static final int PARTITIONS = 200;
  private static final int READ = 77;

  @Test
  void aReaderOfOnePartitionAsksOnlyAboutThatAndStillFindsItsSuccessor() {
    var first = new Belief(Errors.NONE, PARTITIONS, 0, 1, List.of(0, 1, 2));
    brokers.forEach(broker -> broker.belief = first);
    try (var client = new BrokerClient(kafka, TOPIC)) {
      doubtUntil(client, () -> pagesOfWitnesses() >= 3);
      assertThat(epochAt(client)).contains(1);

      var second = new Belief(Errors.NONE, PARTITIONS, 1, 2, List.of(1, 2));
      brokers.subList(1, 3).forEach(other -> other.belief = second);
      doubtUntil(client, () -> epochAt(client).equals(Optional.of(2)));
      assertThat(client.leaderOf(READ).map(BrokerClient.Leader::node))
          .contains(brokers.get(1).node);
    }
  }

  private int pagesOfWitnesses() {
    return brokers.get(1).pages.get() + brokers.get(2).pages.get();
  }

  private static Optional<Integer> epochAt(BrokerClient client) {
    return client.leaderOf(READ).map(BrokerClient.Leader::epoch);
  }

  private void doubtUntil(BrokerClient client, BooleanSupplier isDone) {
    await()
        .pollInSameThread()
        .atMost(LONG)
        .until(
            () -> {
              if (epochAt(client).isPresent()) {
                client.doubt(brokers.get(0).node);
              }
              client.pollAll(50);
              return epochAt(client).isPresent() && isDone.getAsBoolean();
            });
  }
}

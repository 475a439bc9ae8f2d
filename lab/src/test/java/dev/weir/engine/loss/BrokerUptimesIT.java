package dev.weir.engine.loss;

import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.LocalKafka;
import dev.weir.kafka.log.BrokerClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerUptimesIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** A broker is wanted no more once Kafka has left its partitions without a leader. */
  @Test
  void aBrokerThatDiesAfterItWasLastWantedVouchesForNothing(@TempDir Path folder) {
    try (LocalKafka kafka = LocalKafka.in(folder).start();
        var client = new BrokerClient(kafka.settings(), "input")) {
      var address = kafka.broker(0).address();
      var broker = new Node(address.id(), address.host(), address.port());
      var uptimes = new BrokerUptimes(client, 1);
      await()
          .atMost(PATIENCE)
          .pollInSameThread()
          .until(() -> mayBeUp(broker, List.of(broker), client, uptimes));

      kafka.broker(0).kill();

      await()
          .atMost(PATIENCE)
          .pollInSameThread()
          .until(() -> !mayBeUp(broker, List.of(), client, uptimes));
    }
  }

  private static boolean mayBeUp(
      Node broker, List<Node> wanted, BrokerClient client, BrokerUptimes uptimes) {
    client.poll(20);
    uptimes.keep(wanted);
    return uptimes.mayHaveRunSince(broker, System.nanoTime());
  }
}

package dev.weir.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.log.BrokerClient;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.junit.jupiter.api.Test;

class SilentConnectionTest {

  @Test
  void aFetcherNamesItselfAfterTheUsersClientId() throws Exception {
    try (ServerSocket broker =
            new ServerSocket(0, 10, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
        BrokerClient client =
            new BrokerClient(
                new KafkaSettings("127.0.0.1:" + broker.getLocalPort(), Map.of("client.id", "ads")),
                "input")) {
      client.refresh();
      broker.setSoTimeout(10);
      try (Socket accepted =
          await()
              .pollInSameThread()
              .ignoreExceptions()
              .until(
                  () -> {
                    client.poll(10);
                    return broker.accept();
                  },
                  Socket::isConnected)) {
        var request = accepted.getInputStream();
        await()
            .pollInSameThread()
            .until(
                () -> {
                  client.poll(10);
                  return request.available() > 30;
                });
        assertThat(request.readNBytes(30)).asString(UTF_8).contains("ads-fetch");
      }
    }
  }

  @Test
  void anAdminClientClosesAConnectionWhoseFirstRequestIsNeverAnswered() throws Exception {
    try (ServerSocket broker =
        new ServerSocket(0, 10, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
      Admin admin = new KafkaSettings("127.0.0.1:" + broker.getLocalPort(), Map.of()).admin();
      try (Socket silent = broker.accept()) {
        silent.setSoTimeout(60_000);
        for (int second = 1; second < 60; second++) {
          admin.describeCluster(new DescribeClusterOptions().timeoutMs(1000 * second)); // Wakes it.
        }

        assertThatNoException().isThrownBy(() -> silent.getInputStream().readAllBytes());
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }
}

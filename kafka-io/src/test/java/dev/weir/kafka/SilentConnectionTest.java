package dev.weir.kafka;

import static org.assertj.core.api.Assertions.assertThatNoException;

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

package dev.weir.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class WholeResponseSelectorTest {

  private static final long FOR_EVER_MS = 600_000;

  private final LogContext log = new LogContext();
  private WholeResponseSelector selector;
  private Socket broker;

  /** Leaves the selector with the first half of a two-byte response waiting to be read. */
  @BeforeEach
  void connect() throws IOException {
    var config = new AdminClientConfig(Map.of("bootstrap.servers", "localhost:1"));
    var channels = ClientUtils.createChannelBuilder(config, Time.SYSTEM, log);
    selector =
        new WholeResponseSelector(
            FOR_EVER_MS, new Metrics(), Time.SYSTEM, channels, MemoryPool.NONE, log);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      selector.connect("0", (InetSocketAddress) server.getLocalSocketAddress(), -1, -1);
      broker = server.accept();
    }
    do {
      selector.poll(10);
    } while (!selector.isChannelReady("0") || selector.connected().isEmpty());
    write(0, 0, 0, 2, 7);
  }

  @AfterEach
  void close() throws IOException {
    selector.close();
    broker.close();
  }

  @Test
  void onePollReadsAResponseThatComesInPieces() throws IOException {
    new Thread(this::writeTheRestSoon).start();
    selector.poll(FOR_EVER_MS);

    assertThat(selector.completedReceives()).hasSize(1);
  }

  @Test
  void aBrokerThatFreezesInsideAResponseHoldsItOnlyUntilTheTimeout() throws IOException {
    selector.poll(50);

    assertThat(selector.completedReceives()).isEmpty();
  }

  @Test
  void aWakeUpThatComesWithAPieceIsNotLost() throws IOException {
    selector.wakeup();
    selector.poll(FOR_EVER_MS);

    assertThat(selector.completedReceives()).isEmpty();
  }

  private void writeTheRestSoon() {
    Time.SYSTEM.sleep(100);
    write(8);
  }

  private void write(int... bytes) {
    byte[] piece = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      piece[i] = (byte) bytes[i];
    }
    try {
      broker.getOutputStream().write(piece);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

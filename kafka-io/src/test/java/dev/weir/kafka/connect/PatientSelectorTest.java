package dev.weir.kafka.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.PlaintextChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PatientSelectorTest {
  private final Metrics metrics = new Metrics();
  private ServerSocket broker;
  private Selector sockets;
  private PatientSelector selector;

  @BeforeEach
  void open() throws IOException {
    broker = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    var channels = new PlaintextChannelBuilder(null);
    channels.configure(Map.of());
    sockets = new Selector(60_000, metrics, Time.SYSTEM, "test", channels, new LogContext());
    selector = new PatientSelector(sockets, Time.SYSTEM);
  }

  @AfterEach
  void close() throws IOException {
    selector.close();
    metrics.close();
    broker.close();
  }

  private void connect(String node) throws IOException {
    selector.connect(node, (InetSocketAddress) broker.getLocalSocketAddress(), -1, -1);
    pollUntil(() -> selector.connected().contains(node));
  }

  private void ask(String node) throws IOException {
    selector.send(new NetworkSend(node, ByteBufferSend.sizePrefixed(ByteBuffer.allocate(1))));
    pollUntil(() -> !selector.completedSends().isEmpty());
  }

  private static void answer(Socket accepted, int value) throws IOException {
    accepted.getOutputStream().write(new byte[] {0, 0, 0, 1, (byte) value});
  }

  private String nextAnswer() throws IOException {
    pollUntil(() -> !selector.completedReceives().isEmpty());
    NetworkReceive answer = selector.completedReceives().iterator().next();
    return answer.source() + " says " + answer.payload().get();
  }

  private void pollUntil(BooleanSupplier condition) throws IOException {
    do {
      assertThat(Thread.currentThread().isInterrupted()).isFalse();
      selector.poll(10);
    } while (!condition.getAsBoolean());
  }

  @Test
  void aHandshakeThatWasGivenUpServesTheNextAttemptWithoutItsOldAnswer() throws IOException {
    connect("0");
    ask("0");
    selector.close("0");
    connect("0");
    assertThat(selector.isChannelReady("0")).isFalse();
    try (Socket first = broker.accept()) {
      answer(first, 1);
      pollUntil(() -> selector.isChannelReady("0"));
      assertThat(selector.completedReceives()).isEmpty();
      ask("0");
      answer(first, 2);
      assertThat(nextAnswer()).isEqualTo("0 says 2");
    }
  }

  @Test
  void aConnectionThatHasWorkedIsReallyClosed() throws IOException {
    connect("0");
    try (Socket first = broker.accept()) {
      ask("0");
      answer(first, 1);
      assertThat(nextAnswer()).isEqualTo("0 says 1");
      ask("0");
      selector.close("0");
      assertThat(sockets.channels()).isEmpty();
    }
  }

  @Test
  void aBrokerTakesOverTheBootstrapConnectionToItsAddress() throws IOException {
    connect("-1");
    try (Socket first = broker.accept()) {
      ask("-1");
      answer(first, 1);
      assertThat(nextAnswer()).isEqualTo("-1 says 1");
      connect("7");
      assertThat(selector.disconnected()).containsOnlyKeys("-1");
      ask("7");
      answer(first, 2);
      assertThat(nextAnswer()).isEqualTo("7 says 2");
    }
    pollUntil(() -> selector.disconnected().containsKey("7"));
  }
}

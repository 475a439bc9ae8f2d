package dev.weir.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.limit.FairHandshakes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FairHandshakesTest {

  private static final int FLOOD = 20;

  private final CompletableFuture<Void> isOver = new CompletableFuture<>();
  private final CountDownLatch stuck = new CountDownLatch(3);
  private final Server server = new Server(new QueuedThreadPool(7, 3));
  private final ExecutorService clients = Executors.newCachedThreadPool();
  private SSLContext tls;
  private ServerConnector connector;

  /** A handshake from the flood's address takes as long as the test. */
  @BeforeEach
  void listen(@TempDir Path folder) throws Exception {
    tls = SecurityTest.newKeyIn(folder.resolve("keys.p12"));
    var keys = new SslContextFactory.Server();
    keys.setKeyStorePath(folder.resolve("keys.p12").toString());
    keys.setKeyStorePassword("hunter22");
    connector =
        new ServerConnector(
            server, 1, 1, new FairHandshakes(keys, "HTTP/1.1"), new HttpConnectionFactory());
    connector.setHost("127.0.0.1");
    connector.addBean(
        new SslHandshakeListener() {
          @Override
          public void handshakeSucceeded(SslHandshakeListener.Event event) {
            if (event.getSSLEngine().getPeerHost().equals("127.0.0.2")) {
              stuck.countDown();
              isOver.join();
            }
          }
        });
    server.addConnector(connector);
    server.start();
  }

  @AfterEach
  void stop() throws Exception {
    isOver.complete(null);
    server.stop();
    clients.shutdown();
  }

  @Test
  void oneAddressCannotTakeAllThreadsWithItsHandshakes() throws Exception {
    CountDownLatch connected = new CountDownLatch(FLOOD);
    for (int each = 0; each < FLOOD; each++) {
      var unused = clients.submit(() -> askFrom("127.0.0.2", connected::countDown));
    }
    connected.await();
    stuck.await();

    for (int each = 0; each < FLOOD; each++) {
      assertThat(askFrom("127.0.0.1", () -> {})).startsWith("HTTP/1.1 ");
    }
  }

  private String askFrom(String address, Runnable onConnect) throws IOException {
    try (Socket socket =
        tls.getSocketFactory()
            .createSocket(
                "127.0.0.1", connector.getLocalPort(), InetAddress.getAllByName(address)[0], 0)) {
      onConnect.run();
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: weir\r\n\r\n".getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes(12), UTF_8);
    }
  }
}

package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever one client does, on real sockets, the others are still served. */
class AbuseTest {

  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  /** Shorter than the server's idle timeout, which must not be what saves a test. */
  private static final int PATIENCE_MS = 15_000;

  private final Log log = new Log(1);
  private final List<SocketChannel> hostile = new ArrayList<>();
  private Served served;
  private String honest;
  private String greedy;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    long expiresMs = System.currentTimeMillis() + 3_600_000;
    var one = Map.of("campaign_id", Set.of("c1"));
    honest = TokenVerifier.sign(secret, PARTIES, new AccessRights(true, one, false, expiresMs));
    greedy =
        TokenVerifier.sign(secret, PARTIES, new AccessRights(true, Map.of(), false, expiresMs));
    served = new Served(Served.options(TokenVerifier.signedWith(secret, PARTIES), null)).serve(log);
    Log.Draft window = log.window(0, 0);
    for (int campaign = 0; campaign < 6000; campaign++) {
      window.row("c" + campaign, "east", 1);
    }
    served.add(window.commit());
  }

  @AfterEach
  void stop() throws IOException {
    closeAll(hostile);
    served.close();
  }

  @Test
  void thousandsOfIdleConnectionsAndChurnLeaveThePortOpenAndStreamsAlone() throws Exception {
    assumeDescriptors();
    try (var stream = served.subscribe("", "Authorization", "Bearer " + honest)) {
      stream.next();
      open(7990, "");
      for (int round = 0; round < 200; round++) {
        open(60, "");
        closeAll(hostile.subList(7990, hostile.size()));
      }
      open(60, "");

      assertOthersAreServed();
      served.add(log.window(1, 0).commit());
      assertThat(stream.next().name()).isEqualTo("window");
    }
  }

  @Test
  void halfSentRequestsDoNotKeepOutAHealthCheck() throws Exception {
    assumeDescriptors();
    open(8050, "GET /healthz HTTP/1.1\r\nHost: loc");

    assertOthersAreServed();
  }

  @Test
  void aHalfSentRequestCannotHoldThousandsOfHeaders() throws Exception {
    assertThat(ask("GET /healthz HTTP/1.1\r\nHost: localhost\r\n" + "a:b\r\n".repeat(3000)))
        .startsWith("HTTP/1.1 431");
  }

  @Test
  void socketsThatPipelineWithoutATokenAndNeverReadAreClosed() throws Exception {
    open(40, "GET /api/job HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(2000));

    await().atMost(Duration.ofMillis(PATIENCE_MS)).until(() -> refusals("401") >= 40);
    awaitQuiet();
    assertOthersAreServed();
    assertThat(refusals("401")).isEqualTo(40);
  }

  @Test
  void aConnectionThatPipelinesHealthChecksGetsOneAnswer() throws Exception {
    String answers = ask("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(100));

    assertThat(answers).containsOnlyOnce("alive");
  }

  @Test
  void aConnectionIsKeptForSomeHealthChecksButNotForEver() throws Exception {
    int kept = 0;
    while (kept < 100
        && served.get("/healthz").response().headers().firstValue("Connection").isEmpty()) {
      kept++;
    }

    assertThat(kept).isEqualTo(63);
  }

  @Test
  void largeAnswersThatATokenNeverReadsCostOnlyThatToken() throws Exception {
    open(100, request(PACING + "totals?by=campaign_id", greedy));

    awaitQuiet();
    assertOthersAreServed();
    assertThat(served.meters.counter("weir.gateway.evictions", "pool", "unsent").count())
        .isPositive();
  }

  @Test
  void aTokenThatHasEveryStreamGivesOneUpForAnother() throws Exception {
    assumeDescriptors();
    String stream = request(PACING + "stream?campaign_id=c2", greedy);
    var subscribers = served.meters.get("weir.gateway.subscribers").gauge();
    for (int opened = 1000; opened <= 5000; opened += 1000) {
      open(1000, stream);
      int expected = opened;
      await().atMost(Duration.ofMinutes(1)).until(() -> subscribers.value() == expected);
    }

    try (var other = served.subscribe("", "Authorization", "Bearer " + honest)) {
      assertThat(other.next().name()).isEqualTo("window");
      assertThat(subscribers.value()).isEqualTo(5000);
      assertThat(ask(stream)).startsWith("HTTP/1.1 429");
    }
  }

  @Test
  void aTokenOfAnyShapeIsRefusedWithoutAnInternalError() throws Exception {
    List<String> parts =
        List.of("null", "[]", "7", "{}", "{\"alg\":null}", "{\"alg\":\"HS256\"}", "[".repeat(4000));
    var base64 = Base64.getUrlEncoder().withoutPadding();
    for (String header : parts) {
      for (String claims : parts) {
        String token =
            base64.encodeToString(header.getBytes(UTF_8))
                + "."
                + base64.encodeToString(claims.getBytes(UTF_8));
        for (String rest : List.of(".", ".c2ln", ".a.b.c")) {
          assertThat(ask(request("/api/job", token + rest))).startsWith("HTTP/1.1 401");
        }
      }
    }
  }

  private void assertOthersAreServed() throws IOException {
    assertThat(ask(request("/healthz", ""))).startsWith("HTTP/1.1 200");
    assertThat(ask(request(PACING + "totals", honest))).startsWith("HTTP/1.1 200");
  }

  /** Waits until the hostile requests have got as far as they will. */
  private void awaitQuiet() {
    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofSeconds(1))
        .pollInterval(Duration.ofMillis(20))
        .until(
            () ->
                Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("weir-api"))
                    .noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));
  }

  private double refusals(String status) {
    var counter = served.meters.find("weir.gateway.refusals").tag("status", status).counter();
    return counter == null ? 0 : counter.count();
  }

  private static String request(String path, String token) {
    return "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"
            .formatted(path, token)
        + "Connection: close\r\n\r\n";
  }

  /** Sends some text on a new connection, and returns all that comes back. */
  private String ask(String text) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(address(), PATIENCE_MS);
      socket.setSoTimeout(PATIENCE_MS);
      socket.getOutputStream().write(text.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Opens connections that send as much of a text as fits, and never read. */
  private void open(int count, String text) throws IOException {
    for (int i = 0; i < count; i++) {
      SocketChannel channel = SocketChannel.open();
      hostile.add(channel);
      channel.setOption(StandardSocketOptions.SO_RCVBUF, 1024);
      channel.setOption(StandardSocketOptions.SO_LINGER, 0); // Leaves no port in TIME_WAIT.
      channel.socket().connect(address(), PATIENCE_MS);
      channel.configureBlocking(false);
      channel.write(ByteBuffer.wrap(text.getBytes(UTF_8)));
    }
  }

  private InetSocketAddress address() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), served.gateway.port());
  }

  private static void closeAll(List<SocketChannel> channels) throws IOException {
    for (SocketChannel channel : channels) {
      channel.close();
    }
    channels.clear();
  }

  private static void assumeDescriptors() {
    assumeTrue(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() >= 17_000,
        "Both ends of 8,000 connections need more file descriptors.");
  }
}

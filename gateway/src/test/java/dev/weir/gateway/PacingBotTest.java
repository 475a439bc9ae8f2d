package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.net.httpserver.HttpServer;
import dev.weir.gateway.health.SilentSource;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow machine may make the bot reconnect and repeat itself, so these wait for a line. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PacingBotTest {

  private Budgeted job = new Budgeted(START, file -> file);
  private Process bot;
  private BufferedReader says;

  @AfterEach
  void stop() {
    if (bot != null) {
      bot.destroyForcibly();
    }
    job.served.close();
  }

  @Test
  void itSlowsEachCampaignAsItsBudgetComesNearAndStopsWhenThatIsSpent() {
    job.put("c1", 1000);
    job.put("rich", 1_000_000);
    job.spend(0, 1, "c1", 400);
    start(job.served.gateway.url() + "/", "daily");
    awaitLine("c1 BID 20%"); // 600 is left, and a fivefold surge would spend 3,000 in 15 s.
    awaitLine("rich BID 100%");

    job.spend(1, 2, "c1", 150);
    awaitLine("c1 BID 8%");

    job.served.add(
        job.log.window(2, 0).row("c1", "west", bound(300, 50, 550), 1, 0, "accuracy").commit());
    awaitLine("c1 HOLD maybe_spent");

    job.served.recount(job.log.window(2, 0).row("c1", "west", 450).recount());
    awaitLine("c1 STOP");

    job.served.clock = () -> START + 5 * WINDOW;
    awaitLine("rich HOLD stale");
  }

  @Test
  void inEventTimeItKeepsEnoughForTheSpendThatLatenessHides() {
    job.served.close();
    job =
        new Budgeted(
            START, file -> Log.inEventTime(file).replaceFirst("lateness: \\w+", "lateness: 90s"));
    job.put("c1", 1000);
    job.spend(0, 30, "other", 1); // The first windows in event time are not owed.
    job.spend(30, 31, "c1", 400);
    start(job.served.gateway.url(), "daily");

    // 600 is left, and a fivefold surge would spend 21,000 in 105 s.
    awaitLine("c1 BID 3%");
  }

  @Test
  void itPassesOverAFrozenGatewayAndHoldsWhileItHasNone() throws IOException {
    job.put("a b&c", 1000);
    job.put("other", 1000);
    try (var frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      start(
          "http://127.0.0.1:" + frozen.getLocalPort() + "," + job.served.gateway.url(),
          "daily",
          "campaign_id=a b&c");
      assertThat(says.readLine()).isEqualTo("a b&c BID 100%");

      job.served.current.set(false);
      awaitLine("a b&c HOLD no_gateway");

      job.served.current.set(true);
      awaitLine("a b&c BID 100%");
    }
  }

  @Test
  void itTestsASilenceWithAFewBidsButNotWhileResultsAreOverdue() {
    job.put("c1", 1_000_000);
    job.served.cluster.sawSilent(List.of(new SilentSource(0, "eu", "eu.wins", START, 1000)));
    job.spend(0, 5, "c1", 1);
    start(job.served.gateway.url(), "daily");
    awaitLine("c1 HOLD stale");

    job.spend(5, 6, "c1", 0);
    awaitLine("c1 BID 1%");

    job.served.clock = () -> START + 9 * WINDOW;
    awaitLine("c1 HOLD stale");
  }

  @Test
  void itsTrialOfASilenceEndsThoughNoWindowDoes() {
    job.put("c1", 1_000_000);
    job.served.cluster.sawSilent(List.of(new SilentSource(0, "eu", "eu.wins", START, 1000)));
    job.spend(0, 6, "c1", 1);
    start(job.served.gateway.url(), "daily");

    awaitLine("c1 BID 1%");
    awaitLine("c1 HOLD stale");
  }

  @Test
  void theTimeThatItHeldForWantOfAGatewayDoesNotLowerItsIdeaOfDemand() {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 400);
    start(job.served.gateway.url(), "daily");
    awaitLine("c1 BID 20%");

    job.served.current.set(false);
    awaitLine("c1 HOLD no_gateway");
    job.spend(1, 31, "c1", 1);
    job.served.current.set(true);

    assertThat(says.lines().filter(line -> line.contains("BID")).findFirst())
        .contains("c1 BID 19%");
  }

  @Test
  void itStartsWithASmallShareThoughTheLastMinuteWasThrottled() {
    job.put("c1", 20_000);
    job.spend(0, 1, "c1", 15_940);
    job.spend(1, 7, "c1", 10);
    start(job.served.gateway.url(), "daily");

    assertThat(says.lines().findFirst()).contains("c1 BID 3%");
  }

  @Test
  void aWindowWithFewWinsOnlyDoublesItsShare() {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 400);
    start(job.served.gateway.url(), "daily");
    awaitLine("c1 BID 20%");

    job.spend(1, 2, "c1", 1);

    assertThat(
            says.lines().filter(line -> line.contains("BID") && !line.contains("20%")).findFirst())
        .contains("c1 BID 40%");
  }

  @Test
  void itsReserveGrowsWithTheWindow() {
    job.served.close();
    job = new Budgeted(START, file -> file.replace("'10' SECOND", "'1' MINUTE"));
    job.put("c1", 10_060);
    job.spend(0, 1, "c1", 60);
    start(job.served.gateway.url(), "daily");
    awaitLine("c1 BID 100%");

    job.spend(1, 2, "c1", 60);
    awaitLine("c1 BID 100%");

    job.spend(2, 3, "c1", 3440);

    awaitLine("c1 BID 35%"); // 6,500 is left, and a fivefold surge would spend 18,633 in 65 s.
  }

  @Test
  void itAsksAgainAfterA429() throws IOException {
    job.put("c1", 1000);
    AtomicInteger requests = new AtomicInteger();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String target = job.served.gateway.url() + exchange.getRequestURI();
            exchange.getResponseHeaders().add("Location", target);
            exchange.sendResponseHeaders(requests.incrementAndGet() <= 2 ? 429 : 307, -1);
          }
        });
    proxy.start();
    try {
      start("http://127.0.0.1:" + proxy.getAddress().getPort(), "daily");

      assertThat(says.readLine()).isEqualTo("c1 BID 100%");
      assertThat(bot.errorReader(UTF_8).readLine()).contains("429");
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void itEndsWithTheGatewaysMessageIfItsFilterIsWrong() throws Exception {
    start(job.served.gateway.url(), "daily", "campain_id=c1");

    assertThat(bot.errorReader(UTF_8).lines()).anyMatch(line -> line.contains("campaign_id"));
    assertThat(bot.waitFor()).isOne();
  }

  private void awaitLine(String line) {
    assertThat(says.lines().anyMatch(line::equals)).as(line).isTrue();
  }

  private void start(String... arguments) {
    List<String> command =
        Stream.concat(Stream.of("python3", "../examples/pacing_bot.py"), Stream.of(arguments))
            .toList();
    try {
      bot = new ProcessBuilder(command).start();
      says = bot.inputReader(UTF_8);
    } catch (IOException e) {
      abort("The example bot needs python3, which is not installed.");
    }
  }
}

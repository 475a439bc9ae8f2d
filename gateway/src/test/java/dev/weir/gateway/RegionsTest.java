package dev.weir.gateway;

import static dev.weir.gateway.Budgeted.DAILY;
import static dev.weir.gateway.Budgeted.LIFETIME;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.weir.core.job.SetupException;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.http.Peer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways of several regions on real ports, whose windows the test writes by hand. */
class RegionsTest {
  private static final String ALL = Served.PACING + "totals?regions=all&last=today";
  private static final String EACH = ALL + "&by=campaign_id";

  private final List<Budgeted> regions = new ArrayList<>();
  private final Budgeted us = region(START, file -> file);
  private final Budgeted eu = region(START, file -> file);

  RegionsTest() {
    name(us, "eu=" + urlOf(eu));
    name(eu, "us=" + urlOf(us));
  }

  private Budgeted region(long firstMs, UnaryOperator<String> edit) {
    return seeded(new Budgeted(firstMs, edit));
  }

  private Budgeted seeded(Budgeted region) {
    region.served.gateway.regions().setSeeds(List.of((long) regions.size()));
    regions.add(region);
    return region;
  }

  private static String urlOf(Budgeted region) {
    return region.served.gateway.url();
  }

  private static void name(Budgeted region, String... peers) {
    region.served.gateway.regions().setPeers(Stream.of(peers).map(Peer::parse).toList());
  }

  @AfterEach
  void stop() {
    regions.forEach(region -> region.served.close());
  }

  private static JsonNode ask(Budgeted region, String path, String... headers) throws Exception {
    Served.Answer answer = region.served.get(path, headers);
    assertThat(answer.status()).as(answer.text()).isEqualTo(200);
    return answer.json();
  }

  private static String text(JsonNode bound) {
    return bound.get("low") + " " + bound.get("estimate") + " " + bound.get("high");
  }

  private static String spend(JsonNode answer) {
    return text(answer.at("/rows/0/measures/spend"));
  }

  @Test
  void peersThatNameEachOtherCountOnceAndARatioComesFromItsParts() throws Exception {
    us.served.add(us.log.window(0, 0).row("a", "east", exact(70), 900, 9).commit());
    eu.served.add(eu.log.window(0, 0).row("a", "west", exact(5), 100, 41).commit());

    JsonNode sum = ask(us, EACH);

    assertThat(spend(sum)).isEqualTo("75 75 75");
    assertThat(text(sum.at("/rows/0/measures/ctr"))).isEqualTo("0.05 0.05 0.05");
    assertThat(sum.at("/rows/0/basis").asText()).isEqualTo("exact");
    assertThat(sum.at("/rows/0/pace/spend").asLong()).isEqualTo(75);
    assertThat(ask(eu, EACH)).isEqualTo(sum);
    assertThat(spend(ask(us, ALL + "&region=west"))).isEqualTo("5 5 5");
    assertThat(spend(ask(us, Served.PACING + "totals"))).isEqualTo("70 70 70");
    assertThat(us.served.get(EACH + "&format=csv").text()).contains(",75,75,75,");
  }

  @Test
  void aGroupWithNoRowInARegionGetsWhatThatRegionLeftUnlisted() throws Exception {
    us.spend(0, 1, "a", 70);
    eu.served.add(eu.log.window(0, 0).unlisted(30).row("b", "east", 1).commit());

    assertThat(spend(ask(us, EACH))).isEqualTo("70 70 100");
    assertThat(spend(ask(eu, EACH + "&campaign_id=a"))).isEqualTo("70 70 100");
  }

  @Test
  void theSumEndsWithTheLatestWindowOfAllAndIsStaleOnceOneIsOverdue() throws Exception {
    us.spend(0, 3, "a", 10);
    eu.spend(0, 2, "a", 1);
    us.put("a", 100);
    eu.put("a", 100);

    for (Budgeted asked : List.of(us, eu)) {
      JsonNode sum = ask(asked, ALL);
      assertThat(sum.get("to").asLong()).isEqualTo(START + 2 * WINDOW);
      assertThat(sum.get("stale").asBoolean()).isFalse();
      assertThat(spend(sum)).isEqualTo("22 22 22");
      assertThat(ask(asked, DAILY + "?regions=all").at("/rows/0/left").asLong()).isEqualTo(78);
    }
    eu.served.clock = () -> START + 4 * WINDOW;
    assertThat(ask(us, ALL).get("stale").asBoolean()).isTrue();
    assertThat(ask(us, DAILY + "?regions=all").at("/rows/0/reasons").toString())
        .contains("overdue");
  }

  @Test
  void aBudgetIsNotSafeIfOneRegionHasSpentItSinceTheLatestWindowOfAll() throws Exception {
    us.spend(0, 3, "a", 40);
    eu.spend(0, 1, "a", 1);
    us.put("a", 100);
    eu.put("a", 100);

    for (Budgeted asked : List.of(us, eu)) {
      JsonNode row = ask(asked, DAILY + "?regions=all").at("/rows/0");
      assertThat(text(row.get("spent")) + row.get("reasons")).isEqualTo("41 41 41[\"spent\"]");
    }
  }

  @Test
  void aSumIsStaleIfItEndsWhereAPeerWasBeforeItCaughtUp() throws Exception {
    us.spend(0, 9, "a", 10);
    eu.spend(0, 1, "a", 1);
    AtomicInteger questions = new AtomicInteger();
    // A question reads the clock twice before it looks for the latest window.
    eu.served.clock =
        () -> {
          if (questions.incrementAndGet() == 3) {
            eu.spend(1, 9, "a", 1);
          }
          return START + 9 * WINDOW;
        };

    JsonNode sum = ask(us, ALL);

    assertThat(spend(ask(eu, Served.PACING + "totals?last=today"))).isEqualTo("9 9 9");
    assertThat(spend(sum)).isEqualTo("11 11 11");
    assertThat(sum.get("stale").asBoolean()).isTrue();
  }

  @Test
  void aSumHasNoUpperBoundOverTimeThatOneRegionLeftOutByChangingLater() throws Exception {
    us.spend(0, 1, "a", 10);
    eu.spend(0, 2, "a", 1);
    us.log.change(us.store, 1, RegionsTest::withWhere);
    eu.log.change(eu.store, 2, RegionsTest::withWhere);
    us.spend(1, 3, "a", 10);
    eu.spend(2, 3, "a", 1);

    for (Budgeted asked : List.of(us, eu)) {
      asked.served.clock = () -> START + 3 * WINDOW;
      JsonNode sum = ask(asked, EACH);
      assertThat(sum.get("from").asLong()).isEqualTo(START + WINDOW);
      assertThat(spend(sum)).isEqualTo("21 21 null");
      assertThat(spend(ask(asked, ALL.replace("today", "10s")))).isEqualTo("11 11 11");
    }
  }

  private static String withWhere(String file) {
    return file.replaceFirst("FROM impressions", "FROM impressions WHERE cost_micros > 0");
  }

  @Test
  void aPeerThatIsBehindDeadOrFrozenLeavesNoUpperBoundAndNoBudgetSafe() throws Exception {
    us.spend(0, 1, "a", 10);
    eu.spend(0, 1, "a", 1);
    us.put("a", 100);
    eu.served.current.set(false);
    assertLacksEu();
    eu.served.close();
    assertLacksEu();
    try (var frozen = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      name(us, "eu=http://127.0.0.1:" + frozen.getLocalPort());
      assertThat(ask(us, ALL).get("stale_regions").toString()).isEqualTo("[\"eu\"]");
    }
  }

  private void assertLacksEu() throws Exception {
    JsonNode sum = ask(us, EACH);
    assertThat(sum.get("stale").asBoolean()).isTrue();
    assertThat(spend(sum)).isEqualTo("10 10 null");
    assertThat(sum.at("/rows/0/pace/spend").isNull()).isTrue();
    JsonNode budget = ask(us, DAILY + "?regions=all");
    assertThat(budget.get("stale").asBoolean()).isTrue();
    assertThat(budget.at("/rows/0/safe").asBoolean()).isFalse();
    assertThat(budget.at("/rows/0/reasons").toString()).contains("silent_region");
    assertThat(text(budget.at("/rows/0/spent"))).isEqualTo("10 10 null");
  }

  @Test
  void aBudgetIsSpentByAllRegionsTogetherIfTheyGiveItOnePeriod() throws Exception {
    Budgeted later = region(START + WINDOW, file -> file);
    name(us, "later=" + urlOf(later));
    us.spend(0, 2, "a", 30);
    later.spend(0, 1, "a", 40);
    Stream.of("a", "absent", "zoned").forEach(campaign -> us.put(campaign, 100));
    later.put("a", 7);
    later.put("zoned", 100, "Asia/Tokyo", null, 0);

    assertThat(us.row(DAILY, "a").get("safe").asBoolean()).isTrue();
    for (String budget : List.of(DAILY, LIFETIME)) {
      JsonNode row = ask(us, budget + "?regions=all&top=1").at("/rows/0");
      assertThat(text(row.get("spent")) + row.get("reasons")).isEqualTo("100 100 100[\"spent\"]");
    }
    JsonNode rows = ask(us, DAILY + "?regions=all&sort=campaign_id&after=a").get("rows");
    assertThat(rows.findValues("reasons").toString())
        .isEqualTo("[[\"regions_differ\"], [\"regions_differ\"]]");
  }

  @Test
  void topAndPagesFollowTheSumAndNotAnyRegionsOwnOrder() throws Exception {
    Random random = new Random(6);
    Map<String, Long> truth = new TreeMap<>();
    for (Budgeted region : List.of(us, eu)) {
      Log.Draft window = region.log.window(0, 0);
      for (String campaign : IntStream.range(0, 300).mapToObj(n -> "c" + n).toList()) {
        region.put(campaign, 1_000_000);
        if (random.nextInt(4) > 0) {
          long spend = 1L + random.nextInt(1000);
          window.row(campaign, "east", spend);
          truth.merge(campaign, spend, Long::sum);
        }
      }
      region.served.add(window.commit());
    }
    List<String> largestFirst =
        truth.keySet().stream().sorted(Comparator.comparing(key -> -truth.get(key))).toList();

    assertThat(pages(EACH + "&sort=-spend")).isEqualTo(largestFirst);
    assertThat(pages(EACH)).isEqualTo(List.copyOf(truth.keySet()));
    assertThat(pages(DAILY + "?regions=all&sort=-spent"))
        .hasSize(300)
        .startsWith(largestFirst.toArray(String[]::new));
  }

  /** From each region's gateway in turn. */
  private List<String> pages(String question) throws Exception {
    List<String> campaigns = new ArrayList<>();
    for (String next = ""; next != null; ) {
      JsonNode page =
          ask(campaigns.size() % 140 == 0 ? us : eu, question + "&top=70&after=" + next);
      campaigns.addAll(page.get("rows").findValuesAsText("campaign_id"));
      next = page.path("next").textValue();
    }
    return campaigns;
  }

  @Test
  void boundsOverThreeSampledRegionsHoldAtTheirConfidence() throws Exception {
    Budgeted asia = region(START, file -> file);
    name(us, "eu=" + urlOf(eu), "asia=" + urlOf(asia));
    Random random = new Random(95);
    long[] truth = new long[2000];
    for (Budgeted region : List.of(us, eu, asia)) {
      Log.Draft window = region.log.window(0, 0).basis("sampled");
      for (int group = 0; group < truth.length; group++) {
        double estimate = 0;
        double variance = 0;
        for (int left = 1000 + random.nextInt(3000); left > 0; left--) {
          long cost = Math.round(100 * Math.exp(random.nextGaussian() / 2));
          truth[group] += cost;
          double drawn = random.nextInt(5) == 0 ? 5.0 * cost : 0;
          estimate += drawn;
          variance += 0.8 * drawn * drawn;
        }
        double arm = 1.96 * Math.sqrt(variance);
        window.row("" + group, "east", bound(estimate, estimate - arm, estimate + arm), 1, 0);
      }
      region.served.add(window.commit());
    }

    JsonNode rows = ask(us, EACH).get("rows");

    assertThat(rows).hasSize(truth.length);
    assertThat(rows)
        .filteredOn(
            row -> {
              long real = truth[row.at("/group/campaign_id").asInt()];
              JsonNode spend = row.at("/measures/spend");
              return real < spend.get("low").asDouble() || real > spend.get("high").asDouble();
            })
        .hasSizeLessThan(truth.length / 20);
  }

  @Test
  void aPeerWithAnotherQueryOrASharedSeedIsRefused() throws Exception {
    Budgeted other = region(START, file -> file.replace("'click') AS clicks", "'click') AS taps"));
    Budgeted slower = region(START, file -> file.replace("'10' SECOND", "'20' SECOND"));
    regions.forEach(region -> region.spend(0, 2, "a", 1));

    for (Budgeted peer : List.of(other, slower)) {
      name(us, "odd=" + urlOf(peer));
      assertThat(us.served.get(ALL).text()).contains("peer_mismatch", "in another way");
    }
    name(us, "self=" + urlOf(us));
    assertThat(us.served.get(ALL).text()).contains("peer_mismatch", "'self' shares a seed");
    name(us, "eu=" + urlOf(eu), "again=" + urlOf(eu) + "/");
    assertThat(us.served.get(DAILY + "?regions=all").text()).contains("'again' shares a seed");
    name(us, "elsewhere=" + urlOf(eu) + "/nothing");
    assertThat(us.served.get(ALL).error()).isEqualTo("409 peer_mismatch");
  }

  @Test
  void regionsMayGiveEverySourcesTopicANameOfTheirOwn() throws Exception {
    String file =
        """
        sources:
          wins: {topic: HERE.wins, fields: {c: {type: text}}}
          clicks: {topic: HERE.clicks, fields: {c: {type: text}}}
        queries:
          pacing: {sql: "SELECT c, COUNT(*) AS spend FROM clicks GROUP BY TUMBLE(INTERVAL '10' SECOND), c"}
        """;
    Budgeted east = region(START, any -> file.replace("HERE", "east"));
    Budgeted west = region(START, any -> file.replace("HERE", "west"));
    Budgeted ofWins = region(START, any -> file.replace("FROM clicks", "FROM wins"));
    for (Budgeted region : List.of(east, west, ofWins)) {
      region.served.add(
          region.log.window(0, 0).row(Map.of("c", "a"), Map.of("spend", exact(2))).commit());
    }

    name(east, "west=" + urlOf(west));
    assertThat(spend(ask(east, ALL))).isEqualTo("4 4 4");
    name(east, "other=" + urlOf(ofWins));
    assertThat(east.served.get(ALL).text()).contains("in another way");
  }

  @Test
  void aPeerJudgesTheCallersTokenItself(@TempDir Path folder) throws Exception {
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var options = Served.options(TokenVerifier.signedWith(secret, parties), null);
    Budgeted locked = seeded(new Budgeted(new Served(options), START, file -> file));
    locked.served.add(locked.log.window(0, 0).row("a", "east", 1).row("b", "east", 500).commit());
    us.spend(0, 1, "a", 10);
    name(us, "locked=" + urlOf(locked));
    long expiresMs = System.currentTimeMillis() + 600_000;
    var rights =
        new AccessRights(
            true, Map.of("campaign_id", Set.of("a")), false, expiresMs, Optional.empty());
    String[] token = {"Authorization", "Bearer " + TokenVerifier.sign(secret, parties, rights)};

    assertThat(us.served.get(ALL).error()).isEqualTo("403 forbidden");
    assertThat(spend(ask(us, ALL + "&campaign_id=a", token))).isEqualTo("11 11 11");
    assertThat(us.served.get(ALL, token).text()).contains("does not limit your token as");
    assertThat(us.served.get(ALL + "&campaign_id=b", token).error()).isEqualTo("403 forbidden");
  }

  @Test
  void aTokenGoesToNoPeerOverPlainHttpBeyondLoopback() throws Exception {
    us.spend(0, 1, "a", 1);
    // The wildcard address is not loopback by its name, but would reach only this machine.
    name(us, "eu=" + urlOf(eu).replace("127.0.0.1", "0.0.0.0"));

    assertThat(us.served.get(ALL, "Authorization", "Bearer secret").text())
        .contains("forbidden", "unencrypted");
  }

  @Test
  void rangesThatEndAtDifferentTimesAreNotAdded() throws Exception {
    UnaryOperator<String> shorter = file -> file.replace("'10' SECOND", "'5' SECOND");
    eu.spend(0, 1, "a", 2);
    us.log.change(us.store, 0, shorter);
    eu.log.change(eu.store, 1, shorter);
    for (int nth = 0; nth < 4; nth++) {
      for (Budgeted region : nth < 2 ? List.of(us) : List.of(us, eu)) {
        long startMs = START + 5000L * nth;
        Log.Draft half = region.log.window(nth / 2, 0).row("a", "east", 1);
        region.served.add(
            half.with("window_start", startMs).with("window_end", startMs + 5000).commit());
      }
    }
    String upTo = Served.PACING + "totals?regions=all&from=" + START + "&to=";

    for (Budgeted asked : List.of(us, eu)) {
      asked.served.clock = () -> START + 2 * WINDOW;
      assertThat(asked.served.get(upTo + (START + 5000)).text())
          .contains("peer_mismatch", "Give another 'to'");
      assertThat(spend(ask(asked, upTo + (START + 15_000)))).isEqualTo("6 6 6");
    }
  }

  @Test
  void aRegionThatBeganAfterARangeDoesNotLengthenIt() throws Exception {
    Budgeted later = region(START + 3 * WINDOW, file -> file);
    name(later, "us=" + urlOf(us));
    name(us, "later=" + urlOf(later));
    us.spend(0, 4, "a", 10);
    later.spend(0, 1, "a", 1);

    for (Budgeted asked : List.of(us, later)) {
      JsonNode sum =
          ask(
              asked,
              Served.PACING + "totals?regions=all&from=%d&to=%d".formatted(START, START + WINDOW));
      assertThat(List.of(sum.get("from").asLong(), sum.get("to").asLong()))
          .containsExactly(START, START + WINDOW);
      assertThat(spend(sum)).isEqualTo("10 10 10");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "own, -spent, 100",
    "own, campaign_id, 100",
    "all, -spent, 50",
    "all, campaign_id, 50"
  })
  void aBudgetsPageKeepsTheFirstOnesRangeAndIsSafeOnlyIfItsRowsStillAre(
      String of, String sort, long more) throws Exception {
    for (Budgeted region : List.of(us, eu)) {
      Stream.of("a", "b", "c").forEach(campaign -> region.put(campaign, 100));
      region.spend(0, 1, "a", 10);
    }
    String question = DAILY + "?regions=%s&sort=%s&after=".formatted(of, sort);
    JsonNode first = ask(us, question + "&top=1");

    us.spend(1, 2, "b", more);
    eu.spend(1, 2, "b", more);
    JsonNode second = ask(us, question + first.get("next").asText());

    assertThat(second.get("to")).isEqualTo(first.get("to"));
    assertThat(second.get("stale").asBoolean()).isFalse();
    assertThat(text(second.at("/rows/0/spent"))).isEqualTo("0 0 0");
    assertThat(second.findValues("reasons").toString()).isEqualTo("[[\"spent\"], []]");
  }

  @Test
  void aFrozenPeerIsNotWaitedForAgainUntilItAnswers() throws Exception {
    us.spend(0, 1, "a", 10);
    eu.spend(0, 1, "a", 1);
    try (Relay relay = new Relay(eu.served)) {
      name(us, "eu=" + relay.url());
      relay.freeze();
      ask(us, ALL);

      // A question that is sent takes a connection of its own, since none is ever answered.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                int before = relay.connections();
                return ask(us, ALL).get("stale").asBoolean() && relay.connections() == before;
              });
      relay.moveTo(eu.served);
      await().atMost(Duration.ofMinutes(1)).until(() -> spend(ask(us, ALL)).equals("11 11 11"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 404})
  void aProxyThatHasNoGatewayBehindItIsASilentPeer(int status) throws Exception {
    us.spend(0, 1, "a", 10);
    us.put("a", 100);
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    proxy.start();
    try {
      name(us, "eu=http://127.0.0.1:" + proxy.getAddress().getPort());
      assertLacksEu();
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void mistakesAreNamed() throws Exception {
    us.spend(0, 1, "a", 1);

    assertThat(us.served.get(DAILY + "?regions=eu").text()).contains("own or all");
    assertThat(us.served.get(ALL + "&nonsense=1").text()).contains("Unknown parameter 'nonsense'");
    assertThat(us.served.get(DAILY + "/stream?regions=all").status()).isEqualTo(400);
    name(us);
    assertThat(us.served.get(ALL).text()).contains("--peer");
    for (String flag :
        List.of("eu", "=http://a", "eu=a:80", "eu=http://", "eu=http://a?b", "eu=http://a b")) {
      assertThatThrownBy(() -> Peer.parse(flag)).isInstanceOf(SetupException.class);
    }
    assertThatThrownBy(() -> name(us, "a=" + urlOf(eu), "a=" + urlOf(us)))
        .hasMessageContaining("name of its own");
  }
}

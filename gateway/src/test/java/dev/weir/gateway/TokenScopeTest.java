package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.http.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A limited token asks on every route, with every version of the job and with a peer. Its own value
 * also occurs in the other group field of groups that it may not see.
 */
class TokenScopeTest {
  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  /**
   * The groups that the token may not see have this name, and amounts that begin with these digits.
   */
  private static final String THEIRS = "theirs";

  private static final long THEIR_SPEND = 111_111_111_000L;
  private static final String THEIR_AMOUNT = "(?s).*(theirs|(\\d)\\2{8}\\d{3}).*";

  private static final String BUDGETS =
      """
      tables:
        limits:
          columns: {campaign_id: {type: text}, region: {type: text}, cap: {type: integer}}
          rows: [[mine, east, 100], [theirs, mine, 555555555000], [theirs, east, 666666666000]]
      budgets:
        both: {query: pacing, measure: spend, table: limits, by: [campaign_id, region], limit: cap, period: day}
        swapped: {query: pacing, measure: spend, table: limits, by: [region, campaign_id], limit: cap, period: day}
      """;

  /** Each version's GROUP BY. */
  private static final List<String> ORDERS =
      List.of("region, campaign_id", "campaign_id, region", "region, campaign_id");

  private static final List<String> PARAMETERS =
      List.of(
          "",
          "pick=mine",
          "pick=east",
          "region=mine",
          "campaign_id=" + THEIRS,
          "last=1h",
          "last=1h&recounts=true",
          "last=1h&by=campaign_id",
          "last=1h&by=region&step=10s",
          "last=1h&by=campaign_id,region&top=1",
          "last=1h&by=device",
          "search=i&sort=campaign_id&after=a");

  @TempDir Path folder;
  private final List<Budgeted> regions = new ArrayList<>();

  @AfterEach
  void stop() {
    regions.forEach(region -> region.served.close());
  }

  private static UnaryOperator<String> inOrder(String groupBy) {
    return file ->
        file.replace(Budgeted.BUDGETS, "")
                .replaceFirst("SECOND\\), campaign_id, region", "SECOND), " + groupBy)
            + BUDGETS;
  }

  private Budgeted region(Optional<Path> secret, int versions) {
    TokenVerifier tokens = secret.map(it -> TokenVerifier.signedWith(it, PARTIES)).orElse(null);
    var region =
        new Budgeted(new Served(Served.options(tokens, null)), START, inOrder(ORDERS.get(0)));
    region.served.gateway.regions().setSeeds(List.of((long) regions.size()));
    region.served.clock = () -> START + versions * WINDOW;
    regions.add(region);
    for (int nth = 0; nth < versions; nth++) {
      if (nth > 0) {
        region.log.change(region.store, nth, inOrder(ORDERS.get(nth)));
      }
      region.served.add(
          region
              .log
              .window(nth, 0)
              .row("mine", "east", 0)
              .row(THEIRS, "mine", THEIR_SPEND)
              .row(THEIRS, "east", THEIR_SPEND)
              .commit(),
          region
              .log
              .window(nth, 0)
              .phone("mine", Log.exact(0))
              .phone(THEIRS, Log.exact(THEIR_SPEND))
              .commit());
    }
    return region;
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false"})
  void noRouteGivesAGroupThatTheTokenDoesNotCover(int versions, boolean peerChecksTokens)
      throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    Served asked = region(Optional.of(secret), versions).served;
    Served peer = region(Optional.of(secret).filter(any -> peerChecksTokens), versions).served;
    asked.gateway.regions().setPeers(List.of(Peer.parse("eu=" + peer.gateway.url())));
    var rights =
        new AccessRights(
            true,
            Map.of("campaign_id", Set.of("mine")),
            false,
            System.currentTimeMillis() + 3_600_000);
    String[] token = {"Authorization", "Bearer " + TokenVerifier.sign(secret, PARTIES, rights)};
    List<String> routes = routesOf(asked.get("/openapi.json").json());
    Map<String, String> answered = new TreeMap<>();

    for (String route : routes) {
      for (String question : questions(route, versions)) {
        answerTo(asked, question, token).ifPresent(text -> answered.put(question, text));
      }
    }

    answered.forEach((question, text) -> assertThat(text).as(question).doesNotMatch(THEIR_AMOUNT));
    assertThat(routes)
        .allSatisfy(
            route -> assertThat(answered.keySet()).anyMatch(it -> it.startsWith(route + "?")));
    assertThat(answered.keySet().stream().anyMatch(it -> it.contains("regions=all")))
        .isEqualTo(peerChecksTokens);
    assertThat(answered.get(Served.PACING + "metrics?job_version=1"))
        .contains(
            "weir_budget_limit{query=\"pacing\",budget=\"both\",campaign_id=\"mine\",region=\"east\"} 100");
  }

  /** All that the API's description has of queries and budgets, so that a new one is tried too. */
  private static List<String> routesOf(JsonNode description) {
    return description
        .get("paths")
        .propertyStream()
        .map(path -> path.getKey().replace("{query}", "pacing"))
        .flatMap(path -> Stream.of("both", "swapped").map(name -> path.replace("{budget}", name)))
        .filter(path -> path.matches("/api/(queries|budgets).*"))
        .distinct()
        .toList();
  }

  private static List<String> questions(String route, int versions) {
    List<String> all = new ArrayList<>();
    for (int version = 0; version <= versions; version++) {
      for (String more : List.of("", "format=csv", "regions=all", "regions=part.999999999999999")) {
        for (String parameters : PARAMETERS) {
          String text =
              String.join("&", version == 0 ? "" : "job_version=" + version, more, parameters);
          all.add(route + "?" + text.replaceAll("^&+|&+$|&(?=&)", ""));
        }
      }
    }
    return all;
  }

  /** Empty if it is refused. Of a stream, the events up to its first summary or its first rows. */
  private static Optional<String> answerTo(Served served, String question, String[] token)
      throws IOException, InterruptedException {
    if (!question.matches(".*/(stream|dashboard)\\?.*")) {
      Served.Answer answer = served.get(question, token);
      assertThat(answer.status()).as(question).isLessThan(500);
      return Optional.of(answer.text()).filter(any -> answer.status() == 200);
    }
    try (Served.Stream stream = served.streamAt(question, token)) {
      StringBuilder text = new StringBuilder();
      for (Served.Event event = stream.next(); event != null; event = stream.next()) {
        text.append(event.data());
        if (!question.contains("/dashboard?") || "summary".equals(event.name())) {
          break;
        }
      }
      return Optional.of(text.toString());
    } catch (IOException refused) {
      assertThat(refused.getMessage()).as(question).containsPattern("code: 4|^http");
      return Optional.empty();
    }
  }
}

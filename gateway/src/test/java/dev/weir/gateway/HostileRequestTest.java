package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.store.ResultStore;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Asks random questions, made of extreme values, with a token for one campaign. */
@Timeout(value = 5 * 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostileRequestTest {

  private static final int REQUESTS = Integer.getInteger("weir.requests", 3000);
  private static final int THEIR_SPEND = 777_777;
  private static final TokenVerifier.Parties PARTIES =
      new TokenVerifier.Parties(Optional.empty(), "weir");

  private static final List<String> QUESTIONS =
      List.of("latest", "history", "totals", "cumulative", "audit", "breakdown");
  private static final List<String> TIMES =
      List.of(
          "0",
          "" + START,
          "" + (START + 15_001),
          "999999999999999",
          "0001-01-01T00:00:00Z",
          "+292278994-08-17T07:12:55.807Z",
          "-292275055-05-16T16:47:04.192Z",
          "+999999999-12-31T23:59:59-18:00");
  private static final List<String> DURATIONS = List.of("1s", "30s", "999999h", "today", "0s");
  private static final List<String> NAMES = List.of("mine", "theirs", "east", "", "\0", "mine,");
  private static final List<Map.Entry<String, List<String>>> PARAMETERS =
      List.of(
          Map.entry("from", TIMES),
          Map.entry("to", TIMES),
          Map.entry("last", DURATIONS),
          Map.entry("step", DURATIONS),
          Map.entry("tz", List.of("+18:00", "-18:00", "Pacific/Apia", "../UTC")),
          Map.entry("by", List.of("device", "campaign_id", "region,device", ",", "")),
          Map.entry("sort", List.of("spend", "-ctr", "device", "-", "-campaign_id")),
          Map.entry("search", List.of("the", "", "\u0130")),
          Map.entry("top", List.of("1", "0", "999999999")),
          Map.entry("format", List.of("csv", "json")),
          Map.entry("job_version", List.of("1", "2", "3", "4")),
          Map.entry("campaign_id", NAMES),
          Map.entry("filter[campaign_id]", NAMES),
          Map.entry("region", NAMES),
          Map.entry(
              "filter",
              List.of(
                  "campaign_id=theirs",
                  "{\"campaign_id\":\"theirs\"}",
                  "{\"region\":\"a\",\"region\":\"b\"}",
                  "null",
                  " ",
                  "[".repeat(1500))));

  @TempDir Path folder;

  private final Random random = new Random(1);

  @Test
  void noQuestionFailsOrTellsOfAnotherCampaign() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var mine = Map.of("campaign_id", Set.of("mine"));
    var rights = new AccessRights(true, mine, false, System.currentTimeMillis() + 86_400_000);
    String bearer = "Bearer " + TokenVerifier.sign(secret, PARTIES, rights);
    try (Served served =
        new Served(Served.options(TokenVerifier.signedWith(secret, PARTIES), null))) {
      served.serve(threeVersions(), Duration.ofMinutes(1));
      int answered = 0;
      for (int request = 0; request < REQUESTS; request++) {
        String path = randomPath();
        Served.Answer answer = served.get(path, "Authorization", bearer);

        assertThat(answer.status()).as(path).isLessThan(500);
        assertThat(answer.text()).as(path).doesNotContain("theirs", "" + THEIR_SPEND);
        answered += answer.status() == 200 ? 1 : 0;
      }
      assertThat(answered).isGreaterThan(REQUESTS / 10);
    }
  }

  private static ResultStore threeVersions() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    for (int nth = 0; nth < 3; nth++) {
      if (nth > 0) {
        log.change(
            store, nth, nth == 1 ? file -> file.replace("95%", "99%") : Log::withDeviceInKey);
      }
      var theirs = bound(THEIR_SPEND, 0, 2 * THEIR_SPEND);
      store.add(
          log.window(nth, 0).row("mine", "east", 4).row("theirs", "east", theirs, 1, 0).commit());
      store.addRecount(
          log.window(nth, 0).row("mine", "east", 4).row("theirs", "east", THEIR_SPEND).recount());
      store.add(
          log.window(nth, 0).phone("mine", exact(0)).unlisted(nth < 2 ? THEIR_SPEND : 0).commit());
    }
    return store;
  }

  private String randomPath() {
    String query = anyOf(List.of("pacing", "pacing_by_device"));
    var path = new StringJoiner("&", "/api/queries/%s/%s?".formatted(query, anyOf(QUESTIONS)), "");
    for (int left = random.nextInt(4); left > 0; left--) {
      var parameter = anyOf(PARAMETERS);
      path.add(
          URLEncoder.encode(parameter.getKey(), UTF_8)
              + "="
              + URLEncoder.encode(anyOf(parameter.getValue()), UTF_8));
    }
    return path.toString();
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

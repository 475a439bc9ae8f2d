package dev.weir.gateway;

import static dev.weir.gateway.Budgeted.DAILY;
import static dev.weir.gateway.Budgeted.LIFETIME;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.result.UnusedGroupsRecord;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ServedBound;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetsTest {

  private Budgeted job = new Budgeted(START, file -> file);

  @AfterEach
  void stop() {
    job.served.close();
  }

  private void restart(String firstWindow, UnaryOperator<String> edit) {
    job.served.close();
    job = new Budgeted(Instant.parse(firstWindow).toEpochMilli(), edit);
  }

  private static String spent(JsonNode row) {
    return row.at("/spent/low") + " " + row.at("/spent/estimate") + " " + row.at("/spent/high");
  }

  private String reasons(String campaign) throws Exception {
    JsonNode row = job.row(DAILY, campaign);
    assertThat(row.get("safe").asBoolean()).isEqualTo(row.get("reasons").isEmpty());
    return String.join(" ", row.get("reasons").valueStream().map(JsonNode::asText).toList());
  }

  private List<String> listed(String question) throws Exception {
    return job.served.get(DAILY + question).json().findValuesAsText("campaign_id");
  }

  @Test
  void eachRowOfTheTableIsSetBesideItsTotalSpentOrNot() throws Exception {
    job.put("c1", 5000);
    job.put("idle", 70);
    assertThat(job.row(DAILY, "c1").get("left").asLong()).as("before any window").isEqualTo(5000);

    job.served.add(
        job.log
            .window(0, 0)
            .row("c1", "east", 400)
            .row("c1", "west", 100)
            .row("c9", "east", 1)
            .commit());

    assertThat(listed("")).containsExactly("c1", "idle");
    assertThat(job.row(DAILY, "c1"))
        .isEqualTo(
            Served.parse(
                """
                {"group":{"campaign_id":"c1"},"limit":5000,"period_start":1799971200000,
                 "period_end":1800057600000,"clipped":true,"spent":{"estimate":500,"low":500,"high":500},
                 "pace":500,"left":4500,"safe":true,"reasons":[],"rate_per_second":50,
                 "projected":2880000,"runs_out_at":1800000100000}"""));
    assertThat(job.row(DAILY, "idle").toString())
        .contains("\"left\":70,\"safe\":true", "\"runs_out_at\":null");
  }

  @Test
  void aBudgetThatIsCutIsOverspentAtOnce() throws Exception {
    job.put("c1", 5000);
    job.spend(0, 1, "c1", 1820);
    assertThat(reasons("c1")).isEmpty();

    job.put("c1", 1000);

    assertThat(job.row(DAILY, "c1").get("left").asLong()).isEqualTo(-820);
    assertThat(reasons("c1")).isEqualTo("spent");
  }

  @Test
  void whatIsLeftGoesByThePaceOfTotalsUntilARecount() throws Exception {
    job.put("c1", 1000);
    job.spend(0, 1, "c1", 400);
    job.served.add(
        job.log.window(1, 0).row("c1", "west", bound(300, 50, 650), 1, 0, "accuracy").commit());
    JsonNode total = job.served.get(Served.PACING + "totals?last=today&campaign_id=c1").json();

    assertThat(job.row(DAILY, "c1").get("spent")).isEqualTo(total.at("/rows/0/measures/spend"));
    assertThat(job.row(DAILY, "c1").get("left").asLong()).isEqualTo(-50);
    assertThat(reasons("c1")).isEqualTo("maybe_spent");

    job.served.recount(job.log.window(1, 0).row("c1", "west", 310).recount());
    assertThat(job.row(DAILY, "c1").get("left").asLong()).isEqualTo(290);
    assertThat(reasons("c1")).isEmpty();
  }

  /** Many rows take a shorter way than one total does, wherever that has nothing to allow for. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyRowAgreesWithTheTotalOfItsCampaign(int seed) throws Exception {
    Random random = new Random(seed);
    List<String> campaigns = List.of("a", "ab", "abc", "b", "bé", "c", "never");
    campaigns.stream().filter(name -> !name.equals("b")).forEach(name -> job.put(name, 1_000_000));
    for (int nth = 0; nth < 12; nth++) {
      Log.Draft window = job.log.window(nth, 0);
      for (String campaign : campaigns.subList(0, 6)) {
        for (String region : List.of("east", "west").subList(0, random.nextInt(3))) {
          window.row(campaign, region, random.nextInt(1000));
        }
      }
      switch (random.nextInt(20)) {
        case 0 -> window.row("c", "north", bound(300, 50, 650), 1, 0, "accuracy");
        case 1 -> window.unlisted(70);
        case 2 -> window.with("events_invalid", 1 + random.nextInt(100));
        case 3 -> window.missingInput().with("events_missing", 9);
        default -> {}
      }
      job.served.add(window.commit());

      JsonNode rows = job.served.get(DAILY).json().get("rows");
      for (JsonNode total :
          job.served.get(Served.PACING + "totals?last=today&by=campaign_id").json().get("rows")) {
        if (!total.at("/group/campaign_id").asText().equals("b")) { // It has no budget.
          assertThat(rows)
              .filteredOn(row -> row.get("group").equals(total.get("group")))
              .singleElement()
              .returns(total.at("/measures/spend"), row -> row.get("spent"))
              .returns(total.at("/pace/spend"), row -> row.get("pace"));
        }
      }
      // The total of one campaign hides what it would say of others, as a limited token's row does.
      BudgetView limited = job.served.budgets.view("daily").orElseThrow();
      for (Standing row : limited.standingsOf(limited.table().select(GroupFilter.ALL), false)) {
        String name = URLEncoder.encode(row.group().value(0), StandardCharsets.UTF_8);
        JsonNode total =
            job.served
                .get(Served.PACING + "totals?last=today&campaign_id=" + name)
                .json()
                .at("/rows/0");
        JsonNode spend = total.at("/measures/spend");
        assertThat(row.spending().spent())
            .isEqualTo(
                new ServedBound(
                    spend.get("estimate").asDouble(),
                    spend.get("low").asDouble(),
                    spend.get("high").asDouble(Double.POSITIVE_INFINITY)));
        assertThat(row.spending().pace())
            .isLessThanOrEqualTo(total.at("/pace/spend").asDouble(Double.POSITIVE_INFINITY));
      }
    }
  }

  @Test
  void onlyTheCampaignThatHadInvalidEventsAllowsForThem() throws Exception {
    job.put("sloppy", 5000);
    job.put("tidy", 5000);
    var own = new UnusedGroupsRecord.Listed(List.of("sloppy", "east"), new Counts(2, 0, 0));
    job.served.add(
        job.log
            .window(0, 0)
            .row("tidy", "east", 100)
            .with("events_invalid", 2)
            .with("unused_by_group", Map.of("listed", List.of(own), "others", Counts.NONE))
            .commit());

    assertThat(reasons("sloppy")).isEqualTo("maybe_spent");
    assertThat(spent(job.row(DAILY, "tidy"))).isEqualTo("100 100 100");
  }

  @Test
  void nothingIsSafeWhileTheTotalOrTheLimitMayLackAnything() throws Exception {
    job.put("idle", 1_000_000_000_000L);
    job.spend(0, 1, "c1", 400);
    job.spend(2, 3, "c1", 400);
    assertThat(reasons("idle")).isEqualTo("uncounted_input");
    job.spend(1, 2, "c1", 400);
    assertThat(reasons("idle")).isEmpty();

    job.served.cluster.sawSilent(List.of(new SilentSource(0, "eu", "eu.wins", START, 1000)));
    assertThat(reasons("idle")).isEqualTo("stale silent_source");
    job.served.cluster.sawSilent(List.of());
    job.served.clock = () -> START + 4 * WINDOW + 2001;
    assertThat(reasons("idle")).isEqualTo("stale overdue");

    job.spend(3, 4, "c1", 400);
    job.served.tables.get(0).freshAt(START);
    assertThat(reasons("idle")).isEqualTo("stale_table");
    job.served.current.set(false);
    assertThat(job.served.get(DAILY).error()).isEqualTo("503 catching_up");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM impressions | FROM impressions WHERE cost_micros >= 0 | false
          SUM(cost_micros) | SUM(cost_micros + 1)                    | false
          target: 1%       | target: 2%                              | true
          """)
  void aChangeOfTheJobIsSafeOnlyIfItHidesNoSpend(String before, String after, boolean isSafe)
      throws Exception {
    job.put("c1", 1_000_000);
    job.spend(0, 1, "c1", 400);

    job.log.change(job.store, 1, file -> file.replace(before, after) + Budgeted.BUDGETS);
    job.spend(1, 2, "c1", 1);

    assertThat(reasons("c1").isEmpty()).isEqualTo(isSafe);
    assertThat(job.row(DAILY, "c1").at("/spent/high").asLong() == 401).isEqualTo(isSafe);
  }

  @Test
  void aBadRowHoldsItsBotAndANullLimitIsNoLimit() throws Exception {
    job.put("no-limit", null);
    job.put("mars", 5, "Mars/Olympus", null, 0);

    assertThat(reasons("no-limit")).as("since the daily limit is required").isEqualTo("bad_row");
    assertThat(reasons("mars")).isEqualTo("bad_row");
    assertThat(job.row(LIFETIME, "no-limit").toString()).contains("\"left\":null,\"safe\":true");
  }

  @Test
  void ofTwoRecordsForOneCampaignTheLaterHoldsWhileItLasts() throws Exception {
    job.put("c1", 5);
    job.served
        .tables
        .get(0)
        .put("another key", List.of("c1", "9", "UTC", "9", "0"), any -> false, 0);
    assertThat(job.row(DAILY, "c1").get("limit").asLong()).isEqualTo(9);

    job.served.tables.get(0).remove("another key", 0);
    assertThat(job.row(DAILY, "c1").get("limit").asLong()).isEqualTo(5);
  }

  /** Each campaign has spent 1 in each quarter of an hour for two days, to the given time. */
  @ParameterizedTest
  @CsvSource({
    "day,   America/New_York,  2026-11-02T04:45:00Z, 2026-11-01T04:00:00Z, 99",
    "day,   America/New_York,  2026-11-02T05:00:00Z, 2026-11-02T05:00:00Z, 0",
    "day,   America/New_York,  2027-03-15T03:45:00Z, 2027-03-14T05:00:00Z, 91",
    "day,   America/Santiago,  2026-09-06T05:00:00Z, 2026-09-06T04:00:00Z, 4",
    "day,   Asia/Kathmandu,    2027-01-15T19:00:00Z, 2027-01-15T18:15:00Z, 3",
    "day,   ,                  2027-01-15T01:00:00Z, 2027-01-15T00:00:00Z, 4",
    "month, Pacific/Auckland,  2027-02-01T12:00:00Z, 2027-01-31T11:00:00Z, 100"
  })
  void aPeriodFollowsItsOwnZoneThroughChangesOfTheClocks(
      String period, String zone, Instant now, Instant start, int spent) throws Exception {
    restart(
        now.minusSeconds(2 * 86_400).toString(),
        file ->
            file.replace("'10' SECOND", "'15' MINUTE").replace("period: day", "period: " + period));
    job.put("c1", 1000, zone, null, 0);
    job.spend(0, 192, "c1", 1);

    JsonNode row = job.row(DAILY, "c1");
    assertThat(row.get("period_start").asLong()).isEqualTo(start.toEpochMilli());
    assertThat(spent(row)).isEqualTo(spent + " " + spent + " " + spent);
  }

  @Test
  void aWindowThatStraddlesMidnightCountsForHighAndNotForLow() throws Exception {
    restart("2027-01-15T17:00:00Z", file -> file.replace("'10' SECOND", "'1' HOUR"));
    job.put("c1", 1000, "Asia/Kolkata", null, 0);
    job.spend(0, 3, "c1", 100);

    assertThat(spent(job.row(DAILY, "c1"))).isEqualTo("100 200 200");
    assertThat(job.row(DAILY, "c1").get("left").asLong()).isEqualTo(800);
  }

  @Test
  void aLifetimeIsExactFromAWindowsStartAndBoundedFromAnyOtherTime() throws Exception {
    Map<String, Long> starts =
        Map.of(
            "c1",
            START + 2 * WINDOW,
            "c2",
            START + 2 * WINDOW + 1,
            "c3",
            START + 9 * WINDOW,
            "c4",
            5L);
    starts.forEach((campaign, ms) -> job.put(campaign, 1000, null, ms, 0));
    for (int nth = 0; nth < 400; nth++) {
      Log.Draft window = job.log.window(nth, 0);
      starts.keySet().forEach(campaign -> window.row(campaign, "east", 1));
      job.served.add(window.commit());
      if (nth == 4) {
        assertThat(spent(job.row(LIFETIME, "c1"))).isEqualTo("3 3 3");
        assertThat(spent(job.row(LIFETIME, "c2"))).isEqualTo("2 3 3");
        assertThat(job.row(LIFETIME, "c3").toString()).contains("\"left\":1000", "not_started");
        assertThat(spent(job.row(LIFETIME, "c4"))).isEqualTo("5 5 5");
      }
    }

    assertThat(spent(job.row(LIFETIME, "c1")))
        .as("since an old start is known only to the quarter of an hour")
        .isEqualTo("310 400 400");
  }

  @Test
  void rowsAreSortedSearchedAndCutAsTotalsAre() throws Exception {
    job.put("big", 100_000);
    job.put("nearly", 1000);
    job.put("idle", 500);
    job.served.add(
        job.log.window(0, 0).row("big", "east", 5000).row("nearly", "east", 900).commit());

    assertThat(listed("?top=2")).containsExactly("big", "nearly");
    assertThat(listed("?sort=left")).containsExactly("nearly", "idle", "big");
    assertThat(listed("?sort=-used")).containsExactly("nearly", "big", "idle");
    assertThat(listed("?sort=runs_out_at")).containsExactly("nearly", "big", "idle");
    assertThat(listed("?sort=-campaign_id&search=I")).containsExactly("idle", "big");
    assertThat(listed("?campaign_id=idle&campaign_id=nobody")).containsExactly("idle");
    assertThat(job.served.get(DAILY + "?region=east").error()).isEqualTo("400 bad_request");
    assertThat(job.served.get("/api/budgets/weekly").text()).contains("daily, lifetime");
    assertThat(job.served.get(DAILY + "?format=currency_csv&campaign_id=nearly").text().lines())
        .containsExactly(
            "campaign_id,period_start,period_end,to,limit_currency,spent_currency,spent_currency_low,"
                + "spent_currency_high,left_currency,rate_currency_per_second,projected_currency,runs_out_at,safe,reasons,clipped",
            "\"nearly\",2027-01-15T00:00:00Z,2027-01-16T00:00:00Z,2027-01-15T08:00:10Z,0.001,0.0009,"
                + "0.0009,0.0009,0.0001,0.00009,5.184,2027-01-15T08:00:11.111Z,true,,true");
    assertThat(job.served.get(Served.PACING + "metrics?campaign_id=nearly").text())
        .contains(
            "weir_budget_clipped{query=\"pacing\",budget=\"daily\",campaign_id=\"nearly\"} 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&sort=-left"})
  void aLongListIsRefusedUnlessItIsPagedAndPagesSurviveANewWindow(String sort) throws Exception {
    IntStream.range(0, 10_500).forEach(n -> job.put("c" + n, 1000 + n));
    job.spend(0, 1, "c7", 1);
    assertThat(job.served.get(DAILY + "?" + sort).text()).contains("over 10000 budgets");

    List<String> all = new ArrayList<>();
    int window = 1;
    for (String after = ""; after != null; window++) {
      JsonNode page = job.served.get(DAILY + "?top=4000&after=" + after + sort).json();
      all.addAll(page.findValuesAsText("campaign_id"));
      after = page.path("next").textValue();
      job.spend(window, window + 1, "c10400", 9000);
    }

    assertThat(all).hasSize(10_500).doesNotHaveDuplicates();
  }

  @Test
  void aTableInTheJobServesABudgetByAnyOfTheQuerysFields() throws Exception {
    restart(
        "2027-01-15T08:00:00Z",
        file ->
            file.replace(
                Budgeted.BUDGETS,
                """
                tables:
                  caps: {columns: {region: {type: text}, most: {type: decimal, scale: 1}}, rows: [[west, 2500.5]]}
                budgets:
                  daily: {query: pacing, measure: impressions, table: caps, by: region, limit: most, period: day}
                """));
    job.served.add(
        job.log.window(0, 0).row("a", "west", 1).row("b", "west", 1).row("b", "east", 1).commit());

    assertThat(job.served.get(DAILY).json().at("/rows/0/left").asDouble()).isEqualTo(500.5);
  }

  @Test
  void theQuerysMetricsHaveItsBudgets() throws Exception {
    job.put("c1", 1000);
    job.put("idle", 5);
    job.spend(0, 1, "c1", 1200);

    assertThat(job.served.get(Served.PACING + "metrics").text().lines())
        .doesNotHaveDuplicates()
        .contains(
            "weir_budget_left{query=\"pacing\",budget=\"daily\",campaign_id=\"c1\"} -200",
            "weir_budget_safe{query=\"pacing\",budget=\"lifetime\",campaign_id=\"idle\"} 1");
    assertThat(job.served.get(Served.PACING + "metrics?top=1").text())
        .contains("weir_budget_groups_left_out{query=\"pacing\",budget=\"daily\"} 1")
        .doesNotContain("idle");
    assertThat(job.served.get(Served.PACING + "metrics?region=east").text())
        .doesNotContain("budget");
  }

  @Test
  void aTokenSeesOnlyItsOwnCampaignsAndNoTotalThatMixesWhatItMayNotSee(@TempDir Path folder)
      throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    job.served.close();
    job =
        new Budgeted(
            new Served(Served.options(TokenVerifier.signedWith(secret, parties), null)),
            START,
            file -> file);
    job.put("mine", 5);
    job.put("theirs", 777);
    job.spend(0, 1, "theirs", 1);
    long untilMs = System.currentTimeMillis() + 86_400_000;
    List<String[]> tokens =
        List.of(Map.of("campaign_id", Set.of("mine")), Map.of("region", Set.of("east"))).stream()
            .map(
                only ->
                    TokenVerifier.sign(
                        secret, parties, new AccessRights(true, only, false, untilMs)))
            .map(token -> new String[] {"Authorization", "Bearer " + token})
            .toList();

    for (String path : List.of(DAILY, DAILY + "?format=csv", Served.PACING + "metrics")) {
      assertThat(job.served.get(path, tokens.get(0)).text())
          .contains("mine")
          .doesNotContain("theirs");
      assertThat(job.served.get(path, tokens.get(1)).text()).doesNotContain("777");
    }
    try (var stream = job.served.streamAt(DAILY + "/stream", tokens.get(0))) {
      assertThat(stream.next().data().findValuesAsText("campaign_id")).containsExactly("mine");
    }
    assertThat(job.served.get(DAILY + "?campaign_id=theirs", tokens.get(0)).status())
        .isEqualTo(403);
    assertThat(job.served.get(DAILY + "/stream", tokens.get(1)).status()).isEqualTo(403);
    assertThat(job.served.get("/api/job", tokens.get(1)).json().get("budgets")).isEmpty();
    assertThat(job.served.get(DAILY).status()).isEqualTo(401);
  }
}

package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.store.ResultStore;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;

/** Where a reader could take the dashboard to say more than the API does. */
class HonestDashboardIT extends BrowserFixture {

  @Test
  void itWarnsAsSoonAsTheNextWindowIsOverdue() {
    // The last window ended between two and three windows ago.
    var job = Log.jobOfMinutes(5);
    Log log = new Log(1, job.windowOf(System.currentTimeMillis()) - 3 * job.windowLengthMs(), job);
    served
        .serve(log.storeOfOwnJob(), Duration.ofMinutes(1))
        .add(log.window(0, 0).row("c1", "east", 1).commit());
    open("#pick=c1");

    see("#banner", "no window has been completed since");
  }

  @Test
  void aPastRangeHasItsOwnBreakdownAndIsNotCalledStale() {
    served.serve(scene.log);
    for (int nth = 0; nth < 12; nth++) {
      var spend = Log.exact(nth < 3 ? 1_000_000 : 50_000_000);
      served.add(
          window(nth).row("c1", "east", spend, 1, 0).commit(),
          byDevice(nth).phone("c1", spend).commit());
    }
    Instant from =
        Instant.ofEpochMilli(Log.JOB.windowOf(scene.startedMs) - Scene.WINDOWS * Log.WINDOW);
    open("#pick=c1&from=" + from + "&to=" + from.plusSeconds(30));

    see(".headline strong", "$3.00");
    see("main", "By device, only the 30 s to", "phone\t$3.00");
    see("#connection", "Waiting");
    assertThat(text("#banner")).isEmpty();
  }

  @Test
  void aBreakdownWithNoWindowInTheLastMinuteShowsItsLatest() {
    served.serve(scene.log);
    served.add(byDevice(0).phone("c1", Log.exact(3_000_000)).commit());
    for (int nth = 0; nth < 12; nth++) {
      served.add(window(nth).row("c1", "east", 1).commit());
    }

    open("#pick=c1&period=1h");

    see("main", "By device, only the 10 s to", "phone\t$3.00");
  }

  @Test
  void aTotalThatAChangeHasClippedSaysSo() {
    Log log = new Log(1);
    ResultStore store = log.storeOfOwnJob();
    served
        .serve(store, Duration.ofMinutes(1))
        .add(log.window(0, 0).row("c1", "east", 100_000_000).commit());
    log.change(
        store,
        1,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
    served.add(log.window(1, 0).row("c1", "east", 1_000_000).commit());

    open("#pick=c1&tz=UTC");
    see(".headline", "$1.00", "the total lacks all that came before");
  }

  @Test
  void anExactSumKeepsItsDecimalsAndNoCardIsOfferedThatCannotSplitThePick() {
    var job =
        JobFile.parse(
            """
            topic: t
            key: rate|shop
            fields:
              rate: {type: decimal, scale: 2}
              shop: {type: text}
              price: {type: decimal, scale: 2, min: 0, max: 10000}
            queries:
              pacing: {sql: "SELECT rate, SUM(price) AS sales FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), rate"}
              shops: {sql: "SELECT shop, SUM(price) AS sales FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), shop"}
            """);
    Log log = new Log(1, Log.START, job);
    var sales = Map.of("sales", Log.bound(1246.34, 1246.34, 1246.34));
    served
        .serve(log.storeOfOwnJob(), Duration.ofMinutes(1))
        .add(log.window(0, 0).row(Map.of("rate", new BigDecimal("1.50")), sales).commit());

    open("#pick=1.5&compare=2");

    see(".headline strong", "1,246.34");
    see(".comparison", "1,246.34");
    assertThat(text("main")).doesNotContain("By shop");
  }

  @Test
  void onlyAmountsAreShownAsMoneyAndAnExactDifferenceKeepsItsDecimals() throws Exception {
    var job =
        JobFile.parse(
            """
            topic: t
            fields:
              shop: {type: text}
              paid_micros: {type: integer, min: 0, max: 1000}
              cost_micros: {type: integer, min: 1, max: 1000}
              price: {type: decimal, scale: 2, min: 0, max: 10000}
            queries:
              pacing:
                sql: >
                  SELECT shop, SUM(paid_micros) / SUM(cost_micros) AS gain,
                         SUM(paid_micros / cost_micros) AS times, AVG(cost_micros) AS mean,
                         APPROX_COUNT_DISTINCT(cost_micros) AS costs, SUM(price) - COUNT(*) AS net
                  FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
            """);
    Log log = new Log(1, Log.START, job);
    var measures =
        Map.of(
            "gain", Log.bound(2.75, 2.75, 2.75),
            "times", Log.exact(6543),
            "mean", Log.exact(1_500_000),
            "costs", Log.exact(2),
            "net", Log.bound(1246.12, 1246.12, 1246.12));
    served
        .serve(log.storeOfOwnJob(), Duration.ofMinutes(1))
        .add(log.window(0, 0).row(Map.of("shop", "s"), measures).commit());

    open("#pick=s");

    List.of("2.75", "6,543", "1.50", "1,246.12").forEach(shown -> see(".latest", shown));
    assertThat(served.get("/api/queries/pacing/history?last=1h&format=currency_csv").text())
        .contains(",gain,", ",times,", ",costs,")
        .doesNotContain(",mean,");
  }

  @Test
  void emptyTextIsNotGivenTheFigureOfNull() {
    var job =
        JobFile.parse(
            """
            topic: t
            fields:
              shop: {type: text, optional: true}
            queries:
              pacing: {sql: "SELECT shop, COUNT(*) AS sales FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), shop"}
            """);
    Log log = new Log(1, Log.START, job);
    served
        .serve(log.storeOfOwnJob(), Duration.ofMinutes(1))
        .add(
            log.window(0, 0)
                .row(Map.of("shop", ""), Map.of("sales", Log.exact(750)))
                .row(Collections.singletonMap("shop", null), Map.of("sales", Log.exact(222)))
                .commit());

    open("#pick=&compare=s1");

    see(".headline strong", "972");
    List.of("(empty)", "750", "(none)", "222").forEach(shown -> see("main", shown));
    List.of("(none or empty)", "972").forEach(shown -> see(".comparison", shown));
    List.of("(empty)", "(none)").forEach(shown -> see(".latest", shown));
  }

  @Test
  void aNameThatWasNeverSeenHasNoFigureDuringABurst() {
    served
        .serve(scene.log)
        .add(
            window(0)
                .basis("extrapolated")
                .unlisted(44_500)
                .row("c1", "east", Log.bound(5, 4, 6), 1, 0)
                .commit());
    open("#pick=nope&period=1h");

    see(".headline", "No such campaign was seen", "up to $0.0445");
    assertThat(text(".headline")).doesNotContain("$0.00", "Plan on");
  }

  @Test
  void anEstimatedClickRateHasARangeThatFitsAPhone() throws IOException {
    screen(390, 844, "light");
    var measures =
        Map.of(
            "spend", Log.bound(12_345e6, 12_300e6, 12_400e6),
            "impressions", Log.bound(12_345_678, 12_300_000, 12_400_000),
            "clicks", Log.bound(123_456, 110_000, 138_000),
            "ctr", Log.bound(0.01, 0.0089, 0.0112));
    served
        .serve(scene.log)
        .add(
            window(0)
                .basis("sampled")
                .row(Map.of("campaign_id", "c1", "region", "ap-south"), measures)
                .commit());
    open("#pick=c1&period=1h");

    see(".by-part", "1.00%", "0.89% to 1.12%");
    assertThat(overflows(".by-part .scroll")).isFalse();
    picture("phone-rates");
  }

  @Test
  void itNamesASilentSourceWhileOthersAreLive() {
    Log log = new Log(1, Log.JOB.windowOf(System.currentTimeMillis() + 3_600_000));
    served.cluster.sawSilent(List.of(new SilentSource(0, "eu", "eu.wins", 1, 30_000)));
    served.serve(log).add(log.window(0, 0).row("c1", "east", 1).commit());
    open("#pick=c1");

    see("#banner", "No events are coming from eu");
    served.cluster.sawSilent(List.of());
    served.add(log.window(1, 0).row("c1", "east", 1).commit());
    see("#connection", "Live");
  }

  @Test
  void itSaysWhenNoInputComes() {
    // It is in the future, so that it is not overdue however slowly this test runs.
    Log log = new Log(1, Log.JOB.windowOf(System.currentTimeMillis() + 3_600_000));
    served
        .serve(log)
        .add(
            log.window(0, 0).row("c1", "east", 1).commit(),
            log.window(1, 0).with("events", 0).commit());
    open("#pick=c1");

    see("#connection", "No input");
    see(".title", "No input came");
    served.add(log.window(2, 0).row("c2", "east", 1).commit());
    see("#connection", "Live");
    see(".title", "No events were seen");
  }

  @Test
  void theClusterTabCountsWindowsThatOnlyAnotherQueryEstimated() {
    served
        .serve(scene.log)
        .add(
            window(0).row("c1", "east", 5).commit(),
            byDevice(0).basis("sampled").phone("c1", Log.bound(5, 4, 6)).commit());
    open("#view=cluster");

    eventually(() -> assertThat(text(".tile")).containsPattern("Awaiting a recount\\s+1\\s"));
  }

  @Test
  void theClusterTabWarnsAfterManyLateWindowsThoughTheLatestWasOnTime() {
    served.serve(scene.log);
    for (int nth = 61; nth < 70; nth++) {
      served.add(window(nth).with("late", true).commitAfter(3000));
    }
    Incident.NONE.stage(served, scene.log);
    open("#view=cluster");

    see(".verdict.warning", "9 of the last 10 windows were late");
  }

  @Test
  void aLinkKeepsTheSearchAndTheSort() {
    play("/#pick=c0001&period=1h");
    see(".leaders", "c0042");
    browser.findElement(By.cssSelector(".leaders input[type=search]")).sendKeys("c000");
    see(".leaders", "2 campaigns");
    click("[title='Sort by spend']");
    click(".title .choices a[href*='period=6h']");
    String link = browser.getCurrentUrl();
    browser.get("about:blank");
    browser.get(link);

    eventually(() -> assertThat(text(".leaders td a")).isEqualToIgnoringWhitespace("c0002,c0001"));
  }

  @Test
  void pickingAComparedCampaignKeepsTheComparisonInTheOrderOfItsCsv() throws IOException {
    play("/#pick=c0001&compare=c0042&period=1h");
    click(".leaders a[href*='pick=c0042']");

    see("h1", "c0042");
    see(".comparison td:first-child", "c0001,c0042");
    List<String> lines = download(".comparison", "pacing-compared.csv");
    assertThat(String.join("", lines)).containsSubsequence("c0001", "c0042");
  }

  /** A dollar an hour, from before the month to the end of a day on which the clocks change. */
  @ParameterizedTest
  @CsvSource({"America/New_York, 2025-11-02, 25, 49", "Australia/Sydney, 2026-10-04, 23, 95"})
  void daysAndMonthsComeFromRollupsAcrossMidnightAndAChangeOfTheClocks(
      ZoneId zone, LocalDate day, int hours, int hoursOfMonth) {
    Log log =
        new Log(
            1,
            day.withDayOfMonth(1).minusDays(1).atStartOfDay(zone).toInstant().toEpochMilli(),
            Log.jobOfMinutes(1));
    MemoryRollupLog rollups = new MemoryRollupLog();
    ResultStore store = rollups.attach(log.storeOfOwnJob());
    int windows = 60 * (24 + hoursOfMonth);
    for (int nth = 0; nth < windows; nth++) {
      store.add(log.window(nth, 0).row("c1", "east", nth % 60 == 0 ? 1_000_000 : 0).commit());
    }
    rollups.save(store);
    store.advanceTo(store.newestCommitMs());
    served.serve(store, Duration.ofMinutes(1));
    open("#pick=c1&tz=" + zone);

    seeSpend("Month", "this month", hoursOfMonth);
    seeSpend("Yesterday", "yesterday", 24);
    seeSpend("Today", "today", hours);
    served.add(log.window(windows, 0).row("c1", "east", 1_000_000).commit());
    see(".headline strong", "$1.00");
    seeSpend("Yesterday", "yesterday", hours);
    seeSpend("Month", "this month", hoursOfMonth + 1);
  }

  private static void seeSpend(String choice, String period, int dollars) {
    eventually(() -> browser.findElement(By.linkText(choice)).click());
    see(".headline", "Spend " + period, "$" + dollars + ".00", "Every event was counted");
  }

  private Log.Draft byDevice(int nth) {
    return window(nth).with("query", "pacing_by_device");
  }
}

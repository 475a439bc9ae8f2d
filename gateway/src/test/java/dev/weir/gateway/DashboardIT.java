package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.store.ResultStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The dashboard's views of results and of the cluster, in a browser. */
class DashboardIT extends BrowserFixture {

  @Test
  void aManagerFindsACampaignWatchesItLiveAndKeepsTheViewAsALink() throws Exception {
    play("/");
    see("h1", "Campaign c0001");
    see(".running", "Spend", "$", "Click rate", "Self-audit");
    see(".leaders", "4 campaigns", "c0042");
    see(".columns", "Spend by region", "By device", "phone");
    assertThat(count(".strip .exact")).isEqualTo(16);
    assertThat(count(".strip .sampled")).isEqualTo(4);
    assertThat(count(".strip .extrapolated")).isEqualTo(2);
    assertThat(count(".strip .degraded")).isEqualTo(2);
    assertThat(count(".strip .was-late")).isEqualTo(1);
    picture("manager-light");

    browser.findElement(By.cssSelector(".leaders input")).sendKeys("42");
    see(".leaders", "1 campaign ");
    browser.findElement(By.cssSelector(".leaders input")).sendKeys(Keys.ENTER);
    see("h1", "Campaign c0042");
    eventually(() -> browser.findElement(By.linkText("eu-west")).click());
    see("h2", "Spend in eu-west");
    String link = browser.getCurrentUrl();
    browser.get("about:blank");
    screen(1440, 1300, "dark");
    browser.get(link);
    see("main", "Campaign c0042", "Spend in eu-west", "phone");
    picture("manager-dark");

    scene.publish(served, Scene.WINDOWS);
    eventually(() -> assertThat(count(".strip span")).isEqualTo(Scene.WINDOWS + 1));
    browser.findElement(By.id("csv")).click();
    eventually(
        () ->
            assertThat(Files.readAllLines(downloads.resolve("pacing.csv")))
                .hasSize(1 + Scene.WINDOWS + 1)
                .filteredOn(line -> line.contains("eu-west"))
                .hasSize(Scene.WINDOWS + 1));
  }

  @Test
  void enterOpensTheNameThatWasTypedThoughTheListIsOldAndALargerCampaignContainsIt() {
    served.serve(scene.log);
    served.add(
        scene
            .log
            .window(0, 0)
            .row("c0", "east", 9_000_000)
            .row("c170", "east", 8_000_000)
            .row("c17", "east", 1_000_000)
            .commit());
    browser.get(served.gateway.url() + "/#pick=c170");
    see(".leaders", "3 campaigns");

    browser.findElement(By.cssSelector(".leaders input")).sendKeys(" c17 ", Keys.ENTER);

    eventually(() -> assertThat(text("h1")).isEqualTo("Campaign c17"));
    see(".headline", "$1.00");
  }

  @Test
  void aCampaignWithNoEventsIsNotShownAsAnExactZero() throws IOException {
    served.serve(scene.log);
    served.add(scene.log.window(0, 0).row("c17", "east", 1_000_000).commit());
    browser.get(served.gateway.url() + "/#pick=C17");

    see(".headline", "No such campaign has events in this period");
    assertThat(text(".headline")).doesNotContain("$0", "Exact");
    picture("unknown-campaign");
  }

  @Test
  void aTotalThatLacksManyLateEventsSaysSo() throws IOException {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    log.change(store, 1, Log::inEventTime);
    served.serve(store, Duration.ofMinutes(1));
    served.add(
        log.window(1, 0).row("c1", "east", 5_000_000).commit(),
        log.window(2, 0).with("events_late", 900).commit());
    browser.get(served.gateway.url() + "/#pick=c1");

    see(".headline", "Degraded", "At least $5.00", "Up to 900 events in the stream came too late");
    picture("late-events");
  }

  @Test
  void windowsFromBeforeAMeasureWasAddedAreDrawnWithoutIt() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    served.serve(store, Duration.ofMinutes(1));
    served.add(log.window(0, 0).row("c1", "east", 5_000_000).commit());
    log.change(
        store, 1, file -> file.replace("SUM(cost_micros)", "COUNT(*) AS seen, SUM(cost_micros)"));
    served.add(log.window(1, 0).commit());

    browser.get(served.gateway.url() + "/#pick=c1");

    see("main", "Seen by region", "Latest window, to");
    eventually(() -> assertThat(count(".strip span")).isEqualTo(2));
  }

  @Test
  void anIdThatNoDoubleCanHoldIsShownAsItIs() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    log.change(
        store,
        1,
        file -> file.replace("campaign_id: {type: text}", "campaign_id: {type: integer}"));
    served
        .serve(store, Duration.ofMinutes(1))
        .add(log.window(1, 0).row("1234567890123456789", "east", 777_000_000).commit());

    browser.get(served.gateway.url());

    see("h1", "1234567890123456789");
    see(".headline", "777");
  }

  @Test
  void eachQueryIsShownInItsOwnWindowsAndATopNAsOneTable() throws Exception {
    ComposedLog log = new ComposedLog();
    served.serve(log.store, Duration.ofMinutes(1)).add(log.upTo(170));

    browser.get(served.gateway.url() + "/#query=so_far&pick=a");
    see("main", "so far in each 1 min, every 10 s", "Profit", "-330");
    eventually(() -> assertThat(count(".strip .exact")).isEqualTo(17));
    picture("cumulative");
    browser.get(served.gateway.url() + "/#query=by_sale_time&pick=a");
    see("main", "each 30 s, by the events’ own times", "Of 5 windows", "3 event(s) came too late");
    picture("event-time");
    eventually(() -> browser.findElement(By.linkText("Best items")).click());
    see("table", "a · tea", "a · jam", "b · oil", "1 to 2");
    assertThat(count("table .uncertain")).isEqualTo(2);
    picture("top-n");
  }

  @Test
  void aNewWindowCostsNoRequestAndAnOpenTotalIsExplainedUntilItIsRecounted() throws Exception {
    play("/#pick=c0001&period=1h");
    see("main", "Of 24 windows", "so far, with its range", "phone");
    eventually(() -> assertThat(count(".strip span")).isEqualTo(Scene.WINDOWS));
    Object requests = requestsMade();

    scene.publish(served, Scene.WINDOWS);
    see(".running", "Of 25 windows");
    assertThat(requestsMade()).isEqualTo(requests);

    Log.Draft open = scene.log.window(25, 0).missingInput().basis("extrapolated");
    served.add(open.row("c0001", "us-east", Log.bound(5, 5, null), 1, 0, "missing_input").commit());
    see(".running", "At least $", "no upper limit until it is recounted", "Plan on $", "1 open");
    see(".off-chart", "off the chart");
    picture("manager-open");

    served.recount(scene.log.window(25, 0).row("c0001", "us-east", 9).recount());
    AtomicInteger next = new AtomicInteger(26);
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              scene.publish(served, next.getAndIncrement());
              return text(".running").contains("1 recounted");
            });
    see(".range", "Between $");
  }

  private static Object requestsMade() {
    return browser.executeScript("return performance.getEntriesByType('resource').length");
  }

  @Test
  void eachTroubleHasItsOwnHeadlineAndAdvice() throws Exception {
    served.serve(scene.log);
    browser.get(served.gateway.url() + "/#view=cluster");
    for (Incident incident : Incident.values()) {
      incident.stage(served, scene.log);
      see(".verdict." + incident.tone + " h1", incident.headline);
      see(".verdict", incident.words);
      assertThat(text(".troubles").contains("slowed")).isEqualTo(incident == Incident.NODE_STARVED);
      if (incident == Incident.NODE_DEAD) {
        see(".last", "node-1 has not reported this close");
      }
      assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
          .isEqualTo(true);
      assertThat(served.get("/metrics").text()).contains(incident.metric);
      picture("trouble-" + incident.name().toLowerCase(Locale.ROOT));
    }
  }

  @Test
  void anotherCampaignsMalformedEventDoesNotDegradeATotal() {
    served.serve(scene.log);
    Log.Draft window = scene.log.window(0, 0).with("reasons", List.of("invalid_input"));
    served.add(window.row("c0001", "east", Log.exact(5_000_000), 10, 1, "invalid_input").commit());
    browser.get(served.gateway.url());

    see(".range", "Exact", "Every event was counted", "Some events in the stream were malformed");
    assertThat(count(".running .degraded, .title .degraded, td .degraded, .strip .degraded"))
        .isZero();
  }

  @Test
  void aHardBurstShowsNoAbsurdFigureAndSaysWhenTheTotalWillBeExact() throws Exception {
    served.serve(scene.log);
    Map<String, ?> measures =
        Map.of(
            "spend", Log.bound(3e7, 1.5e7, 9e7),
            "impressions", Log.bound(900.4, 2, 4000),
            "clicks", Log.bound(144.9, 1, 260),
            "ctr", Log.bound(0.16, 0, 54.46));
    for (int nth = 0; nth < 3; nth++) {
      Log.Draft window = scene.log.window(nth, 0).basis("extrapolated").with("events_unopened", 9);
      served.add(
          window.row(Map.of("campaign_id", "c1", "region", "east"), measures, "accuracy").commit());
    }
    browser.get(served.gateway.url() + "/#period=1h");

    see(".running", "Not known yet", "Plan on $", "It will be exact once Weir has spare capacity");
    see("td", "145", "Not known yet");
    see(".off-chart", "runs off the chart");
    assertThat(text("main")).doesNotContain("144.9", "5,446");
    picture("manager-burst");

    served.recount(scene.log.window(0, 0).row("c1", "east", 9).recount());
    served.recount(scene.log.window(1, 0).row("c1", "east", 9).recount());
    served.add(scene.log.window(3, 0).commit());
    see(".outlook", "should be exact by");
  }

  @Test
  void theListOfCampaignsStaysAfterAQuietMinuteAndCanBeSorted() {
    served.serve(scene.log);
    served.add(
        scene
            .log
            .window(0, 0)
            .row("b", "east", 3)
            .row("a", "east", 2)
            .row("c", "east", 1)
            .commit());
    for (int nth = 1; nth < 10; nth++) {
      served.add(scene.log.window(nth, 0).commit());
    }
    browser.get(served.gateway.url() + "/#period=1h");
    see(".leaders td a", "b,a,c");

    eventually(() -> browser.findElement(By.cssSelector("button[title='Sort by spend']")).click());
    see(".leaders td a", "c,a,b");
    eventually(
        () -> browser.findElement(By.cssSelector("button[title='Sort by campaign']")).click());
    see(".leaders td a", "a,b,c");
  }

  @Test
  void aHostileNameIsShownAsText() {
    play("/");
    eventually(() -> browser.findElement(By.partialLinkText("onerror")).click());

    see("h1", "Campaign " + Scene.HOSTILE);
    see("table", "us-east");
    assertThat(count("main img")).isZero();
    assertThat(browser.getTitle()).isEqualTo("Weir");
  }

  @Test
  void anOperatorSeesLoadAndNodesAndCanPressTheDemoButtons() throws Exception {
    play("/#view=cluster");
    see("main", "Input against capacity", "1 of 24 windows past 2 s", "node-1", "Silent", "0–2, 5");
    see(".verdict.alarm", "Weir node node-1 is down");
    picture("operator");

    browser.findElement(By.id("burst")).click();
    see("#toast", "As you wish.");
    browser.findElement(By.id("kill-node")).click();

    eventually(() -> assertThat(scene.pressed).containsExactly("POST /burst", "POST /kill-node"));
  }

  @Test
  void anOperatorPicksALateWindowAndSeesWhoWasLast() throws Exception {
    play("/#view=cluster");
    eventually(() -> browser.findElement(By.cssSelector(".picker a.late")).click());

    see(".last", "last reader was node-1", "partition 4 from broker 2 after 2.28 s");
    see(".gantt", "from broker 0", "3 partitions in 60 ms", "committed after 2.6 s, by broker 1");
    assertThat(count(".gantt .deadline")).isPositive();
    picture("late-window");

    eventually(() -> browser.findElement(By.linkText("Follow the latest")).click());
    see(".last", "The result was complete after 400 ms");
  }

  @Test
  void fitsAPhone() throws Exception {
    screen(390, 1700, "light");
    play("/");
    see("main", "Self-audit", "phone");
    picture("phone");

    assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
        .isEqualTo(390L);
  }

  @Test
  void saysWhenItIsStartingEmptyCatchingUpOrDisconnected() throws Exception {
    browser.get(served.gateway.url());
    see("h1", "Starting");
    served.serve(scene.log);
    see("h1", "Waiting for the first window");
    picture("empty");
    scene.playOn(served);
    // Those of the next two minutes too, so that none falls overdue meanwhile.
    for (int nth = Scene.WINDOWS; nth < Scene.WINDOWS + 12; nth++) {
      scene.publish(served, nth);
    }
    see("#connection", "Live");
    see("main", "Self-audit");

    served.current.set(false);
    see("#banner", "behind the results topic");
    served.current.set(true);
    see("#connection", "Live");
    served.close();

    see("#connection", "Disconnected");
    picture("disconnected");
  }

  @Test
  void asksForATokenAndThenShowsOnlyWhatItCovers(@TempDir Path folder) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    var only = Map.of("campaign_id", Set.of("c0042"));
    long expiresMs = System.currentTimeMillis() + 3_600_000;
    String token =
        TokenVerifier.sign(secret, parties, new AccessRights(true, only, false, expiresMs));
    served.close();
    served = new Served(Served.options(TokenVerifier.signedWith(secret, parties), scene.demo()));
    play("/");
    see("h1", "Sign in");

    browser.findElement(By.cssSelector("input")).sendKeys(token, Keys.ENTER);

    see("main", "Campaign c0042", "1 campaign ");
    assertThat(text("body")).doesNotContain("c0001", "Cluster", "Kill a node");
    assertThat(browser.getCurrentUrl()).doesNotContain(token);
  }
}

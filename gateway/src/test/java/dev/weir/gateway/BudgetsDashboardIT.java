package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Campaigns against their budgets, in a browser. */
class BudgetsDashboardIT extends BrowserFixture {

  private static final long DOLLAR = 1_000_000;

  /** The window ends at 08:00:10 UTC, with nearly sixteen hours of the day to go. */
  private static Budgeted campaigns(Served gateway) {
    Budgeted job = new Budgeted(gateway, Log.START, file -> file);
    job.put("hasty", 133 * DOLLAR);
    job.put("steady", 6000 * DOLLAR);
    job.put("idle", 50 * DOLLAR);
    job.put("cut", DOLLAR);
    job.put(Scene.HOSTILE, null);
    gateway.add(
        job.log
            .window(0, 0)
            .row("hasty", "east", DOLLAR)
            .row("steady", "east", DOLLAR)
            .row("cut", "east", 1_820_000)
            .commit());
    return job;
  }

  @Test
  void eachCampaignSaysWhatIsLeftAndWhetherItWillLastInAnOrderThatTheFileKeeps()
      throws IOException {
    Budgeted job = campaigns(served);
    open("#tz=UTC");
    eventually(() -> browser.findElement(By.linkText("Budgets")).click());

    see(
        ".budgets tr",
        "cut\n\tOverspent\t$1.82\t$1.00\t182%\t-$0.82",
        "hasty\n\tRunning out\t$1.00\t$133.00");
    see(
        ".budgets tr",
        "steady\n\tOn track",
        "idle\n\tUnderspending\t$0.00\t$50.00\t0%\t$50.00",
        "not valid");
    assertThat(browser.getTitle()).isEqualTo("Weir");
    picture("budgets");

    click("button[title='Sort by runs out']");
    see(".budgets tbody tr:first-child", "hasty");
    assertThat(download(".budgets", "daily-budgets.csv"))
        .hasSize(1 + 5)
        .element(1)
        .asString()
        .startsWith("\"hasty\"")
        .contains(",133,1,1,1,132,", "2027-01-15T08:22:10Z,true");

    job.put("hasty", DOLLAR);
    see(".budgets tr", "hasty\n\tSpent");
    screen(390, 700, "light");
    assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    picture("budgets-phone");
  }

  @Test
  void aCampaignsOwnPageHasItsBudgetsEvenIfItHasNeverSpent() throws IOException {
    Budgeted job = campaigns(served);
    open("#view=budgets&tz=UTC");
    eventually(() -> browser.findElement(By.linkText("idle")).click());
    see(".headline strong", "$0.00");
    see(".budget", "Daily budget", "Lifetime budget", "$50.00 left of $50.00");

    open("#pick=cut&tz=UTC");
    see(".running .u-legend", "Daily budget");
    picture("campaign-with-budgets");

    job.log.change(
        job.store,
        1,
        file ->
            file.replace("FROM impressions", "FROM impressions WHERE region = 'east'")
                + Budgeted.BUDGETS);
    job.spend(1, 2, "cut", 1);
    see(".budget", "unknown since the job was changed");
  }

  @Test
  void anOpenListFollowsAChangeOfItsMeasuresUnit() {
    Budgeted job = campaigns(served);
    open("#view=budgets&tz=UTC");
    see(".budgets tr", "$133.00");

    job.log.change(
        job.store,
        1,
        file -> file.replace("SUM(cost_micros)", "SUM(cost_micros) / 1e6") + Budgeted.BUDGETS);
    job.spend(1, 2, "cut", 1);

    see(".budgets tr", "133,000,000");
  }

  /** Serves only those with a token, and returns one that is limited to a campaign. */
  private String requireToken(Path folder, String campaign) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    var only = Map.of("campaign_id", Set.of(campaign));
    var access = new AccessRights(true, only, false, System.currentTimeMillis() + 3_600_000);
    served.close();
    served = new Served(Served.options(TokenVerifier.signedWith(secret, parties), null));
    return TokenVerifier.sign(secret, parties, access);
  }

  private static void signIn(String token) {
    see("h1", "Sign in");
    browser.findElement(By.cssSelector("input")).sendKeys(token, Keys.ENTER);
  }

  @Test
  void whatIsLeftAgreesWithAnEstimatedSpendAndTheWorstCaseIsNamed(@TempDir Path folder)
      throws Exception {
    String token = requireToken(folder, "c1");
    Budgeted job = new Budgeted(served, Log.START, file -> file);
    job.put("c1", 100 * DOLLAR);
    var spend = Log.bound(30 * DOLLAR, 20 * DOLLAR, 60 * DOLLAR);
    served.add(job.log.window(0, 0).basis("sampled").row("c1", "east", spend, 1, 0).commit());
    open("#view=budgets&tz=UTC");
    signIn(token);

    see(".budgets tbody", "about 30%", "about $70.00", "worst case $");
    click(".budgets td a");
    see(".budget", "about $70.00 left of $100.00, worst case $", "about $30.00 spent since");
  }

  @Test
  void aBudgetSaysWhenItsDayBeganInThePagesZoneAndItsLinkCoversThatDay(@TempDir Path folder)
      throws Exception {
    String token = requireToken(folder, "c1");
    // The day begins in UTC with window 6, and in Caracas four hours later, with window 1446.
    long firstMs = Instant.parse("2026-07-01T23:59:00Z").toEpochMilli();
    Budgeted job = new Budgeted(served, firstMs, file -> file);
    job.put("c1", 5000 * DOLLAR);
    job.spend(0, 1448, "c1", DOLLAR);
    open("#view=budgets&tz=America/Caracas&period=1h");
    signIn(token);

    see(".budgets tbody", "$1,442.00", "Jul 1", "20:00");
    click(".budgets td a");
    see(".headline strong", "$1,442.00");
    open("#pick=c1&tz=America/Caracas");
    see(".headline strong", "$2.00");
    see(".budget", "$1,442.00 spent since Jul 1", "20:00");
  }

  @Test
  void anyNameOfAZoneIsUsedAndNamedAndAWrongOneIsPointedOut() {
    campaigns(served);
    Map.of("Asia/Kolkata", "13:30:10", "Europe/Kyiv", "10:00:10", "US/Eastern", "03:00:10")
        .forEach(
            (zone, time) -> {
              open("#view=budgets&tz=" + zone);
              see("main", "Times are in " + zone, "as of " + time);
            });

    open("#view=budgets&tz=Mars");
    see("main", "“Mars” is not a time zone", "hasty");
  }

  @Test
  void aLimitThatLastsForYearsSaysWhichYear() {
    Budgeted job = new Budgeted(served, Log.START, file -> file);
    job.put("slow", 30 * DOLLAR);
    job.spend(0, 6, "slow", 1);
    open("#view=budgets&budget=lifetime&tz=UTC");

    see(".budgets tbody", ", 2036, ");
  }

  @Test
  void statusesStayWithANoteWhileResultsAreOverdue() {
    campaigns(served);
    served.clock = () -> Log.START + 60_000;
    open("#view=budgets&tz=UTC");

    see(".budgets", "On track\nresults are overdue", "Underspending\nresults are overdue");
    see("#banner", "may be too low");
  }

  @Test
  void everyRowCanBeReachedAndACampaignsPageLeadsToItsOwn() {
    Budgeted job = campaigns(served);
    IntStream.range(0, 55).forEach(nth -> job.put("c" + nth, DOLLAR));
    open("#view=budgets&tz=UTC");
    see(".budgets", "the first 50 of 60");
    click(".budgets .more");
    eventually(() -> assertThat(count(".budgets tbody tr")).isEqualTo(60));
    assertThat(text(".budgets h2")).doesNotContain("the first");

    open("#pick=idle&find=hasty&tz=UTC");
    click(".budget a");
    see(".budgets", "1 campaign", "idle");
  }

  @Test
  void aBudgetThatIsAddedToTheJobAppearsWithoutAReload() {
    Budgeted job = campaigns(served);
    open("#view=budgets&tz=UTC");
    see(".budgets", "hasty");

    String monthly =
        "  monthly: {query: pacing, measure: spend, table: campaigns, by: campaign_id,"
            + " limit: lifetime, period: month}\n";
    job.log.change(job.store, 1, file -> file + Budgeted.BUDGETS + monthly);
    job.spend(1, 2, "cut", 1);

    see(".title .choices", "Monthly");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: DASHBOARD-1, forecasts carry a short burst on for the rest of the day",
      withExceptions = AssertionError.class)
  void aShortBurstDoesNotMakeABudgetRunOut() {
    Budgeted job = new Budgeted(served, Log.START, file -> file);
    job.put("steady", 10_000 * DOLLAR);
    job.spend(0, 360, "steady", DOLLAR);
    job.spend(360, 362, "steady", 20 * DOLLAR);
    open("#view=budgets&tz=UTC");
    see(".budgets", "$400.00");

    assertThat(text(".budgets")).doesNotContain("Running out");
  }

  @Test
  void aRefreshKeepsASelectionAndAPress() {
    campaigns(served);
    open("#view=budgets&tz=UTC");
    see(".budgets", "$1.82");

    browser.executeScript(
        "getSelection().selectAllChildren(document.querySelector('.budgets td:nth-child(3)'))");
    see(".budgets h2", "paused");
    assertThat((String) browser.executeScript("return String(getSelection())")).contains("$1.82");
    browser.executeScript("getSelection().removeAllRanges()");
    eventually(() -> assertThat(text(".budgets h2")).doesNotContain("paused"));

    var heading = By.cssSelector("button[title='Sort by budget']");
    eventually(() -> new Actions(browser).clickAndHold(browser.findElement(heading)).perform());
    see(".budgets h2", "paused");
    new Actions(browser).release().perform();
    see(".budgets tbody tr:first-child", "steady");
  }

  @Test
  void namesStayInViewWhileTheTableScrollsOnAPhone() {
    screen(390, 700, "light");
    campaigns(served);
    open("#view=budgets&tz=UTC");
    see(".budgets", "hasty");

    var isInView =
        browser.executeScript(
            """
            const box = document.querySelector('.budgets .scroll');
            box.scrollLeft = box.scrollWidth;
            return box.scrollLeft > 0 && box.querySelector('td').getBoundingClientRect().left >= 0;
            """);
    assertThat(isInView).isEqualTo(true);
  }

  @Test
  void aTokenSeesItsOwnCampaignsOnEitherGatewayAndIsToldWhenOneFreezes(@TempDir Path folder)
      throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    var only = Map.of("campaign_id", Set.of("hasty", "idle"));
    var access = new AccessRights(true, only, false, System.currentTimeMillis() + 3_600_000);
    served.close();
    served =
        campaigns(new Served(Served.options(TokenVerifier.signedWith(secret, parties), null)))
            .served;
    Budgeted second =
        campaigns(new Served(Served.options(TokenVerifier.signedWith(secret, parties), null)));
    try (Served other = second.served;
        Relay relay = new Relay(served)) {
      browser.get(relay.url() + "/#view=budgets&tz=UTC");
      see("h1", "Sign in");
      browser
          .findElement(By.cssSelector("input"))
          .sendKeys(TokenVerifier.sign(secret, parties, access), Keys.ENTER);
      see(".budgets", "2 campaigns", "hasty", "idle");
      assertThat(text("body")).doesNotContain("steady", "Cluster");

      relay.freeze();
      see("#connection", "Disconnected");

      second.spend(1, 2, "idle", 7 * DOLLAR);
      relay.moveTo(other);
      see(".budgets", "2 campaigns", "$43.00");
      see("#connection", "Live");
    }
  }
}

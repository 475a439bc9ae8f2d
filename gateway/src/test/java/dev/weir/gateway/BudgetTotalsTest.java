package dev.weir.gateway;

import static dev.weir.gateway.Budgeted.DAILY;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.InputFindings.BudgetFault;
import dev.weir.engine.InputFindings.UnjudgedBudget;
import dev.weir.engine.result.UnusedGroupsRecord;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.auth.TokenVerifier;
import dev.weir.gateway.budget.Alert;
import dev.weir.gateway.budget.BudgetView;
import dev.weir.gateway.budget.BudgetWatch;
import dev.weir.gateway.budget.Budgets;
import dev.weir.gateway.budget.HoldReason;
import dev.weir.gateway.budget.Standing;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ServedBound;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Budgets whose totals are sampled, large or refused. */
class BudgetTotalsTest {

  private static final long LIMIT = 500_000_000;

  private final List<Alert> alerts = new ArrayList<>();
  private Gateway.Options options = Gateway.Options.local(0);
  private Budgeted job = new Budgeted(START, file -> file);

  @AfterEach
  void stop() {
    job.served.close();
  }

  private void restart(UnaryOperator<String> edit, long roomBytes) {
    job.served.close();
    job = new Budgeted(new Served(options), START, edit, roomBytes);
  }

  private BudgetWatch judged() {
    var watch = new BudgetWatch(job.served.budgets, alerts::add);
    for (int steps = 0; watch.step(job.served.clock.getAsLong(), 0); steps++) {
      assertThat(steps).isLessThan(1000);
    }
    return watch;
  }

  private BudgetView daily() {
    return job.served.budgets.view("daily").orElseThrow();
  }

  private static Standing firstOf(BudgetView view) {
    return view.standingsOf(view.table().select(GroupFilter.ALL), false).get(0);
  }

  private void sampleABreakdown(long unlisted) {
    restart(file -> file.replace("query: pacing,", "query: pacing_by_device,"), Long.MAX_VALUE);
    job.put("c1", LIMIT);
    job.served.add(
        job.log
            .window(0, 0)
            .phone("c1", bound(15_000, 14_000, 16_000))
            .with("unlisted", Map.of("spend", bound(0, 0, unlisted), "impressions", exact(0)))
            .commit());
  }

  @Test
  void aLightlySampledBreakdownIsJudgedByWhatItReallyLeftUnlisted() throws Exception {
    sampleABreakdown(97_000);

    judged();

    assertThat(alerts).isEmpty();
    assertThat(job.row(DAILY, "c1").toString())
        .contains("\"high\":113000}", "\"left\":499887000,", "\"safe\":true");
  }

  @Test
  void noRouteGivesALimitedTokenWhatWasLeftUnlisted(@TempDir Path folder) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(32));
    var parties = new TokenVerifier.Parties(Optional.empty(), "weir");
    options = Served.options(TokenVerifier.signedWith(secret, parties), null);
    sampleABreakdown(97_000);
    long untilMs = System.currentTimeMillis() + 86_400_000;
    var rights = new AccessRights(true, Map.of("campaign_id", Set.of("c1")), false, untilMs);
    String[] token = {"Authorization", "Bearer " + TokenVerifier.sign(secret, parties, rights)};

    for (String path :
        List.of(DAILY, DAILY + "?format=csv", "/api/queries/pacing_by_device/metrics")) {
      assertThat(job.served.get(path, token).text())
          .contains("449986500")
          .doesNotContain("113000", "499887000");
    }
    try (var stream = job.served.streamAt(DAILY + "/stream", token)) {
      assertThat(stream.next().data().at("/rows/0/left").asLong()).isEqualTo(449_986_500);
    }
  }

  @Test
  void aLimitedCallerIsSafeTooAndGetsTheSameRowWhateverOthersSpent() {
    sampleABreakdown(97_000);
    firstOf(daily().hidingNothing());
    Standing row = firstOf(daily());
    sampleABreakdown(3_456_789);

    assertThat(firstOf(daily())).isEqualTo(row);
    assertThat(row.isSafe()).isTrue();
    assertThat(row.left()).isEqualTo(0.9 * (LIMIT - 15_000));
    assertThat(row.spending().spent().high()).isGreaterThan(1e9);
  }

  @ParameterizedTest
  @ValueSource(longs = {49_000_000, 51_000_000, 449_000_000, 460_000_000, LIMIT, 100 * LIMIT})
  void aLimitedCallerNeverHasMoreLeftThanThereIs(long unlisted) {
    sampleABreakdown(unlisted);

    Standing row = firstOf(daily());

    assertThat(row.left()).isLessThanOrEqualTo(firstOf(daily().hidingNothing()).left());
    assertThat(row.isSafe()).isEqualTo(unlisted < 0.9 * LIMIT).isEqualTo(row.left() > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLargeBudgetThatIsNotByTheFirstFieldIsAddedUpInParts(boolean isExact) throws Exception {
    restart(
        file -> file.replaceFirst("SECOND\\), campaign_id, region", "SECOND), region, campaign_id"),
        24 << 20);
    Log.Draft window = job.log.window(0, 0).unlisted(isExact ? 0 : 1);
    for (int nth = 0; nth < 25_000; nth++) {
      job.put("c" + nth, 500);
      window.row("c" + nth, "east", nth == 7 ? 1001 : 1);
    }
    job.served.add(window.commit());

    judged();

    assertThat(alerts).isNotEmpty().allMatch(alert -> alert.group().value(0).equals("c7"));
    assertThat(job.served.get(DAILY + "?top=3").json().at("/rows/0").toString())
        .contains("\"c7\"", "\"low\":1001", "\"reasons\":[\"spent\"]");
    try (var stream = job.served.streamAt(DAILY + "/stream")) {
      for (int nth = 1; nth <= 25; nth++) {
        JsonNode event = stream.next().data();
        assertThat(event.get("rows")).hasSize(1000);
        assertThat(event.get("more").asBoolean()).isEqualTo(nth < 25);
      }
    }
  }

  @Test
  void aWindowWhoseSchemaIsUnconfirmedHasNoUpperBoundButIsPacedOn() {
    job.put("c1", 5000);
    job.spend(0, 1, "c1", 100);
    job.served.add(
        job.log
            .window(1, 0)
            .row("c1", "east", bound(150, 0, null), 1, 0, "accuracy", "unconfirmed_schema")
            .unlisted(null)
            .with("reasons", List.of("accuracy", "unconfirmed_schema"))
            .commit());

    Standing row = firstOf(daily());

    assertThat(row.spending().spent())
        .isEqualTo(new ServedBound(250, 100, Double.POSITIVE_INFINITY));
    assertThat(row.spending().pace()).isEqualTo(400);
    assertThat(row.isSafe()).isTrue();
  }

  @Test
  void tenthsAreExactInABudgetThatIsNotByTheFirstField() throws Exception {
    restart(
        file ->
            file.replaceFirst("SECOND\\), campaign_id, region", "SECOND), region, campaign_id")
                .replace("cost_micros: {type: integer,", "cost_micros: {type: decimal, scale: 1,"),
        Long.MAX_VALUE);
    job.put("c1", 1);
    job.served.add(job.log.window(0, 0).row("c1", "east", exact(0.3), 1, 0).commit());

    assertThat(job.row(DAILY, "c1").get("spent").toString())
        .isEqualTo("{\"estimate\":0.3,\"low\":0.3,\"high\":0.3}");
  }

  @Test
  void aRowHasTheSpendOfItsOtherSpellingUnlessThatHasARowOfItsOwn() {
    String composed = "caf\u00e9";
    String decomposed = "cafe\u0301";
    job.put(decomposed, 500);
    job.served.add(
        job.log.window(0, 0).row(composed, "east", 400).row(decomposed, "east", 101).commit());

    assertThat(firstOf(daily()).spending().spent().low()).isEqualTo(501);
    assertThat(firstOf(daily()).reasons()).containsExactly(HoldReason.SPENT);

    job.put(composed, 500);
    job.spend(1, 2, composed, 1);
    assertThat(firstOf(daily()).spending().spent().low()).isEqualTo(101);

    job.served.tables.forEach(table -> table.remove(composed, 0));
    assertThat(firstOf(daily()).spending().spent().low()).isEqualTo(502);
  }

  @Test
  void aRowHasTheSpendOfASpellingThatIsPartlyComposed() {
    job.put("\u00e9t\u00e9", 500);
    job.spend(0, 1, "\u00e9te\u0301", 700);

    assertThat(firstOf(daily()).spending().spent().low()).isEqualTo(700);
  }

  /** The Kelvin sign is another spelling of K, and a join prefers the composed row. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachSpellingIsCountedOnceAndAlertsWhereverItsFieldIs(boolean leads) {
    String order = leads ? "campaign_id, region" : "region, campaign_id";
    restart(
        file -> file.replaceFirst("SECOND\\), campaign_id, region", "SECOND), " + order),
        Long.MAX_VALUE);
    List.of("\u00e9t\u00e9", "e\u0301te\u0301", "K", "\u00e0a\u0300")
        .forEach(name -> job.put(name, 500));
    job.spend(0, 1, "other", 1);
    BudgetWatch watch = judged();
    Log.Draft window = job.log.window(1, 0);
    IntStream.range(0, 20_000).forEach(nth -> window.row("c" + nth, "east", 1));
    for (String region : List.of("east", "Que\u0301bec")) {
      window.row("\u00e9te\u0301", region, 100).row("e\u0301t\u00e9", region, 200);
      window.row("\u212a", region, 10).row("a\u0300\u00e0", region, 1);
    }
    job.served.add(window.commit());

    assertThat(daily().standingsOf(daily().table().select(GroupFilter.ALL), true))
        .extracting(row -> row.spending().spent().low())
        .containsExactly(20.0, 0.0, 2.0, 600.0);
    watch.step(job.served.clock.getAsLong(), 0);
    assertThat(alerts).isNotEmpty().allMatch(its -> its.group().value(0).equals("\u00e9t\u00e9"));

    job.put("\u00e0\u00e0", 500);
    assertThat(daily().standingsOf(daily().table().select(GroupFilter.ALL), true))
        .extracting(row -> row.spending().spent().low())
        .containsExactly(20.0, 0.0, 0.0, 2.0, 600.0);
  }

  @Test
  void aRowAllowsForTheInvalidEventsOfAnotherSpelling() {
    job.put("\u00e9t\u00e9", 5000);
    var own = new UnusedGroupsRecord.Listed(List.of("\u00e9te\u0301", "east"), new Counts(2, 0, 0));
    job.served.add(
        job.log
            .window(0, 0)
            .row("tidy", "east", 100)
            .with("events_invalid", 2)
            .with("unused_by_group", Map.of("listed", List.of(own), "others", Counts.NONE))
            .commit());

    assertThat(firstOf(daily()).reasons()).containsExactly(HoldReason.MAYBE_SPENT);
  }

  @Test
  void aRowWhoseOldWindowsCannotBeReadStartsOnAQuarterOfAnHourAndStopsNoOther() throws Exception {
    job.store.readOldRowsFrom((wanted, found) -> {});
    job.put("c1", 700, "-08:00:20", null, 0);
    job.put("later", 1);
    job.spend(0, 999, "c1", 1);
    job.spend(999, 1000, "later", 1);

    judged();

    assertThat(alerts).extracting(alert -> alert.group().value(0)).contains("c1", "later");
    assertThat(job.row(DAILY, "c1").get("spent").toString())
        .isEqualTo("{\"estimate\":999,\"low\":909,\"high\":999}");
  }

  @Test
  void aGatewaySaysWhichBudgetsItCannotJudgeAndWhy() {
    job.put("c1", 5);
    job.put("mars", 5, "Mars/Olympus", null, 0);
    job.served.tables.get(1).put("junk", cells(), column -> true, 0);
    job.served.tables.get(1).freshAt(0);

    assertThat(judged().findings())
        .containsExactly(
            new UnjudgedBudget("daily", BudgetFault.BAD_ROWS, 1, ""),
            new UnjudgedBudget("lifetime", BudgetFault.STALE_TABLE, 0, ""),
            new UnjudgedBudget("lifetime", BudgetFault.LACKING_ROWS, 0, ""));

    job.remove("mars");
    job.remove("junk");
    job.served.tables.get(1).freshAt(Long.MAX_VALUE);
    assertThat(judged().findings()).isEmpty();
  }

  private static List<String> cells() {
    return IntStream.range(0, 5).mapToObj(any -> (String) null).toList();
  }

  @Test
  void aRefusalThatLastsIsReported() {
    var watch =
        new BudgetWatch(new Budgets(job.store, (topic, empty) -> Optional::empty), alerts::add);

    watch.step(START, 0);
    assertThat(watch.findings()).isEmpty();
    watch.step(START, 30_000);

    assertThat(watch.findings())
        .hasSize(2)
        .allMatch(found -> found.why().contains("has not read table campaigns"));
  }
}

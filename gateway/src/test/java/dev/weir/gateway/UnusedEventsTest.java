package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.JobTrait;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.result.UnusedGroupsRecord;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ExactSums;
import dev.weir.gateway.store.ResultStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Late and invalid events show in every total that may lack them. Each window has 5,000 events. */
class UnusedEventsTest {

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private final Served served =
      new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1));

  @AfterEach
  void stop() {
    served.close();
  }

  private Log.Draft window(int nth) {
    return log.window(nth, 0).row("c1", "east", 100);
  }

  private Log.Draft withInvalid(Log.Draft window, int events) {
    return window.with("events_invalid", events).with("reasons", List.of("invalid_input"));
  }

  /** Windows 1 to 29 in event time, of which the twentieth counts something. */
  private void publishInEventTime(UnaryOperator<Log.Draft> twentieth) {
    log.change(store, 1, Log::inEventTime);
    for (int nth = 1; nth < 30; nth++) {
      served.add((nth == 20 ? twentieth.apply(window(nth)) : window(nth)).commit());
    }
  }

  private static String range(int from, int to) {
    return "from=%d&to=%d".formatted(START + from * WINDOW, START + to * WINDOW);
  }

  private JsonNode total(int from, int to) throws Exception {
    return served.get(Served.PACING + "totals?" + range(from, to)).json();
  }

  private List<Integer> degradedWindows() throws Exception {
    List<Integer> degraded = new ArrayList<>();
    for (int nth = 1; nth < 30; nth++) {
      if (total(nth, nth + 1).at("/rows/0/reasons").toString().contains("late_input")) {
        degraded.add(nth);
      }
    }
    return degraded;
  }

  @Test
  void invalidEventsDegradeATotalOnlyPastTheToleranceButAlwaysShow() throws Exception {
    served.add(withInvalid(window(0), 10).commit(), window(1).commit());

    JsonNode past = total(0, 1);
    assertThat(past.get("past_tolerance").asBoolean()).isTrue();
    assertThat(past.at("/rows/0/reasons").toString()).contains("invalid_input");
    assertThat(past.at("/rows/0/measures/spend"))
        .hasToString("{\"estimate\":100,\"low\":100,\"high\":10000100}");
    assertThat(past.at("/rows/0/pace/spend").asLong()).isEqualTo(10_000_100);
    JsonNode within = total(0, 2);
    assertThat(within.get("events_invalid").asInt()).isEqualTo(10);
    assertThat(within.at("/rows/0/degraded").asBoolean(true)).isFalse();
    assertThat(within.at("/rows/0/basis").asText()).isEqualTo("exact");
    assertThat(served.get(Served.PACING + "totals?format=csv&" + range(0, 2)).text())
        .contains("stale,events_invalid,events_late,events_wild\r\n")
        .endsWith(",10,0,0\r\n");
    assertThat(
            served.get(Served.PACING + "cumulative?step=10s&" + range(0, 2)).json().get("points"))
        .map(point -> point.get("degraded").asBoolean())
        .containsExactly(true, false);
  }

  @Test
  void aSmallGroupThatLostEveryEventGetsADegradedRowAndNoOtherDoes() throws Exception {
    var five = new UnusedGroupsRecord.Listed(List.of("small", "east"), new Counts(5, 0, 0));
    served.add(
        withInvalid(window(0), 5)
            .with("unused_by_group", Map.of("listed", List.of(five), "others", Counts.NONE))
            .commit());

    JsonNode total = served.get(Served.PACING + "totals?by=campaign_id&" + range(0, 1)).json();

    assertThat(total.get("rows"))
        .map(
            row ->
                row.at("/group/campaign_id").asText()
                    + " "
                    + row.get("degraded")
                    + " "
                    + row.at("/measures/spend/high"))
        .containsExactlyInAnyOrder("c1 false 100", "small true 5000000");
    assertThat(total.get("past_tolerance").asBoolean()).isTrue();
    for (String pick : List.of("small", "c1")) {
      try (var stream = served.follow("dashboard?pick=" + pick)) {
        stream.next();
        assertThat(stream.next().data().get("past_tolerance").asBoolean())
            .isEqualTo(pick.equals("small"));
      }
    }
  }

  @Test
  void invalidEventsBesideARangeInEventTimeMayBeItsOwn() throws Exception {
    var junk =
        Map.of(
            "listed",
            List.of(new UnusedGroupsRecord.Listed(List.of(), new Counts(50, 0, 0))),
            "others",
            Counts.NONE);
    publishInEventTime(window -> window.with("invalid_before", junk).with("invalid_after", junk));

    assertThat(total(20, 21).get("events_invalid").asInt()).isEqualTo(100);
    assertThat(total(20, 22).get("events_invalid").asInt()).isEqualTo(50);
    assertThat(total(20, 21).get("past_tolerance").asBoolean()).isTrue();
  }

  @Test
  void tombstonesHideNoInvalidEvents() throws Exception {
    served.add(withInvalid(window(0), 5).with("tombstones", 2500).commit());

    assertThat(total(0, 1).get("past_tolerance").asBoolean()).isTrue();
  }

  @Test
  void eventsThatNoReaderHasSeenMayBeLateForAnyEarlierWindow() throws Exception {
    publishInEventTime(window -> window.with("events_unread", 900).with("events_late_error", 900));
    assertThat(degradedWindows()).hasSize(19);

    store.addRecount(window(20).recount());
    assertThat(degradedWindows()).isEmpty();
  }

  @Test
  void soMayMissingEventsThatNoEstimateIncludes() throws Exception {
    publishInEventTime(window -> missing(window, 900).with("events_late_error", 900));
    assertThat(degradedWindows()).hasSize(19);

    store.addRecount(window(20).recount());
    assertThat(degradedWindows()).isEmpty();
  }

  @Test
  void aBillSearchesTheInputFromAWindowThatCouldNotCountWhatItMissed() {
    publishInEventTime(window -> missing(window, null));
    var query = store.job().queries().get(0);
    var range = new ExactSums.Stretch(START + 10 * WINDOW, START + 11 * WINDOW);

    var bill = new ExactSums(store, query, List.of(query.measures().get(0).numerator()), range);

    assertThat(bill.lateCountedToMs(range)).isEqualTo(START + 21 * WINDOW);
  }

  private static Log.Draft missing(Log.Draft window, Integer events) {
    return window.with("events_missing", events).with("reasons", List.of("missing_input"));
  }

  @Test
  void soMayEventsThatWereLostBeforeAnyNodeCountedThem() throws Exception {
    publishInEventTime(window -> missing(window, null));

    assertThat(degradedWindows()).hasSize(19);
    assertThat(total(5, 6).at("/rows/0/measures/spend/high").isNull()).isTrue();
    assertThat(total(5, 6).at("/rows/0/pace/spend"))
        .isEqualTo(total(5, 6).at("/rows/0/measures/spend/low"));
    store.addRecount(window(20).recount());
    assertThat(degradedWindows()).isEmpty();
  }

  @Test
  void junkThatNamesNoGroupCountsOnlyAgainstTheWhole() throws Exception {
    served.add(withInvalid(window(0).row("small", "east", 0), 5).commit());

    JsonNode total = served.get(Served.PACING + "totals?campaign_id=small&" + range(0, 1)).json();

    assertThat(total.at("/rows/0/measures/spend/high").asInt(-1)).isZero();
    assertThat(total.at("/rows/0/degraded").asBoolean(true)).isFalse();
    assertThat(total.get("events_invalid").asInt()).isEqualTo(5);
  }

  @Test
  void aBillSearchesTheInputFromALaterWindowThatHasNoResult() {
    publishInEventTimeWithoutTheTwentieth();
    var query = store.job().queries().get(0);
    var range = new ExactSums.Stretch(START + 10 * WINDOW, START + 11 * WINDOW);

    var bill = new ExactSums(store, query, List.of(query.measures().get(0).numerator()), range);

    assertThat(bill.lateCountedToMs(range)).isEqualTo(START + 21 * WINDOW);
    assertThat(bill.lateEstimatedToMs(range)).isEqualTo(START + 21 * WINDOW);
  }

  @Test
  void aLaterWindowThatHasNoResultMayHaveCountedLateEvents() throws Exception {
    publishInEventTimeWithoutTheTwentieth();

    assertThat(degradedWindows()).contains(10);
  }

  private void publishInEventTimeWithoutTheTwentieth() {
    log.change(store, 1, Log::inEventTime);
    IntStream.range(1, 30)
        .filter(nth -> nth != 20)
        .forEach(nth -> served.add(window(nth).commit()));
  }

  @Test
  void aTotalDoesNotRunAcrossAChangeToAnotherTimeField() throws Exception {
    log.change(store, 1, Log::inEventTime);
    served.add(window(1).commit(), window(2).commit());
    log.change(store, 4, file -> Log.inEventTime(file).replace("made", "paid"));
    served.add(window(3).commit(), window(4).commit());

    assertThat(total(1, 5).get("from").asLong()).isEqualTo(START + 3 * WINDOW);
    assertThat(total(1, 5).get("clipped_by_change").asBoolean()).isTrue();
  }

  @Test
  void aLightSourceThatLostEveryEventDegradesATotal() throws Exception {
    String sources = Files.readString(Path.of("..", "examples", "pacing-sources.yaml"));
    log.change(store, 1, any -> sources);
    Log.Draft noClicks = log.window(1, 0).row("c1", "east", Log.exact(100), 4996, 0);
    served.add(withInvalid(noClicks, 4).commit());

    JsonNode total = total(1, 2);

    assertThat(total.at("/rows/0/measures/clicks/high").asInt()).isEqualTo(4);
    assertThat(total.get("past_tolerance").asBoolean()).isTrue();
  }

  @Test
  void eachSourceIsHeldToTheToleranceOfItsOwnEventsAndWidensItsOwnSums() throws Exception {
    String sources = Files.readString(Path.of("..", "examples", "pacing-sources.yaml"));
    log.change(store, 1, any -> sources);
    served.add(ofSources(1, 4, 4, 0), ofSources(2, 0, 4, 4), ofSources(3, 0, 3996, 0));

    assertThat(total(1, 2).at("/rows/0/degraded").asBoolean(true)).isFalse();
    assertThat(total(2, 4).at("/rows/0/degraded").asBoolean(true)).isFalse();
    JsonNode row = total(2, 3).at("/rows/0");
    assertThat(row.get("reasons").toString()).contains("invalid_input");
    assertThat(row.at("/pace/clicks").asInt()).isEqualTo(4);
    assertThat(row.at("/pace/spend").asInt()).isEqualTo(100);
    assertThat(served.get(Served.PACING + "totals?format=csv&" + range(2, 3)).text())
        .contains("invalid_input");
  }

  private ShardResult ofSources(int nth, int invalidWins, int clicks, int invalidClicks) {
    Log.Draft window =
        log.window(nth, 0).row("c1", "east", Log.exact(100), 5000 - clicks, clicks - invalidClicks);
    return withInvalid(window, invalidWins + invalidClicks)
        .with(
            "by_source",
            Map.of(
                "impressions",
                new SubsetCounts(5000 - clicks, invalidWins, 0, 0),
                "clicks",
                new SubsetCounts(clicks, invalidClicks, 0, 0)))
        .commit();
  }

  @Test
  void aBreakdownThatIsBoundedByItsWholeGroupsAllowsForItsOwnInvalidEvents() throws Exception {
    served.add(
        window(0).commit(), withInvalid(log.window(0, 0).phone("c1", Log.exact(60)), 10).commit());

    JsonNode row =
        served.get(Served.PACING + "breakdown?by=device&" + range(0, 1)).json().at("/rows/0");

    assertThat(row.get("reasons").toString()).contains("invalid_input");
    assertThat(row.at("/measures/spend/high").asLong()).isGreaterThanOrEqualTo(100);
    assertThat(total(0, 1).at("/rows/0/basis").asText()).isEqualTo("exact");
  }

  @Test
  void aQueryThatLostOtherEventsDoesNotStandInForABreakdown() throws Exception {
    served.add(
        withInvalid(window(0), 1).commit(),
        log.window(0, 0).phone("c1", Log.bound(500, 400, 600)).commit());

    JsonNode spend =
        served
            .get(
                "/api/queries/"
                    + Log.JOB.queries().get(1).name()
                    + "/totals?campaign_id=c1&"
                    + range(0, 1))
            .json()
            .at("/rows/0/measures/spend");

    assertThat(spend.get("estimate").asLong()).isEqualTo(500);
    assertThat(spend.get("high").asLong()).isGreaterThan(500);
  }

  @Test
  void aBreakdownsPaceAllowsForWhatItsSampleLeftOut() throws Exception {
    served.add(
        window(0).commit(),
        log.window(0, 0).phone("c1", Log.bound(40, 30, 50)).unlisted(60).commit());

    JsonNode row =
        served
            .get("/api/queries/pacing_by_device/totals?device=tablet&" + range(0, 1))
            .json()
            .at("/rows/0");

    assertThat(row.at("/pace/spend").asLong()).isEqualTo(60);
  }

  @Test
  void aSmallGroupOfAnOlderJobIsNotCalledWholeIfItMayHaveLostHalf() throws Exception {
    log.change(store, 1, file -> file, Set.of(JobTrait.UNUSED_IN_TOTAL));
    served.add(withInvalid(window(1).row("small", "east", Log.exact(1), 1, 0), 1).commit());

    JsonNode total = served.get(Served.PACING + "totals?campaign_id=small&" + range(1, 2)).json();

    assertThat(total.at("/rows/0/degraded").asBoolean(true)).isTrue();
  }

  @Test
  void aCountOfItemsIsNotTakenForOneOfRecords() throws Exception {
    UnaryOperator<String> withItems = file -> "each: line\nmax_items: 20\n" + file;
    log.change(store, 1, withItems, Set.of(JobTrait.UNWEIGHED_RECORDS));
    served.add(withInvalid(window(1), 40).commit());
    log.change(store, 2, withItems);
    served.add(withInvalid(window(2), 40).commit());

    assertThat(total(2, 3).at("/rows/0/measures/spend/high").asLong()).isEqualTo(40_000_100);
    assertThat(total(1, 2).at("/rows/0/measures/spend/high").asLong()).isEqualTo(800_000_100);
  }

  @Test
  void anOlderJobsInvalidRecordsAreNotDilutedByTheItemsThatCameAfterItsUpgrade() throws Exception {
    UnaryOperator<String> withItems = file -> "each: line\nmax_items: 1000\n" + file;
    log.change(store, 1, withItems, Set.of(JobTrait.UNWEIGHED_RECORDS));
    served.add(withInvalid(window(1), 2).commit());
    log.change(store, 2, withItems);
    served.add(window(2).commit());

    assertThat(total(1, 2).at("/rows/0/degraded").asBoolean(true)).isFalse();
    assertThat(total(1, 3).at("/rows/0/reasons").toString()).contains("invalid_input");
    assertThat(total(2, 3).at("/rows/0/degraded").asBoolean(true)).isFalse();
  }

  @Test
  void anOlderJobsLastWindowMayLackTheInvalidEventsThatCameAfterItsUpgrade() throws Exception {
    log.change(store, 1, Log::inEventTime, Set.of(JobTrait.UNUSED_IN_TOTAL));
    served.add(window(1).commit(), window(2).commit());
    log.change(store, 4, Log::inEventTime);
    served.add(withInvalid(window(3), 900).commit(), window(4).commit());

    assertThat(total(1, 2).at("/rows/0/degraded").asBoolean(true)).isFalse();
    assertThat(total(2, 3).at("/rows/0/reasons").toString()).contains("invalid_input");
  }

  @Test
  void andHasNoUpperBoundUntilTheWindowsThatCountThemHaveClosed() throws Exception {
    UnaryOperator<String> patient = file -> Log.inEventTime(file).replace("ness: 10s", "ness: 20s");
    log.change(store, 1, patient, Set.of(JobTrait.UNUSED_IN_TOTAL));
    IntStream.range(-1, 3).forEach(nth -> served.add(window(nth).commit()));
    log.change(store, 5, patient);

    served.add(window(3).commit());
    assertThat(total(2, 3).at("/rows/0/measures/impressions/high").isNull()).isTrue();
    served.add(window(4).commit());
    assertThat(total(2, 3).at("/rows/0/degraded").asBoolean(true)).isFalse();
  }

  @Test
  void aBreakdownListsAPartThatLostEveryEvent() throws Exception {
    var one = new Counts(1, 0, 0);
    var whole = new UnusedGroupsRecord.Listed(List.of("small", "east"), one);
    var part = new UnusedGroupsRecord.Listed(List.of("small", "east", "tablet"), one);
    served.add(
        withInvalid(window(0), 1)
            .with("unused_by_group", Map.of("listed", List.of(whole), "others", Counts.NONE))
            .commit(),
        withInvalid(log.window(0, 0).phone("c1", Log.exact(100)), 1)
            .with("unused_by_group", Map.of("listed", List.of(part), "others", Counts.NONE))
            .commit());

    JsonNode rows =
        served.get(Served.PACING + "breakdown?by=device&" + range(0, 1)).json().get("rows");

    assertThat(rows)
        .filteredOn(row -> row.at("/group/device").asText().equals("tablet"))
        .singleElement()
        .matches(row -> row.get("degraded").asBoolean());
  }

  @Test
  void lateEventsDegradeTheEarlierWindowsThatMayLackThemAndNoOthers() throws Exception {
    publishInEventTime(
        window ->
            window
                .with("events_late", 900)
                .with("late_from", START + 14 * WINDOW)
                .with("late_to", START + 21 * WINDOW));

    assertThat(degradedWindows())
        .as("they came during the 21st")
        .containsExactly(14, 15, 16, 17, 18, 19, 20, 21);
    assertThat(total(1, 30).get("events_late").asInt()).isEqualTo(900);
    assertThat(total(15, 17).at("/rows/0/measures/impressions/high").asInt()).isEqualTo(2900);
  }

  @Test
  void lateEventsOfNoStatedAgeMayBelongToAnyEarlierWindow() throws Exception {
    publishInEventTime(window -> window.with("events_late", 900));

    assertThat(degradedWindows()).hasSize(20).endsWith(19, 21);
  }

  @Test
  void aStallThatMadeNoEventLateDegradesNoTotal() throws Exception {
    publishInEventTime(window -> window.with("reasons", List.of("late_input")));

    assertThat(degradedWindows()).isEmpty();
  }

  @Test
  void eventsWithNoUsableTimeCountWhereTheyArrived() throws Exception {
    publishInEventTime(window -> window.with("events_wild", 900));

    assertThat(degradedWindows()).containsExactly(21);
  }

  @Test
  void aTimeInSecondsIsNamedInTheTroublesAndCountedInTheMetrics() throws Exception {
    publishInEventTime(UnaryOperator.identity());
    served.add(window(30).with("events_late", 5000).with("late_to", START - 90_000_000).commit());
    served.add(window(31).commit());

    assertThat(total(31, 32).get("past_tolerance").asBoolean()).isTrue();
    assertThat(degradedWindows()).isEmpty();
    assertThat(served.get("/api/cluster").text()).contains("unused_input", "timestamp in seconds");
    assertThat(served.get("/metrics").text())
        .contains("weir_query_unused_events{kind=\"late\",query=\"pacing\"} 5000");
  }

  @Test
  void aDashboardsRunningTotalCountsEachUnusedEventOnce() throws Exception {
    served.add(withInvalid(window(0), 100).commit());
    try (Served.Stream stream = served.follow("dashboard?pick=c1&last=today")) {
      assertThat(nextSummary(stream).get("events_invalid").asInt()).isEqualTo(100);
      served.add(withInvalid(window(1), 1).commit());
      assertThat(nextSummary(stream).get("events_invalid").asInt()).isEqualTo(101);
    }
  }

  private static JsonNode nextSummary(Served.Stream stream) throws Exception {
    Served.Event event = stream.next();
    return event.name().equals("summary") ? event.data() : nextSummary(stream);
  }

  @Test
  void norDoDroppedCopies() throws Exception {
    served.add(withInvalid(window(0), 5).with("events_duplicate", 2500).commit());

    assertThat(total(0, 1).get("past_tolerance").asBoolean()).isTrue();
  }

  @Test
  void itemsAreSetAgainstItems() throws Exception {
    for (int nth = 0; nth < 2; nth++) {
      Log.Draft window = withInvalid(window(nth), 1).with("events_invalid_estimate", 40);
      served.add(window.with("further_items", nth == 0 ? 39 : 50_000).commit());
    }

    assertThat(total(0, 1).get("past_tolerance").asBoolean()).isTrue();
    assertThat(total(1, 2).get("past_tolerance").asBoolean()).isFalse();
  }

  @Test
  void invalidEventsBesideARangeCountUnderAWhereToo() throws Exception {
    var listed = new UnusedGroupsRecord.Listed(List.of(), new Counts(50, 0, 0));
    log.change(
        store,
        1,
        file -> Log.inEventTime(file).replaceFirst("GROUP BY", "WHERE region <> 'x' GROUP BY"));
    served.add(
        window(1)
            .with("invalid_after", Map.of("listed", List.of(listed), "others", Counts.NONE))
            .commit());

    assertThat(total(1, 2).get("events_invalid").asInt()).isEqualTo(50);
  }
}

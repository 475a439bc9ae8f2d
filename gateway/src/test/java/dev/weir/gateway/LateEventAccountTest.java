package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.LateCounter;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.engine.job.UnverifiedWindows.Acceptance;
import dev.weir.engine.result.UnusedGroupsRecord;
import dev.weir.gateway.store.ExactSums;
import dev.weir.gateway.store.ResultStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All that comes after a range in event time is counted, or charged to its total. The range is
 * window 3, of 5,000 events, and the job changes at window 10.
 */
class LateEventAccountTest {
  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private final Served served =
      new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1));

  private UnaryOperator<String> first = Log::inEventTime;

  @AfterEach
  void stop() {
    served.close();
  }

  private static String renamed(String file) {
    return Log.inEventTime(file).replace("  pacing:", "  spending:");
  }

  private Log.Draft count(int nth) {
    return log.window(nth, 0)
        .with("kind", "late_count")
        .with("query", "late:0")
        .with("unlisted", Map.of());
  }

  private static Log.Draft withLate(Log.Draft count, int events) {
    return count
        .with("events_late", events)
        .with("late_from", START)
        .with("late_to", START + 5 * WINDOW);
  }

  private static Log.Draft ofSmall(Log.Draft count, int events) {
    var small = new UnusedGroupsRecord.Listed(List.of("small", "east"), new Counts(0, events, 0));
    return withLate(count, events)
        .with("unused_by_group", Map.of("listed", List.of(small), "others", Counts.NONE));
  }

  private Log.Draft window(int nth) {
    return log.window(nth, 0).row("c1", "east", 100).row("small", "east", Log.exact(1), 1, 0);
  }

  private static String unkeyed(String file, String strata) {
    return file.replaceAll("(?m)^key:.*", "strata: [%s]".formatted(strata));
  }

  private void publishUntilTheChange() {
    log.changeWithCounters(store, 1, first);
    for (int nth = 1; nth < 10; nth++) {
      served.add(count(nth).commit(), window(nth).commit());
    }
  }

  private void publishAfter(UnaryOperator<String> edit, UnaryOperator<Log.Draft> twelfth) {
    publishUntilTheChange();
    log.changeWithCounters(store, 10, edit);
    for (int nth = 10; nth < 15; nth++) {
      served.add((nth == 12 ? twelfth.apply(count(nth)) : count(nth)).commit());
    }
  }

  /** The upper bound on each campaign's impressions, by which the range has 1,000 and 1. */
  private List<String> highs() throws Exception {
    return highs(3, 4);
  }

  private List<String> highs(int from, int to) throws Exception {
    String range = "from=%d&to=%d".formatted(START + from * WINDOW, START + to * WINDOW);
    JsonNode total =
        served.get(Served.PACING + "totals?by=campaign_id&job_version=2&" + range).json();
    return total.get("rows").findValues("impressions").stream()
        .filter(JsonNode::isObject)
        .map(each -> each.get("high").asText())
        .toList();
  }

  @Test
  void aReplacedQueryStaysExactWhileNoneComesLate() throws Exception {
    publishAfter(LateEventAccountTest::renamed, UnaryOperator.identity());

    assertThat(highs()).containsExactly("1000", "1");
  }

  @Test
  void andAllowsForThoseThatDo() throws Exception {
    publishAfter(LateEventAccountTest::renamed, count -> withLate(count, 900));

    assertThat(highs()).containsExactly("1900", "901");
  }

  @Test
  void aFewCountOnlyAgainstTheirOwnGroup() throws Exception {
    publishAfter(LateEventAccountTest::renamed, count -> ofSmall(count, 1));

    assertThat(highs()).containsExactly("1000", "2");
  }

  @Test
  void orAgainstAnyIfTheJobNoLongerHasThoseGroups() throws Exception {
    first = file -> unkeyed(Log.inEventTime(file), "campaign_id, region, type");
    publishAfter(file -> unkeyed(renamed(file), "type"), count -> withLate(count, 1));

    assertThat(highs()).containsExactly("1000", "2");
  }

  @Test
  void theyShowBeforeTheQuerysNextWindowAndAreNotCountedTwiceAfterIt() throws Exception {
    publishUntilTheChange();
    served.add(ofSmall(count(10), 900).commit());
    assertThat(highs()).containsExactly("1900", "901");

    served.add(ofSmall(window(10), 900).commit());
    assertThat(highs()).containsExactly("1900", "901");
  }

  @Test
  void norIfTheRangeSpansAChangeAfterWhichTwoCountersTakeThem() throws Exception {
    publishUntilTheChange();
    served.add(count(10).commit());
    log.changeWithCounters(
        store, 11, file -> Log.inEventTime(file).replace("ness: 10s", "ness: 20s"));
    served.add(window(10).commit());
    for (String counter : List.of("late:0", "late:1")) {
      Log.Draft count = withLate(count(11), 900).with("late_to", START + 11 * WINDOW);
      served.add(count.with("query", counter).commit());
    }

    String range = "from=%d&to=%d".formatted(START + WINDOW, START + 11 * WINDOW);
    assertThat(served.get(Served.PACING + "totals?" + range).json().get("events_late").asInt())
        .isEqualTo(900);
  }

  private static String withMovedTime(String file) {
    return file.replace("made: {type: timestamp}", "made: {type: timestamp, path: sold}");
  }

  @Test
  void thoseWhoseTimeIsWhereALaterVersionLooksForItCountToo() throws Exception {
    publishUntilTheChange();
    log.changeKeepingTimes(store, 10, file -> withMovedTime(Log.inEventTime(file)));
    served.add(withLate(count(10), 200).commit());
    served.add(withLate(count(10), 700).with("query", "late:1").commit());

    assertThat(highs()).containsExactly("1900", "901");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "made: \\{type: timestamp} | made: {type: timestamp, zone: Asia/Tokyo}",
        "\\bmade\\b | sold"
      })
  void alsoIfItHasAnotherZoneOrName(String was, String now) throws Exception {
    publishUntilTheChange();
    log.changeKeepingTimes(store, 10, file -> Log.inEventTime(file).replaceAll(was, now));
    served.add(count(10).commit(), withLate(count(10), 700).with("query", "late:1").commit());

    assertThat(highs()).containsExactly("1700", "701");
  }

  @ParameterizedTest
  @CsvSource({"ness: 10s, ness: 20s", "FROM impressions, FROM impressions WHERE cost_micros > 5"})
  void aVersionThatMovesTheTimeVouchesOnlyWithTheSameQuery(String was, String now)
      throws Exception {
    publishUntilTheChange();
    log.changeKeepingTimes(
        store, 10, file -> withMovedTime(Log.inEventTime(file)).replace(was, now));
    served.add(count(10).commit(), count(10).with("query", "late:1").commit());

    assertThat(highs()).containsExactly("null", "null");
  }

  @Test
  void andNothingCountsThemIfThatVersionLacksTheQuery() throws Exception {
    publishUntilTheChange();
    log.changeKeepingTimes(store, 10, file -> withMovedTime(renamed(file)));
    served.add(count(10).commit(), count(10).with("query", "late:1").commit());

    assertThat(highs()).containsExactly("null", "null");
  }

  @Test
  void aLostCountLeavesNoUpperBound() throws Exception {
    publishUntilTheChange();
    log.changeWithCounters(store, 11, LateEventAccountTest::renamed);
    served.add(count(11).commit());

    assertThat(highs()).containsExactly("null", "null");
  }

  @Test
  void norDoesInputThatNobodyCountedUntilItIsRecounted() throws Exception {
    publishAfter(
        LateEventAccountTest::renamed,
        count -> count.with("events_missing", null).with("reasons", List.of("missing_input")));
    assertThat(highs()).containsExactly("null", "null");

    store.addRecount(count(12).recount());
    assertThat(highs()).containsExactly("1000", "1");
  }

  @Test
  void norACountThatLacksStragglersUntilItIsCorrected() throws Exception {
    publishAfter(LateEventAccountTest::renamed, UnaryOperator.identity());

    store.add(new StragglerNotice(START + 13 * WINDOW, 900));
    assertThat(highs()).containsExactly("null", "null");

    store.addRecount(withLate(count(12), 900).with("stragglers_included", 900).correction());
    assertThat(highs()).containsExactly("1900", "901");
  }

  @Test
  void norAVersionThatNoLongerReadsTheTime() throws Exception {
    publishUntilTheChange();
    log.changeWithCounters(store, 11, UnaryOperator.identity());
    assertThat(highs()).as("before it begins").containsExactly("1000", "1");

    served.add(window(11).commit());
    assertThat(highs()).containsExactly("null", "null");
  }

  private static String ofTwoMinutes(String file) {
    return Log.inEventTime(file).replaceFirst("made, INTERVAL '10'", "made, INTERVAL '120'");
  }

  private Log.Draft twoMinutes(int nth) {
    return window(nth).with("window_end", START + (nth + 12) * WINDOW);
  }

  /** The old version's last window closes with pane 24, and the next with pane 36. */
  private void upgradeAtPane30() {
    log.changeBeforeCounters(store, 1, LateEventAccountTest::ofTwoMinutes);
    served.add(twoMinutes(0).commit(), twoMinutes(12).commit());
    log.changeWithCounters(store, 30, LateEventAccountTest::ofTwoMinutes);
    served.add(count(30).commit(), count(31).commit());
  }

  private long countedToPane() {
    var query = store.versions().publisherOf("pacing", START + 12 * WINDOW).orElseThrow();
    var range = new ExactSums.Stretch(START + 12 * WINDOW, START + 24 * WINDOW);
    return (new ExactSums(store, query, List.of(), range).lateCountedToMs(range) - START) / WINDOW;
  }

  @Test
  void whatCameJustBeforeAnUpgradeIsCountedOnlyWhenTheNextWindowCloses() throws Exception {
    upgradeAtPane30();
    assertThat(countedToPane()).as("a bill searches from here").isEqualTo(25);
    assertThat(highs(12, 24)).containsExactly("null", "null");

    IntStream.range(32, 38).forEach(nth -> served.add(count(nth).commit()));
    served.add(twoMinutes(24).commit());
    assertThat(countedToPane()).isEqualTo(38);
    assertThat(highs(12, 24)).containsExactly("1000", "1");
  }

  @Test
  void soASearchThatMustBeginInThatWindowBeginsBeforeIt() {
    upgradeAtPane30();
    served.add(count(32).with("events_late_error", 5).commit());
    IntStream.range(33, 38).forEach(nth -> served.add(count(nth).commit()));
    served.add(twoMinutes(24).commit());

    assertThat(countedToPane()).isEqualTo(25);
  }

  @Test
  void theCountsFromBeforeAndAfterAnUpgradeAddUp() throws Exception {
    log.changeBeforeCounters(store, 1, Log::inEventTime);
    for (int nth = 0; nth < 10; nth++) {
      served.add((nth == 6 ? ofSmall(window(nth), 900) : window(nth)).commit());
    }
    log.changeWithCounters(store, 10, LateEventAccountTest::renamed);
    served.add(ofSmall(count(10), 500).commit());

    assertThat(highs()).containsExactly("2400", "1401");
  }

  private static Log.Draft lateForPane12(Log.Draft count, int events) {
    return ofSmall(count, events).with("late_to", START + 13 * WINDOW);
  }

  /** 900 come before the counter begins, and 500 after the query's next window has closed. */
  private void publishLateEventsAroundAnUpgrade() {
    upgradeAtPane30();
    IntStream.range(32, 38).forEach(nth -> served.add(count(nth).commit()));
    served.add(lateForPane12(twoMinutes(24), 900).commit());
    served.add(lateForPane12(count(38), 500).commit());
  }

  @Test
  void whatCameJustBeforeAnUpgradeAddsToWhatOnlyTheCounterHasSeen() throws Exception {
    publishLateEventsAroundAnUpgrade();

    assertThat(highs(12, 24)).containsExactly("2400", "1401");
  }

  @Test
  void alsoIfTheQueryIsReplacedBeforeItHasCountedThem() throws Exception {
    publishLateEventsAroundAnUpgrade();
    served.add(count(39).commit());
    log.changeWithCounters(store, 40, file -> ofTwoMinutes(file).replace("  pacing:", "  new:"));
    served.add(lateForPane12(count(40), 30).commit());

    assertThat(highs(12, 24)).containsExactly("2430", "1431");
  }

  @Test
  void whatBothCountedWhileThatWindowWasOpenIsTakenOnce() throws Exception {
    upgradeAtPane30();
    served.add(lateForPane12(count(32), 500).commit());
    IntStream.range(33, 38).forEach(nth -> served.add(count(nth).commit()));
    served.add(lateForPane12(twoMinutes(24), 1400).commit());

    assertThat(highs(12, 24)).containsExactly("2400", "1401");
  }

  @Test
  void butInFullIfAJoinMayHaveHiddenItFromTheQuery() throws Exception {
    log.changeBeforeCounters(store, 1, file -> joined(ofTwoMinutes(file)));
    served.add(twoMinutes(0).commit(), twoMinutes(12).commit());
    log.changeWithCounters(store, 30, file -> joined(ofTwoMinutes(file)));
    served.add(lateForPane12(count(30), 500).commit());
    IntStream.range(31, 38).forEach(nth -> served.add(count(nth).commit()));
    served.add(lateForPane12(twoMinutes(24), 900).commit());

    assertThat(highs(12, 24)).containsExactly("2400", "1401");
  }

  private static String joined(String file) {
    String table = "tables: {live: {topic: live, columns: {id: {type: text}}}}\nqueries:";
    return file.replace("queries:", table)
        .replaceFirst("FROM impressions", "$0 JOIN live ON campaign_id = id");
  }

  @Test
  void theyAddUpOnceTheQueryHasCountedBoth() throws Exception {
    publishLateEventsAroundAnUpgrade();
    IntStream.range(39, 50).forEach(nth -> served.add(count(nth).commit()));
    served.add(lateForPane12(twoMinutes(36), 500).commit());

    assertThat(highs(12, 24)).containsExactly("2400", "1401");
  }

  @Test
  void aBillDoesNotGoByAnOlderCountThatWasMadeAfterAJoin() {
    UnaryOperator<String> joined = file -> joined(Log.inEventTime(file));
    log.changeBeforeCounters(store, 1, joined);
    IntStream.range(0, 29).forEach(nth -> served.add(window(nth).commit()));
    log.changeWithCounters(store, 30, joined);
    served.add(count(30).commit(), window(29).commit());

    assertThat(countedToPane()).as("the range's close").isEqualTo(25);
  }

  private static UnaryOperator<String> reading(String settings) {
    return file -> Log.inEventTime(file) + "\n" + settings;
  }

  private void publishAcross(String before, String after, UnaryOperator<Log.Draft> twelfth) {
    publishAcross(reading(before), reading(after), twelfth);
  }

  private void publishAcross(
      UnaryOperator<String> before, UnaryOperator<String> after, UnaryOperator<Log.Draft> twelfth) {
    log.changeWithCounters(store, 1, before);
    for (int nth = 1; nth < 10; nth++) {
      served.add(count(nth).commit(), window(nth).commit());
    }
    log.changeWithCounters(store, 10, after);
    for (int nth = 10; nth < 15; nth++) {
      for (LateCounter counter : store.versions().job(3).orElseThrow().lateCounters()) {
        Log.Draft count = count(nth).with("query", counter.query().name());
        served.add((nth == 12 ? twelfth.apply(count) : count).commit());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "each: events[]\nmax_items: 9",
        """
        format: protobuf
        schema: 'syntax = "proto3"; message E { int64 made = 1; string campaign_id = 2; string region = 3;
          string type = 4; int64 cost_micros = 5; string device = 6; string publisher = 7; }'"""
      })
  void aVersionThatWouldNotNoticeTheOldRecordsVouchesForNone(String settings) throws Exception {
    publishAcross("", settings, UnaryOperator.identity());

    assertThat(highs()).containsExactly("null", "null");
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 1000", "5, 900, 10000", "20, 900, 1000"})
  void aRecordThatOnlyALowerLimitRefusesMayBeLate(int most, int invalid, String high)
      throws Exception {
    String lines = "each: line\nmax_items: ";
    publishAcross(lines + 10, lines + most, count -> count.with("events_invalid", invalid));

    assertThat(highs().get(0)).isEqualTo(high);
  }

  @ParameterizedTest
  @CsvSource({"'', true", "', round: never', false"})
  void soMayOneWhoseDecimalIsNoLongerRounded(String rounding, boolean staysExact) throws Exception {
    UnaryOperator<String> selecting =
        file ->
            Log.inEventTime(file)
                .replace("fields:", "fields:\n  bid: {type: decimal, scale: 2, min: 0, max: 9}")
                .replaceFirst("FROM impressions", "FROM impressions WHERE bid > 1");

    publishAcross(
        selecting,
        file -> selecting.apply(file).replace("max: 9}", "max: 9" + rounding + "}"),
        count -> count.with("events_invalid", 900));

    assertThat(highs().get(0).equals("1000")).isEqualTo(staysExact);
  }

  @Test
  void lateEventsAreWorthWhatTheirOwnVersionAllowed() throws Exception {
    String lines = "each: line\nmax_items: ";
    publishAcross(lines + 10, lines + 5, count -> withLate(count, 900));
    String range = "from=%d&to=%d".formatted(START + 3 * WINDOW, START + 4 * WINDOW);

    assertThat(served.get(Served.PACING + "totals?job_version=3&" + range).json().get("rows"))
        .isEqualTo(served.get(Served.PACING + "totals?job_version=2&" + range).json().get("rows"));
  }

  @Test
  void whatSuchAVersionDidCountStillCountsOnceTheRestIsAccepted() throws Exception {
    publishAcross("", "format: avro\nregistry: http://localhost:1", count -> withLate(count, 900));
    var acceptance = Acceptance.ofLateInput(START, START + 20 * WINDOW);
    store.disbelieve(new UnverifiedWindows(List.of(), Set.of(acceptance)));

    assertThat(highs()).containsExactly("1900", "901");
  }
}

package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Misreading;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.engine.job.UnverifiedWindows.Acceptance;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultStore;
import dev.weir.kafka.JsonRecords;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangedJobTest {

  private static final String TOTALS = PACING + "totals?from=" + START;
  private static final Map<String, String> GROUP = Map.of("campaign_id", "c1", "region", "east");

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private final Served served =
      new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1));

  @AfterEach
  void close() {
    served.close();
  }

  private Log.Draft window(int nth, long spend) {
    return log.window(nth, 0).row("c1", "east", spend);
  }

  private JsonNode total(String path, String measure) throws Exception {
    return served.get(path).json().at("/rows/0/measures/" + measure);
  }

  private static JsonNode json(Map<String, Object> bound) {
    return JsonRecords.read(JsonRecords.write(bound), JsonNode.class);
  }

  @Test
  void eachWindowIsLateByTheDeadlineThatItHad() throws Exception {
    served.add(window(0, 5).commitAfter(3000));
    log.change(store, 1, file -> file.replace("deadline: 2s", "deadline: 5s"));
    served.add(window(1, 7).commitAfter(3000));

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(12)));
    assertThat(served.get(TOTALS).json().get("late_windows").asInt()).isOne();
    assertThat(served.get("/api/job").json().get("job_version").asInt()).isEqualTo(2);
  }

  @Test
  void aMeasureThatWasAddedHasNoUpperBoundOverTheTimeBeforeIt() throws Exception {
    served.add(window(0, 5).commit());
    log.change(store, 1, file -> file.replaceFirst("SUM\\(", "COUNT(*) AS events, SUM("));
    var none = exact(0);
    served.add(
        log.window(1, 0)
            .with(
                "unlisted",
                Map.of("events", none, "spend", none, "impressions", none, "clicks", none))
            .row(
                GROUP,
                Map.of(
                    "events", exact(3), "spend", exact(7), "impressions", exact(3), "clicks", none))
            .commit());

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(12)));
    assertThat(total(TOTALS, "events")).isEqualTo(json(bound(3, 3, null)));
    assertThat(total(TOTALS + "&by=campaign_id&by=region", "events").get("high").isNull()).isTrue();
    assertThat(total(PACING + "totals", "events")).isEqualTo(json(exact(3)));
    assertThat(served.get(PACING + "history?format=csv&from=" + START).status()).isEqualTo(400);
  }

  private void addNumberedRegions(String type) {
    log.change(store, 1, file -> file.replace("region: {type: text}", "region: " + type));
    Log.Draft draft = log.window(1, 0);
    List.of("9", "10", "100").forEach(region -> draft.row("c1", region, 1));
    served.add(draft.commit());
  }

  @Test
  void totalsAreSortedByTheValueOfANumber() throws Exception {
    served.add(window(0, 5).commit());
    addNumberedRegions("{type: integer, min: 0, max: 1000}");

    assertThat(
            served.get(PACING + "totals?by=region&sort=region").json().findValuesAsText("region"))
        .containsExactly("9", "10", "100");
  }

  @Test
  void aFilterOnATimeIsRefusedUnlessItIsInMilliseconds() throws Exception {
    served.add(window(0, 5).commit());
    addNumberedRegions("{type: timestamp}");

    assertThat(total(PACING + "totals?region=10", "spend")).isEqualTo(json(exact(1)));
    assertThat(served.get(PACING + "totals?region=1970-01-01T00:00:00.010Z").status())
        .isEqualTo(400);
  }

  @Test
  void aBoundAtALowerConfidenceIsOfNoUseUntilItIsRecounted() throws Exception {
    served.add(log.window(0, 0).row("c1", "east", bound(5, 4, 6), 1, 0).commit());
    ShardResult recount = window(0, 6).recount();
    log.change(store, 1, file -> file.replace("95%", "99%"));
    served.add(window(1, 7).commit());

    assertThat(total(TOTALS, "spend").get("high").isNull()).isTrue();
    served.recount(recount);
    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(13)));
  }

  @Test
  void aHigherConfidenceKeepsTheEstimatesAndThePaceOfEarlierWindows() throws Exception {
    served.add(log.window(0, 0).row("c1", "east", bound(500, 490, 510), 1, 0).commit());
    log.change(store, 1, file -> file.replace("95%", "99%"));
    served.add(window(1, 7).commit());

    assertThat(total(TOTALS, "spend")).isEqualTo(json(bound(507, 7, null)));
    assertThat(served.get(TOTALS).json().at("/rows/0/pace/spend").asInt()).isEqualTo(517);
  }

  @Test
  void aSumWhoseFieldBecomesOptionalIsStillExact() throws Exception {
    changeTheMeasureAfterOneWindow();

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(12)));
    assertThat(served.get(PACING + "totals").json().at("/rows/0/pace/spend").asInt()).isEqualTo(7);
  }

  @Test
  void everyTotalHasAFinitePace() throws Exception {
    changeTheMeasureAfterOneWindow();

    assertThat(served.get(TOTALS).json().at("/rows/0/pace/spend").asInt())
        .isGreaterThanOrEqualTo(12);
  }

  private void changeTheMeasureAfterOneWindow() {
    served.add(window(0, 5).commit());
    log.change(store, 1, file -> file.replace("max: 1000000", "max: 1000000, optional: true"));
    served.add(window(1, 7).commit());
  }

  private static UnverifiedWindows unverifiedBut(Acceptance... accepted) {
    var span = new UnverifiedWindows.Span(1, "pacing", 0, Long.MAX_VALUE, Misreading.WRONG_ROW);
    return new UnverifiedWindows(List.of(span), Set.of(accepted));
  }

  @Test
  void unverifiedWindowsTakeTheBoundFromTotalsUntilTheyAreAccepted() throws Exception {
    served.add(window(0, 5).commit());
    served.add(window(1, 7).commit());
    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(12)));

    store.disbelieve(unverifiedBut(new Acceptance(6, "pacing", 0, START + WINDOW)));

    assertThat(total(TOTALS, "spend")).isEqualTo(json(bound(12, 0, null)));
    assertThat(total(TOTALS + "&to=" + (START + WINDOW), "spend")).isEqualTo(json(exact(5)));

    store.disbelieve(
        unverifiedBut(
            new Acceptance(6, "pacing", 0, START + WINDOW),
            new Acceptance(6, "pacing", START + WINDOW, Long.MAX_VALUE)));

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(12)));
  }

  @Test
  void soTheyDoFromTheWindowsOfAHistory() throws Exception {
    served.add(window(0, 5).commit());
    served.add(window(1, 7).commit());
    store.disbelieve(unverifiedBut(new Acceptance(6, "pacing", 0, START + WINDOW)));

    for (String recounts : List.of("true", "false")) {
      var history = served.get(PACING + "history?recounts=" + recounts + "&from=" + START).json();
      assertThat(history.at("/windows/0/rows/0/measures/spend")).isEqualTo(json(exact(5)));
      assertThat(history.at("/windows/1/rows/0/measures/spend/high").isNull()).isTrue();
      assertThat(history.at("/windows/1/rows/0/reasons").toString()).contains("misread");
    }
  }

  @Test
  void andFromTheLatestWindowItsGaugesAndAStream() throws Exception {
    served.add(window(0, 5).commit());
    store.disbelieve(unverifiedBut());
    String high = "/rows/0/measures/spend/high";

    assertThat(served.get(PACING + "latest").json().at(high).isNull()).isTrue();
    assertThat(served.get(PACING + "metrics").text().lines())
        .filteredOn(line -> line.startsWith("weir_window_high{"))
        .isNotEmpty()
        .noneMatch(line -> line.matches(".* [0-9.]+"));
    try (Served.Stream stream = served.subscribe("")) {
      assertThat(stream.next().data().at(high).isNull()).isTrue();
      served.add(window(1, 7).commit());
      assertThat(stream.next().data().at(high).isNull()).isTrue();
    }
  }

  @Test
  void totalsRunAcrossWindowsOfTwoLengths() throws Exception {
    served.add(window(0, 5).commit());
    log.change(store, 1, file -> file.replace("'10' SECOND", "'5' SECOND"));
    served.add(window(1, 7).with("window_end", START + 15_000).commit());
    served.add(window(1, 9).with("window_start", START + 15_000).commit());

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(21)));
    assertThat(served.get(TOTALS).json().get("windows").asInt()).isEqualTo(3);
    assertThat(served.get(PACING + "history?from=" + START).json().get("missing_windows").asInt())
        .isZero();
  }

  @Test
  void aBreakdownAtALowerConfidenceIsOfNoUseEither() throws Exception {
    served.add(
        log.window(0, 0).row("c1", "east", bound(5, 4, 6), 1, 0).commit(),
        log.window(0, 0).phone("c1", bound(5, 4, 6)).commit());
    log.change(store, 1, file -> file.replace("target: 25%", "target: 25%\n    confidence: 99%"));
    served.add(window(1, 7).commit(), log.window(1, 0).phone("c1", exact(7)).commit());

    assertThat(total(PACING + "breakdown?by=device&from=" + START, "spend"))
        .isEqualTo(json(bound(12, 7, null)));
  }

  @Test
  void whatEachShardOfABreakdownLeftOutAddsUpAfterItsFieldHasJoinedTheKey() throws Exception {
    Log sharded = new Log(2);
    ResultStore its = sharded.store(Long.MAX_VALUE);
    its.add(sharded.window(0, 0).phone("c1", exact(1)).unlisted(50).commit());
    its.add(sharded.window(0, 1).phone("c2", exact(1)).unlisted(50).commit());
    sharded.change(its, 1, Log::withDeviceInKey);
    its.advanceTo(START + WINDOW);

    try (Served other = new Served(Gateway.Options.local(0)).serve(its, Duration.ofMinutes(1))) {
      JsonNode totals = other.get("/api/queries/pacing_by_device/totals").json();
      assertThat(totals.at("/rows/0/measures/spend/high").asInt()).isEqualTo(102);
    }
  }

  @Test
  void aQueryOfOtherEventsBeginsAfreshAndTheOldOneCanStillBeAsked() throws Exception {
    served.add(window(0, 5).commit());
    log.change(
        store,
        1,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
    served.add(window(1, 7).commit());

    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(7)));
    assertThat(served.get(TOTALS).json().get("clipped").asBoolean()).isTrue();
    assertThat(total(TOTALS + "&job_version=1", "spend")).isEqualTo(json(exact(5)));
  }

  @Test
  void aStreamMissesNoWindowWhenTheOldVersionIsBehindTheNew() throws Exception {
    served.add(window(0, 1).commit());
    Log.Draft overdue = window(1, 1);
    try (var stream = served.subscribe("")) {
      stream.next();
      log.change(store, 2, file -> file.replace("target: 1%", "target: 2%"));
      served.add(window(2, 1).commit(), overdue.commitAfter(15_000), window(3, 1).commit());

      for (int nth : List.of(2, 1, 3)) {
        assertThat(stream.next().data().get("window_start").asLong())
            .isEqualTo(START + nth * WINDOW);
      }
    }
  }

  @Test
  void aStreamCannotResumePastTheLastWindowsOfAQueryThatWasReplaced() throws Exception {
    served.add(window(0, 1).commit());
    String id;
    try (var stream = served.subscribe("")) {
      id = stream.next().id();
    }
    ShardResult last = window(1, 1).commit();
    log.change(
        store,
        2,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
    served.add(last, window(2, 1).commit());

    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");
    try (var stream = served.subscribe("job_version=1", "Last-Event-ID", id)) {
      assertThat(stream.next().data().get("window_start").asLong()).isEqualTo(START + WINDOW);
    }
  }

  @Test
  void aStreamIsNotResumedPastTheLastWindowsOfAQueryThatWasRemovedAndBroughtBack()
      throws Exception {
    served.add(window(0, 1).commit());
    String id;
    try (var stream = served.subscribe("")) {
      id = stream.next().id();
    }
    ShardResult last = window(1, 1).commit();
    log.change(store, 2, file -> file.replace("  pacing:", "  renamed:"));
    served.add(last);
    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error())
        .isEqualTo("410 job_changed");

    log.change(store, 4, file -> file);
    served.add(window(4, 1).commit());
    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");
  }

  @Test
  void aStreamIsNotResumedWhileAReplacedQuerysLastWindowIsYetToBePublished() throws Exception {
    served.add(window(0, 1).commit());
    String id;
    try (var stream = served.subscribe("")) {
      id = stream.next().id();
    }
    log.change(
        store,
        2,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
    served.add(window(2, 1).commit());

    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");
  }

  @Test
  void aStreamIsNotResumedWhileAnEarlierWindowOfAReplacedQueryIsOwed() throws Exception {
    served.add(window(0, 1).commit());
    Log.Draft overtaken = window(1, 1);
    String id;
    try (var stream = served.subscribe("")) {
      stream.next();
      served.add(window(2, 1).commit());
      id = stream.next().id();
    }
    log.change(
        store,
        3,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
    served.add(window(3, 1).commit());

    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");

    served.add(overtaken.commit());
    try (var old = served.subscribe("job_version=1", "Last-Event-ID", id)) {
      assertThat(old.next().name()).isEqualTo("window");
      assertThat(old.next().data().get("error").asText()).isEqualTo("job_changed");
    }
  }

  @Test
  void aReplacedQueryIsNotOverWhileItsFirstWindowIsOwed() throws Exception {
    Log.Draft first = window(0, 1);
    Log.Draft second = window(1, 1);
    String id;
    try (var stream = served.subscribe("")) {
      id = stream.next().id();
    }
    replaceFrom(2);
    served.add(window(2, 1).commit());
    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");

    served.add(second.commit());
    try (var old = served.subscribe("job_version=1", "Last-Event-ID", id)) {
      assertThat(old.next().data().get("window_start").asLong()).isEqualTo(START + WINDOW);
      assertThat(store.versions().isOver(Log.PACING)).isFalse();
      served.add(first.commit());
      assertThat(old.next().data().get("window_start").asLong()).isEqualTo(START);
      assertThat(old.next().data().get("error").asText()).isEqualTo("job_changed");
    }
  }

  @Test
  void aStreamIsNotResumedPastAWindowThatOvertookTheLastOfTheQueryThatItReplaced()
      throws Exception {
    served.add(window(0, 1).commit());
    Log.Draft overtaken = window(1, 1);
    String id;
    try (var stream = served.subscribe("")) {
      stream.next();
      replaceFrom(2);
      served.add(window(2, 1).commit(), overtaken.commitAfter(15_000));
      id = stream.next().id();
    }
    served.add(window(3, 1).commit());

    try (var stream = served.subscribe("")) {
      String ofTheNewQuery = stream.next().id();
      served.add(window(4, 1).commit());
      try (var resumed = served.subscribe("", "Last-Event-ID", ofTheNewQuery)) {
        assertThat(resumed.next().data().get("window_start").asLong())
            .isEqualTo(START + 4 * WINDOW);
      }
    }
    assertThat(served.get(PACING + "stream", "Last-Event-ID", id).error()).isEqualTo("410 too_old");
  }

  @Test
  void aTotalIsStaleWhileTheLastShortWindowBeforeLongerOnesIsOverdue() throws Exception {
    served.add(window(0, 5).commit(), window(1, 5).commit());
    log.change(store, 3, file -> file.replace("'10' SECOND", "'30' SECOND"));
    store.advanceTo(START + 3 * WINDOW);
    served.clock = () -> START + 3 * WINDOW + 2500;

    assertThat(served.get(TOTALS).json().get("stale_ms").asInt()).isEqualTo(500);
  }

  @Test
  void aReplacedQuerysTotalsOutliveItsRowsAlsoOnAGatewayThatStartsLater() throws Exception {
    served.add(window(0, 5).commit());
    replaceFrom(1);
    served.add(window(1, 7).commit(), window(800, 7).commit());
    assertThat(total(TOTALS + "&job_version=1", "spend")).isEqualTo(json(exact(5)));

    DaySumsSnapshot saved = store.snapshot();
    store.clear();
    store.restore(saved);
    store.loaded(saved.results(), START + 800 * WINDOW);
    assertThat(total(TOTALS + "&job_version=1", "spend")).isEqualTo(json(exact(5)));
  }

  @Test
  void gaugesAndCsvDoNotPassOffTheTimeSinceAChangeAsTheWholeRange() throws Exception {
    served.add(window(0, 1000).commit());
    replaceFrom(1);
    served.add(window(1, 10).commit());

    assertThat(served.get(PACING + "metrics?last=today").text().lines())
        .contains(
            "weir_total_low{query=\"pacing\",measure=\"spend\"} 10",
            "weir_total_high{query=\"pacing\",measure=\"spend\"} +Inf",
            "weir_total_low{query=\"pacing\",measure=\"ctr\"} -Inf",
            "weir_total_degraded{query=\"pacing\"} 1",
            "weir_total_clipped_by_change{query=\"pacing\"} 1");
    assertThat(served.get(PACING + "totals?last=today&format=csv").text())
        .contains("clipped_by_change");
    assertThat(
            served
                .get(PACING + "cumulative?last=today")
                .json()
                .path("clipped_by_change")
                .asBoolean())
        .isTrue();
    assertThat(served.get(PACING + "metrics?last=10s").text()).doesNotContain("Inf");
  }

  private void replaceFrom(int nth) {
    log.change(
        store,
        nth,
        file -> file.replace("FROM impressions", "FROM impressions WHERE region = 'east'"));
  }

  @Test
  void aStreamOfARemovedQueryEndsAfterItsLastWindow() throws Exception {
    served.add(window(0, 1).commit());
    Log.Draft last = window(1, 1);
    try (var stream = served.subscribe("")) {
      stream.next();
      log.change(store, 2, file -> file.replace("  pacing:", "  renamed:"));
      served.add(last.commit());

      assertThat(stream.next().name()).isEqualTo("window");
      assertThat(stream.next().data().get("error").asText()).isEqualTo("job_changed");
      assertThat(served.get(PACING + "latest").status()).isEqualTo(404);
    }
  }

  @Test
  void aRemovedQueryKeepsItsTotalsWhichAreStaleIfTheyAskForMore() throws Exception {
    served.add(window(0, 5).commit());
    log.change(store, 1, file -> file.replace("  pacing:", "  renamed:"));
    store.advanceTo(START + 9 * WINDOW);
    served.clock = () -> START + 9 * WINDOW;

    assertThat(served.get(TOTALS).status()).isEqualTo(200);
    assertThat(total(TOTALS, "spend")).isEqualTo(json(exact(5)));
    assertThat(served.get(TOTALS).json().get("stale").asBoolean()).isTrue();
    assertThat(served.get(TOTALS + "&to=" + (START + WINDOW)).json().get("stale").asBoolean())
        .isFalse();
  }
}

package dev.weir.gateway;

import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.job.Job;
import dev.weir.gateway.health.SilentSource;
import dev.weir.gateway.store.ResultStore;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Questions about days, over a job that ran from 2027-01-31 until 02:00 UTC on 2027-02-02. */
class LongRangesApiTest {

  private static final int HOUR = 360;
  private static final int WINDOWS = 50 * HOUR;

  private static Served served;

  @BeforeAll
  static void publish() {
    Log log = new Log(1, Instant.parse("2027-01-31T00:00:00Z").toEpochMilli());
    MemoryRollupLog rollups = new MemoryRollupLog();
    ResultStore store = rollups.attach(log.store(Long.MAX_VALUE));
    for (int nth = 0; nth < WINDOWS; nth++) {
      var spend = nth == WINDOWS - 1 ? Log.bound(1.5, 1, null) : Log.exact(1);
      store.add(
          log.window(nth, 0).row("c1", "east", spend, 1, 0).row("c\"2\n", "west", 2).commit());
    }
    store.addRecount(
        log.window(WINDOWS - 1, 0).row("c1", "east", 1).row("c\"2\n", "west", 2).recount());
    rollups.save(store);
    store.advanceTo(store.newestCommitMs());
    served = new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1));
  }

  @AfterAll
  static void stop() {
    served.close();
  }

  @ParameterizedTest
  @CsvSource({
    "last=today, 2",
    "last=1d, 2",
    "last=2d, 26",
    "last=30d, 50",
    "last=yesterday, 24",
    "last=month, 26",
    "last=month&tz=Asia/Tokyo, 35",
    "last=yesterday&tz=America/New_York, 24",
    "last=month&to=2027-02-01T00:00:00Z, 24"
  })
  void daysAndMonthsFollowTheCalendarOfAZone(String range, int hours) throws Exception {
    JsonNode spend =
        served.get(PACING + "totals?campaign_id=c1&" + range).json().at("/rows/0/measures/spend");

    assertThat(spend).hasSize(3).map(JsonNode::asInt).containsOnly(hours * HOUR);
  }

  @ParameterizedTest
  @CsvSource({"2027-02-02T02:00:01Z, 0", "2027-02-03T00:00:12Z, 0", "2027-02-03T00:00:13Z, 1000"})
  void yesterdayIsStaleOnlyOnceAnotherDayShouldHaveBegun(Instant now, long staleMs)
      throws Exception {
    served.clock = now::toEpochMilli;

    for (String question : List.of("totals", "cumulative")) {
      assertThat(served.get(PACING + question + "?last=yesterday").json().get("stale_ms").asLong())
          .isEqualTo(staleMs);
    }
  }

  @Test
  void aRangeWithNoRowsStillTellsOfAnUncertainCut() throws Exception {
    Log log = new Log(1);
    var doubt = new CutDoubt(3, 20);
    try (Served cut = Served.open(log)) {
      cut.add(
          log.window(0, 0).with("start_doubt", CutDoubt.NONE).with("end_doubt", doubt).commit(),
          log.window(1, 0).with("start_doubt", doubt).with("end_doubt", CutDoubt.NONE).commit());

      assertThat(cut.get(PACING + "totals?by=region").text())
          .contains("\"uncertain_cut\":true", "\"rows\":[]");
      assertThat(
              cut.get(PACING + "history?by=region&last=20s")
                  .json()
                  .findValuesAsText("uncertain_cut"))
          .containsExactly("true", "true");
      assertThat(cut.get(PACING + "totals?by=region&last=20s").text())
          .contains("\"uncertain_cut\":false");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, json", "false, csv", "true, json", "true, csv"})
  void historyWithRecountsKeepsTheWidthAndFlagOfAnUncertainCut(boolean isRecounted, String format)
      throws Exception {
    Log log = new Log(1);
    try (Served cut = Served.open(log)) {
      Supplier<Log.Draft> window =
          () -> log.window(0, 0).row("c1", "east", 1509).besideUncertainCut(4061);
      cut.add(window.get().commit());
      if (isRecounted) {
        cut.recount(window.get().recount());
      }

      assertThat(cut.get(PACING + "history?recounts=true&format=" + format).text())
          .contains("4061", "uncertain_cut");
    }
  }

  @Test
  void historyGivesEachStepsTotalsFromMidnightInAZone() throws Exception {
    String history = PACING + "history?last=30d&step=1d&tz=Asia/Tokyo&by=region";
    JsonNode steps = served.get(history).json().get("steps");

    assertThat(steps)
        .map(step -> step.at("/rows/1/measures/spend/high").asInt() / HOUR)
        .containsExactly(15, 24, 11);
    assertThat(steps.get(0).findValuesAsText("region")).containsExactly("west", "east");
    assertThat(served.get(history + "&format=csv").text().lines())
        .hasSize(7)
        .anyMatch(
            line -> line.startsWith("2027-01-31T15:00:00Z,2027-02-01T15:00:00Z,\"east\",8640,"));
    assertThat(served.get(PACING + "history?last=30d&step=1m").text()).contains("Lengthen 'step'");
  }

  @Test
  void historyHasRecountsOnlyIfAsked() throws Exception {
    String spend = "/windows/0/rows/0/measures/spend/estimate";

    assertThat(served.get(PACING + "history?campaign_id=c1").json().at(spend).asDouble())
        .isEqualTo(1.5);
    assertThat(
            served.get(PACING + "history?campaign_id=c1&recounts=true").json().at(spend).asDouble())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"campaign_id,campaign_id_is_null", "campaign_id_is_null,campaign_id"})
  void noFieldsLabelIsThatOfAnothersNull(String by) throws Exception {
    Job job =
        JobFile.parse(
            """
            topic: wins
            fields: {campaign_id: {type: text, optional: true}, campaign_id_is_null: {type: text}}
            queries:
              pacing:
                sql: >
                  SELECT campaign_id, campaign_id_is_null, COUNT(*) AS spend FROM wins
                  GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id, campaign_id_is_null
            """);
    Log own = new Log(1, Log.START, job);
    Map<String, String> group = new HashMap<>(Map.of("campaign_id_is_null", "yes"));
    group.put("campaign_id", null);
    try (Served other =
        new Served(Gateway.Options.local(0)).serve(own.storeOfOwnJob(), Duration.ofMinutes(1))) {
      other.add(own.window(0, 0).row(group, Map.of("spend", Log.exact(1))).commit());

      assertThat(other.get(PACING + "metrics?by=" + by).text().lines())
          .filteredOn(line -> line.startsWith("weir_total_low{"))
          .singleElement()
          .satisfies(line -> assertThat(line).containsOnlyOnce(",campaign_id_is_null="));
    }
  }

  @Test
  void aSilenceMakesStaleOnlyTheTotalsThatReachIt() throws Exception {
    long endMs = served.get(PACING + "totals").json().get("to").asLong();
    served.clock = () -> endMs;
    served.cluster.sawSilent(List.of(new SilentSource(0, "eu", "eu.wins", endMs - 35_000, 30_000)));

    for (String question :
        List.of("totals?last=today", "cumulative?last=today", "totals?to=" + endMs)) {
      assertThat(served.get(PACING + question).text())
          .contains("\"stale\":true,\"stale_ms\":35000,\"stale_sources\":[\"eu\"]");
    }
    assertThat(served.get(PACING + "totals?format=csv").text()).contains(",true,0,0,0");
    assertThat(served.get(PACING + "metrics").text())
        .contains("stale_seconds{query=\"pacing\"} 35");
    assertThat(served.get(PACING + "totals?last=yesterday").text()).contains("\"stale\":false");
  }

  @Test
  void metricsHaveBoundsAndALimitOnSeries() throws Exception {
    assertThat(served.get(PACING + "metrics").text().lines())
        .contains(
            "weir_window_high{query=\"pacing\",campaign_id=\"c1\",region=\"east\",measure=\"spend\"} +Inf",
            "weir_window_low{query=\"pacing\",campaign_id=\"c\\\"2\\n\",region=\"west\",measure=\"spend\"} 2");
    assertThat(served.get(PACING + "metrics?top=1").text())
        .contains("weir_window_groups_left_out{query=\"pacing\"} 1\n")
        .doesNotContain("east");
    assertThat(served.get(PACING + "metrics?last=month&by=region&top=1").text().lines())
        .contains(
            "weir_total_estimate{query=\"pacing\",region=\"west\",measure=\"spend\"} 18720",
            "weir_total_groups_left_out{query=\"pacing\"} 1");
  }
}

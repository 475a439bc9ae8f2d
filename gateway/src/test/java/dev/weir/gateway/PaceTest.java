package dev.weir.gateway;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Served.PACING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.gateway.store.DaySumsSnapshot;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.table.PageSpace;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pace over windows that lack input, or that did not have its measure. */
class PaceTest {

  private static final long CAP = 1_000_000;

  private final Log log = new Log(2);
  private final ResultStore store = log.store(Long.MAX_VALUE);
  private final Served served =
      new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1));

  @AfterEach
  void close() {
    served.close();
  }

  private void publish(int nth, int events, long spend) {
    served.add(
        log.window(nth, 0).with("events", events).row("c1", "east", spend).commit(),
        log.window(nth, 1).commit());
  }

  private void lose(int nth, int events, Integer missing) {
    served.add(
        log.window(nth, 0)
            .missingInput()
            .with("events", events)
            .with("events_missing", missing)
            .commit(),
        log.window(nth, 1).missingInput().with("events_missing", missing).commit());
  }

  private JsonNode totals(int windows) throws Exception {
    var answer =
        served.get(PACING + "totals?from=%d&to=%d".formatted(START, START + windows * WINDOW));
    assertThat(answer.status()).as(answer.text()).isEqualTo(200);
    return answer.json();
  }

  private long pace(int windows) throws Exception {
    return totals(windows).at("/rows/0/pace/spend").asLong();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void itTakesWhatAWindowBusierThanAllOthersLostAtItsWorst(int windows) throws Exception {
    publish(0, 1000, 100);
    lose(1, 5000, 5000);
    publish(2, 1000, 0);

    assertThat(pace(windows)).isEqualTo(100 + 100 + 5000 * CAP);
    assertThat(totals(windows).get("uncounted_windows").asInt()).isZero();
  }

  @Test
  void itDoesSoForABurstThatArrivedWithinTheLateness() throws Exception {
    publish(0, 1000, 100);
    lose(1, 1000, 5000);

    assertThat(pace(2)).isEqualTo(100 + 100 + 5000 * CAP);
  }

  @Test
  void itDoesSoWhenThereIsNoOtherWindow() throws Exception {
    lose(0, 5000, 40);

    assertThat(pace(1)).isEqualTo(40 * CAP);
  }

  @Test
  void itGoesByTheBusiestWindowOnceOneIsAboutAsBusy() throws Exception {
    publish(0, 1000, 100);
    lose(1, 5000, 5000);
    publish(2, 4800, 480);

    assertThat(pace(3)).isEqualTo(100 + 480 + 480);
  }

  @Test
  void windowsWhoseEventsNobodyCountedAreNamedUntilTheyAreRecounted() throws Exception {
    publish(0, 1000, 100);
    lose(1, 0, null);
    publish(3, 1000, 100);
    assertThat(totals(4).get("uncounted_windows").asInt()).isEqualTo(2);
    assertThat(pace(4)).isEqualTo(400);

    served.recount(log.window(1, 0).recount(), log.window(1, 1).recount());
    assertThat(totals(4).get("uncounted_windows").asInt()).isOne();
  }

  @Test
  void aWindowThatOnlyOneShardHasPublishedIsMissingAndItsRowsStillCount() throws Exception {
    publish(0, 1000, 100);
    served.add(log.window(1, 0).with("events", 1000).row("c1", "east", 50).commit());
    publish(2, 1000, 100);

    assertThat(totals(3).get("missing_windows").asInt()).isOne();
    assertThat(totals(3).at("/rows/0/measures/spend/low").asInt()).isEqualTo(250);
    assertThat(totals(3).at("/rows/0/measures/spend/high").isNull()).isTrue();
  }

  @Test
  void itAllowsForAGroupThatAFullTableLeftWithoutARow() throws Exception {
    served.add(log.window(0, 0).unlisted(700).commit(), log.window(0, 1).commit());

    assertThat(pace(1)).isEqualTo(700);
  }

  @Test
  void savedSumsKeepTheCountsOfEvents() throws Exception {
    publish(0, 1000, 100);
    lose(1, 5000, 5000);
    DaySumsSnapshot saved = store.snapshot();
    var read =
        saved.sums().stream()
            .flatMap(
                sums ->
                    ShardQuarterHourSums.parse(
                        sums.toBytes(), store.versions()::rulesOfSaved, PageSpace.HEAP)
                        .stream())
            .toList();
    store.clear();
    store.restore(new DaySumsSnapshot(saved.results(), saved.recounts(), read));
    store.loaded(saved.results(), 0);
    publish(2, 1000, 0);

    assertThat(pace(3)).isEqualTo(100 + 100 + 5000 * CAP);
  }

  @Test
  @ExpectedToFail(
      value =
          "Known issue: GATEWAY-5, no pace for a new measure in event time that no old one limits",
      withExceptions = AssertionError.class)
  void aNewMeasureInEventTimeHasAFinitePace() throws Exception {
    addAMeasureInEventTimeThatNoOldOneLimits();

    assertThat(totals(2).at("/rows/0/pace/fresh").isNumber()).isTrue();
  }

  @Test
  void itHasNoUpperBoundOverTheTimeBeforeItAndCostsOldOnesNoPace() throws Exception {
    addAMeasureInEventTimeThatNoOldOneLimits();

    assertThat(totals(2).at("/rows/0/measures/fresh/high").isNull()).isTrue();
    assertThat(totals(2).at("/rows/0/pace/spend").isNumber()).isTrue();
  }

  private void addAMeasureInEventTimeThatNoOldOneLimits() {
    log.change(store, 1, Log::inEventTime);
    served.add(log.window(1, 0).row("c1", "east", 5).commit());
    log.change(
        store, 3, file -> Log.inEventTime(file).replaceFirst("SUM\\(", "COUNT(*) AS fresh, SUM("));
    store.advanceTo(START + 3 * WINDOW);
  }

  /** The first window had 5,000 events, of which 1,000 were impressions that cost 5 in all. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SUM(cost_micros)                                       | 5          | 5
          SUM(cost_micros) * 3                                   | 15         | 15
          SUM(cost_micros) FILTER (WHERE type = 'impression')    |            | 5
          SUM(cost_micros / 2) FILTER (WHERE type = 'impression')|            | 500001000
          COUNT(*)                                               |            | 10000
          """)
  void aNewMeasureHasTheMostThatTheOldOnesLeavePossible(String measure, Long high, long pace)
      throws Exception {
    publish(0, 5000, 5);
    log.change(store, 1, file -> file.replaceFirst("SUM\\(", measure + " AS fresh, SUM("));
    store.advanceTo(START + WINDOW);

    JsonNode row = totals(1).at("/rows/0");
    assertThat(row.at("/measures/fresh/high").asText()).isEqualTo(String.valueOf(high));
    assertThat(row.at("/pace/fresh").asLong()).isEqualTo(pace);
  }
}

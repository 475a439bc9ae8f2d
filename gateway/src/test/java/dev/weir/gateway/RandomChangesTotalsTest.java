package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.engine.compose.RandomlyChangedJob;
import dev.weir.engine.compose.RandomlyChangedJob.Published;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The day's total after each result and recount, against the log, through the same sequences of
 * changes as the engine's RandomChangesTest, which checks their bills and windows.
 */
class RandomChangesTotalsTest {

  private final Served served = new Served(Gateway.Options.local(0));
  private RandomlyChangedJob job;
  private List<Published> results;
  private long nextOffset;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("weir.sequences", 200));
  }

  @AfterEach
  void close() {
    served.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void totalsHoldTheTruthAndPaceIsNeverBelowIt(int seed) throws Exception {
    job = new RandomlyChangedJob(new SplittableRandom(seed), false);
    results = job.publish(false);
    ResultStore store = emptyStore();
    served.serve(store, Duration.ofMinutes(1));
    for (Published window : results) {
      store.advanceTo(List.copyOf(job.queries.keySet()).get(window.version() - 1));
      served.add(parse(window, false));
      checkTheTotalUpTo(window);
    }
    for (Published window : job.publish(true)) {
      if (window.composed().isPresent()) {
        served.recount(parse(window, true));
      }
      checkTheTotalUpTo(window);
    }
  }

  private ResultStore emptyStore() {
    var first = job.queries.firstEntry();
    var store = new ResultStore(first.getValue().job(), 1, first.getKey(), Long.MAX_VALUE);
    store.loaded(ResultsCursor.start(1), 0);
    job.queries
        .tailMap(first.getKey(), false)
        .forEach((ms, query) -> store.addJobVersion(store.versions().count() + 1, query.job(), ms));
    return store;
  }

  private ShardResult parse(Published window, boolean isRecount) throws IOException {
    var parser = new ShardResultParser(window.query().job(), window.version(), isRecount, 0);
    for (byte[] json : job.records(window, isRecount)) {
      parser.read(json, 0, json.length, nextOffset++);
    }
    return parser.commit(window.endMs() + 1000L * window.query().latenessSeconds()).get(0);
  }

  private void checkTheTotalUpTo(Published last) throws Exception {
    long startMs = job.queries.firstKey();
    Served.Answer answer =
        served.get(
            "/api/queries/q/totals?g=a&from=%d&to=%d&job_version=%d"
                .formatted(startMs, last.endMs(), last.version()));
    String label = answer.text() + " of " + job.queries;
    assertThat(answer.status())
        .as(label)
        .isEqualTo(last.query().windows().startsWith("TUMBLE") ? 200 : 400);
    if (answer.status() != 200) {
      return;
    }
    JsonNode totals = answer.json();
    long fromMs = totals.get("from").asLong();
    int after = results.stream().map(Published::endMs).toList().indexOf(last.endMs()) + 1;
    int first = after - totals.get("windows").asInt();
    List<Published> windows = results.subList(first, after);
    long atMs = fromMs;
    for (Published window : windows) {
      assertThat(window.startMs()).as(label).isEqualTo(atMs);
      atMs = window.endMs();
    }
    assertThat(totals.get("to").asLong()).as(label).isEqualTo(atMs).isEqualTo(last.endMs());
    assertThat(totals.get("missing_windows").asInt()).as(label).isZero();
    assertThat(totals.get("clipped_by_change").asBoolean() || first == 0).as(label).isTrue();
    checkSums(totals, windows, label);
  }

  private void checkSums(JsonNode totals, List<Published> windows, String label) {
    Published last = windows.get(windows.size() - 1);
    assertThat(totals.at("/rows/0/pace").has("spend")).as(label).isTrue();
    for (var pace : totals.at("/rows/0/pace").properties()) {
      double spent = spent(windows, last, pace.getKey());
      JsonNode bound = totals.at("/rows/0/measures/" + pace.getKey());
      assertThat(spent)
          .as(label)
          .isBetween(bound.get("low").asDouble(), orNoLimit(bound.get("high")));
      assertThat(pace.getValue().isNumber() || last.query().isInEventTime()).as(label).isTrue();
      // A query that has just begun has no window whose count could stand for what its first lack.
      if (totals.get("uncounted_windows").asInt() == 0
          || !totals.get("clipped_by_change").asBoolean()) {
        assertThat(orNoLimit(pace.getValue())).as(label).isGreaterThanOrEqualTo(spent);
      }
    }
  }

  /** By the measure as it is in the version that is asked about. */
  private double spent(List<Published> windows, Published asked, String measure) {
    return windows.stream()
        .flatMap(window -> job.log.stream().filter(window::takes))
        .mapToInt(event -> asked.query().term(measure, event.cost()))
        .sum();
  }

  private static double orNoLimit(JsonNode number) {
    return number.isNull() ? Double.POSITIVE_INFINITY : number.asDouble();
  }
}

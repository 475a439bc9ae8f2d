package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.query.JobFile;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ComputedTotalsTest {

  private static final String FILE =
      """
      topic: ads
      fields:
        shop: {type: integer}
        worth: {type: decimal, scale: 2, min: 0, max: 1000}
        micros: {type: integer, min: 0, max: 1000000}
      queries:
        pacing:
          sql: >
            SELECT shop, SUM(worth) AS revenue, SUM(micros) / 1e6 AS spend,
                   SUM(worth) / (SUM(micros) / 1e6) AS roas, SUM(worth) - SUM(micros) / 1e6 AS profit,
                   SUM(worth) + shop AS odd, SUM(worth) - COUNT(*) AS unselected
            FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
      """;

  private final Log log = new Log(1);
  private final ResultStore store = log.store(Long.MAX_VALUE);

  @Test
  void arithmeticOnSumsIsWorkedOutFromTheirTotalsAndTheirBounds() throws Exception {
    log.change(store, 1, any -> FILE);
    publish(1, Log.exact(0.1), 0.5);
    publish(2, Log.exact(0.2), 1.5);
    publish(3, Log.bound(5.7, 2.7, 8.7), 1);

    try (Served served = new Served(Gateway.Options.local(0)).serve(store, Duration.ofMinutes(1))) {
      String totals = Served.PACING + "totals?last=1m&by=shop&sort=-profit";
      JsonNode exact =
          served.get(totals + "&to=" + (Log.START + 3 * Log.WINDOW)).json().at("/rows/0/measures");
      JsonNode sampled = served.get(totals).json().at("/rows/0/measures");

      assertThat(exact.fieldNames())
          .toIterable()
          .containsExactly("revenue", "spend", "roas", "profit");
      assertThat(exact.get("roas")).map(JsonNode::asDouble).containsOnly(0.15);
      assertThat(exact.get("profit")).map(JsonNode::asDouble).containsOnly(-1.7);
      assertThat(sampled.at("/roas/low").asDouble()).isCloseTo(1, within(1e-9));
      assertThat(sampled.at("/roas/high").asDouble()).isCloseTo(3, within(1e-9));
      assertThat(sampled.at("/profit/estimate").asDouble()).isCloseTo(3, within(1e-9));
      assertThat(served.get("/api/job").json().findValuesAsText("has_total"))
          .containsExactly("true", "true", "true", "true", "false", "false");
    }
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-70, results lack the parts of a column that selects none of them",
      withExceptions = AssertionError.class)
  void aBareMeanAndAPercentileInAnExpressionHaveTotals() {
    Job job =
        JobFile.parse(
            FILE.replaceFirst(
                "(?s)SUM.*unselected",
                "AVG(worth) AS mean, PERCENTILE(micros, 0.5) + 1 AS padded"));

    assertThat(new TotalsRules(job, job.queries().get(0)).names()).contains("mean", "padded");
  }

  /** Totals never read a window's own computed columns. */
  private void publish(int nth, Map<String, Object> revenue, double spend) {
    var any = Log.exact(7);
    var measures =
        Map.of(
            "revenue",
            revenue,
            "spend",
            Log.exact(spend),
            "roas",
            any,
            "profit",
            any,
            "odd",
            any,
            "unselected",
            any);
    store.add(
        log.window(nth, 0)
            .with("unlisted", Map.of("revenue", Log.exact(0), "spend", Log.exact(0)))
            .row(Map.of("shop", 1), measures)
            .commit());
  }
}

package dev.weir.lab.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.differential.InProcessCluster.Reading;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Beside a fine query, coarser ones leave the job on all its shards. */
class SpanningShardsTest {
  private static final String JOB =
      """
      topic: sales
      key: shop|region
      shards: %d
      fields:
        shop: {type: text}
        region: {type: text}
        qty: {type: integer, min: 0, max: 9}
      queries:
        total:
          sql: SELECT %2$s FROM sales GROUP BY TUMBLE(INTERVAL '2' SECOND)
        regions:
          sql: SELECT region, %2$s FROM sales GROUP BY TUMBLE(INTERVAL '2' SECOND), region
        shops:
          sql: SELECT shop, region, %2$s FROM sales GROUP BY TUMBLE(INTERVAL '2' SECOND), shop, region
      """;
  private static final String MEASURES =
      "COUNT(*) AS n, SUM(qty) AS sold, AVG(qty) AS mean, MAX(qty) AS most";

  private final SaleLog log = new SaleLog(new Random(1), 1000);

  @Test
  void everyShardHasGroupsAndExactAnswersAreThoseOfOneShard() {
    List<JsonNode> rows = rows(4, Reading.EXACT);

    assertThat(rows.stream().map(row -> row.get("shard").asInt()).distinct()).hasSize(4);
    assertThat(coarse(rows)).isNotEmpty().isEqualTo(coarse(rows(1, Reading.EXACT)));
  }

  @ParameterizedTest
  @EnumSource(value = Reading.class, names = "EXACT", mode = EnumSource.Mode.EXCLUDE)
  void boundsThatAreAddedOverShardsHoldTheTruth(Reading reading) {
    Map<String, JsonNode> truth = coarse(rows(1, Reading.EXACT));
    Map<String, JsonNode> estimated = coarse(rows(4, reading));

    for (String measure : List.of("n", "sold", "mean", "most")) {
      assertThat(estimated.keySet())
          .as(measure)
          .filteredOn(key -> holds(estimated.get(key).get(measure), truth.get(key).get(measure)))
          .hasSizeGreaterThan((int) (0.93 * estimated.size()));
    }
  }

  private static boolean holds(JsonNode bound, JsonNode exact) {
    double value = exact.get("estimate").asDouble();
    return bound.get("low").asDouble() <= value
        && value <= bound.get("high").asDouble(Double.POSITIVE_INFINITY);
  }

  private static Map<String, JsonNode> coarse(List<JsonNode> rows) {
    return rows.stream()
        .filter(row -> !row.get("group").has("shop"))
        .collect(
            Collectors.toMap(
                row -> row.get("window_start") + " " + row.get("group"),
                row -> row.get("measures")));
  }

  private List<JsonNode> rows(int shards, Reading reading) {
    Job job = JobFile.parse(JOB.formatted(shards, MEASURES));
    return log.resultsOf(job, new Random(2), () -> reading).stream()
        .map(record -> JsonRecords.read(record, JsonNode.class))
        .filter(record -> record.has("group"))
        .toList();
  }
}

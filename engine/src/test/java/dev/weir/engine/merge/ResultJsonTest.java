package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultJsonTest {

  private static final Job PACING = JobFile.parse(JobFile.defaultText());
  private static final long WINDOW_MS = 1_800_000_000_000L;
  private static final double OPEN = Double.POSITIVE_INFINITY;
  private static final Result.Unlisted NONE = new Result.Unlisted(0, 0);
  private static final Map<String, Result.Unlisted> NONE_UNLISTED =
      Map.of("spend", NONE, "impressions", NONE, "clicks", NONE);

  @Test
  void aResultIsItsRowsAndThenItsWindowAsClientsArePromised() {
    List<Bound> bounds =
        List.of(
            new Bound(1830211.5, 1815020, 1845900),
            Bound.exact(990),
            Bound.exact(9),
            Bound.exact(0.00909091));
    Result.Row row =
        new Result.Row(List.of("c0042", "us-east"), bounds, Result.Basis.SAMPLED, Set.of());
    Result.Answer answer =
        new Result.Answer(PACING.queries().get(0), List.of(row), NONE_UNLISTED, Set.of());
    Result result =
        new Result(WINDOW_MS, 0, 4_000_000, 910_000, 0, OptionalLong.of(0), 0, 0, List.of(answer));

    assertThat(records(PACING, 1, result, false))
        .containsExactly(
            json(
                """
                {"kind":"row","query":"pacing","window_start":1800000000000,
                 "window_end":1800000010000,"shard":0,
                 "group":{"campaign_id":"c0042","region":"us-east"},
                 "measures":{"spend":{"estimate":1830211.5,"low":1815020,"high":1845900},
                             "impressions":{"estimate":990,"low":990,"high":990},
                             "clicks":{"estimate":9,"low":9,"high":9},
                             "ctr":{"estimate":0.00909091,"low":0.00909091,"high":0.00909091}},
                 "basis":"sampled","confidence":0.95,"degraded":false,"reasons":[],"late":false}
                """),
            json(
                """
                {"kind":"window","query":"pacing","window_start":1800000000000,
                 "window_end":1800000010000,"shard":0,"shards":1,"rows":1,
                 "events":4000000,"events_decoded":910000,"events_unopened":0,
                 "events_missing":0,"events_invalid":0,
                 "unlisted":{"spend":{"low":0,"high":0},"impressions":{"low":0,"high":0},
                             "clicks":{"low":0,"high":0}},
                 "confidence":0.95,"degraded":false,"reasons":[],"late":false}
                """));
  }

  @Test
  void whatIsUnboundedUndefinedOrUnknownIsNull() {
    List<Bound> bounds =
        List.of(
            new Bound(5, 5, OPEN), Bound.exact(0), Bound.exact(0), new Bound(Double.NaN, 0, OPEN));
    Set<Result.Reason> reasons = EnumSet.range(Result.Reason.ACCURACY, Result.Reason.INVALID_INPUT);
    Result.Row row = new Result.Row(List.of("c", "r"), bounds, Result.Basis.EXTRAPOLATED, reasons);
    Result.Answer answer =
        new Result.Answer(
            PACING.queries().get(0),
            List.of(row),
            Map.of("spend", new Result.Unlisted(OPEN, OPEN)),
            reasons);
    Result result = new Result(WINDOW_MS, 0, 1, 1, 0, OptionalLong.empty(), 0, 0, List.of(answer));

    List<JsonNode> records = records(PACING, 1, result, true);

    assertThat(records.get(0).at("/measures/spend"))
        .hasToString("{\"estimate\":5,\"low\":5,\"high\":null}");
    assertThat(records.get(0).at("/measures/ctr"))
        .hasToString("{\"estimate\":null,\"low\":0,\"high\":null}");
    assertThat(records.get(1).get("events_missing").isNull()).isTrue();
    assertThat(records.get(1).at("/unlisted/spend/high").isNull()).isTrue();
    for (JsonNode record : records) {
      assertThat(record.get("reasons"))
          .hasToString("[\"accuracy\",\"missing_input\",\"invalid_input\"]");
      assertThat(record.get("degraded").asBoolean()).isTrue();
      assertThat(record.get("late").asBoolean()).isTrue();
    }
  }

  @Test
  void onlyShardZeroGivesTheEventsSoThatShardsAddUp() {
    Result.Answer answer =
        new Result.Answer(PACING.queries().get(0), List.of(), NONE_UNLISTED, Set.of());
    Result result =
        new Result(WINDOW_MS, 2, 500, 400, 0, OptionalLong.of(7), 0, 3, List.of(answer));

    JsonNode window = records(PACING, 4, result, false).get(0);

    assertThat(
            Stream.of(
                    "shard",
                    "shards",
                    "rows",
                    "events",
                    "events_decoded",
                    "events_missing",
                    "events_invalid")
                .map(name -> window.get(name).asInt()))
        .containsExactly(2, 4, 0, 0, 0, 7, 3);
  }

  @Test
  void groupValuesKeepTheirTypesAndEachQueryItsOwnLateMark() {
    String sql =
        "SELECT name, code, tag, COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), name, code, tag";
    Job job =
        JobFile.parse(
            """
            topic: t
            fields: {name: {type: text}, code: {type: integer}, tag: {type: integer, optional: true}}
            queries: {soon: {sql: "%1$s"}, later: {sql: "%1$s", deadline: 9s}}
            """
                .formatted(sql));
    String name = "\"quoted\"\n🌊";
    Result.Row row =
        new Result.Row(
            Arrays.asList(name, "-404", null),
            List.of(Bound.exact(1)),
            Result.Basis.EXACT,
            Set.of());
    List<Result.Answer> answers =
        job.queries().stream()
            .map(query -> new Result.Answer(query, List.of(row), Map.of(), Set.of()))
            .toList();

    List<JsonNode> records =
        records(
            job,
            1,
            new Result(WINDOW_MS, 0, 1, 1, 0, OptionalLong.of(0), 0, 0, answers),
            true,
            false);

    assertThat(records.get(0).get("group"))
        .isEqualTo(
            new ObjectMapper()
                .createObjectNode()
                .put("name", name)
                .put("code", -404)
                .putNull("tag"));
    assertThat(records)
        .extracting(record -> record.get("query").asText() + " " + record.get("late"))
        .containsExactly("soon true", "soon true", "later false", "later false");
  }

  private static List<JsonNode> records(Job job, int shards, Result result, Boolean... late) {
    return ResultJson.records(job, shards, result, List.of(late)).stream()
        .map(bytes -> JsonRecords.read(bytes, JsonNode.class))
        .toList();
  }

  private static JsonNode json(String text) {
    return JsonRecords.read(text.getBytes(UTF_8), JsonNode.class);
  }
}

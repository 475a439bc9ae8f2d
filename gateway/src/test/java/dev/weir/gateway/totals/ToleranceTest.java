package dev.weir.gateway.totals;

import static dev.weir.gateway.Log.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.SamplePlanner;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.merge.TextBatch;
import dev.weir.gateway.Log;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A total is degraded exactly when a recount of the same input is refused. Source 0 has one event
 * in a record, and source 1 has lines.
 */
class ToleranceTest {
  private static final String BOTH =
      "SELECT g, COUNT(*) AS n, SUM(v) AS v, SUM(won) AS wins, SUM(lined) AS lines FROM"
          + " (SELECT g, v, 1 AS won, 0 AS lined FROM plain"
          + " UNION ALL SELECT g, v, 0, 1 FROM batched)";

  private static Job job(String sql) {
    return JobFile.parse(
            """
            tolerance: 2%%
            sources:
              plain: {topic: p, fields: {g: {type: text}, v: {type: integer, min: 0, max: 99}}}
              batched:
                topic: b
                each: line
                max_items: 20
                fields: {g: {type: text}, v: {type: integer, min: 0, max: 99}}
            queries:
              q: {sql: "%s GROUP BY TUMBLE(INTERVAL '10' SECOND), g"}
            """
                .formatted(sql))
        .numberedBy(
            new Sources.Numbering() {
              @Override
              public Optional<String> topicOf(int partition) {
                return Optional.of(partition == 0 ? "p" : "b");
              }

              @Override
              public OptionalLong joinedMs(int partition) {
                return OptionalLong.empty();
              }
            });
  }

  private static List<String> records(Random random, boolean hasLines) {
    double bad = 0.025 * random.nextDouble();
    List<String> records = new ArrayList<>();
    for (int left = 200 + random.nextInt(2000); left > 0; left--) {
      int items = random.nextDouble() < bad / 8 ? 30 : random.nextInt(8);
      List<String> lines = new ArrayList<>();
      while (lines.size() < (hasLines ? items : 1)) {
        lines.add(
            "{\"g\":\"%s\",\"v\":%d}"
                .formatted("aaabbc".charAt(random.nextInt(6)), random.nextDouble() < bad ? -1 : 1));
      }
      records.add(" " + String.join("\n", lines) + "\n");
    }
    return records;
  }

  private static boolean isRefused(Job job, List<List<String>> input) {
    Query query = job.queries().get(0);
    var totals = new ExactTotals(new CompiledJob(job), query, Decoders.of(job));
    for (int source = 0; source < input.size(); source++) {
      if (Sources.has(job.sourcesOf(query), source)) {
        totals.beginPartition(source);
        totals.add(START, new TextBatch(0, input.get(source)));
      }
    }
    try {
      new BillShortfalls(List.of(totals)).requireWithin(job.tolerance(), List.of());
      return false;
    } catch (SetupException refused) {
      return true;
    }
  }

  private static Result resultOf(Job job, List<List<String>> input) {
    var compiled = new CompiledJob(job);
    List<Partial> partials = new ArrayList<>();
    for (int source = 0; source < input.size(); source++) {
      var scanner =
          new BatchScanner(
              new BatchScanner.Setup(compiled, Decoders.of(job), 1, 1, (p, o, why) -> {}));
      scanner.begin(START, 10_000, new LatestSamplePlans(compiled, 1));
      scanner.read(source, new TextBatch(0, input.get(source)), true);
      var span = new OffsetSpan(source, 0, input.get(source).size(), true, true, false);
      partials.addAll(
          scanner.finish(new Partial.Header(source, START, 0, List.of(span))).partials());
    }
    var sums = new WindowSums(compiled, PartialSelection.of(partials), input.size(), 10_000);
    var prior = new SamplePlanner(compiled).priorEvidence(sums, OutlierMemory.EMPTY, true);
    return ResultBuilder.result(compiled, START, 0, sums, prior);
  }

  private static boolean isDegraded(Job job, List<List<String>> input) throws IOException {
    ResultStore store = new Log(1, START, job).storeOfOwnJob();
    var parser = new ShardResultParser(job, false, 0);
    long offset = 0;
    for (byte[] json : ResultJson.records(job, 1, resultOf(job, input), List.of(false))) {
      parser.read(json, 0, json.length, offset++);
    }
    parser.commit(START + 10_000).forEach(store::add);
    return store
        .totals()
        .span(job.queries().get(0), START, START + 10_000)
        .totals(GroupFilter.ALL, 0)
        .stream()
        .anyMatch(total -> total.reasons().contains("invalid_input"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT g, COUNT(*) AS n, SUM(v) AS v FROM plain",
        "SELECT g, COUNT(*) AS n, SUM(v) AS v FROM batched",
        "SELECT g, COUNT(*) AS n, SUM(v) AS v FROM batched WHERE g <> 'a'",
        BOTH,
        BOTH + " WHERE g <> 'a'"
      })
  void totalsAndRecountsGiveOneVerdict(String sql) throws IOException {
    Job job = job(sql);
    Set<Boolean> verdicts = new HashSet<>();
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed * 7919L);
      var input = List.of(records(random, false), records(random, true));
      boolean isRefused = isRefused(job, input);

      assertThat(isDegraded(job, input)).as("seed %d", seed).isEqualTo(isRefused);
      verdicts.add(isRefused);
    }
    assertThat(verdicts).hasSize(2);
  }
}

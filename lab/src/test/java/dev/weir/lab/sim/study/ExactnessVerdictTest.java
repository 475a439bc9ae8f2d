package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.engine.recount.PublishedWindowSummary;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A result that totals do not take for exact must be recounted, or it would stay an estimate for
 * ever. And one that a recount takes for exact must end that.
 */
class ExactnessVerdictTest {
  private static final int PARTITIONS = 3;
  private static final int BATCHES = 100;
  private static final List<ReadBudget> BUDGETS =
      List.of(
          ReadBudget.EXACT,
          ReadBudget.ON_TARGET,
          ReadBudget.STOPPED,
          new ReadBudget(1, 0.05),
          new ReadBudget(0.3, Double.POSITIVE_INFINITY));

  private final SplittableRandom random = new SplittableRandom(87);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUM(cost_micros) AS spend, COUNT(*) AS n, AVG(cost_micros) AS mean",
        "COUNT(*) AS n",
        "SUM(cost_micros) FILTER (WHERE device = 'phone') AS spend",
        "SUM(cost_micros - 500) AS profit",
        "AVG(cost_micros) AS mean",
        "MAX(cost_micros) AS most",
        "COUNT(*) AS n, MIN(cost_micros) AS least",
        "PERCENTILE(cost_micros, 0.9) AS p90",
        "COUNT(*) AS n, APPROX_COUNT_DISTINCT(cost_micros) AS prices"
      })
  void recountsAndTotalsAgreeOnWhichResultsAreExact(String measures) {
    Job job = SimulatedJobs.measuring(measures);
    var rules = new TotalsRules(job, job.queries().get(0));
    var pipeline = new SamplingPipeline(job, PARTITIONS, 1);
    Set<Need> seen = EnumSet.noneOf(Need.class);
    for (int index = 0; index < 60; index++) {
      ReadBudget budget = BUDGETS.get(random.nextInt(BUDGETS.size()));
      Result result =
          pipeline
              .run(
                  window(index),
                  (partition, timeMs) ->
                      budget.keep() == 0 && timeMs % SimulatedJobs.WINDOW_MS < 8000
                          ? ReadBudget.EXACT
                          : budget)
              .result();
      ShardResult read = GatewayTotalsTrial.published(job, result, false, index);
      boolean hasEstimates =
          IntStream.range(0, read.rows().size()).anyMatch(row -> !read.basis(row).isSettled());
      Need need = new PublishedWindowSummary(read.summary(), job).need(hasEstimates);
      seen.add(need);

      String what = "window %d under %s: %s".formatted(index, budget, read.summary());
      if (need == Need.NONE || RecountResultBuilder.isExact(result.answers().get(0))) {
        assertThat(need).as(what).isEqualTo(Need.NONE);
        assertThat(rules.certainty(read)).as(what).isEqualTo(Certainty.EXACT);
      } else if (need == Need.OPEN) {
        assertThat(rules.certainty(read)).as(what).isEqualTo(Certainty.OPEN);
      } else if (result.eventsUnopened() > 0) {
        assertThat(rules.certainty(read)).as(what).isNotEqualTo(Certainty.EXACT);
      }
    }
    assertThat(seen).contains(Need.NONE, Need.OPEN).containsAnyOf(Need.SAMPLED, Need.DEGRADED);
  }

  /** Its batches have 1, 5 or 40 events, whose costs are all 0, all the same, or spread. */
  private WindowPopulation window(int index) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    int each = new int[] {1, 5, 40}[random.nextInt(3)];
    int costs = random.nextInt(3);
    List<List<PackedBatch>> partitions = new ArrayList<>();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      List<PackedBatch> log = new ArrayList<>();
      for (int batch = 0; batch < BATCHES; batch++) {
        long[] packed =
            LongStream.generate(() -> PackedEvent.withGroup(0, random.nextInt(3), 0))
                .limit(each)
                .map(
                    event ->
                        PackedEvent.withCost(event, costs < 2 ? 500 * costs : random.nextInt(5000)))
                .toArray();
        long offset = ((long) index << Integer.SIZE) + (long) batch * each;
        log.add(
            new PackedBatch(
                offset, windowMs + batch * SimulatedJobs.WINDOW_MS / BATCHES, packed, false));
      }
      partitions.add(log);
    }
    return new WindowPopulation(windowMs, partitions, null);
  }
}

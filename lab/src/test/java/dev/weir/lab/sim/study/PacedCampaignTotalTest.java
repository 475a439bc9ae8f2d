package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One campaign of {@code scripts/pacing-trial}, through its burst. Its bot stops when the upper
 * bound reaches the budget, so without a recount the upper arm is what it leaves unspent.
 */
class PacedCampaignTotalTest {

  private static final int REGIONS = 8;
  private static final int BATCHES = 100;
  private static final int CALM_EVENTS = 4000;
  private static final int MEAN_COST = 2000;
  private static final int WINDOWS = 6;
  private static final double BUDGET = 60.0 * CALM_EVENTS * MEAN_COST;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  @ExpectedToFail(
      value = "Known issue: BOUNDS-13, with no recount a bot leaves its upper arm unspent",
      withExceptions = AssertionError.class)
  void aBurstLeavesUnderThreePercentOfTheBudgetInDoubt() {
    var pipeline = new SamplingPipeline(SimulatedJobs.pacing(95), REGIONS, 1);
    for (int index = 0; index < WINDOWS; index++) {
      pipeline.run(window(index, CALM_EVENTS), ReadBudget.EXACT);
    }
    Map<List<String>, double[]> byGroup = new HashMap<>();
    var burst = new ReadBudget(0.04, Double.POSITIVE_INFINITY);
    for (int index = WINDOWS; index < 2 * WINDOWS; index++) {
      Result result = pipeline.run(window(index, 5 * CALM_EVENTS), burst).result();
      for (Result.Row row : result.answers().get(0).rows()) {
        Bound spend = row.measures().get(0);
        BoundAccumulator.add(
            byGroup.computeIfAbsent(row.group(), group -> BoundAccumulator.zero(1)),
            0,
            spend,
            BoundAccumulator.Kind.SHARED,
            ConfidenceConstants.stated(0.95).z() * spend.standardError());
      }
    }
    double[] sums = BoundAccumulator.zero(1);
    byGroup.values().forEach(group -> BoundAccumulator.addGroup(sums, group));
    Bound total = BoundAccumulator.bound(sums, 0, 0x1p53);

    assertThat((total.high() - total.estimate()) / BUDGET).isLessThan(0.03);
  }

  /** Each region of the campaign has a partition to itself, which flatters its bounds. */
  private WindowPopulation window(int index, int events) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    int each = events / REGIONS / BATCHES;
    List<List<PackedBatch>> partitions = new ArrayList<>();
    for (int region = 0; region < REGIONS; region++) {
      long event = PackedEvent.withGroup(0, 0, region);
      List<PackedBatch> log = new ArrayList<>();
      for (int batch = 0; batch < BATCHES; batch++) {
        long[] packed =
            LongStream.generate(() -> Math.round(MEAN_COST * random.nextExponential()))
                .limit(each)
                .map(cost -> PackedEvent.withCost(event, cost))
                .toArray();
        long offset = ((long) index << Integer.SIZE) + (long) batch * each;
        long timeMs = windowMs + batch * SimulatedJobs.WINDOW_MS / BATCHES;
        log.add(new PackedBatch(offset, timeMs, packed, false));
      }
      partitions.add(log);
    }
    return new WindowPopulation(windowMs, partitions, null);
  }
}

package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * One group fills a partition, so every range that is read agrees with every other. Once a window,
 * a transaction is aborted, and a twentieth of the log is read.
 */
class AbortedOffsetsTest {

  private static final int BATCHES = 200;
  private static final int BATCH_EVENTS = 500;
  private static final int WINDOWS = 40;
  private static final int IMPRESSIONS = 1;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSmallAbortIsCoveredThoughNoneWasEverSeen() {
    assertThat(held(SimulatedJobs.pacing(95), 50, 0)).isEqualTo(WINDOWS);
  }

  @Test
  void aLargeAbortIsCoveredOnceAnExactWindowHasHadOne() {
    assertThat(held(SimulatedJobs.pacing(95), 2_000, 1)).isGreaterThanOrEqualTo(WINDOWS * 95 / 100);
  }

  @Test
  void theWorstCaseCoversALargeAbortThoughNoneWasEverSeen() {
    assertThat(held(SimulatedJobs.pacingForTheWorstCase(95), 2_000, 0)).isEqualTo(WINDOWS);
  }

  private int held(Job job, int aborted, int exactWindows) {
    SamplingPipeline pipeline = new SamplingPipeline(job, 1, 1);
    int held = 0;
    for (int index = 0; index < exactWindows + WINDOWS; index++) {
      WindowPopulation window = window(job, index, aborted);
      if (index < exactWindows) {
        pipeline.run(window, ReadBudget.EXACT);
        continue;
      }
      var result =
          pipeline.run(window, SkippingPattern.keeping(0.05, false, window.offsets())).result();
      Bound count = result.answers().get(0).rows().get(0).measures().get(IMPRESSIONS);
      double truth = (BATCHES - 1) * BATCH_EVENTS;
      assertThat(count.high() - count.low()).as("no sliver").isGreaterThan(1);
      if (job.bounds() == Job.Bounds.LEARNED) {
        assertThat(count.low()).as("no worst case").isGreaterThan(truth / 2);
      }
      held += count.low() <= truth && truth <= count.high() ? 1 : 0;
    }
    return held;
  }

  private WindowPopulation window(Job job, int index, int aborted) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    int abortedBatch = random.nextInt(BATCHES);
    List<PackedBatch> log = new ArrayList<>();
    ExactWindowAnswers truth = new ExactWindowAnswers();
    long offset = (long) index << Integer.SIZE;
    for (int batch = 0; batch < BATCHES; batch++) {
      long[] events = new long[batch == abortedBatch ? aborted : BATCH_EVENTS];
      Arrays.fill(events, PackedEvent.withCost(0, 2_000));
      long timeMs = windowMs + batch * SimulatedJobs.WINDOW_MS / BATCHES;
      PackedBatch block = new PackedBatch(offset, timeMs, events, batch == abortedBatch);
      offset = block.nextOffset();
      log.add(block);
      truth.add(block);
    }
    return new WindowPopulation(windowMs, List.of(log), truth.answers(job));
  }
}

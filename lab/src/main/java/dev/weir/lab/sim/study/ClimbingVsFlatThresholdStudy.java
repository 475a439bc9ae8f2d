package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.rival.FlatThreshold;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The product's climbing threshold against a flat one that rests on a forecast. */
@Command(name = "threshold", description = "Compare a climbing threshold with a flat forecast.")
public final class ClimbingVsFlatThresholdStudy extends Study {

  private static final BurstSchedule BURST = BurstSchedule.step(25_000, 27_000, 5);
  private static final List<String> WINDOWS =
      List.of("steady", "burst starts", "first full", "steady burst", "burst ends", "after it");

  /** What the product plans for smooth strata, and the same with room for a fivefold fall. */
  private static final double CAPACITY = 470;

  private static final double GENEROUS = 5 * CAPACITY;

  @Option(names = "--scale", description = "Default: ${DEFAULT-VALUE}.")
  private double scale = 0.025;

  @Override
  void run() {
    inParallel(List.of(Scenario.REFERENCE, Scenario.CHURN), this::compare).forEach(this::print);
  }

  private MarkdownTable compare(Scenario scenario) {
    BaseLoad load = BaseLoad.reference(scale);
    Job job = SimulatedJobs.pacing(95);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, BURST, Set.of(scenario), seed()));
    SamplingPipeline product = new SamplingPipeline(job, load.partitions(), seed());
    WindowSums last = product.run(WindowPopulation.of(producers, 0, job), ReadBudget.EXACT).sums();
    MarkdownTable table =
        new MarkdownTable(
            scenario + ": good (decoded)", "climbing", "flat", "flat, five times the capacity");
    for (int index = 1; index <= WINDOWS.size(); index++) {
      WindowPopulation window = WindowPopulation.of(producers, index, job);
      AccuracyScore flat = rival(job, window, new FlatThreshold(last, CAPACITY, product.plans()));
      AccuracyScore generous =
          rival(job, window, new FlatThreshold(last, GENEROUS, product.plans()));
      Merger.Draft draft = product.run(window, ReadBudget.ON_TARGET);
      table.add(
          WINDOWS.get(index - 1),
          cell(AccuracyScore.of(draft.result(), window)),
          cell(flat),
          cell(generous));
      last = draft.sums();
    }
    return table;
  }

  private AccuracyScore rival(Job job, WindowPopulation window, SampleAllocation allocation) {
    SamplingPipeline pipeline = new SamplingPipeline(job, window.partitions().size(), seed());
    return AccuracyScore.of(
        pipeline.run(window, (p, ms) -> ReadBudget.ON_TARGET, allocation).result(), window);
  }

  private static String cell(AccuracyScore score) {
    return percent(score.good(), 1) + " (" + percent(score.decodedShare(), 1) + ")";
  }
}

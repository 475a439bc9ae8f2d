package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.rival.TextbookAllocation;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The product's relative-error allocation against the textbook ones, on the same events. */
@Command(name = "allocation", description = "Compare ways to split the decode budget.")
public final class AllocationStudy extends Study {

  private static final String PRODUCT = "relative-error";
  private static final List<Double> EFFORTS = List.of(0.15, 0.3, 0.5, 0.7, 0.85, 1.0);
  private static final List<Double> MEAN_CAPACITIES =
      List.of(100.0, 200.0, 300.0, 400.0, 700.0, 1_200.0, 2_000.0, 4_000.0, 8_000.0, 16_000.0);

  /** One campaign in five has a broken producer, so that strata differ in what they need. */
  private static final PackedBatchGenerator.Tweak SOME_BROKEN =
      (event, number, timeMs, partition) ->
          PackedEvent.campaign(event) % 5 == 2 && number % 20 == 0
              ? event | PackedEvent.INVALID
              : event;

  @Option(names = "--scale", description = "Default: ${DEFAULT-VALUE}.")
  private double scale = 0.05;

  @Override
  void run() {
    List<Chart> charts =
        List.of(
            compare("Reference burst", PackedBatchGenerator.Tweak.NONE),
            compare("A fifth of campaigns 5% invalid", SOME_BROKEN));
    plot("allocation.svg", () -> new Figure("./weir simulate allocation", 2, charts));
  }

  private Chart compare(String title, PackedBatchGenerator.Tweak tweak) {
    BaseLoad load = BaseLoad.reference(scale);
    Job job = SimulatedJobs.pacing(95);
    BurstSchedule burst = BurstSchedule.step(SimulatedJobs.WINDOW_MS, SimulatedJobs.WINDOW_MS, 5);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, burst, Set.of(), seed()), tweak);
    SamplingPipeline teacher = new SamplingPipeline(job, load.partitions(), seed());
    WindowSums earlier =
        teacher.run(WindowPopulation.of(producers, 0, job), ReadBudget.EXACT).sums();
    WindowPopulation window = WindowPopulation.of(producers, 1, job);

    Map<String, List<AccuracyScore>> scores = new LinkedHashMap<>();
    scores.put(PRODUCT, inParallel(EFFORTS, effort -> score(job, window, effort, teacher.plans())));
    for (TextbookAllocation split : TextbookAllocation.values()) {
      Function<Double, AccuracyScore> trial =
          mean -> score(job, window, 1, split.of(earlier, mean));
      scores.put(split.toString(), inParallel(MEAN_CAPACITIES, trial));
    }

    MarkdownTable table =
        new MarkdownTable(title, "decoded", "good", "by spend", "median arm", "widest arm");
    List<Series> series = new ArrayList<>();
    scores.forEach(
        (name, sweep) -> {
          for (AccuracyScore score : sweep) {
            table.add(
                name,
                percent(score.decodedShare(), 1),
                percent(score.good(), 1),
                percent(score.goodBySpend(), 1),
                percent(score.medianArm(), 2),
                percent(score.widestArm(), 2));
            demand(score.unflaggedWide() == 0, "a wide bound is not flagged");
          }
          series.add(
              Series.lineWithDots(
                  name,
                  sweep.stream()
                      .map(s -> new Point(100 * s.decodedShare(), 100 * s.good()))
                      .toList()));
        });
    print(table);
    return new Chart(
        title,
        Axis.log("events decoded", "%", 1, 100).withTicks(1, 3, 10, 30, 100),
        Axis.linear("groups within ±1%", "%", 0, 100),
        series);
  }

  private AccuracyScore score(
      Job job, WindowPopulation window, double effort, SampleAllocation allocation) {
    SamplingPipeline pipeline = new SamplingPipeline(job, window.partitions().size(), seed());
    ReadBudget budget = new ReadBudget(1, effort);
    return AccuracyScore.of(
        pipeline.run(window, (partition, ms) -> budget, allocation).result(), window);
  }
}

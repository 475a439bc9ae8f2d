package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.lab.plot.Axis;
import dev.weir.lab.plot.Chart;
import dev.weir.lab.plot.Figure;
import dev.weir.lab.plot.Series;
import dev.weir.lab.plot.Series.Point;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Whether small and new campaigns get their answers when decodes are scarce. The judged window is
 * the first of the reference burst, so its plan was made at a fifth of the rate.
 */
@Command(name = "starvation", description = "Check small and new groups as the budget shrinks.")
public final class SmallGroupStarvationStudy extends Study {

  private static final List<Double> EFFORTS = List.of(1.0, 0.7, 0.5, 0.3, 0.15, 0.05, 0.02, 0.005);
  private static final double DECODE_BUDGET = 0.1;
  private static final double GOOD_ENOUGH = 0.99;

  private record Outcome(
      double effort, AccuracyScore all, AccuracyScore small, AccuracyScore fresh) {}

  @Option(names = "--scale", description = "Default: ${DEFAULT-VALUE}.")
  private double scale = 0.05;

  @Option(names = "--scenario", split = ",", description = "Besides churn, which is always on.")
  private Set<Scenario> scenarios = EnumSet.of(Scenario.REFERENCE);

  @Override
  void run() {
    BaseLoad load = BaseLoad.reference(scale);
    Job job = SimulatedJobs.pacing(95);
    Set<Scenario> withChurn = EnumSet.of(Scenario.CHURN);
    withChurn.addAll(scenarios);
    BurstSchedule burst = BurstSchedule.step(SimulatedJobs.WINDOW_MS, SimulatedJobs.WINDOW_MS, 5);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, burst, withChurn, seed()));
    WindowPopulation before = WindowPopulation.of(producers, 0, job);
    WindowPopulation during = WindowPopulation.of(producers, 1, job);
    Set<List<String>> known = before.truth().groups(job.queries().get(0)).keySet();
    List<String> big =
        IntStream.range(0, load.bigCampaigns()).mapToObj(GeneratedAdEvent::campaignId).toList();

    List<Outcome> outcomes =
        inParallel(
            EFFORTS,
            effort -> {
              SamplingPipeline pipeline = new SamplingPipeline(job, load.partitions(), seed());
              pipeline.run(before, ReadBudget.EXACT);
              Result result = pipeline.run(during, new ReadBudget(1, effort)).result();
              return new Outcome(
                  effort,
                  AccuracyScore.of(result, during),
                  AccuracyScore.of(result, during, group -> !big.contains(group.get(0))),
                  AccuracyScore.of(result, during, group -> !known.contains(group)));
            });
    printTable(outcomes);
    Outcome best =
        outcomes.stream()
            .filter(o -> o.all().decodedShare() <= DECODE_BUDGET)
            .findFirst()
            .orElseThrow();
    demand(best.small().good() >= GOOD_ENOUGH, "small campaigns starve within a 10% budget");
    demand(best.fresh().good() >= GOOD_ENOUGH, "new campaigns starve within a 10% budget");
    demand(best.all().good() >= GOOD_ENOUGH, "too few groups are good within a 10% budget");
    outcomes.forEach(o -> demand(o.all().unflaggedWide() == 0, "a wide bound is not flagged"));
    plot("starvation.svg", () -> figure(outcomes));
  }

  private void printTable(List<Outcome> outcomes) {
    Outcome first = outcomes.get(0);
    MarkdownTable table =
        new MarkdownTable(
            "effort",
            "decoded",
            "good of " + first.all().groups() + " groups",
            "by spend",
            "of " + first.small().groups() + " small",
            "of " + first.fresh().groups() + " new",
            "median arm",
            "widest arm",
            "wide and unflagged");
    for (Outcome each : outcomes) {
      AccuracyScore all = each.all();
      table.add(
          each.effort(),
          percent(all.decodedShare(), 2),
          percent(all.good(), 1),
          percent(all.goodBySpend(), 1),
          percent(each.small().good(), 1),
          percent(each.fresh().good(), 1),
          percent(all.medianArm(), 2),
          percent(all.widestArm(), 2),
          all.unflaggedWide());
    }
    print(table);
  }

  private static Figure figure(List<Outcome> outcomes) {
    Axis decoded = Axis.log("events decoded", "%", 0.1, 10);
    return new Figure(
        "The first window of the reference burst. ./weir simulate starvation",
        2,
        List.of(
            new Chart(
                "Answers within ±1%",
                decoded,
                Axis.linear("good", "%", 0, 100),
                List.of(
                    line("small campaigns", outcomes, o -> o.small().good()),
                    line("new campaigns", outcomes, o -> o.fresh().good()),
                    line("by spend", outcomes, o -> o.all().goodBySpend()))),
            new Chart(
                "Bounds widen smoothly",
                decoded,
                Axis.log("arm of the bound", "%", 0.1, 100),
                List.of(
                    line("median group", outcomes, o -> o.all().medianArm()),
                    line("worst group", outcomes, o -> o.all().widestArm()),
                    Series.guide("target", new Point(0.1, 1), new Point(10, 1))))));
  }

  private static Series line(String name, List<Outcome> outcomes, ToDoubleFunction<Outcome> share) {
    return Series.lineWithDots(
        name,
        outcomes.stream()
            .map(o -> new Point(100 * o.all().decodedShare(), 100 * share.applyAsDouble(o)))
            .toList());
  }
}

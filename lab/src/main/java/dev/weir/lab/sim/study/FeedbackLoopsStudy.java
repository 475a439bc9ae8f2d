package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.core.merge.StratumSums;
import dev.weir.core.merge.WindowSums;
import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationAuditor.Shuffle;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.audit.AuditReport;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;

/** Whether both loops really answer what they are said to: variance, and latency. */
@Command(name = "feedback", description = "Check that variance and latency move the budgets.")
public final class FeedbackLoopsStudy extends Study {

  private static final BaseLoad TWO_CAMPAIGNS = new BaseLoad(400_000, 2, 0, 2);
  private static final int ROUGH_FROM_WINDOW = 2;

  /** Nine of campaign 0's events in ten become free, and the tenth pays for them. */
  private static final PackedBatchGenerator.Tweak ROUGHER =
      (event, number, timeMs, partition) ->
          PackedEvent.campaign(event) == 0 && timeMs >= ROUGH_FROM_WINDOW * SimulatedJobs.WINDOW_MS
              ? PackedEvent.withCost(event, number % 10 == 0 ? 10 * PackedEvent.cost(event) : 0)
              : event;

  /** What exact answers would need, as multiples of the CPU that there is. */
  private static final List<Double> OVERLOADS = List.of(0.8, 1.5, 2.2, 2.5, 3.5, 6.0);

  private record Squeeze(
      double overload, double lagS, double opened, double decoded, Shuffle shuffle) {
    long bytesEach() {
      return shuffle.bytes() / shuffle.partials();
    }
  }

  @Override
  void run() {
    answerVariance();
    answerLatency();
  }

  private void answerVariance() {
    Job job = SimulatedJobs.pacingWithoutPeek(95);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(
            new Traffic(TWO_CAMPAIGNS, BurstSchedule.NONE, Set.of(), seed()), ROUGHER);
    SamplingPipeline pipeline = new SamplingPipeline(job, TWO_CAMPAIGNS.partitions(), seed());
    MarkdownTable table =
        new MarkdownTable("window, peek off", "decodes in a stratum made rough", "in its twin");
    double[] ratios = new double[ROUGH_FROM_WINDOW + 2];
    for (int index = 0; index < ratios.length; index++) {
      ReadBudget budget = index == 0 ? ReadBudget.EXACT : ReadBudget.ON_TARGET;
      WindowSums sums = pipeline.run(WindowPopulation.of(producers, index, job), budget).sums();
      ratios[index] = (double) decodes(sums, 0) / decodes(sums, 1);
      table.add(
          index + (index >= ROUGH_FROM_WINDOW ? ", rough" : ""),
          "%,d".formatted(decodes(sums, 0)),
          "%,d".formatted(decodes(sums, 1)));
    }
    print(table);
    demand(Math.abs(ratios[ROUGH_FROM_WINDOW - 1] - 1) < 0.05, "twin strata differ for no reason");
    demand(ratios[ROUGH_FROM_WINDOW + 1] > 1.15, "a rough stratum's reservoir did not grow");
  }

  /** In the campaign's largest stratum. Without a peek, every event's size is the cap. */
  private static long decodes(WindowSums sums, int campaign) {
    double size =
        sums.strata().stream()
            .filter(stratum -> name(stratum).startsWith(GeneratedAdEvent.campaignId(campaign)))
            .mapToDouble(stratum -> stratum.estimator(1).decodedSize())
            .max()
            .orElseThrow();
    return Math.round(size / GeneratedAdEvent.COST_CAP_MICROS);
  }

  private static String name(StratumSums sums) {
    return new String(sums.stratum().name(), StandardCharsets.ISO_8859_1);
  }

  private void answerLatency() {
    List<Squeeze> squeezes = inParallel(OVERLOADS, this::squeeze);
    MarkdownTable table =
        new MarkdownTable(
            "overload",
            "lag at the close",
            "1: opened",
            "2: decoded",
            "3: bytes a partial",
            "a window");
    for (Squeeze each : squeezes) {
      table.add(
          each.overload(),
          "%.2f s".formatted(each.lagS()),
          percent(each.opened(), 1),
          percent(each.decoded(), 1),
          "%,d".formatted(each.bytesEach()),
          "%,d".formatted(each.shuffle().bytes()));
    }
    print(table);
    Squeeze least = squeezes.get(0);
    Squeeze most = squeezes.get(squeezes.size() - 1);
    demand(most.opened() < least.opened() / 2, "intake did not shrink");
    demand(most.decoded() / most.opened() < least.decoded() / 2, "decoding did not shrink");
    // Rows of ranges that might be shed are not summed, so only such partials can be compared.
    Squeeze first = squeezes.stream().filter(each -> each.opened() < 1).findFirst().orElse(least);
    demand(
        most.bytesEach() < 0.85 * (double) first.bytesEach(),
        "the reservoirs of rows did not shrink");
  }

  private Squeeze squeeze(double overload) {
    BaseLoad load = BaseLoad.reference(0.005).withRate(100_000);
    double cores = load.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9 / overload;
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, BurstSchedule.NONE, Set.of(), seed()));
    List<SimulatedNodeSpec> machines =
        List.of(SimulatedNodeSpec.reader(cores), SimulatedNodeSpec.merger(1));
    SimulatedCluster cluster =
        new SimulatedCluster(
            SimulationConfig.of(
                SimulatedJobs.breakdown(95), producers, machines, 1, CpuCosts.MEASURED, seed()));
    cluster.runUntil(2 * SimulatedJobs.WINDOW_MS);
    SimulatedCluster.Reading before = cluster.readers().get(0);
    cluster.runUntil(3 * SimulatedJobs.WINDOW_MS);
    SimulatedCluster.Reading after = cluster.readers().get(0);
    cluster.runUntil(3 * SimulatedJobs.WINDOW_MS + 2_000);
    AuditReport report = cluster.witness().report(3);
    demand(report.passed(), "a promise broke: " + report.violations());
    double events = (double) (after.stats().events() - before.stats().events());
    return new Squeeze(
        overload,
        after.lagS(),
        (after.stats().opened() - before.stats().opened()) / events,
        (after.stats().decoded() - before.stats().decoded()) / events,
        cluster.witness().shuffle(2));
  }
}

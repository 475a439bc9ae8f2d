package dev.weir.lab.sim.study;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** How wide a gateway's totals by campaign are, over windows that all skip. */
@Command(name = "campaign-totals", description = "Compare campaigns' totals with their errors.")
public final class CampaignTotalsStudy extends Study {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final Query QUERY = JOB.queries().get(0);
  private static final double STATED = 0.95;
  private static final int SPEND = 0;
  private static final int CALM_WINDOWS = 6;

  @Option(
      names = "--most-width",
      description =
          "The goal for a width over what the errors need, on light traffic in steady overload."
              + " Default: ${DEFAULT-VALUE}.")
  private double mostWidth = 1.5;

  @Option(names = "--windows", description = "That skip. Default: ${DEFAULT-VALUE}.")
  private int windows = 360;

  @Option(names = "--spans", split = ",", description = "In windows. Default: ${DEFAULT-VALUE}.")
  private List<Integer> spans = List.of(6, 30, 360);

  @Option(names = "--draws", description = "Of each way of skipping. Default: ${DEFAULT-VALUE}.")
  private int draws = 3;

  @Option(names = "--rate", description = "Events a second. Default: ${DEFAULT-VALUE}.")
  private int rate = 50_000;

  @Option(names = "--traffic", paramLabel = "REGEX", description = "Default: ${DEFAULT-VALUE}.")
  private String traffic = "reference|spread-keys|rare-dear|campaign-batches";

  @Option(names = "--overload", split = ",", description = "Default: ${DEFAULT-VALUE}.")
  private List<SkippingPattern> overloads = List.of(SkippingPattern.KEEP_20_SAMPLED);

  /** One job's mergers and gateway. Its scores are by span. */
  private record Draw(
      SkippingPattern overload,
      long seed,
      SamplingPipeline pipeline,
      ResultStore store,
      Map<Integer, WidthScore> scores) {}

  @Override
  void run() {
    List<CoverageTraffic> kinds =
        Stream.of(
                SkippingStudyTraffic.tuning(),
                SkippingStudyTraffic.hostile(),
                SkippingStudyTraffic.correlated())
            .flatMap(List::stream)
            .filter(kind -> kind.name().matches(traffic))
            .toList();
    demand(!kinds.isEmpty(), "no traffic has such a name");
    List<List<Draw>> runs = inParallel(kinds, this::trial);
    MarkdownTable table =
        new MarkdownTable(
            "traffic", "overload", "windows", "totals", "held", "median arm", "width");
    for (int i = 0; i < kinds.size(); i++) {
      for (int first = 0; first < runs.get(i).size(); first += draws) {
        report(kinds.get(i), runs.get(i).get(first), table);
      }
    }
    print(table);
    print(WidthScore.LEGEND);
  }

  private void report(CoverageTraffic kind, Draw draw, MarkdownTable table) {
    boolean hasGoal = SkippingStudyTraffic.isLight(kind) && draw.overload.isSteady();
    draw.scores.forEach(
        (span, score) -> {
          String name = "%s, %s, %d windows".formatted(kind.name(), draw.overload, span);
          table.add(
              kind.name(),
              draw.overload,
              span,
              score.held.answers(),
              score.held,
              percent(score.medianArm(), 2),
              "%.2f".formatted(score.width()));
          demand(score.held.isAbout(STATED), "too few totals held in " + name);
          aimFor(!hasGoal || score.width() <= mostWidth, name);
        });
  }

  private List<Draw> trial(CoverageTraffic kind) {
    BaseLoad load = BaseLoad.reference(0.05).withRate(rate);
    SplittableRandom random = new SplittableRandom(seed() + kind.name().hashCode());
    var steady = BurstSchedule.step(0, Integer.MAX_VALUE, 1);
    var producers =
        new PackedBatchGenerator(
            new Traffic(load, steady, kind.scenarios(), random.nextLong()), kind.tweak());
    List<Draw> all = new ArrayList<>();
    for (SkippingPattern overload : overloads) {
      Map<Integer, WidthScore> scores = new TreeMap<>();
      for (int draw = 0; draw < draws; draw++) {
        var pipeline =
            new SamplingPipeline(JOB, load.partitions(), overload.shape(draw), random.nextLong());
        all.add(
            new Draw(overload, random.nextLong(), pipeline, GatewayTotalsTrial.store(JOB), scores));
      }
    }
    List<Map<String, Double>> truths = new ArrayList<>();
    for (int index = 0; index < CALM_WINDOWS + windows; index++) {
      WindowPopulation window = WindowPopulation.of(producers, index, JOB);
      Map<String, Double> truth = new HashMap<>();
      window
          .truth()
          .groups(QUERY)
          .forEach(
              (group, sums) -> truth.merge(group.get(0), sums.value(QUERY, SPEND), Double::sum));
      truths.add(truth);
      for (Draw draw : all) {
        SamplingPipeline.Budgets budgets =
            index < CALM_WINDOWS
                ? (partition, timeMs) -> ReadBudget.EXACT
                : draw.overload.budgets(window.offsets(), draw.seed);
        Result result = draw.pipeline.run(window, budgets).result();
        draw.store.add(GatewayTotalsTrial.published(JOB, result, false, index + 1));
        judge(draw, truths);
      }
    }
    return all;
  }

  /** Scores the totals that end with the latest window. */
  private void judge(Draw draw, List<Map<String, Double>> truths) {
    int end = truths.size();
    for (int span : spans) {
      if (end <= CALM_WINDOWS || (end - CALM_WINDOWS) % span != 0) {
        continue;
      }
      var range = draw.store.totals().span(QUERY, startOf(end - span), startOf(end));
      for (GroupTotal total : range.totals(GroupFilter.ALL, new int[] {0})) {
        double truth =
            truths.subList(end - span, end).stream()
                .mapToDouble(its -> its.getOrDefault(total.group().value(0), 0.0))
                .sum();
        var served = total.bounds().get(SPEND);
        draw.scores
            .computeIfAbsent(span, first -> new WidthScore())
            .add(new Bound(served.estimate(), served.low(), served.high()), truth);
      }
    }
  }

  private static long startOf(int index) {
    return SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
  }
}

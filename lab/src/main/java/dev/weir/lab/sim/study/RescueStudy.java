package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedFault;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.audit.AuditReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a fault near a close costs nodes that are sized for normal load, in a burst. */
@Command(name = "rescue", description = "Kill, freeze or cut off nodes near a close.")
public final class RescueStudy extends Study {

  private static final List<SimulatedFault> FAULTS =
      List.of(SimulatedFault.KILL, SimulatedFault.PAUSE, SimulatedFault.CUT_OFF);
  private static final int STRUCK = 3;

  /** The struck window and the one before it. */
  private record Outcome(AuditReport.Window before, AuditReport.Window struck) {
    double widening() {
      return spendArm(struck) / spendArm(before);
    }

    boolean hasGoalOfWidth() {
      return Stream.of(before, struck).noneMatch(TimelinessAndBoundStats::hasUnreadInput);
    }
  }

  @Option(names = "--faults", description = "Default: ${DEFAULT-VALUE}.")
  private int faults = 100;

  @Option(names = "--scale", description = "As for generate. Default: ${DEFAULT-VALUE}.")
  private double scale = 0.005;

  @Option(names = "--partitions", description = "Default: ${DEFAULT-VALUE}.")
  private int partitions = 12;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 4;

  @Option(
      names = "--mergers",
      description = "Nodes of one core that only merge. Default: none, so all nodes do.")
  private int mergers;

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  private int shards = 1;

  @Option(names = "--victims", description = "Nodes struck at once. Default: ${DEFAULT-VALUE}.")
  private int victims = 1;

  @Option(names = "--cpu-share", description = "Of what exact needs. Default: ${DEFAULT-VALUE}.")
  private double cpuShare = 0.3;

  @Option(names = "--scenario", description = "As for generate. Default: hashed keys.")
  private Scenario scenario = Scenario.REFERENCE;

  @Override
  void run() {
    List<Outcome> all = inParallel(IntStream.range(0, faults).boxed().toList(), this::strike);
    long late = count(all, window -> window.timing() != AuditReport.Timing.ON_TIME);
    long missing = count(all, window -> window.reasons().contains("missing_input"));
    long open = count(all, window -> Double.isInfinite(spendArm(window)));
    List<Outcome> judged = all.stream().filter(Outcome::hasGoalOfWidth).toList();
    double widening = quantile(judged, Outcome::widening, 0.5);
    MarkdownTable table =
        new MarkdownTable(
            "late",
            "missing input",
            "open",
            "spend bound before",
            "struck",
            "widening: median",
            "90th percentile");
    table.add(
        late,
        missing,
        open,
        percent(quantile(all, each -> spendArm(each.before()), 0.5), 2),
        percent(quantile(all, each -> spendArm(each.struck()), 0.5), 2),
        "%.2f".formatted(widening),
        "%.2f".formatted(quantile(judged, Outcome::widening, 0.9)));
    print(table);
    demand(100 * late <= faults, "over 1% were late");
    demand(20 * missing <= faults, "over 5% had missing input");
    demand(open == 0, "a bound was open");
    aimFor(widening <= 1.5, "the median bound grew by more than half");
  }

  private Outcome strike(int index) {
    long seed = seed() + index;
    BaseLoad normal = BaseLoad.reference(scale);
    BaseLoad peak = normal.withRate(5 * normal.eventsPerSecond()).withPartitions(partitions);
    double cores = cpuShare * peak.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9;
    SimulatedCluster cluster =
        new SimulatedCluster(
            SimulationConfig.of(
                    SimulatedJobs.pacing(95),
                    new PackedBatchGenerator(
                        new Traffic(peak, BurstSchedule.NONE, Set.of(scenario), seed)),
                    machines(cores / Math.min(nodes, partitions)),
                    shards,
                    CpuCosts.MEASURED,
                    seed)
                .keepingLog());
    long closeMs = (STRUCK + 1) * SimulatedJobs.WINDOW_MS;
    cluster.runUntil(closeMs - 3000 + 4000L * index / faults);
    SplittableRandom random = new SplittableRandom(seed);
    long forMs = random.nextLong(500, 15_000);
    for (int i = 0; i < victims; i++) {
      (victims > 1 ? SimulatedFault.KILL : FAULTS.get(index % FAULTS.size()))
          .strike(cluster, random, forMs);
    }
    for (long ms = 2000; !cluster.witness().hasAll(STRUCK + 1) && ms < 60_000; ms += 1000) {
      cluster.runUntil(closeMs + ms);
    }
    AuditReport report = cluster.witness().report(STRUCK + 1);
    demand(report.passed(), "seed " + seed + " broke a promise: " + report.violations());
    return new Outcome(report.windows().get(STRUCK - 1), report.windows().get(STRUCK));
  }

  private List<SimulatedNodeSpec> machines(double cores) {
    SimulatedNodeSpec node =
        mergers == 0 ? SimulatedNodeSpec.of(cores) : SimulatedNodeSpec.reader(cores);
    List<SimulatedNodeSpec> all = new ArrayList<>(Collections.nCopies(nodes, node));
    all.addAll(Collections.nCopies(mergers, SimulatedNodeSpec.merger(1)));
    return all;
  }

  private static double spendArm(AuditReport.Window window) {
    return Objects.requireNonNullElse(window.medianArms().get("spend"), Double.POSITIVE_INFINITY);
  }

  private static long count(List<Outcome> all, Predicate<AuditReport.Window> test) {
    return all.stream().map(Outcome::struck).filter(test).count();
  }

  private static double quantile(List<Outcome> all, ToDoubleFunction<Outcome> value, double share) {
    double[] sorted = all.stream().mapToDouble(value).sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[(int) (share * sorted.length)];
  }
}

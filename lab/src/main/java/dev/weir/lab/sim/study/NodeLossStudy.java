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
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What it costs when one of four nodes dies or freezes at peak, at each phase of a window. */
@Command(name = "failover", description = "Kill or freeze one node at each phase of a window.")
public final class NodeLossStudy extends Study {

  private static final BaseLoad PEAK =
      BaseLoad.reference(0.005).withRate(200_000).withPartitions(12);
  private static final int NODES = 4;

  /** What exact answers would need. Three nodes can scan the load in about 80% of their time. */
  private static final double OVERLOAD = 1.4;

  private static final int WINDOWS = 4;
  private static final long AMPLE_MS = 3_000;

  /** The windows from the one in which a fault struck. */
  private record Outcome(long beforeCloseMs, List<AuditReport.Window> windows) {
    long count(Predicate<AuditReport.Window> test) {
      return windows.stream().filter(test).count();
    }
  }

  @Option(names = "--faults", description = "Default: ${DEFAULT-VALUE}.")
  private int faults = 100;

  @Override
  void run() {
    List<Outcome> outcomes = inParallel(IntStream.range(0, faults).boxed().toList(), this::strike);
    Predicate<AuditReport.Window> late = window -> window.timing() != AuditReport.Timing.ON_TIME;
    Predicate<AuditReport.Window> missing = window -> window.reasons().contains("missing_input");
    Predicate<AuditReport.Window> wide = window -> window.goodByGroup() < 0.99;
    MarkdownTable table =
        new MarkdownTable(
            "before the close", "faults", "windows", "late", "missing input", "under 99% good");
    for (long fromMs = 0; fromMs < SimulatedJobs.WINDOW_MS; fromMs += 1_000) {
      long second = fromMs / 1_000;
      List<Outcome> some =
          outcomes.stream().filter(o -> o.beforeCloseMs() / 1_000 == second).toList();
      table.add(
          second + " to " + (second + 1) + " s",
          some.size(),
          total(some, window -> true),
          total(some, late),
          total(some, missing),
          total(some, wide));
    }
    print(table);
    demand(100 * total(outcomes, late) <= total(outcomes, window -> true), "over 1% were late");
    for (Outcome outcome : outcomes) {
      demand(
          outcome.count(missing) <= (outcome.beforeCloseMs() >= AMPLE_MS ? 0 : 1),
          "input went missing after a fault " + outcome.beforeCloseMs() + " ms before the close");
    }
  }

  private Outcome strike(int index) {
    long seed = seed() + index;
    double cores = PEAK.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9 / OVERLOAD / NODES;
    Traffic traffic = new Traffic(PEAK, BurstSchedule.NONE, Set.of(Scenario.SPREAD_KEYS), seed);
    List<SimulatedNodeSpec> machines = Collections.nCopies(NODES, SimulatedNodeSpec.of(cores));
    SimulatedCluster cluster =
        new SimulatedCluster(
            SimulationConfig.of(
                    SimulatedJobs.pacing(95),
                    new PackedBatchGenerator(traffic),
                    machines,
                    2,
                    CpuCosts.MEASURED,
                    seed)
                .keepingLog());
    long beforeCloseMs = SimulatedJobs.WINDOW_MS * index / faults;
    cluster.runUntil(2 * SimulatedJobs.WINDOW_MS - beforeCloseMs);
    SplittableRandom random = new SplittableRandom(seed);
    (index % 2 == 0 ? SimulatedFault.KILL : SimulatedFault.PAUSE)
        .strike(cluster, random, random.nextLong(500, 15_000));
    cluster.runUntil(WINDOWS * SimulatedJobs.WINDOW_MS + 2_000);
    AuditReport report = cluster.witness().report(WINDOWS);
    demand(report.passed(), "seed " + seed + " broke a promise: " + report.violations());
    return new Outcome(beforeCloseMs, report.windows().subList(1, WINDOWS));
  }

  private static long total(List<Outcome> outcomes, Predicate<AuditReport.Window> test) {
    return outcomes.stream().mapToLong(outcome -> outcome.count(test)).sum();
  }
}

package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.ExercisedEdgeCase;
import dev.weir.lab.sim.cluster.SimulatedCluster;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationAuditor;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.network.LinkSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.audit.AuditReport;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Kestrel's whole load, event by event: a normal window and then the burst. */
@Command(
    name = "scale",
    description = "Run 1,000 nodes at the full rate. It takes minutes, and up to 12 GB of heap.")
public final class FullScaleStudy extends Study {

  private static final int PARTITIONS_PER_SHARD = 25;
  private static final int PARTITIONS_PER_BROKER = 10;
  private static final double GOOD_ENOUGH = 0.99;

  @Option(names = "--scale", description = "Default: ${DEFAULT-VALUE}.")
  private double scale = 1;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 1000;

  @Option(names = "--cores", description = "Of each node. Default: ${DEFAULT-VALUE}.")
  private double cores = 1;

  @Option(names = "--burst-windows", description = "Default: ${DEFAULT-VALUE}.")
  private int burstWindows = 2;

  @Option(names = "--scenario", split = ",", description = "Such as spread-keys.")
  private Set<Scenario> scenarios = EnumSet.of(Scenario.REFERENCE);

  @Override
  void run() {
    BaseLoad load = BaseLoad.reference(scale);
    int windows = 1 + burstWindows;
    int shards = Math.max(1, load.partitions() / PARTITIONS_PER_SHARD);
    BurstSchedule burst =
        BurstSchedule.step(
            SimulatedJobs.WINDOW_MS, burstWindows * SimulatedJobs.WINDOW_MS + 2_000, 5);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, burst, scenarios, seed()));
    List<SimulatedNodeSpec> machines = Collections.nCopies(nodes, SimulatedNodeSpec.of(cores));
    SimulatedCluster cluster =
        new SimulatedCluster(
            SimulationConfig.of(
                    SimulatedJobs.pacing(95),
                    producers,
                    machines,
                    shards,
                    CpuCosts.MEASURED,
                    seed())
                .on(
                    LinkSpec.STEADY.withBrokers(
                        Math.max(3, load.partitions() / PARTITIONS_PER_BROKER))));
    cluster.runUntil(burstWindows * SimulatedJobs.WINDOW_MS + 2_000);
    List<SimulatedCluster.Reading> before = cluster.readers();
    cluster.runUntil(windows * SimulatedJobs.WINDOW_MS + 2_000);

    SimulationAuditor recorder = cluster.witness();
    AuditReport report = recorder.report(windows);
    printWindows(report, recorder, shards);
    DoubleSummaryStatistics busy = busy(before, cluster.readers());
    print(
        "%d of %d nodes read, using %s of their CPU on average and %s at most. %d shards, plans of"
                .formatted(
                    busy.getCount(),
                    nodes,
                    percent(busy.getAverage(), 1),
                    percent(busy.getMax(), 1),
                    shards)
            + " up to %,d bytes, %d rebalances."
                .formatted(
                    recorder.largestPlanBytes(),
                    recorder.marks().get(ExercisedEdgeCase.REBALANCE)));
    AuditReport.Summary all = report.queries().get(0);
    demand(report.passed(), "a promise broke: " + report.violations());
    demand(
        Math.min(all.goodByGroup(), all.goodBySpend()) >= GOOD_ENOUGH, "too few answers are good");
  }

  private void printWindows(AuditReport report, SimulationAuditor recorder, int shards) {
    MarkdownTable table =
        new MarkdownTable(
            "events",
            "decoded",
            "groups",
            "good",
            "by spend",
            "close to result",
            "partials a shard",
            "cells a shard",
            "MB of partials in all");
    for (AuditReport.Window window : report.windows()) {
      SimulationAuditor.Shuffle shuffle = recorder.shuffle(report.windows().indexOf(window));
      table.add(
          "%,d".formatted(window.events()),
          percent((double) window.eventsDecoded() / window.events(), 1),
          window.groups(),
          percent(window.goodByGroup(), 2),
          percent(window.goodBySpend(), 2),
          window.delayMs() + " ms",
          "%,d".formatted(shuffle.partials() / shards),
          "%,d".formatted(shuffle.cells() / shards),
          "%.1f".formatted(shuffle.bytes() / 1e6));
    }
    print(table);
  }

  /** Each reader's share of its CPU over one window. */
  private DoubleSummaryStatistics busy(
      List<SimulatedCluster.Reading> before, List<SimulatedCluster.Reading> after) {
    DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
    for (int i = 0; i < Math.min(before.size(), after.size()); i++) {
      busy.accept(
          (after.get(i).cpuNs() - before.get(i).cpuNs()) / (cores * SimulatedJobs.WINDOW_MS * 1e6));
    }
    return busy;
  }
}

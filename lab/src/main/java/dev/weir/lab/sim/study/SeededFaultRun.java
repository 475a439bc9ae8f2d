package dev.weir.lab.sim.study;

import dev.weir.core.job.Job;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.ExercisedEdgeCase;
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
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seed's run: a small cluster under bursts and overlapping faults, which is then left to heal.
 *
 * @param story what the seed chose, to read when it fails
 * @param failures empty if every invariant and promise held, and the cluster recovered
 */
record SeededFaultRun(
    long seed,
    List<String> story,
    List<SimulatedFault> faults,
    Map<ExercisedEdgeCase, Long> marks,
    List<AuditReport.Window> windows,
    List<String> failures) {

  private static final BaseLoad REFERENCE = BaseLoad.reference(0.005);
  private static final BaseLoad LOAD = REFERENCE.withRate(6_000).withPartitions(6);
  private static final int FAULTS = 10;

  /** So many of the faults, on average, come with a slow link or broker. */
  private static final int SLOW_FAULTS = 2;

  private static final SimulatedFault[] FAILURES =
      EnumSet.range(SimulatedFault.KILL, SimulatedFault.ALL_DOWN).toArray(SimulatedFault[]::new);
  private static final SimulatedFault[] SLOWNESS = {
    SimulatedFault.SLOW_LINK, SimulatedFault.SLOW_BROKER
  };
  private static final int MEAN_GAP_MS = 9_000;
  private static final long BURST_EVERY_MS = 47_000;

  /** Twice the strata that the load has, so that a flood overflows. */
  private static final int ROOM = 160;

  private static final int LEAST_WINDOWS_TO_HEAL = 3;

  /** Twice the longest outage. The bursts go on meanwhile. */
  private static final int MOST_WINDOWS_TO_HEAL = 30;

  static SeededFaultRun of(long seed, boolean composes) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> story = new ArrayList<>();
    SimulatedCluster cluster = new SimulatedCluster(blueprint(seed, composes, random, story));
    List<SimulatedFault> faults = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    List<AuditReport.Window> windows = List.of();
    try {
      AuditReport report = heal(cluster, strike(cluster, seed, random, faults, story));
      windows = report.windows().stream().filter(w -> w.query().equals("pacing")).toList();
      report.violations().forEach(v -> failures.add(v.breach().meaning() + " " + v.examples()));
      AuditReport.Window last = windows.get(windows.size() - 1);
      if (last.timing() != AuditReport.Timing.ON_TIME || last.reasons().contains("missing_input")) {
        failures.add("The cluster did not recover: " + last);
      }
      report.windows().stream()
          .filter(w -> w.query().equals("hopping"))
          .reduce((earlier, later) -> later)
          .filter(w -> w.timing() != AuditReport.Timing.ON_TIME)
          .ifPresent(w -> failures.add("The composer did not recover: " + w));
    } catch (IllegalStateException e) {
      failures.add(e.getMessage());
    }
    return new SeededFaultRun(seed, story, faults, cluster.witness().marks(), windows, failures);
  }

  private static AuditReport heal(SimulatedCluster cluster, long healedMs) {
    int healed = (int) (healedMs / SimulatedJobs.WINDOW_MS);
    int owed = healed + LEAST_WINDOWS_TO_HEAL - 1;
    do {
      cluster.runUntil(++owed * SimulatedJobs.WINDOW_MS + 3_000);
    } while (!cluster.witness().hasAll(owed) && owed < healed + MOST_WINDOWS_TO_HEAL);
    return cluster.witness().report(owed);
  }

  private static SimulationConfig blueprint(
      long seed, boolean composes, SplittableRandom random, List<String> story) {
    Scenario scenario = anyOf(Scenario.values(), random);
    Set<Scenario> scenarios = Set.of(scenario);
    BurstSchedule bursts =
        new BurstSchedule(
            7_000, 25_000, BURST_EVERY_MS, Math.min(8, BurstSchedule.of(scenarios, 0).factor()), 0);
    int nodes = random.nextInt(2, 7);
    int shards = random.nextInt(1, 4);
    boolean breakdown = random.nextInt(8) == 0 && !composes;
    double busy = random.nextDouble(0.2, 0.7);
    story.add(
        "%s, %d nodes %.0f%% busy between bursts, %d shards%s"
            .formatted(scenario, nodes, 100 * busy, shards, breakdown ? ", a breakdown" : ""));
    double cores = LOAD.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9 / busy / nodes;
    Job plain = breakdown ? SimulatedJobs.breakdown(95) : SimulatedJobs.pacing(95);
    return SimulationConfig.of(
            composes ? SimulatedJobs.hopping() : plain,
            new PackedBatchGenerator(new Traffic(LOAD, bursts, scenarios, seed)),
            Collections.nCopies(nodes, new SimulatedNodeSpec(cores, ROOM, true, true)),
            shards,
            CpuCosts.MEASURED.withGroupsScaled(
                LOAD.eventsPerSecond() / REFERENCE.eventsPerSecond()),
            seed)
        .keepingLog();
  }

  private static <T> T anyOf(T[] choices, SplittableRandom random) {
    return choices[random.nextInt(choices.length)];
  }

  /** Gives the time by which every fault has healed. */
  private static long strike(
      SimulatedCluster cluster,
      long seed,
      SplittableRandom random,
      List<SimulatedFault> faults,
      List<String> story) {
    SplittableRandom slowness = new SplittableRandom(~seed);
    long healedMs = 0;
    for (int struck = 0; struck < FAULTS; ) {
      long atMs = cluster.elapsedMs() + random.nextInt(2 * MEAN_GAP_MS);
      if (random.nextBoolean()) { // Half strike within a second of a close.
        atMs = WindowArithmetic.next(atMs, SimulatedJobs.WINDOW_MS) + random.nextInt(-1000, 1000);
      }
      cluster.runUntil(atMs);
      SimulatedFault fault = anyOf(FAILURES, random);
      long lastsMs = fault.strike(cluster, random);
      if (lastsMs > 0) {
        struck++;
        faults.add(fault);
        story.add(fault + " at " + cluster.elapsedMs() + " ms");
      }
      healedMs = Math.max(healedMs, cluster.elapsedMs() + lastsMs);
      if (lastsMs > 0 && slowness.nextInt(FAULTS) < SLOW_FAULTS) {
        SimulatedFault slow = anyOf(SLOWNESS, slowness);
        healedMs = Math.max(healedMs, cluster.elapsedMs() + slow.strike(cluster, slowness));
        faults.add(slow);
        story.add("with " + slow);
      }
    }
    return healedMs;
  }
}

package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * One reader for each partition, all equally loaded. Each has a twentieth of a reference
 * partition's events, and a CPU to match.
 *
 * @param busy the share of its CPU that a reader needs to be exact between bursts
 * @param spread whether every group is in every partition, or each partition has two of its own,
 *     the size of a small campaign's, as if keys were hashed and came out even
 */
record ReaderFleetSpec(double busy, boolean spread, CpuCosts prices) {

  /** A fivefold burst overloads exact work by three quarters, and can be scanned. */
  static final ReaderFleetSpec SIZED = new ReaderFleetSpec(0.35, false, CpuCosts.MEASURED);

  /** Sampling that burst on target takes about 97% of the CPU. */
  static final ReaderFleetSpec NEARLY_FULL = new ReaderFleetSpec(0.42, false, CpuCosts.MEASURED);

  /** That takes about 106%. It took 97% before partials were charged for by the byte. */
  static final ReaderFleetSpec TIGHT = new ReaderFleetSpec(0.46, false, CpuCosts.MEASURED);

  /** It cannot even be scanned, so blocks must go. */
  static final ReaderFleetSpec UNDERSIZED = new ReaderFleetSpec(0.7, false, CpuCosts.MEASURED);

  static final ReaderFleetSpec SPREAD = new ReaderFleetSpec(0.3, true, CpuCosts.MEASURED);

  private static final PackedBatchGenerator.Tweak OWN_GROUPS =
      (event, number, timeMs, partition) -> PackedEvent.withGroup(event, partition, number % 2);

  SimulationConfig under(BurstSchedule bursts, int readers, long seed) {
    BaseLoad load = BaseLoad.reference(readers / 8000.0).withPartitions(readers);
    double cores = load.eventsPerSecond() * prices.exactNs() / 1e9 / busy / readers;
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(readers, SimulatedNodeSpec.reader(cores)));
    machines.addAll(Collections.nCopies(2, SimulatedNodeSpec.merger(1)));
    Traffic traffic = new Traffic(load, bursts, Set.of(Scenario.SPREAD_KEYS), seed);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(traffic, spread ? PackedBatchGenerator.Tweak.NONE : OWN_GROUPS);
    return SimulationConfig.of(SimulatedJobs.pacing(95), producers, machines, 1, prices, seed);
  }
}

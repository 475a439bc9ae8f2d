package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.Blueprint;
import dev.weir.lab.sim.cluster.Machine;
import dev.weir.lab.sim.cluster.Prices;
import dev.weir.lab.sim.model.Jobs;
import dev.weir.lab.sim.model.Packed;
import dev.weir.lab.sim.model.Producers;
import dev.weir.lab.traffic.Bursts;
import dev.weir.lab.traffic.Load;
import dev.weir.lab.traffic.Scenario;
import dev.weir.lab.traffic.Traffic;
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
record Fleet(double busy, boolean spread, Prices prices) {

  /** A fivefold burst overloads exact work by three quarters, and can be scanned. */
  static final Fleet SIZED = new Fleet(0.35, false, Prices.MEASURED);

  /** Sampling that burst on target takes about 97% of the CPU. */
  static final Fleet NEARLY_FULL = new Fleet(0.42, false, Prices.MEASURED);

  /** That takes about 106%. It took 97% before partials were charged for by the byte. */
  static final Fleet TIGHT = new Fleet(0.46, false, Prices.MEASURED);

  /** It cannot even be scanned, so blocks must go. */
  static final Fleet UNDERSIZED = new Fleet(0.7, false, Prices.MEASURED);

  static final Fleet SPREAD = new Fleet(0.3, true, Prices.MEASURED);

  private static final Producers.Tweak OWN_GROUPS =
      (event, number, timeMs, partition) -> Packed.withGroup(event, partition, number % 2);

  Blueprint under(Bursts bursts, int readers, long seed) {
    Load load = Load.reference(readers / 8000.0).withPartitions(readers);
    double cores = load.eventsPerSecond() * prices.exactNs() / 1e9 / busy / readers;
    List<Machine> machines = new ArrayList<>(Collections.nCopies(readers, Machine.reader(cores)));
    machines.addAll(Collections.nCopies(2, Machine.merger(1)));
    Traffic traffic = new Traffic(load, bursts, Set.of(Scenario.SPREAD_KEYS), seed);
    Producers producers = new Producers(traffic, spread ? Producers.Tweak.NONE : OWN_GROUPS);
    return Blueprint.of(Jobs.pacing(95), producers, machines, 1, prices, seed);
  }
}

package dev.weir.lab.sim.study;

import dev.weir.lab.sim.cluster.CpuCosts;
import dev.weir.lab.sim.cluster.SimulatedNodeSpec;
import dev.weir.lab.sim.cluster.SimulationConfig;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.lab.sim.network.LinkSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A fifth of Kestrel's cluster in a burst: 8M events/s of 820 campaigns in 80 partitions, with four
 * brokers, four readers and two mergers. The burst begins after one calm window, and lasts.
 *
 * <p>Events, campaigns, cores and links are all scaled by one factor, and partitions are not. So a
 * group has as many events, and reading, saving and merging take as long, as at full size.
 *
 * @param scale that factor
 */
record ScaledDownCluster(double scale, Keys keys) {

  /** How producers choose a partition. */
  enum Keys {
    HASHED(Scenario.REFERENCE),
    SPREAD(Scenario.SPREAD_KEYS);

    private final Scenario scenario;

    Keys(Scenario scenario) {
      this.scenario = scenario;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final double PEAK_RATE = 8e6;
  private static final int BURST_FACTOR = 5;
  private static final int CAMPAIGNS = 820;
  private static final int BIG_CAMPAIGNS = 20;

  /** With fewer, a few hashed partitions would hold most of the events. */
  private static final int LEAST_BIG_CAMPAIGNS = 4;

  private static final int PARTITIONS = 80;
  static final int READERS = 4;
  private static final int SHARDS = 2;

  /** Each link stops about twice a minute, as virtual machines and brokers' collectors do. */
  private static final LinkSpec HARDWARE = LinkSpec.STEADY.withBrokers(4).withPauses(30_000, 200);

  /** The cores that each reader would need to be exact in the burst, before scaling. */
  static final double EXACT_CORES = PEAK_RATE * CpuCosts.MEASURED.exactNs() / 1e9 / READERS;

  /** The cores are each reader's, before scaling. */
  SimulationConfig blueprint(double cores, PackedBatchGenerator.Tweak tweak, long seed) {
    return blueprint(READERS, cores, Set.of(), tweak, seed);
  }

  /** The same load on any number of readers, with further scenarios. */
  SimulationConfig blueprint(
      int readers,
      double cores,
      Set<Scenario> further,
      PackedBatchGenerator.Tweak tweak,
      long seed) {
    int big = Math.max(LEAST_BIG_CAMPAIGNS, (int) (BIG_CAMPAIGNS * scale));
    int small = Math.max(1, (int) (CAMPAIGNS * scale) - big);
    BaseLoad load = new BaseLoad(scale * PEAK_RATE / BURST_FACTOR, big, small, PARTITIONS);
    BurstSchedule burst =
        BurstSchedule.step(SimulatedJobs.WINDOW_MS, Integer.MAX_VALUE, BURST_FACTOR);
    Set<Scenario> scenarios = EnumSet.of(keys.scenario);
    scenarios.addAll(further);
    Traffic traffic = new Traffic(load, burst, scenarios, seed);
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(readers, SimulatedNodeSpec.reader(scale * cores)));
    machines.addAll(Collections.nCopies(2, SimulatedNodeSpec.merger(scale * SHARDS)));
    return SimulationConfig.of(
            SimulatedJobs.pacing(95),
            new PackedBatchGenerator(traffic, tweak),
            machines,
            SHARDS,
            CpuCosts.MEASURED,
            seed)
        .on(HARDWARE.scaled(scale))
        .keepingLog();
  }

  /** About the heap that a run of so many windows takes. */
  long bytesFor(int windows) {
    return (long) (2 * Long.BYTES * scale * PEAK_RATE * windows * SimulatedJobs.WINDOW_MS / 1e3);
  }
}

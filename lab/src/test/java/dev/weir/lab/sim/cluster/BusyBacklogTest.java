package dev.weir.lab.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Three nodes with every role under a steady load, which would take 90% of their CPU to decode. */
class BusyBacklogTest {
  private static final BaseLoad REFERENCE = BaseLoad.reference(0.005);
  private static final int NODES = 3;
  private static final long WINDOW_MS = SimulatedJobs.WINDOW_MS;

  private final SimulatedCluster cluster = cluster(REFERENCE.withPartitions(6));

  @Test
  void anOutageIsWorkedOffInHalfOfItsLength() {
    cluster.runUntil(2 * WINDOW_MS);
    SimulatedFault.ALL_DOWN.strike(cluster, new SplittableRandom(1), 10 * WINDOW_MS);
    cluster.runUntil(17 * WINDOW_MS);

    assertThat(cluster.witness().hasAll(12)).isTrue();
  }

  private static SimulatedCluster cluster(BaseLoad load) {
    double cores = load.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9 / 0.9 / NODES;
    Traffic steady =
        new Traffic(load, BurstSchedule.step(0, 0, 1), Set.of(Scenario.SPREAD_KEYS), 1);
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95),
                new PackedBatchGenerator(steady),
                Collections.nCopies(NODES, new SimulatedNodeSpec(cores, 1000, true, true)),
                1,
                CpuCosts.MEASURED,
                1)
            .keepingLog());
  }
}

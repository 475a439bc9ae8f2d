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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three nodes gets no input across a close, though it goes on reporting. */
class StalledReaderTest {
  private static final long CLOSE_MS = 3 * SimulatedJobs.WINDOW_MS;

  @ParameterizedTest
  @ValueSource(longs = {3500, 5000, 8000})
  void itsWindowMissesNoInput(long beforeCloseMs) {
    SimulatedCluster cluster = cluster();
    cluster.runUntil(CLOSE_MS - beforeCloseMs);
    SimulatedNode stalled = cluster.nodes().get(2);
    stalled.inputSilentUntilMs = cluster.nowMs() + beforeCloseMs + 3000;
    cluster.runUntil(CLOSE_MS);
    assertThat(stalled.readerThread().lagMs(cluster.nowMs())).isGreaterThan(3000);

    cluster.runUntil(CLOSE_MS + 5000);

    var report = cluster.witness().report(3);
    assertThat(report.passed()).isTrue();
    assertThat(report.windows().get(2).reasons()).doesNotContain("missing_input");
  }

  private static SimulatedCluster cluster() {
    BaseLoad load = BaseLoad.reference(0.005).withPartitions(6);
    double cores = load.eventsPerSecond() * CpuCosts.MEASURED.exactNs() / 1e9 / 2;
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95),
                new PackedBatchGenerator(
                    new Traffic(load, BurstSchedule.NONE, Set.of(Scenario.REFERENCE), 1)),
                Collections.nCopies(3, SimulatedNodeSpec.of(cores)),
                1,
                CpuCosts.MEASURED,
                1)
            .keepingLog());
  }
}

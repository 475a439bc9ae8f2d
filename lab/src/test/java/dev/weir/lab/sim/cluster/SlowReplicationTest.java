package dev.weir.lab.sim.cluster;

import static dev.weir.lab.sim.model.SimulatedJobs.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Busy readers, whose brokers replicate only a little faster than they need. Time is virtual. */
class SlowReplicationTest {
  private static final int DEADLINE_S = 8;
  private static final int READERS = 6;
  private static final int RATE = 2000;
  private static final double BUSY_SHARE = 0.6;

  private static final long SLOW_FROM_MS = 4 * WINDOW_MS - 1000;
  private static final long SLOW_UNTIL_MS = SLOW_FROM_MS + 15_000;
  private static final int THIRD_AFTER = (int) (SLOW_UNTIL_MS / WINDOW_MS) + 3;
  private static final long END_MS = (THIRD_AFTER + 2) * WINDOW_MS;

  @ParameterizedTest
  @ValueSource(ints = {1, 24})
  void theThirdWindowAfterASlowdownIsOnTimeAndWholeAndNoBytesWereAdded(int shards) {
    SimulatedCluster calm = cluster(shards);
    calm.runUntil(END_MS);
    double need = 1e3 * (double) calm.mostAppendedBytes() / END_MS;

    SimulatedCluster struck = cluster(shards);
    struck.replicateAt(1.3 * need);
    struck.runUntil(SLOW_FROM_MS);
    struck.replicateAt(0.4 * need);
    struck.runUntil(SLOW_UNTIL_MS);
    struck.replicateAt(1.3 * need);
    struck.runUntil(END_MS);

    assertThat(struck.witness().intake(4).delayMs())
        .as("the slowdown was felt")
        .isGreaterThan(struck.witness().intake(2).delayMs());
    var third = struck.witness().intake(THIRD_AFTER);
    assertThat(third.delayMs()).isLessThan(1000L * DEADLINE_S);
    assertThat(third.missesInput()).isFalse();
    assertThat(third.shareSkipped()).isZero();
    assertThat((double) struck.mostAppendedBytes())
        .isLessThan(1.2 * (double) calm.mostAppendedBytes());
  }

  private static SimulatedCluster cluster(int shards) {
    var load = new BaseLoad((double) RATE * READERS, 50, 2000, 3 * READERS);
    long eventNs = (long) (1e9 * BUSY_SHARE / RATE);
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(READERS, SimulatedNodeSpec.reader(1)));
    machines.addAll(Collections.nCopies(3, SimulatedNodeSpec.merger(2)));
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacingWithin(DEADLINE_S),
                new PackedBatchGenerator(
                    new Traffic(load, BurstSchedule.NONE, EnumSet.of(Scenario.NO_KEYS), 1)),
                machines,
                shards,
                new CpuCosts(eventNs / 20, eventNs - eventNs / 20, 0, 400, 4, 10_000),
                1)
            .keepingLog());
  }
}

package dev.weir.lab.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four readers that are half busy, with {@code --exact}. Each has three partitions. */
class ExactMendingTest {
  private static final int RATE = 2000;
  private static final long CLOSE_MS = SimulatedJobs.WINDOW_MS;

  private final SimulatedCluster cluster = cluster();

  @Test
  void oneSlowReaderMakesNoOtherReadAWindowAgain() {
    cluster.runUntil(CLOSE_MS / 2);
    SimulatedNode slow = cluster.nodes().get(0);
    slow.cpuShare = 0.05;
    cluster.runUntil(CLOSE_MS + 20_000);
    assertThat(cluster.witness().hasAll(1)).isFalse();
    slow.cpuShare = 1;

    assertWholeBy(CLOSE_MS + 40_000, 3);
    assertThat(eventsReadAgain()).isNotPositive();
  }

  @Test
  void aPartialThatAShardLosesIsAllThatIsReadAgain() {
    cluster.runUntil(CLOSE_MS - 100);
    cluster.partialsToCorrupt = 1;

    assertWholeBy(CLOSE_MS + 2000, 1);
    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.PARTIAL_CORRUPT);
    assertThat(eventsReadAgain()).isLessThan(RATE * 10 / 4);
  }

  @Test
  void aWindowIsWholeThoughItsFirstMendingsAreLostToo() {
    cluster.runUntil(CLOSE_MS - 100);
    cluster.partialsToCorrupt = Integer.MAX_VALUE;
    cluster.runUntil(CLOSE_MS + 8000);
    cluster.partialsToCorrupt = 0;

    assertWholeBy(CLOSE_MS + 30_000, 3);
  }

  @Test
  void gapsInTwentyWindowsInARowAreEachMendedWithinThreeSeconds() {
    for (int window = 1; window <= 20; window++) {
      cluster.runUntil(window * CLOSE_MS - 100);
      cluster.partialsToCorrupt = 1;

      assertWholeBy(window * CLOSE_MS + 3000, window);
    }
    assertThat(cluster.witness().marks()).containsEntry(ExercisedEdgeCase.PARTIAL_CORRUPT, 20L);
  }

  private void assertWholeBy(long ms, int windows) {
    cluster.runUntil(ms);
    var report = cluster.witness().report(windows);
    assertThat(report.violations()).isEmpty();
    assertThat(report.windows()).hasSize(windows).allMatch(window -> window.reasons().isEmpty());
  }

  /** Less those that have not been read at all yet. */
  private long eventsReadAgain() {
    long read = cluster.readers().stream().mapToLong(each -> each.stats().events()).sum();
    int partitions = cluster.blueprint().partitions();
    return read - IntStream.range(0, partitions).mapToLong(p -> cluster.partition(p).end()).sum();
  }

  private static SimulatedCluster cluster() {
    var costs = new CpuCosts(50_000, 950_000, 0, 400, 4, 10_000);
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(4, SimulatedNodeSpec.reader(1)));
    machines.addAll(Collections.nCopies(2, SimulatedNodeSpec.merger(1)));
    var traffic =
        new Traffic(new BaseLoad(RATE, 1, 1, 12), BurstSchedule.NONE, Set.of(Scenario.NO_KEYS), 1);
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95), new PackedBatchGenerator(traffic), machines, 2, costs, 1)
            .keepingLog()
            .exact());
  }
}

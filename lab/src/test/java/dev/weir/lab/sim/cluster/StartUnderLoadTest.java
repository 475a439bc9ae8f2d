package dev.weir.lab.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.ShardAdvice;
import dev.weir.lab.sim.cluster.SimulationAuditor.Intake;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A job starts while its input flows. Twelve readers join over three seconds, and would be a fifth
 * busy. Each has a third of its speed for its first three seconds, as cold code does.
 */
class StartUnderLoadTest {
  private static final int READERS = 12;
  private static final int RATE = 6000;

  @Test
  void theWindowAfterItsFirstIsWholeAndOnTime() {
    assertWholeAndOnTime(1, startedAt(7000));
  }

  /** The first reader is given every partition, and skips at once. */
  @Test
  @ExpectedToFail(
      value = "Known issue: a job that starts under load skips most of its first window (START-9)",
      withExceptions = AssertionError.class)
  void soIsTheFirstIfItsReadersHaveTimeForIt() {
    assertWholeAndOnTime(0, startedAt(4000));
  }

  /** Busy readers have no time for both windows, and must know that before they read the second. */
  @Test
  void aFirstWindowThatIsLateAlreadyLeavesTheSecondItsTime() {
    SimulatedCluster cluster = startedAt(9000, 3 * RATE, 2);

    assertWholeAndOnTime(1, cluster);
    assertThat(cluster.witness().intake(0).delayMs()).isLessThan(SimulatedJobs.WINDOW_MS / 2);
  }

  @Test
  void inALargeJobAllReadersGetTheirPartitionsAtOnce() {
    SimulatedCluster cluster = startedAt(1000, RATE, 4);
    assertThat(cluster.nodes()).allMatch(node -> node.membership().partitions().isEmpty());

    assertWholeAndOnTime(0, cluster);
  }

  private static void assertWholeAndOnTime(int window, SimulatedCluster cluster) {
    cluster.runUntil((window + 1) * SimulatedJobs.WINDOW_MS + 2000);
    Intake intake = cluster.witness().intake(window);

    assertThat(intake).isNotNull();
    assertThat(intake.missesInput()).isFalse();
    assertThat(intake.shareSkipped()).isZero();
  }

  private static SimulatedCluster startedAt(long startMs) {
    return startedAt(startMs, RATE, 2);
  }

  private static SimulatedCluster startedAt(long startMs, int rate, int shards) {
    var costs = new CpuCosts(20_000, 380_000, 0, 400, 4, 10_000);
    var load = new BaseLoad(rate, 1, 1, 5 * READERS);
    var traffic = new Traffic(load, BurstSchedule.NONE, Set.of(Scenario.NO_KEYS), 1);
    var producers = new PackedBatchGenerator(traffic);
    var cluster =
        new SimulatedCluster(
            SimulationConfig.of(SimulatedJobs.pacing(95), producers, List.of(), shards, costs, 1)
                .keepingLog());
    cluster.runUntil(startMs);
    for (int reader = 0; reader < READERS; reader++) {
      if (reader % 4 == 0) {
        cluster.start(SimulatedNodeSpec.merger(1)).isCold = ShardAdvice.showsLargeJob(shards);
      }
      SimulatedNode node = cluster.start(SimulatedNodeSpec.reader(1));
      node.isCold = ShardAdvice.showsLargeJob(shards);
      node.cpuShare = 1 / 3.0;
      cluster.after(3000, () -> node.cpuShare = 1);
      cluster.runUntil(cluster.elapsedMs() + (reader == 0 ? 500 : 250));
    }
    return cluster;
  }
}

package dev.weir.lab.sim.cluster;

import static dev.weir.lab.sim.model.SimulatedJobs.WINDOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.sim.cluster.SimulationAuditor.Intake;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** One part of a cluster is slow or away at a close, while the rest have time. Time is virtual. */
class SlowCloseTest {
  private static final int STRUCK = 2;
  private static final long CLOSE_MS = (STRUCK + 1) * WINDOW_MS;
  private static final long DEADLINE_MS = 2000;

  /** A shard's rows then take a second, as with very many groups. */
  private static final long DEAR_ROW_NS = 550_000;

  private static final long CHEAP_ROW_NS = 10_000;
  private static final long SLOW_SAVE_MS = 500;

  @Test
  void dearRowsAndSlowSavesAloneAreOnTime() {
    SimulatedCluster cluster = cluster(24, DEAR_ROW_NS);
    cluster.delayPartialsBy(SLOW_SAVE_MS);

    assertThat(spoiledWindows(cluster)).isEmpty();
  }

  @Test
  void soIsAStarvedHostIfSavesAreQuick() {
    assertThat(spoiledWindows(withStarvedHost(0))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: K-23, a rescue whose partials are slow to save makes many groups late",
      withExceptions = AssertionError.class)
  void soIsAStarvedHostIfSavesAreSlow() {
    assertThat(spoiledWindows(withStarvedHost(SLOW_SAVE_MS))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-34, a slow merger keeps its shard though its standby is quicker",
      withExceptions = AssertionError.class)
  void aSlowMergerDoesNotDecideTheClose() {
    SimulatedCluster cluster = cluster(6, DEAR_ROW_NS);
    cluster.runUntil(CLOSE_MS - 5000);
    cluster.nodes().stream()
        .filter(node -> node.name().equals(cluster.shard(0).claimant()))
        .forEach(node -> node.cpuShare = 0.4);

    assertThat(spoiledWindows(cluster)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-34, a shard's partials all wait for one slow broker",
      withExceptions = AssertionError.class)
  void norDoesASlowBroker() {
    SimulatedCluster cluster = cluster(6, DEAR_ROW_NS);
    cluster.runUntil(CLOSE_MS - 5000);
    cluster.shard(0).leader().replicatesBytesPerMs = 12;

    assertThat(spoiledWindows(cluster)).isEmpty();
  }

  @Test
  void aBrokerThatIsReplacedInNineSecondsCostsOneWindow() {
    assertOneIsLate(withBrokerAway(9000));
  }

  /** Kafka is back 0.2 s before the second deadline, and a calm close takes less than that. */
  @Test
  @ExpectedToFail(
      value = "Known issue: K-36, an election that ends just before a deadline makes it late",
      withExceptions = AssertionError.class)
  void soDoesOneThatIsReplacedJustBeforeTheSecondDeadline() {
    assertOneIsLate(withBrokerAway(11_800));
  }

  /** Nothing can be committed to the shard's partition from the close to the second deadline. */
  @Test
  @ExpectedToFail(
      value = "Known issue (a limit): K-36, an election that spans two deadlines makes both late",
      withExceptions = AssertionError.class)
  void soDoesOneThatIsAwayAtTwoDeadlines() {
    assertOneIsLate(withBrokerAway(12_100));
  }

  /** Unlike a real merger, a simulated one hears of no election, and so misses input meanwhile. */
  private static void assertOneIsLate(SimulatedCluster cluster) {
    assertThat(spoiledWindows(cluster)).filteredOn(its -> its.delayMs() > DEADLINE_MS).hasSize(1);
  }

  private static SimulatedCluster withStarvedHost(long saveMs) {
    SimulatedCluster cluster = cluster(24, DEAR_ROW_NS);
    cluster.delayPartialsBy(saveMs);
    cluster.runUntil(CLOSE_MS - 50);
    List<SimulatedNode> onHost = List.copyOf(cluster.nodes().subList(0, 2));
    onHost.forEach(node -> node.cpuShare = 0.02);
    cluster.after(3000, () -> onHost.forEach(node -> node.cpuShare = 1));
    return cluster;
  }

  private static SimulatedCluster withBrokerAway(long forMs) {
    SimulatedCluster cluster = cluster(6, CHEAP_ROW_NS);
    cluster.runUntil(CLOSE_MS);
    cluster.shard(0).leader().downUntilMs = cluster.nowMs() + forMs;
    return cluster;
  }

  /** Those of the struck window and the next that were late, or missed input. */
  private static List<Intake> spoiledWindows(SimulatedCluster cluster) {
    cluster.runUntil(CLOSE_MS + 2 * WINDOW_MS);
    if (!cluster.witness().report(STRUCK + 2).passed()) {
      // No AssertionError, which the known issues would hide.
      throw new IllegalStateException("A result is wrong or lacking.");
    }
    return IntStream.of(STRUCK, STRUCK + 1)
        .mapToObj(cluster.witness()::intake)
        .filter(intake -> intake.delayMs() > DEADLINE_MS || intake.missesInput())
        .toList();
  }

  private static SimulatedCluster cluster(int readers, long rowNs) {
    var load = new BaseLoad(3000, 20, 200, 2 * readers);
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(readers, SimulatedNodeSpec.reader(1)));
    machines.addAll(Collections.nCopies(3, SimulatedNodeSpec.merger(1)));
    var traffic = new Traffic(load, BurstSchedule.NONE, Set.of(Scenario.NO_KEYS), 1);
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95),
                new PackedBatchGenerator(traffic),
                machines,
                2,
                new CpuCosts(20_000, 380_000, 0, 400, 4, rowNs),
                1)
            .keepingLog());
  }
}

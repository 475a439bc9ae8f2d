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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The simulator checks that no offset is counted twice, and replays each result. */
class SharedBacklogTest {
  private static final int WINDOWS = 3;
  private static final long CLOSE_MS = WINDOWS * SimulatedJobs.WINDOW_MS;

  @Test
  void aPartitionThatIsTooMuchForOneReaderIsReadWhole() {
    SimulatedCluster cluster = cluster(1, 6, 0.2);

    assertLastWindowWhole(cluster);
    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RANGE_LENT);
  }

  @ParameterizedTest
  @ValueSource(longs = {2500, 700})
  void aHelperThatDiesLosesNothingThatItBorrowed(long beforeCloseMs) {
    SimulatedCluster cluster = cluster(1, 8, 0.2);
    cluster.runUntil(CLOSE_MS - beforeCloseMs);
    while (borrowers(cluster).isEmpty() && cluster.elapsedMs() < CLOSE_MS) {
      cluster.runUntil(cluster.elapsedMs() + SimulatedCluster.STEP_MS);
    }
    cluster.kill(borrowers(cluster).get(0));

    assertLastWindowWhole(cluster);
  }

  @Test
  void aCrowdedReaderLendsWhatItCannotRead() {
    SimulatedCluster cluster = cluster(12, 4, 0.25);
    cluster.runUntil(CLOSE_MS - 6000);
    cluster.nodes().get(0).cpuShare = 0.2;

    assertLastWindowWhole(cluster);
    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RANGE_LENT);
  }

  @ParameterizedTest
  @ValueSource(longs = {7500, 3000})
  void aLenderThatDiesWithItsCheckpointsUncommittedLosesNothing(long beforeCloseMs) {
    assertLendersDeathLosesNothing(cluster(12, 4, 0.3), beforeCloseMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {6500, 5000})
  void aLenderThatDiesAmongSmallerReadersLosesNothing(long beforeCloseMs) {
    assertLendersDeathLosesNothing(cluster(12, 5, 0.25), beforeCloseMs);
  }

  @Test
  void aLenderThatDiesThreeOrFourSecondsBeforeACloseCausesNoSkipping() {
    for (long beforeCloseMs : new long[] {3000, 4000, 3250, 4250}) {
      assertLendersDeathLosesNothing(cluster(12, 5, 0.25), beforeCloseMs);
    }
  }

  @Test
  void helpersThatLoseMostOfTheirCpuAtACloseLeaveNothingUnread() {
    SimulatedCluster cluster =
        cluster(8000, new CpuCosts(1400, 8000, 16_000, 400, 4, 10_000), 6, 3, 0.35);
    cluster.runUntil(CLOSE_MS - 6000);
    cluster.nodes().get(0).cpuShare = 0.2;
    cluster.runUntil(CLOSE_MS - 500);
    cluster.nodes().subList(1, 4).forEach(helper -> helper.cpuShare = 0.1);
    cluster.runUntil(CLOSE_MS + 3000);

    assertThat(cluster.witness().report(WINDOWS).windows().get(WINDOWS - 1).reasons())
        .doesNotContain("missing_input");
  }

  @Test
  void soDoHelpersThatLoseNearlyAllOfItJustAfterTheClose() {
    assertNothingIsMissingIfHelpersNearlyStop(-150);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-57, readers that nearly stop at a close leave its end unread",
      withExceptions = AssertionError.class)
  void soDoHelpersThatLoseNearlyAllOfItJustBefore() {
    for (long beforeCloseMs : new long[] {450, 250, 50}) {
      assertNothingIsMissingIfHelpersNearlyStop(beforeCloseMs);
    }
  }

  private static void assertNothingIsMissingIfHelpersNearlyStop(long beforeCloseMs) {
    SimulatedCluster cluster =
        cluster(8000, new CpuCosts(1400, 8000, 16_000, 400, 4, 10_000), 6, 3, 0.35);
    cluster.runUntil(CLOSE_MS - 6000);
    cluster.nodes().get(0).cpuShare = 0.2;
    cluster.runUntil(CLOSE_MS - beforeCloseMs);
    cluster.nodes().subList(1, 3).forEach(helper -> helper.cpuShare = 0.05);
    cluster.runUntil(CLOSE_MS + 3000);

    assertThat(cluster.witness().report(WINDOWS).windows().get(WINDOWS - 1).reasons())
        .doesNotContain("missing_input");
  }

  private static void assertLendersDeathLosesNothing(SimulatedCluster cluster, long beforeCloseMs) {
    SimulatedNode lender = cluster.nodes().get(0);
    cluster.runUntil(CLOSE_MS - 9500);
    lender.cpuShare = 0.1;
    cluster.runUntil(CLOSE_MS - beforeCloseMs);
    while (!lender.helper().held().isOffering() && cluster.elapsedMs() < CLOSE_MS) {
      cluster.runUntil(cluster.elapsedMs() + SimulatedCluster.STEP_MS);
    }
    assertThat(lender.helper().held().isOffering()).as("It has just lent").isTrue();
    cluster.runUntil(cluster.elapsedMs() + 250);
    cluster.kill(lender);
    cluster.group().rollBack(1); // Its last commit never arrived.

    assertLastWindowWhole(cluster);
  }

  @Test
  void aReaderWhoseInputFallsSilentJustBeforeACloseIsHelped() {
    SimulatedCluster cluster = cluster(12, 4, 0.5);
    cluster.runUntil(CLOSE_MS - 200);
    cluster.nodes().get(0).inputSilentUntilMs = cluster.nowMs() + 3000;

    assertLastWindowWhole(cluster);
  }

  @Test
  void readersThatAreAllOverloadedLendNothing() {
    SimulatedCluster cluster = cluster(12, 4, 0.06);
    cluster.runUntil(SimulatedJobs.WINDOW_MS);
    Long atFirst = cluster.witness().marks().get(ExercisedEdgeCase.RANGE_LENT);
    cluster.runUntil(CLOSE_MS + 3000);

    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RESULT_WITH_BLOCKS_SHED);
    assertThat(cluster.witness().marks().get(ExercisedEdgeCase.RANGE_LENT)).isEqualTo(atFirst);
  }

  private static List<SimulatedNode> borrowers(SimulatedCluster cluster) {
    return cluster.nodes().stream()
        .filter(node -> node.readerThread().partitions().isEmpty())
        .filter(node -> !node.readerThread().reader().cursorGroups().get(0).ready().isEmpty())
        .toList();
  }

  private static void assertLastWindowWhole(SimulatedCluster cluster) {
    cluster.runUntil(CLOSE_MS + 3000);
    var report = cluster.witness().report(WINDOWS);
    assertThat(report.passed()).isTrue();
    var last = report.windows().get(WINDOWS - 1);
    assertThat(last.reasons()).doesNotContain("missing_input");
    assertThat(last.rowsByBasis().getOrDefault("extrapolated", 0L)).isZero();
  }

  /** Each reader has a share of the CPU that exact answers need. Scanning alone needs 0.37. */
  private static SimulatedCluster cluster(int partitions, int readers, double share) {
    return cluster(200_000, CpuCosts.MEASURED, partitions, readers, share);
  }

  private static SimulatedCluster cluster(
      int rate, CpuCosts costs, int partitions, int readers, double share) {
    BaseLoad load = BaseLoad.reference(0.005).withRate(rate).withPartitions(partitions);
    double cores = share * load.eventsPerSecond() * costs.exactNs() / 1e9;
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(Collections.nCopies(readers, SimulatedNodeSpec.reader(cores)));
    machines.addAll(Collections.nCopies(2, SimulatedNodeSpec.merger(1)));
    var traffic = new Traffic(load, BurstSchedule.NONE, Set.of(Scenario.SPREAD_KEYS), 1);
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95), new PackedBatchGenerator(traffic), machines, 1, costs, 1)
            .keepingLog());
  }
}

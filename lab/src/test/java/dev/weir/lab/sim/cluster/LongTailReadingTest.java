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
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of a long tail must skip nothing in a window that they could have read whole. */
class LongTailReadingTest {
  private static final long WINDOW_MS = SimulatedJobs.WINDOW_MS;
  private static final CpuCosts COSTS = new CpuCosts(35, 500, 100, 200, 2, 3000);

  private static final CpuCosts SLOW_CLOSE = new CpuCosts(35, 500, 100, 200, 2, 20_000);

  /** What an event costs at those prices, its share of the partials included. */
  private static final double EVENT_NS = 740;

  private static final double PEAK_OF_A_READER = 25_000;
  private static final int BURST_FACTOR = 5;

  @Test
  void aReaderWhoseCodeIsStillBeingCompiledSkipsNothingAtTheCalmRate() {
    SimulatedCluster cluster = cluster(1, 0.86, 3 * WINDOW_MS);
    for (long ms = 0; ms < WINDOW_MS + 2000; ms += 100) {
      cluster.nodes().get(0).cpuShare = Math.min(1, 0.03 * Math.pow(2, ms / 900.0));
      cluster.runUntil(ms + 100);
    }

    assertThat(cluster.witness().hasAll(1)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void aReaderThatIsSlowForABurstsFirstSecondsCatchesUp() {
    SimulatedCluster cluster = cluster(1, 0.82, 3 * WINDOW_MS);
    cluster.runUntil(3 * WINDOW_MS);
    cluster.nodes().get(0).cpuShare = 0.4;
    cluster.runUntil(3 * WINDOW_MS + 3000);
    cluster.nodes().get(0).cpuShare = 1;
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().hasAll(4)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void aSlowReaderLendsToAFastOneThoughTogetherTheyAreNineTenthsBusy() {
    SimulatedCluster cluster = cluster(2, 0.9, WINDOW_MS);
    cluster.runUntil(3 * WINDOW_MS);
    cluster.nodes().get(0).cpuShare = 0.7;
    cluster.nodes().get(1).cpuShare = 1.3;
    cluster.runUntil(5 * WINDOW_MS + 2000);

    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RANGE_LENT);
    assertThat(cluster.witness().hasAll(5)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void soDoesOneThatWasSlowBeforeTheBurstBegan() {
    SimulatedCluster cluster = cluster(2, 0.9, WINDOW_MS);
    cluster.nodes().get(0).cpuShare = 0.75;
    cluster.nodes().get(1).cpuShare = 1.25;
    cluster.runUntil(5 * WINDOW_MS + 2000);

    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RANGE_LENT);
    assertThat(cluster.witness().hasAll(5)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  /** It has CPU to spare, so it never comes to sample its decodes. */
  @Test
  void aReaderThatWaitsForOneBrokerLendsBeforeTheClose() {
    SimulatedCluster cluster = cluster(2, 0.4, WINDOW_MS);
    cluster.runUntil(2 * WINDOW_MS);
    assertThat(cluster.witness().marks()).doesNotContainKey(ExercisedEdgeCase.RANGE_LENT);
    cluster.limitConnections(0, 0.08 * PEAK_OF_A_READER);
    cluster.runUntil(2 * WINDOW_MS + WINDOW_MS / 2);
    assertThat(cluster.witness().marks()).containsKey(ExercisedEdgeCase.RANGE_LENT);
    cluster.runUntil(3 * WINDOW_MS + 2000);

    assertThat(cluster.witness().hasAll(3)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void aReaderThatCanBeDoneBeforeItMustSendReadsOnThoughNobodyHasRoom() {
    SimulatedCluster cluster = cluster(1, 0.8, 3 * WINDOW_MS);
    cluster.runUntil(4 * WINDOW_MS - 300);
    cluster.pauseReadersFor(650);
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().hasAll(4)).isTrue();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void soDoesOneThatNeedsTheTimeWhichAQuickCloseLeaves() {
    SimulatedCluster cluster = cluster(1, 0.8, 3 * WINDOW_MS);
    cluster.runUntil(4 * WINDOW_MS - 100);
    cluster.pauseReadersFor(800);
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().intake(3).missesInput()).isFalse();
    assertThat(skipped(cluster)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void soDoesOneWhoseHostTakesHalfOfItsCpuAroundTheClose(long seed) {
    SimulatedCluster cluster = cluster(1, 0.8, WINDOW_MS, SLOW_CLOSE);
    cluster.runUntil(3 * WINDOW_MS - 800);
    cluster.stealFrom(0, 0.55, 3 * WINDOW_MS + 1500, new SplittableRandom(seed));
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().intake(2).missesInput()).isFalse();
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void soDoesOneWhoseHostTakesItsCpuAgainAndAgainAroundTheClose() {
    SimulatedCluster cluster = cluster(1, 0.8, WINDOW_MS, SLOW_CLOSE);
    for (long ms = -700; ms < 500; ms += 330) {
      cluster.runUntil(3 * WINDOW_MS + ms);
      cluster.pauseReadersFor(240);
    }
    cluster.runUntil(3 * WINDOW_MS + 3000);

    assertThat(cluster.witness().intake(2).missesInput()).isFalse();
    assertThat(cluster.witness().intake(2).delayMs()).isLessThan(2000);
    assertThat(skipped(cluster)).isZero();
  }

  @Test
  void aSlowCloseWaitsForAPartialThatIsSlowToBeSaved() {
    SimulatedCluster cluster = cluster(1, 0.5, WINDOW_MS, SLOW_CLOSE);
    cluster.runUntil(3 * WINDOW_MS + 10);
    cluster.nodes().get(0).cutOffUntilMs = cluster.nowMs() + 2500;
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().intake(2).missesInput()).isFalse();
  }

  @Test
  void itWaitsOnlyAWhileForAReaderThatIsGoneAndTheNextWindowDoesNotWait() {
    SimulatedCluster cluster = cluster(1, 0.5, WINDOW_MS, SLOW_CLOSE);
    cluster.runUntil(3 * WINDOW_MS - 500);
    cluster.kill(cluster.nodes().get(0));
    cluster.runUntil(4 * WINDOW_MS + 2000);

    assertThat(cluster.witness().intake(2).missesInput()).isTrue();
    assertThat(cluster.witness().intake(2).delayMs()).isBetween(5000L, 8000L);
    assertThat(cluster.witness().intake(3).delayMs()).isLessThan(2000);
  }

  /** Alone, the faster one would read all, and be done a second after the window's end. */
  @Test
  void onceOneReaderHasSkippedAnotherDoesNotMakeASlowCloseLateByReadingOn() {
    SimulatedCluster cluster =
        cluster(2, 1, 2 * WINDOW_MS, new CpuCosts(35, 500, 100, 200, 2, 40_000));
    cluster.nodes().get(0).cpuShare = 0.6;
    cluster.runUntil(4 * WINDOW_MS + 3000);

    for (int window = 2; window <= 3; window++) {
      SimulationAuditor.Intake intake = cluster.witness().intake(window);
      assertThat(intake.shareSkipped()).isPositive();
      assertThat(intake.missesInput()).isFalse();
      assertThat(intake.delayMs()).isLessThan(1900);
    }
  }

  /** Its total's variance follows the mean odds, which no spread of the same skips could lower. */
  @Test
  void aReaderThatMustSkipMostOfAWindowDoesSoEvenly() {
    SimulatedCluster cluster = cluster(1, 2.5, 3 * WINDOW_MS);
    cluster.runUntil(5 * WINDOW_MS + 2000);

    SimulationAuditor.Intake intake = cluster.witness().intake(4);
    assertThat(intake.missesInput()).isFalse();
    assertThat(intake.meanOdds())
        .isLessThan(1.25 * intake.shareSkipped() / (1 - intake.shareSkipped()));
  }

  private static long skipped(SimulatedCluster cluster) {
    return cluster.readers().stream().mapToLong(r -> r.stats().events() - r.stats().opened()).sum();
  }

  private static SimulatedCluster cluster(int readers, double load, long burstMs) {
    return cluster(readers, load, burstMs, COSTS);
  }

  /** The burst takes the share {@code load} of the readers' CPU, and lasts. */
  private static SimulatedCluster cluster(int readers, double load, long burstMs, CpuCosts costs) {
    Traffic traffic =
        new Traffic(
            new BaseLoad(readers * PEAK_OF_A_READER / BURST_FACTOR, 1, 6000, 8 * readers),
            BurstSchedule.step(burstMs, Integer.MAX_VALUE, BURST_FACTOR),
            Set.of(Scenario.ZIPF, Scenario.NO_KEYS),
            1);
    double cores = PEAK_OF_A_READER * EVENT_NS / 1e9 / load;
    List<SimulatedNodeSpec> machines =
        new ArrayList<>(
            Collections.nCopies(readers, new SimulatedNodeSpec(cores, 26_000, true, false)));
    machines.add(new SimulatedNodeSpec(2, 1 << 19, false, true));
    return new SimulatedCluster(
        SimulationConfig.of(
                SimulatedJobs.pacing(95), new PackedBatchGenerator(traffic), machines, 2, costs, 1)
            .keepingLog());
  }
}

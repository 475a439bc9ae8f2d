package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.read.ReservoirHeadStartPlanner.Outlook;
import org.junit.jupiter.api.Test;

/**
 * A reader scans 1,000 events a millisecond, and a decode costs it 1.5 scans more. Its reservoirs
 * hold a million events in all, and a window of 10 s is about to begin.
 */
class ReservoirHeadStartPlannerTest {

  private static final double CAPACITY = 1e6;

  private final ThroughputEstimator throughput = new ThroughputEstimator();
  private final ReservoirHeadStartPlanner planner;

  ReservoirHeadStartPlannerTest() {
    for (int tick = 0; tick < 100; tick++) {
      throughput.countSampled(20_000, 20_000, CAPACITY);
      throughput.tick(50, 1);
    }
    planner = new ReservoirHeadStartPlanner(throughput);
  }

  @Test
  void aReaderWithTimeToSpareAssumesNothing() {
    assertThat(shareAssumed(5e6, false)).isZero();
  }

  @Test
  void aReaderThatNearlyKeepsUpStaysWithinTheTarget() {
    assertThat(shareAssumed(7e6, false)).isBetween(1 / 6.0, 0.75);
    assertThat(shareAssumed(7e6, true)).isBetween(1 / 6.0, 0.75);
  }

  @Test
  void withSpreadKeysTheTargetIsGivenUpBeforeExactCounts() {
    assertThat(shareAssumed(8.8e6, false)).isBetween(0.75, 4.0);
  }

  @Test
  void withALongTailTheTargetIsKept() {
    throughput.countPartial(4_000_000, 1_200_000);

    assertThat(shareAssumed(8.8e6, false)).isBetween(1 / 6.0, 0.75);
  }

  @Test
  void withHashedKeysTheTargetIsKeptAndHeavyPartitionsAreSkipped() {
    assertThat(shareAssumed(8.8e6, true)).isBetween(0.1, 1 / 6.0);
  }

  private double shareAssumed(double events, boolean keysAreHashed) {
    return planner.level(new Outlook(0, events, 10_000, keysAreHashed)) / events;
  }
}

package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThroughputEstimatorTest {
  private final ThroughputEstimator throughput = new ThroughputEstimator();

  @Test
  void aSamplePromisesNoSpeedWhileFewEventsCouldBeShedUnread() {
    readPartials(600_000, 500_000);
    assertThat(throughput.gainsBySampling()).isFalse();
    assertThat(throughput.eventsPerMs(false)).isEqualTo(throughput.eventsPerMs(true));

    readPartials(30_000, 100_000);
    assertThat(throughput.gainsBySampling()).isTrue();
    assertThat(throughput.eventsPerMs(false)).isGreaterThan(throughput.eventsPerMs(true));
  }

  @Test
  void samplingStopsOnceItIsSeenToSaveNothingAndIsLaterTriedAgain() {
    readExactly(1000, 1);
    sample(1020, 4);
    assertThat(throughput.gainsBySampling()).isTrue();
    sample(1020, 2);
    assertThat(throughput.gainsBySampling()).isFalse();

    readExactly(1000, 50);
    assertThat(throughput.gainsBySampling()).isFalse();
    readExactly(1000, 20);
    assertThat(throughput.gainsBySampling()).isTrue();
  }

  @Test
  void samplingGoesOnWhileItSavesTime() {
    readExactly(1000, 1);
    sample(1200, 100);
    assertThat(throughput.gainsBySampling()).isTrue();
  }

  @Test
  void aCpuThatSlowsDuringTheTrialStopsSamplingForOneTick() {
    readExactly(1000, 1);
    sample(500, 10);
    assertThat(throughput.gainsBySampling()).isFalse();

    readExactly(330, 0.1);
    assertThat(throughput.gainsBySampling()).isTrue();
  }

  private void readExactly(int eventsPerMs, double seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      throughput.count(100 * eventsPerMs, 100L * eventsPerMs);
      throughput.tick(100, 1);
    }
  }

  private void sample(int eventsPerMs, double seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      throughput.countSampled(100 * eventsPerMs, 20L * eventsPerMs, 1000);
      throughput.tick(100, 1);
    }
  }

  @Test
  void aColdReadersFirstThinPartialShowsThatEventsHaveNoKeys() {
    throughput.countPartial(20_000, 0);
    throughput.countUnkeyed(20_000, 20_000);

    assertThat(throughput.gainsBySampling()).isFalse();
  }

  @Test
  void whereHalfHaveNoKeysANewReaderSamplesOnlyOnceItHasSeenAShortTail() {
    throughput.countPartial(20_000, 0);
    throughput.countUnkeyed(20_000, 10_000);
    assertThat(throughput.gainsBySampling()).isFalse();

    readPartials(0, 500_000);
    assertThat(throughput.gainsBySampling()).isTrue();
  }

  private void readPartials(long plain, long unkeyed) {
    for (int partial = 0; partial < 3; partial++) {
      throughput.countPartial(1_000_000, plain);
      throughput.countUnkeyed(1_000_000, unkeyed);
    }
  }
}

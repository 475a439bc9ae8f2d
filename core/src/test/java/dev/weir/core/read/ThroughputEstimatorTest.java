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

  private void readPartials(long plain, long unkeyed) {
    for (int partial = 0; partial < 3; partial++) {
      throughput.countPartial(1_000_000, plain);
      throughput.countUnkeyed(1_000_000, unkeyed);
    }
  }
}

package dev.weir.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripsTest {
  private final RoundTrips roundTrips = new RoundTrips();
  private long offset;

  @Test
  void heartbeatsThatWaitedBehindPartialsDoNotForecastASlowWrite() {
    saveThree(0, 10);
    saveThree(40, 500);

    assertThat(roundTrips.leastMs()).isEqualTo(10);
  }

  @Test
  void thoseThatAreSlowByThemselvesDoUntilAnyIsQuick() {
    saveThree(0, 500);
    assertThat(roundTrips.leastMs()).isEqualTo(500);

    saveThree(40, 10);
    assertThat(roundTrips.leastMs()).isEqualTo(10);
  }

  private void saveThree(int partialsBeforeEach, long tookMs) {
    for (int i = 0; i < 3; i++) {
      offset += partialsBeforeEach + 2;
      roundTrips.saved(offset, tookMs);
    }
  }
}

package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A reservoir of capacity 100 follows a window of 60,000 events of size 10. */
class PpsReservoirTest {

  private final PpsReservoir reservoir = new PpsReservoir();

  PpsReservoirTest() {
    reservoir.resize(100, Float.POSITIVE_INFINITY);
    see(60_000);
  }

  @Test
  void aHeadStartBeginsAtTheThresholdOfAShareOfTheLastWindow() {
    reservoir.empty(true);
    reservoir.pad(0.25);

    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(15_000));
  }

  @Test
  void assumedEventsGiveWayToRealOnesAtEachPartial() {
    reservoir.empty(true);
    reservoir.pad(0.25);

    see(12_000);
    reservoir.pad(0.25);
    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(18_000));

    reservoir.pad(0);
    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(12_000));
  }

  @Test
  void assumedEventsDoNotCountTowardsTheNextHeadStart() {
    reservoir.empty(true);
    reservoir.pad(0.25);
    see(400);

    reservoir.empty(true);
    reservoir.pad(0.25);

    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(100));
  }

  private void see(int events) {
    reservoir.fill(10.0 * events, events);
  }

  private static double thresholdAfter(int events) {
    return (10.0 * events + 1) / 100;
  }
}

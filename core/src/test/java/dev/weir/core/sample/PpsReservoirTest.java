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
    reservoir.empty(0.25);
    reservoir.pad();

    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(15_000));
  }

  @Test
  void assumedEventsGiveWayToRealOnesAtEachPartial() {
    reservoir.empty(0.25);
    reservoir.pad();

    see(10_000);
    reservoir.pad();
    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(15_000));

    see(10_000);
    reservoir.pad();
    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(20_000));
  }

  @Test
  void assumedEventsDoNotCountTowardsTheNextHeadStart() {
    reservoir.empty(0.25);
    reservoir.pad();
    see(400);

    reservoir.empty(0.25);
    reservoir.pad();

    assertThat(reservoir.threshold()).isEqualTo(thresholdAfter(100));
  }

  private void see(int events) {
    reservoir.fill(10.0 * events, events);
  }

  private static double thresholdAfter(int events) {
    return (10.0 * events + 1) / 100;
  }
}

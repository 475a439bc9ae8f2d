package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetEstimatorTest {

  private static final long TRUE_MS = 1_000_000;
  private static final long TRIP_MS = 4;

  private ClockOffsetEstimator offsetEstimator = new ClockOffsetEstimator(TRUE_MS);

  @Test
  void aNodeWhoseOwnClockIsWrongTakesTheBrokers() {
    offsetEstimator = new ClockOffsetEstimator(TRUE_MS - 8000);
    round(0, 0, 0, 0);
    assertThat(offsetEstimator.offsetMs()).isBetween(TRUE_MS - TRIP_MS, TRUE_MS + TRIP_MS);
  }

  @Test
  void aSlowRoundTripDoesNotSpoilAGoodOffset() {
    offsetEstimator.heard(0, TRUE_MS + 1, 0, 1400);
    offsetEstimator.heard(0, TRUE_MS + 3399, 2000, 3400);
    assertThat(offsetEstimator.offsetMs()).isEqualTo(TRUE_MS);
  }

  @Test
  void oneWrongBrokerIsOutvotedEvenIfAnotherWasWrongTheWindowBefore() {
    round(0, 0, 0, 0);
    round(10_000, 0, -5000, 0);
    round(20_000, -4000); // The others have yet to answer.
    assertThat(offsetEstimator.offsetMs()).isEqualTo(TRUE_MS);
  }

  @Test
  void oneWrongBrokerCannotMoveTheTimeWhileAnotherIsDown() {
    round(0, 0, 0, 0);
    offsetEstimator.failed(2);
    round(10_000, 6000, 0);
    assertThat(offsetEstimator.offsetMs()).isEqualTo(TRUE_MS);
  }

  @Test
  void afterASuspensionTheTimeCatchesUpThoughMostBrokersHaveBeenRetired() {
    round(0, 0, 0, 0);
    offsetEstimator.failed(1);
    offsetEstimator.failed(2);
    round(10_000, 21_000);
    assertThat(offsetEstimator.offsetMs()).isGreaterThan(TRUE_MS + 21_000 - TRIP_MS);
  }

  @Test
  void theFirstToAnswerDoesNotWinATie() {
    round(0, 40_000, 0);

    assertThat(offsetEstimator.offsetMs()).isBetween(TRUE_MS - TRIP_MS, TRUE_MS + TRIP_MS);
  }

  private void round(long atMs, long... errorMsByBroker) {
    for (int broker = 0; broker < errorMsByBroker.length; broker++) {
      long stampMs = TRUE_MS + atMs + TRIP_MS / 2 + errorMsByBroker[broker];
      offsetEstimator.heard(broker, stampMs, atMs, atMs + TRIP_MS);
    }
  }
}

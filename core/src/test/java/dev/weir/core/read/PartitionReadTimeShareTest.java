package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A skipping cursor, whose share should give it ten offsets a millisecond, reads half as many. */
class PartitionReadTimeShareTest {

  private static final PartitionReadTimeShare.Round ROUND =
      new PartitionReadTimeShare.Round(200, 200, 10, 0, true);

  private final PartitionReadTimeShare history = new PartitionReadTimeShare();

  @Test
  void oneThatTakesTheWholeRoundOverItIsSlow() {
    for (long nowMs = 1000; nowMs < 10_000; nowMs += 200) {
      history.beginTurn(ROUND, true, nowMs);
      history.read(1000);
    }

    assertThat(history.efficiency(1)).isBetween(0.49, 0.51);
  }

  @Test
  void oneThatThenWaitsForInputIsNot() {
    for (long nowMs = 1000; nowMs < 10_000; nowMs += 200) {
      history.beginTurn(ROUND, true, nowMs);
      history.read(1000);
      history.awaitInput(nowMs + 100);
      history.awaitInput(nowMs + 150);
    }

    assertThat(history.efficiency(1)).isBetween(0.99, 1.01);
  }
}

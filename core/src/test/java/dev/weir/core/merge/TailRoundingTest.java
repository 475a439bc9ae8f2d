package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailRoundingTest {
  private static final int DRAWS = 1000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anEstimateIsRightOnAverageAndNeverBelowWhatWasRead() {
    for (int trial = 0; trial < 300; trial++) {
      double read = Math.rint(anySize());
      double skipped = anySize();
      double step = TailRounding.stepOfEstimate(skipped, anySize());

      var rounded =
          IntStream.range(0, DRAWS)
              .mapToDouble(n -> TailRounding.atRandom(read + skipped, step, (n + 0.5) / DRAWS))
              .summaryStatistics();

      assertThat(rounded.getAverage()).isCloseTo(read + skipped, within(step / DRAWS));
      assertThat(rounded.getMin()).isGreaterThanOrEqualTo(read);
    }
  }

  @Test
  void endsAndErrorsMoveOutwardsByASixteenthAtMost() {
    for (int trial = 0; trial < 3000; trial++) {
      double low = anySize();
      double arm = anySize();
      double estimate = low + arm;

      assertThat(TailRounding.low(low, estimate)).isBetween(low - arm / 15.9, low).isPositive();
      assertThat(TailRounding.high(estimate, low)).isBetween(estimate, estimate + arm / 15.9);
      assertThat(TailRounding.error(arm)).isBetween(arm, arm * 17 / 16);
    }
  }

  @Test
  void whatHasNoErrorOrNoEndStaysAsItIs() {
    assertThat(TailRounding.atRandom(1234, TailRounding.stepOfEstimate(0, 0), 0.9)).isEqualTo(1234);
    assertThat(TailRounding.low(1234, 1234)).isEqualTo(1234);
    assertThat(TailRounding.low(0, 1234)).isEqualByComparingTo(Double.valueOf(0));
    assertThat(TailRounding.error(0)).isZero();
    assertThat(TailRounding.high(Double.POSITIVE_INFINITY, 1234)).isInfinite();
  }

  private double anySize() {
    return Math.exp(random.nextDouble(-3, 15));
  }
}

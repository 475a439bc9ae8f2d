package dev.weir.core.compose;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

class ExactOrIntervalNumberTest {

  private static final List<BinaryOperator<ExactOrIntervalNumber>> OPERATIONS =
      List.of(
          ExactOrIntervalNumber::plus,
          ExactOrIntervalNumber::times,
          (one, other) -> one.plus(other.negated()),
          (one, other) -> one.times(other.reciprocal()),
          (one, other) -> one.times(other.reciprocal()).round(1, RoundingMode.HALF_UP),
          (one, other) -> one.squareRoot());

  /** A true value, and what is known of it. */
  private record Known(ExactOrIntervalNumber truth, ExactOrIntervalNumber bound) {}

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anIntervalHoldsWheneverThoseOfItsOperandsDo() {
    for (int trial = 0; trial < 20_000; trial++) {
      Known known = expression(3);
      if (known.truth.isNull()) {
        assertThat(known.bound.mayBeNull()).isTrue();
      } else {
        Bound bound = known.bound.toBound();
        assertThat(known.truth.estimate()).isBetween(bound.low(), bound.high());
      }
    }
  }

  private Known expression(int depth) {
    if (depth == 0 || random.nextInt(4) == 0) {
      int truth = random.nextInt(-6, 7);
      double high = random.nextInt(10) == 0 ? Double.POSITIVE_INFINITY : truth + random.nextInt(3);
      Bound bound = new Bound(truth, truth - random.nextInt(3), high);
      return new Known(
          ExactOrIntervalNumber.of(Bound.exact(truth), false),
          ExactOrIntervalNumber.of(bound, false));
    }
    BinaryOperator<ExactOrIntervalNumber> operation =
        OPERATIONS.get(random.nextInt(OPERATIONS.size()));
    Known one = expression(depth - 1);
    Known other = expression(depth - 1);
    return new Known(
        operation.apply(one.truth, other.truth), operation.apply(one.bound, other.bound));
  }

  @Test
  void exactValuesAreRoundedOnlyOnce() {
    ExactOrIntervalNumber sum =
        ExactOrIntervalNumber.of(new BigDecimal("0.1"))
            .plus(ExactOrIntervalNumber.of(new BigDecimal("0.2")));

    assertThat(sum.toBound()).isEqualTo(Bound.exact(0.3));
  }

  @Test
  void roundingNeverMakesAnEstimateLookExact() {
    ExactOrIntervalNumber estimate = ExactOrIntervalNumber.of(new Bound(4.8, 4.6, 4.9), false);

    assertThat(estimate.round(0, RoundingMode.HALF_UP).toBound().isExact()).isFalse();
  }

  @Test
  void anInterpolatedPercentileOfADecimalIsRoundedOnlyOnce() {
    for (int hundredths = 1; hundredths < 5000; hundredths++) {
      double cents = hundredths / 100.0;
      double truth = BigDecimal.valueOf(hundredths, 4).doubleValue();
      for (Bound bound : List.of(Bound.exact(cents), new Bound(cents, cents, cents + 1))) {
        assertThat(
                ExactOrIntervalNumber.of(bound, false)
                    .times(new RationalFactor(BigInteger.ONE, BigInteger.valueOf(100)))
                    .toBound()
                    .low())
            .isEqualTo(truth);
      }
    }
  }
}

package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.RationalFactor;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundTest {

  private static final double OPEN = Double.POSITIVE_INFINITY;

  @Test
  void aRatioOfExactValuesIsExact() {
    assertThat(Bound.exact(1).over(Bound.exact(3))).isEqualTo(Bound.exact(1.0 / 3));
  }

  @Test
  void aRatioTakesTheWorstOfBothSides() {
    assertThat(new Bound(10, 8, 12).over(new Bound(5, 4, 8))).isEqualTo(new Bound(2, 1, 3));
  }

  @Test
  void aRatioOverExactlyZeroIsUndefinedButNotInaccurate() {
    Bound ratio =
        Bound.exact(3).over(Bound.exact(0)).times(RationalFactor.of(BigDecimal.valueOf(100)));

    assertThat(ratio).isEqualTo(Bound.UNDEFINED);
    assertThat(ratio.isWithin(0.01)).isTrue();
  }

  @Test
  void aRatioOverWhatMayBeZeroHasNoUpperBound() {
    Bound ratio = Bound.exact(3).over(new Bound(0, 0, 6));

    assertThat(ratio).isEqualTo(new Bound(Double.NaN, 0.5, OPEN));
    assertThat(ratio.isWithin(0.01)).isFalse();
  }

  @Test
  void aRatioOfOpenBoundsIsOpenRatherThanNaN() {
    Bound ratio = Bound.exact(3).plusAtMost(OPEN).over(Bound.exact(6).plusAtMost(OPEN));

    assertThat(ratio).isEqualTo(new Bound(0.5, 0, OPEN));
  }

  @Test
  void missingInputRaisesTheUpperArmAndNothingElse() {
    assertThat(new Bound(10, 8, 12).plusAtMost(5)).isEqualTo(new Bound(10, 8, 17));
  }

  @ParameterizedTest
  @CsvSource({
    "100,99,101,true",
    "100,98.9,100,false",
    "100,100,101.1,false",
    "0,0,0,true",
    "0,0,1,false"
  })
  void eachArmMustMeetTheTarget(double estimate, double low, double high, boolean meets) {
    assertThat(new Bound(estimate, low, high).isWithin(0.01)).isEqualTo(meets);
  }
}

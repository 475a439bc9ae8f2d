package dev.weir.core.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CalibrationTest {

  private static final ConfidenceConstants SURE = ConfidenceConstants.stated(0.95);

  /** The worked example in docs/internals/estimators.md. */
  @Test
  void allowsForPhantomsWhenTheSampleLooksPerfect() {
    RatioEstimator estimator = new RatioEstimator();
    for (int event = 0; event < 10_000; event++) {
      if (event % 20 == 0) {
        estimator.addDecoded(100, 100, 0.05);
      } else {
        estimator.addShed(100, RatioEstimator.reach(100, 0.05));
      }
    }
    Bound bound = estimator.bound(SURE);
    assertThat(bound.estimate()).isEqualTo(1_000_000);
    assertThat(bound.high()).isEqualTo(1_000_000);
    assertThat(bound.low()).isCloseTo(993_162, within(1.0));
  }

  @Test
  void holdsAndIsUnbiasedWhenKeepProbabilityFallsAsValuesDo() {
    SplittableRandom random = new SplittableRandom(1);
    int runs = 2_000;
    int held = 0;
    double estimates = 0;
    for (int run = 0; run < runs; run++) {
      RatioEstimator estimator = new RatioEstimator();
      for (int event = 0; event < 2_000; event++) {
        boolean early = event < 1_000;
        double keep = early ? 0.5 : 0.05;
        if (random.nextDouble() < keep) {
          estimator.addDecoded(early || event % 2 == 0 ? 100 : 0, 100, keep);
        } else {
          estimator.addShed(100, RatioEstimator.reach(100, keep));
        }
      }
      Bound bound = estimator.bound(SURE);
      held += bound.low() <= 150_000 && 150_000 <= bound.high() ? 1 : 0;
      estimates += bound.estimate();
    }
    assertThat(held).isGreaterThan(runs * 95 / 100);
    assertThat(estimates / runs).isCloseTo(150_000, within(750.0));
  }
}

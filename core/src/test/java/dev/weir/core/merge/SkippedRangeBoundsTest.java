package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.core.job.Job;
import dev.weir.core.merge.AdJob.Reading;
import dev.weir.core.merge.AdTraffic.Keys;
import dev.weir.core.merge.AdTraffic.Shape;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SkippedRangeBoundsTest {

  private static final int CAMPAIGNS = 100;
  private static final int EVENTS = 100_000;
  private static final int WINDOWS = 20;
  private static final Shape DRIFT = (w, c, time) -> c % 2 == 0 ? 0.1 + 0.9 * time : 1 - 0.9 * time;

  private enum Overload {
    STEADY((reader, step) -> 0.25),
    UNEVEN((reader, step) -> reader == 0 ? 0.05 : reader == 1 ? 1 : 0.5),
    STALL((reader, step) -> reader > 0 || step < 40 || step > 70 ? 0.4 : step == 70 ? 0.03 : 0),
    HICCUP((reader, step) -> step >= 48 && step < 52 ? 0.25 : 1),
    RESCUE_IN_ONE_RANGE((reader, step) -> reader > 0 || step < 60 ? 1 : step == 99 ? 0.05 : 0);

    @SuppressWarnings("ImmutableEnumChecker") // A pure function.
    final Reading reading;

    Overload(Reading reading) {
      this.reading = reading;
    }
  }

  static Stream<Arguments> cases() {
    return Arrays.stream(Keys.values())
        .flatMap(keys -> Arrays.stream(Overload.values()).map(each -> Arguments.of(keys, each)));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void holdAndAreUnbiasedWhileGroupsDrift(Keys keys, Overload overload) {
    AdJob.Score score = job(keys, DRIFT).score(WINDOWS, overload.reading);

    assertThat(score.coverage()).isGreaterThan(0.95);
    assertThat(score.bias()).isCloseTo(0, within(0.01));
  }

  @ParameterizedTest
  @EnumSource(names = {"HASHED", "SPREAD"})
  void areLessThanHalfAsWideAgainAsTheErrorsNeed(Keys keys) {
    // Reading a quarter has odds of 3, and the mean square of a price is 1.72 times its mean's.
    double needed = 1.96 * Math.sqrt(3 * 1.72 * CAMPAIGNS / EVENTS);

    assertThat(job(keys, Shape.STEADY).score(WINDOWS, Overload.STEADY.reading).medianWidth())
        .isBetween(needed, 1.5 * needed);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: BOUNDS-10, a young job's bounds are wide until it has ruled strays out",
      withExceptions = AssertionError.class)
  void withHashedKeysOneReadersSkippingCostsTheOthersLittleFromTheFirstWindow() {
    AdJob job = job(Keys.HASHED, Shape.STEADY);

    assertThat(job.score(WINDOWS, (reader, step) -> reader == 0 ? 0.05 : 1).medianWidth())
        .isLessThan(0.01);
  }

  @Test
  void withHashedKeysOneReadersSkippingCostsTheOthersGroupsLittle() {
    AdJob job = job(Keys.HASHED, Shape.STEADY);
    job.next(Reading.ALL); // It shows that there are no strays.

    assertThat(job.score(WINDOWS, (reader, step) -> reader == 0 ? 0.05 : 1).medianWidth())
        .isLessThan(0.01);
  }

  @Test
  void keysAreNotTakenToBeHashedBecauseOnlyOnePartitionWasRead() {
    var traffic = new AdTraffic(Keys.SPREAD, Shape.STEADY, CAMPAIGNS, 4, EVENTS, 1);
    AdJob job = new AdJob(traffic, 4, Job.Bounds.LEARNED);

    assertThat(job.next((reader, step) -> reader == 0 ? 1 : 1e-4).sums().homes().areKeysHashed())
        .isFalse();
    assertThat(job(Keys.HASHED, Shape.STEADY).next(Reading.ALL).sums().homes().areKeysHashed())
        .isTrue();
  }

  private static AdJob job(Keys keys, Shape shape) {
    return new AdJob(new AdTraffic(keys, shape, CAMPAIGNS, 16, EVENTS, 1), 4, Job.Bounds.LEARNED);
  }
}

package dev.weir.tools.verify.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MissRateCheckTest {

  private static final int RUNS = 2_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void honestBoundsSeldomLookBad() {
    assertThat(IntStream.range(0, RUNS).filter(run -> independent(4, 300, 0.05).pValue() < 0.01))
        .hasSizeLessThan(RUNS / 100);
  }

  @Test
  void norDoTheyWhenAWholeWindowMissesAtOnce() {
    assertThat(IntStream.range(0, RUNS).filter(run -> allOrNothing(12, 0.05).pValue() < 0.01))
        .hasSizeLessThan(RUNS / 100);
  }

  @Test
  void oneBurstExposesBoundsThatHoldOnly85PercentOfTheTime() {
    assertThat(independent(4, 300, 0.15).pValue()).isLessThan(1e-9);
  }

  @Test
  void aLongerRunExposesCorrelatedBoundsToo() {
    assertThat(allOrNothing(100, 0.4).pValue()).isLessThan(1e-9);
  }

  @Test
  void oneBadWindowCannotHideAmongGoodOnes() {
    MissRateCheck rate = independent(500, 100, 0.01);
    IntStream.range(0, 100).forEach(group -> rate.add(-1, group < 60, true));

    assertThat(rate.misses()).isLessThan(rate.answers() / 20);
    assertThat(rate.pValue()).isLessThan(1e-9);
  }

  private MissRateCheck independent(int windows, int groups, double missChance) {
    MissRateCheck rate = new MissRateCheck(0.95);
    for (int i = 0; i < windows * groups; i++) {
      rate.add(i / groups, random.nextDouble() < missChance, true);
    }
    return rate;
  }

  private MissRateCheck allOrNothing(int windows, double missChance) {
    MissRateCheck rate = new MissRateCheck(0.95);
    for (int window = 0; window < windows; window++) {
      boolean missed = random.nextDouble() < missChance;
      for (int group = 0; group < 100; group++) {
        rate.add(window, missed, false);
      }
    }
    return rate;
  }
}

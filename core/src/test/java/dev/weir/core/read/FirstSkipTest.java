package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

/** A stall has made a reader seem able to read only half of what is left of its window. */
class FirstSkipTest {

  private static final double KEEP = 0.5;

  private final ThroughputEstimator throughput = new ThroughputEstimator();
  private final LoadShedder shedder =
      new LoadShedder(new DeadlineSchedule(Toy.COMPILED.job()), throughput, null, false);

  @Test
  void withFewGroupsItSkipsAtOnce() {
    throughput.countPartial(4_000_000, 40_000);

    assertThat(shedder.firstSkipsBelow(400, 8000)).isGreaterThan(KEEP);
  }

  @Test
  void withALongTailItSkipsOnlyOnceItsLagCannotBeMadeGood() {
    throughput.countPartial(4_000_000, 1_200_000);

    assertThat(shedder.firstSkipsBelow(1200, 8000)).isLessThan(KEEP);
    assertThat(shedder.firstSkipsBelow(2000, 8000)).isGreaterThan(KEEP);
    assertThat(shedder.firstSkipsBelow(600, 1000)).isGreaterThan(KEEP);
  }
}

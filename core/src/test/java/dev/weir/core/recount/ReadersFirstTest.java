package dev.weir.core.recount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

class ReadersFirstTest {
  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(10_000, 2000);

  private final ReadersFirst readersFirst = new ReadersFirst();
  private long nowMs;

  private boolean holdsAfter(long ms, double leastShare, boolean isHelpUnderWay) {
    for (long untilMs = nowMs + ms; nowMs < untilMs; ) {
      nowMs += 100;
      readersFirst.observe(leastShare, isHelpUnderWay, nowMs);
    }
    return readersFirst.holdsAt(SCHEDULE, nowMs);
  }

  @Test
  void recountsWaitOutABurstThatSkipsNothing() {
    assertThat(holdsAfter(10_000, 0.2, false)).isFalse();
    assertThat(holdsAfter(45_000, 0.7, false)).isTrue();
    assertThat(holdsAfter(3000, 0.2, false)).isFalse();
  }

  @Test
  void theyWaitOnACalmNodeWhileAnyReaderIsHelped() {
    assertThat(holdsAfter(5000, 0.1, true)).isTrue();
    assertThat(holdsAfter(3000, 0.1, false)).isFalse();
  }

  @Test
  void aNodeThatIsAlwaysBusyRecountsBetweenCloses() {
    assertThat(holdsAfter(205_000, 0.7, true)).isFalse();
    assertThat(holdsAfter(4000, 0.7, true)).isTrue();
    assertThat(holdsAfter(2000, 0.7, true)).isTrue();
    assertThat(holdsAfter(2000, 0.7, true)).isFalse();
  }
}

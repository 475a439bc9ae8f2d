package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

/** The cutoff is at 1.3 s, and a commit is late from 1.9 s. */
class CloseTimesTest {

  private static CloseTimes after(long... closesMs) {
    CloseTimes times = new CloseTimes(new DeadlineSchedule(10_000, 2000));
    for (long closeMs : closesMs) {
      times.took(closeMs);
      times.wasWhole(true);
    }
    return times;
  }

  @Test
  void aQuickCloseGivesReadersTheTimeThatItSaves() {
    assertThat(after(50, 50).graceMs(true)).isEqualTo(200);
  }

  @Test
  void aResultThatCouldHardlyBeOnTimeWithInputMissingWaitsPastTheDeadline() {
    assertThat(after(300, 300).graceMs(true)).isGreaterThan(700);
    assertThat(after(500, 50).graceMs(true)).isGreaterThan(700);
  }

  @Test
  void laterWindowsOfAnOutageDoNotWait() {
    CloseTimes times = after(300, 300);
    assertThat(times.graceMs(false)).isZero();

    times.wasWhole(false);
    assertThat(times.graceMs(true)).isZero();
  }

  @Test
  void theUsualCutoffHoldsUntilALongWindowHasClosed() {
    CloseTimes times = after(300, 300);
    times.forget();

    assertThat(times.graceMs(true)).isZero();
  }
}

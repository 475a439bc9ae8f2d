package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import org.junit.jupiter.api.Test;

/** The cutoff is at 1.3 s, and a commit is late from 1.9 s. */
class CloseTimesTest {

  private static CloseTimes after(long... closesMs) {
    CloseTimes times = new CloseTimes(new DeadlineSchedule(10_000, 2000));
    for (long closeMs : closesMs) {
      times.took(closeMs, true, false);
      times.wasWhole(true);
    }
    return times;
  }

  @Test
  void aQuickCloseGivesReadersTheTimeThatItSaves() {
    assertThat(after(50, 50).graceMs(true, false)).isEqualTo(200);
  }

  @Test
  void aResultThatCouldHardlyBeOnTimeWithInputMissingWaitsPastTheDeadline() {
    assertThat(after(300, 300).graceMs(true, false)).isGreaterThan(700);
    assertThat(after(500, 50).graceMs(true, false)).isGreaterThan(700);
  }

  @Test
  void soDoesTheFirstLongWindowOfANewReplica() {
    CloseTimes times = after();
    times.expect(true);

    assertThat(times.graceMs(true, false)).isGreaterThan(700);
  }

  @Test
  void andOneThatIsBeingRescuedThoughClosesWereQuick() {
    assertThat(after(50, 50).graceMs(true, true)).isGreaterThan(700);
  }

  @Test
  void laterWindowsOfAnOutageDoNotWait() {
    CloseTimes times = after(300, 300);
    assertThat(times.graceMs(false, false)).isZero();

    times.wasWhole(false);
    assertThat(times.graceMs(true, false)).isZero();
  }

  @Test
  void helpersHaveLongerIfOthersPartialsWereSlowToSaveButOnlyWhileTheResultCanBeOnTime() {
    CloseTimes times = after();
    times.took(40, false, false);

    assertThat(times.graceMs(true, true, 150)).isEqualTo(200);
    assertThat(times.graceMs(true, true, 550)).isEqualTo(350);
    assertThat(times.graceMs(true, true, 900)).isEqualTo(420);
    assertThat(times.graceMs(true, false, 900)).isZero();
  }

  @Test
  void theUsualCutoffHoldsUntilALongWindowHasClosed() {
    CloseTimes times = after(300, 300);
    times.forget();

    assertThat(times.graceMs(true, false)).isZero();
  }

  @Test
  void aShardWithFewGroupsWaitsLongerOnlyForHelpersAndOnlyIfItsClosesAreQuick() {
    CloseTimes times = after(50, 50);
    times.took(50, false, false);
    assertThat(times.graceMs(true, false)).isZero();
    assertThat(times.graceMs(true, true)).isEqualTo(200);

    times.took(300, false, false);
    assertThat(times.graceMs(true, true)).isZero();
  }
}

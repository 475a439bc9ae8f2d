package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SamplingTrialTest {

  private static final int TICK_MS = 100;

  private final SamplingTrial trial = new SamplingTrial();

  @Test
  void samplingThatIsNoFasterIsGivenUp() {
    readExactly(1, 1_000_000);
    sample(6, 1_000_000);

    assertThat(trial.hasSavedNothing()).isTrue();
  }

  @Test
  void aVerdictOnColdCodeDoesNotOutlastItsOverload() {
    readExactly(1, 1_000_000);
    sample(6, 500_000);
    assertThat(trial.hasSavedNothing()).isTrue();

    idle(5);
    readExactly(1, 1_000_000);

    assertThat(trial.hasSavedNothing()).isFalse();
  }

  @Test
  void samplingIsNotComparedWithTheExactReadingOfAnotherOverload() {
    readExactly(1, 2_000_000);
    idle(5);
    sample(10, 1_000_000);

    assertThat(trial.hasSavedNothing()).isFalse();
  }

  @Test
  void aSlowerCpuDoesNotUndoASavingThatWasSeen() {
    readExactly(1, 1_000_000);
    sample(6, 1_500_000);
    sample(20, 700_000);

    assertThat(trial.hasSavedNothing()).isFalse();
  }

  @Test
  void aSmallNodeIsNotJudgedBeforeItsCodeIsCompiled() {
    readExactly(1, 200_000);
    sample(6, 100_000);

    assertThat(trial.hasSavedNothing()).isFalse();
  }

  @Test
  void samplingReturnsIfExactReadingTurnsOutSlowerStill() {
    readExactly(1, 2_000_000);
    sample(6, 1_000_000);
    assertThat(trial.hasSavedNothing()).isTrue();

    readExactly(1, 700_000);

    assertThat(trial.hasSavedNothing()).isFalse();
  }

  private void readExactly(int seconds, long eventsPerSecond) {
    run(seconds, 1, eventsPerSecond, 0);
  }

  private void sample(int seconds, long eventsPerSecond) {
    run(seconds, 1, eventsPerSecond, eventsPerSecond);
  }

  private void idle(int seconds) {
    run(seconds, 0.2, 100_000, 0);
  }

  private void run(int seconds, double busyShare, long eventsPerSecond, long sampledPerSecond) {
    for (int ms = 0; ms < 1000 * seconds; ms += TICK_MS) {
      trial.tick(
          TICK_MS, busyShare, eventsPerSecond * TICK_MS / 1000, sampledPerSecond * TICK_MS / 1000);
    }
  }
}

package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
  private long wallMs = 1_800_000_000_000L;
  private long monotonicMs = -5000;
  private final SuspensionDetector detector =
      new SuspensionDetector(() -> wallMs, () -> monotonicMs);

  @Test
  void theTimeIsInDoubtFromASuspensionUntilTheBrokersHaveBeenRead() {
    wallMs += 40_000;
    assertThat(detector.isInDoubt()).isTrue();

    detector.settle(detector.suspectedAtMs());
    assertThat(detector.isInDoubt()).isFalse();
  }

  @Test
  void silentBrokersAreNotWaitedForLong() {
    wallMs += 40_000;
    assertThat(detector.isInDoubt()).isTrue();

    pass(SuspensionDetector.PATIENCE_MS);
    assertThat(detector.isInDoubt()).isFalse();
  }

  @Test
  void aPauseOrAClockThatIsSetBackIsNoSuspensionAndHidesNone() {
    pass(40_000);
    assertThat(detector.isInDoubt()).isFalse();

    wallMs -= 3_600_000;
    assertThat(detector.isInDoubt()).isFalse();

    wallMs += 40_000;
    assertThat(detector.isInDoubt()).isTrue();
  }

  private void pass(long ms) {
    wallMs += ms;
    monotonicMs += ms;
  }
}

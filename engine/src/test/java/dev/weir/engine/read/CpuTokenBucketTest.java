package dev.weir.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

/** The thread always has work, and asks after every 10 ms of it. Its share is a tenth of a core. */
class CpuTokenBucketTest {

  private static final long LAP_MS = 10;

  private final CpuTokenBucket bucket = new CpuTokenBucket();

  private long restAfterLap(boolean isClosing) {
    return bucket.restMs(LAP_MS * 1_000_000, LAP_MS * 1_000_000, 0.1, isClosing);
  }

  @Test
  void aCloseRunsAtFullSpeedUntilItHasBorrowedASecondsAllowance() {
    for (int lap = 0; lap < 11; lap++) {
      assertThat(restAfterLap(true)).isZero();
    }
    restAfterLap(true);

    assertThat(restAfterLap(true)).isCloseTo(90, within(1L));
  }

  @Test
  void loansAreRepaidWithNoLongSleep() {
    long nowMs = 0;
    long workedMs = 0;
    while (nowMs < 1_000_000) {
      long restMs = restAfterLap(nowMs % 10_000 < 1000);
      assertThat(restMs).isLessThan(120);
      nowMs += LAP_MS + restMs;
      workedMs += LAP_MS;
    }

    assertThat((double) workedMs / (double) nowMs).isCloseTo(0.1, within(0.001));
  }
}

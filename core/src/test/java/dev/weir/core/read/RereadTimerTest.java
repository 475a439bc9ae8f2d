package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RereadTimerTest {
  private final RereadTimer timer = new RereadTimer();
  private long nowMs = 1;

  @Test
  void aWindowThatStaysStuckIsReadAgainEverMoreSeldom() {
    long firstMs = waitMs();

    assertThat(waitMs()).isEqualTo(2 * firstMs);
  }

  @Test
  void gapsInTwentyWindowsInARowAreMendedWithinAMinute() {
    long totalMs = 0;
    for (int window = 0; window < 20; window++) {
      totalMs += waitMs();
      timer.reset();
    }

    assertThat(totalMs).isLessThan(60_000);
  }

  @Test
  void aReaderThatHasCaughtUpWaitsAsLongAsAtFirst() {
    long firstMs = waitMs();
    timer.reset();
    timer.isDue(false, 0, nowMs);

    assertThat(waitMs()).isEqualTo(firstMs);
  }

  private long waitMs() {
    long beganMs = nowMs;
    while (!timer.isDue(true, 0, nowMs)) {
      nowMs += 100;
    }
    return nowMs - beganMs;
  }
}

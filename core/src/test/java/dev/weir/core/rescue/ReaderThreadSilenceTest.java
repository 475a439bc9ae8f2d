package dev.weir.core.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReaderThreadSilenceTest {
  private final ReaderThreadSilence silence = new ReaderThreadSilence();

  @Test
  void aThreadThatHasNotTickedForThreeSecondsIsSilentUntilItDoes() {
    for (long nowMs = 0; nowMs < 3000; nowMs += 100) {
      assertThat(silence.isSilent(7, nowMs)).isFalse();
    }

    assertThat(silence.isSilent(7, 3000)).isTrue();
    assertThat(silence.isSilent(8, 3100)).isFalse();
  }

  @Test
  void aPauseOfTheWholeNodeIsNoSilence() {
    silence.isSilent(7, 0);

    assertThat(silence.isSilent(7, 60_000)).isFalse();
  }
}

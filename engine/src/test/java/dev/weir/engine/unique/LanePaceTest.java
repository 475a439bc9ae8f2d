package dev.weir.engine.unique;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class LanePaceTest {
  private static final long LENGTH_MS = 10_000;

  private final LanePace pace = new LanePace();
  private long windowMs;
  private long nowMs = LENGTH_MS;

  private void work(int windows, long eachMs, boolean hasInput) {
    for (int i = 0; i < windows; i++) {
      pace.begins(List.of("q"), windowMs, LENGTH_MS, nowMs);
      nowMs += eachMs;
      windowMs += LENGTH_MS;
      if (hasInput) {
        pace.covered(LENGTH_MS, nowMs);
      }
    }
    pace.begins(List.of("q"), windowMs, LENGTH_MS, nowMs);
  }

  @Test
  void aSlowLaneLosesGroundUntilItIsQuickerThanItsInput() {
    work(20, 25_000, true);
    assertThat(pace.ifLosingGround(nowMs).orElseThrow().share()).isCloseTo(0.4, within(0.01));
    assertThat(pace.ifLosingGround(nowMs).orElseThrow().behindMs()).isEqualTo(300_000);

    work(15, 5000, true);
    assertThat(pace.ifLosingGround(nowMs)).isEmpty();
  }

  @Test
  void itSaysSoBeforeItHasFinishedAnyWindow() {
    work(0, 0, true);

    assertThat(pace.ifLosingGround(nowMs + 20_000)).isEmpty();
    assertThat(pace.ifLosingGround(nowMs + 40_000).orElseThrow().share()).isZero();
  }

  @Test
  void windowsThatHadExpiredAreNoProgress() {
    work(10, 25_000, true);
    work(50, LENGTH_MS, false);

    assertThat(pace.ifLosingGround(nowMs).orElseThrow().share()).isLessThan(0.1);
  }

  @Test
  void aLaneThatTakesOverABacklogIsNotJudgedAtOnce() {
    nowMs = 3_600_000;
    work(0, 0, true);

    assertThat(pace.ifLosingGround(nowMs + 5000)).isEmpty();
  }

  @Test
  void aLaneWithNothingToDoLosesNone() {
    work(10, 25_000, true);
    pace.rests();

    assertThat(pace.ifLosingGround(nowMs + 600_000)).isEmpty();
  }
}

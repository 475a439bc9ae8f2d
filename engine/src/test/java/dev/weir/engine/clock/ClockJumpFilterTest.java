package dev.weir.engine.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The broker's clock begins a minute ahead of this machine's wall clock. */
class ClockJumpFilterTest {

  private static final long JUMP_MS = 120_000;

  private final ClockJumpFilter filter = new ClockJumpFilter();
  private long monotonicMs;
  private long wallMs = 1_800_000_000_000L;

  @BeforeEach
  void theFirstStampIsBelieved() {
    assertThat(believesAfter(0, 0)).isTrue();
  }

  @Test
  void aShortJumpForwardIsIgnoredEachTime() {
    for (int time = 0; time < 2; time++) {
      assertThat(believesAfter(2000, JUMP_MS)).isFalse();
      assertThat(believesAfter(2000, JUMP_MS)).isFalse();
      assertThat(believesAfter(ClockJumpFilter.PATIENCE_MS, 0)).isTrue();
    }
  }

  @Test
  void aJumpThatLastsIsBelievedInTheEnd() {
    assertThat(believesAfter(2000, JUMP_MS)).isFalse();
    assertThat(believesAfter(ClockJumpFilter.PATIENCE_MS, JUMP_MS)).isTrue();
    assertThat(believesAfter(2000, JUMP_MS)).isTrue();
  }

  @Test
  void theTimeForWhichTheMachineWasSuspendedIsNoJump() {
    wallMs += JUMP_MS;

    assertThat(believesAfter(2000, 0)).isTrue();
  }

  @Test
  void theReturnFromAStepBackIsNoJump() {
    assertThat(believesAfter(2000, -JUMP_MS)).isTrue();
    assertThat(believesAfter(2000, 0)).isTrue();
  }

  private boolean believesAfter(long waitMs, long errorMs) {
    monotonicMs += waitMs;
    wallMs += waitMs;
    return filter.believes(wallMs + 60_000 + errorMs, monotonicMs, wallMs);
  }
}

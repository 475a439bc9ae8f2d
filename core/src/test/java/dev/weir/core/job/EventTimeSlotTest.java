package dev.weir.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventTimeSlotTest {

  private static final long NOON = 1_800_000_000_000L;
  private static final long PANE_MS = 5000;

  /** Windows of 30 s every 10 s, with 5 s of lateness and 10 s of earliness. */
  private final EventTimeSlot slot = new EventTimeSlot(0, 10_000, 30_000, 5000, 10_000);

  @Test
  void aPromptEventHasTheSameValueInEveryPane() {
    assertThat(LongStream.range(0, 9).map(i -> NOON + i * PANE_MS).map(s -> valueOf(s + 17, s)))
        .containsOnly(0L);
  }

  @Test
  void anEventIsLateOnlyOnceItsLastWindowHasClosed() {
    long time = NOON + 9999; // Its last window is [NOON, NOON + 30 s).

    assertThat(slot.startMs(valueOf(time, NOON + 30_000), NOON + 30_000)).isEqualTo(NOON);
    assertThat(valueOf(time, NOON + 35_000)).isEqualTo(EventTimeSlot.LATE);
  }

  @Test
  void anEventIsEarlyIfItsSlotBeginsTooLongAfterItsPane() {
    assertThat(slot.startMs(valueOf(NOON + 19_999, NOON), NOON)).isEqualTo(NOON + 10_000);
    assertThat(valueOf(NOON + 20_000, NOON + PANE_MS)).isEqualTo(EventTimeSlot.EARLY);
  }

  @Test
  void wildTimesDoNotOverflow() {
    assertThat(valueOf(Long.MIN_VALUE, NOON)).isEqualTo(EventTimeSlot.LATE);
    assertThat(valueOf(Long.MAX_VALUE, NOON)).isEqualTo(EventTimeSlot.EARLY);
  }

  private long valueOf(long timeMs, long paneStartMs) {
    return slot.inPane(paneStartMs, paneStartMs + PANE_MS).valueOf(timeMs);
  }
}

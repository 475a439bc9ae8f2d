package dev.weir.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SaveTimerTest {
  private final SaveTimer timer = new SaveTimer();

  @Test
  void itGivesTheAgeOfTheOldestUnsavedOutputAndTheWindowsThatOnlyAwaitASave() {
    timer.sent(0, Map.of(1, Checkpoint.startOf(0)), 9000);
    timer.sent(0, Map.of(1, Checkpoint.startOf(0), 2, Checkpoint.startOf(10_000)), 10_100);

    assertThat(timer.delay(10_500)).isEqualTo(new SaveDelay(1500, 0, Set.of(2)));
  }

  @Test
  void oneSlowSaveIsNotYetUsualAndOldOnesAreForgotten() {
    save(1000, 20);
    save(2000, 3000);
    assertThat(timer.delay(5000).usualMs()).isEqualTo(20);

    save(6000, 2000);
    assertThat(timer.delay(8000).usualMs()).isEqualTo(2000);
    assertThat(timer.delay(20_000)).isEqualTo(SaveDelay.NONE);
  }

  private void save(long sentMs, long tookMs) {
    timer.sent(0, Map.of(), sentMs);
    timer.saved(sentMs + tookMs);
  }
}

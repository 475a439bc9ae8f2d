package dev.weir.kafka.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class PatienceTest {

  private static final Patience RUN_OUT = new Patience(Duration.ofNanos(-1));

  private int steps;

  @Test
  void itGivesUpOnlyAtAStepThatGetsNoFurther() {
    assertThatThrownBy(
            () -> RUN_OUT.repeat(() -> Math.max(1, 5 - steps), () -> steps++, () -> "stuck"))
        .isInstanceOf(TimeoutException.class)
        .hasMessage("stuck");
    assertThat(steps).isEqualTo(5);
  }

  @Test
  void itGoesOnWhileAnyExcuseHolds() {
    Patience excused = RUN_OUT.orWhile(() -> steps < 3).orWhile(() -> steps == 3);

    assertThatThrownBy(() -> excused.repeat(() -> 1, () -> steps++, () -> "stuck"))
        .isInstanceOf(TimeoutException.class);
    assertThat(steps).isEqualTo(4);
  }
}

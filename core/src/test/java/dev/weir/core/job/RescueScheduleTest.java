package dev.weir.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RescueScheduleTest {

  private final RescueSchedule times = new RescueSchedule(new DeadlineSchedule(10_000, 2000));

  @Test
  void aPartitionThatIsGivenNearACloseIsTakenOnAfterIt() {
    assertThat(times.takeoverMs(17_000)).isEqualTo(17_000);
    assertThat(times.takeoverMs(19_000)).isEqualTo(21_550);
    assertThat(times.takeoverMs(21_000)).isEqualTo(21_550);
    assertThat(times.takeoverMs(21_600)).isEqualTo(21_600);
  }

  @Test
  void withALongDeadlineTheGroupComesFirstAndRescueLast() {
    RescueSchedule patient = new RescueSchedule(new DeadlineSchedule(10_000, 30_000));

    assertThat(patient.takeoverMs(19_000)).isEqualTo(19_000);
    assertThat(patient.rescueFromMs(10_000)).isEqualTo(20_000 + 19_500 - 1300);
  }
}

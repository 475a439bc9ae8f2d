package dev.weir.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandoverTest {

  private final DeadlineSchedule schedule = new DeadlineSchedule(10_000, 2000);

  @Test
  void aPartitionIsLetGoAtOnceInTheMiddleOfAWindow() {
    assertThat(schedule.handoverMs(23_000)).isEqualTo(23_000);
  }

  @Test
  void aPartitionIsKeptThroughACloseThatIsNearOrNotYetSettled() {
    assertThat(schedule.handoverMs(27_000)).isEqualTo(schedule.abandonMs(20_000));
    assertThat(schedule.handoverMs(30_400)).isEqualTo(schedule.abandonMs(20_000));
  }

  @Test
  void aNewOwnerWaitsForAnOldOneThatHearsOfTheAssignmentLater() {
    for (long heardMs = 20_000; heardMs < 32_000; heardMs += 10) {
      for (long lagMs : new long[] {0, 20, 400}) {
        assertThat(schedule.latestHandoverMs(heardMs))
            .isGreaterThanOrEqualTo(schedule.handoverMs(heardMs + lagMs));
      }
    }
  }
}

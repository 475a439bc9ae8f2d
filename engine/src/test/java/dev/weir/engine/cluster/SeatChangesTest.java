package dev.weir.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.DeadlineSchedule;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeatChangesTest {
  private static final long CLOSE_MS = 100_000;

  private final SeatChanges changes = new SeatChanges(new DeadlineSchedule(10_000, 2000), "self");

  @Test
  void seatsThatComeNearACloseWaitForItsDeadline() {
    assertThat(dueMs(CLOSE_MS - 3900, CLOSE_MS + 900)).isEqualTo(CLOSE_MS + 2000);
    assertThat(dueMs(CLOSE_MS + 1400, CLOSE_MS + 900)).isEqualTo(CLOSE_MS + 2000);
  }

  @Test
  void thoseThatComeBetweenClosesAreTakenAtOnce() {
    assertThat(dueMs(CLOSE_MS + 3000, CLOSE_MS + 900)).isEqualTo(CLOSE_MS + 3000);
  }

  @Test
  void aLateCloseIsWaitedForButNotUntilTheNextIsNear() {
    assertThat(dueMs(CLOSE_MS + 1400, CLOSE_MS + 3500)).isEqualTo(CLOSE_MS + 3500);
    assertThat(dueMs(CLOSE_MS + 1400, Long.MAX_VALUE)).isEqualTo(CLOSE_MS + 5000);
  }

  @Test
  void aShardThatHasLostBothReplicasDoesNotWait() {
    Map<Integer, List<String>> seats =
        Map.of(
            0, List.of("other", "self"),
            1, List.of("other", "self"),
            2, List.of("self", "other"));

    assertThat(changes.urgent(seats, List.of(0, 7))).containsOnlyKeys(0, 2);
  }

  private long dueMs(long assignedMs, long publishedMs) {
    changes.assigned(assignedMs);
    return LongStream.iterate(assignedMs, ms -> ms + 100)
        .filter(ms -> changes.areDue(ms >= publishedMs ? CLOSE_MS : CLOSE_MS - 10_000, ms))
        .findFirst()
        .orElseThrow();
  }
}

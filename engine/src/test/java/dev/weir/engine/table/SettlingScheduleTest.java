package dev.weir.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SettlingScheduleTest {

  @Test
  void nothingIsSettledBeyondTheNextPaneWhereAChangeOfJobMayYetPutShorterOnes() {
    assertThat(List.of(9000L, 10_000L, 22_000L, 29_000L))
        .map(new SettlingSchedule(List.of(30_000L))::settledBy)
        .containsExactly(14_000L, 30_000L, 30_000L, 34_000L);
  }

  @Test
  void changesShareATimeOnlyIfNoPaneOfAnyVersionStartsBetweenThem() {
    assertThat(List.of(2000L, 2001L, 3000L, 3999L))
        .map(new SettlingSchedule(List.of(2000L, 3000L))::earliestLike)
        .containsExactly(1L, 2001L, 2001L, 3001L);
  }
}

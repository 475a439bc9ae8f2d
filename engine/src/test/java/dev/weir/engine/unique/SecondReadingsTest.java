package dev.weir.engine.unique;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.engine.unique.SecondReadings.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecondReadingsTest {
  private static final SecondReadings FIVE =
      SecondReadings.NONE.plus(new Run(10, 50, 10, false)).plus(Run.ofWindow(50, 60, false));

  @Test
  void aWindowInDoubtHoldsUpNoOther() {
    assertThat(FIVE.next(ms -> ms >= 30)).contains(new Run(30, 60, 10, false));
    assertThat(FIVE.without(Run.ofWindow(30, 40, false)).runs())
        .containsExactly(new Run(10, 30, 10, false), new Run(40, 60, 10, false));
  }

  @Test
  void aWindowThatGainsStragglersIsStillOwedItsRecount() {
    assertThat(FIVE.plus(new Run(50, 70, 10, true)).runs())
        .containsExactly(new Run(10, 60, 10, false), new Run(60, 70, 10, true));
  }

  @Test
  void tooManyRunsAreJoinedWithinAVersionAndNoWindowIsDropped() {
    long secondVersionMs = 1010;
    List<Long> owedMs = new ArrayList<>();
    SecondReadings owed = SecondReadings.NONE;
    for (long ms = 0; owedMs.size() < 3 * SecondReadings.MOST_RUNS; ms += ms == 1000 ? 20 : 50) {
      owedMs.add(ms);
      owed =
          owed.plus(Run.ofWindow(ms, ms + 10, false)).shortened(t -> t < secondVersionMs ? 1 : 2);
    }

    assertThat(owed.runs())
        .hasSize(SecondReadings.MOST_RUNS)
        .noneMatch(run -> run.fromMs() < secondVersionMs && run.toMs() > secondVersionMs);
    for (long wantedMs : owedMs) {
      assertThat(owed.next(ms -> ms == wantedMs)).isPresent();
    }
  }
}

package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class CpuNeedTest {

  private final CpuNeed need = new CpuNeed();
  private long events;
  private long opened;

  @Test
  void aNodeThatReadsAQuarterOfItsInputNeedsFourTimesWhatItUsesUntilTheBurstIsOver() {
    run(0.4, 1000, 1000);
    assertThat(need.cores()).isCloseTo(0.4, within(1e-9));

    run(1, 20_000, 5000);
    assertThat(need.cores()).isCloseTo(4, within(1e-9));

    run(0.4, 1000, 1000);
    assertThat(need.cores()).isCloseTo(0.4, within(1e-9));
  }

  @Test
  void aNodeWithNoInputNeedsOnlyWhatItUses() {
    run(0.05, 0, 0);

    assertThat(need.cores()).isCloseTo(0.05, within(1e-9));
  }

  private void run(double cores, long eventsPerSecond, long openedPerSecond) {
    for (int second = 0; second < 10; second++) {
      events += eventsPerSecond;
      opened += openedPerSecond;
      need.measure(cores, events, opened);
    }
  }
}

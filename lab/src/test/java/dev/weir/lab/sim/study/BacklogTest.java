package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {

  /** This seed takes all three nodes down for over four minutes, and bursts go on afterwards. */
  @Test
  void aBusyClusterWorksOffALongOutageWithinFiveMinutes() {
    assertThat(SeededFaultRun.of(525, false).failures()).isEmpty();
  }
}

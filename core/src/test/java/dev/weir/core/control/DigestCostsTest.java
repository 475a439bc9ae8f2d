package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An event costs 50 ns in a digest, and 500 in the log. */
class DigestCostsTest {

  private final Costs costs = new Costs();

  @Test
  void theLogsCostIsTakenToBePassingAtAWindowsStartButNotOnceTheTapsAreGone() {
    read(60_000, 500, false);
    read(60_000, 50, true);

    read(1000, 500, false);
    assertThat(costs.warmNs()).isLessThan(costs.leanNs() / 3);

    read(1000, 500, false);
    assertThat(costs.warmNs()).isGreaterThan(0.9 * costs.leanNs());
  }

  private void read(long forMs, long eventNs, boolean withDigests) {
    for (long timeMs = 0; timeMs < forMs; timeMs += 100) {
      Usage usage = new Usage();
      usage.sampled(200_000, 200_000 * eventNs, withDigests);
      costs.learn(usage);
      costs.pass(100, false);
    }
  }
}

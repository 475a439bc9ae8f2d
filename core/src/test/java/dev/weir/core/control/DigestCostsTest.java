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

  @Test
  void scansOfEmptyReservoirsAndOfColdCodeDoNotMakeAnExactReadLookDear() {
    Usage cold = new Usage();
    cold.decodedAll(100_000, 100_000 * 9000L);
    cold.rehearsed(100_000, 100_000 * 5000L);
    costs.learn(cold);
    costs.doubtExact(true);

    for (int window = 0; window < 3; window++) {
      read(9900, 50, true);
      Usage start = new Usage();
      start.sampled(50_000, 50_000 * 900, 40_000, 1, false);
      costs.learn(start);
    }

    assertThat(costs.exactNs()).isBetween(900.0, 1400.0);
  }

  private void read(long forMs, long eventNs, boolean withDigests) {
    for (long timeMs = 0; timeMs < forMs; timeMs += 100) {
      Usage usage = new Usage();
      usage.sampled(200_000, 200_000 * eventNs, 0, 1, withDigests);
      costs.learn(usage);
      costs.pass(100, false);
    }
  }
}

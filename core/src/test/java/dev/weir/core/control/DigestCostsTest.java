package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An event costs 50 ns in a digest, and 500 in the log. */
class DigestCostsTest {

  private static final double HALF_LIFE_MS = Tuning.of(Plant.SCHEDULE).costHalfLifeMs();

  private final CostModel costs = new CostModel();

  @Test
  void scansOfEmptyReservoirsAndOfColdCodeDoNotMakeAnExactReadLookDear() {
    Usage cold = new Usage();
    cold.decodedAll(100_000, 100_000 * 9000L);
    cold.rehearsed(100_000, 100_000 * 5000L, 0);
    costs.learn(cold, 100, HALF_LIFE_MS);

    for (int window = 0; window < 3; window++) {
      read(9900, 50, true);
      Usage start = new Usage();
      start.sampled(50_000, 50_000 * 900, 40_000, 1, false);
      costs.learn(start, 100, HALF_LIFE_MS);
    }

    assertThat(costs.exactNs()).isBetween(900.0, 1400.0);
  }

  private void read(long forMs, long eventNs, boolean withDigests) {
    for (long timeMs = 0; timeMs < forMs; timeMs += 100) {
      Usage usage = new Usage();
      usage.sampled(200_000, 200_000 * eventNs, 0, 1, withDigests);
      costs.learn(usage, 100, HALF_LIFE_MS);
    }
  }
}

package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.PlanDemand.Sampling;
import org.junit.jupiter.api.Test;

class PlanDemandTest {
  private static final long WINDOW_MS = 10_000;
  private static final int WINDOWS = 1000;
  private static final int SHARDS = 24;

  @Test
  void whatACalmReaderFetchesDoesNotGrowWithTheGroups() {
    double allowed = PlanDemand.CALM_BYTES_PER_MS * WINDOW_MS * WINDOWS / SHARDS;
    for (int bytes : new int[] {10_000, 60_000, 400_000}) {
      assertThat((double) bytes * fetches(Sampling.IN_A_BURST, bytes))
          .isBetween(0.7 * allowed, 1.1 * allowed);
    }
  }

  @Test
  void smallPlansAreAllFetchedAndSoAreLargeOnesByAReaderThatSamples() {
    assertThat(fetches(Sampling.IN_A_BURST, 1000)).isEqualTo(WINDOWS);
    assertThat(fetches(Sampling.SOON, 400_000)).isEqualTo(WINDOWS);
  }

  @Test
  void aNodeThatNeverSamplesFetchesOnlyItsFirst() {
    assertThat(fetches(Sampling.NEVER, 1000)).isOne();
  }

  private static int fetches(Sampling sampling, int bytes) {
    var demand = new PlanDemand(WINDOW_MS, SHARDS, 0.5);
    int fetches = 0;
    for (long window = 100; window < 100 + WINDOWS; window++) {
      if (demand.isWanted(sampling, window * WINDOW_MS)) {
        demand.fetched(bytes, window * WINDOW_MS);
        fetches++;
      }
    }
    return fetches;
  }
}

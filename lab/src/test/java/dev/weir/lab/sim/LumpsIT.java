package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each traffic for 2,000 simulated windows, or for the first of 200 jobs. Every kind of answer must
 * hold 95%.
 */
class LumpsIT {

  private static final String FIRST_WINDOWS = "--windows 1 --runs 200 --spans 1 ";
  private static final String FIRST_WINDOWS_MISS =
      "Known issue: SAMPLING-6 some lumps are allowed for only once a window that skips has met one";

  @Test
  void totalsHoldThoughABatchHasSomeOfEveryGroup() {
    passes("--traffic lingering-clicks|lingering-timeouts");
  }

  @Test
  void totalsAndPaceHoldThoughABurstLeavesNoRow() {
    passes("--traffic bursty-campaigns|groups-only-in-a-batch");
  }

  @Test
  void percentilesHoldThoughSlowRequestsComeInOneBatch() {
    passes("--percentiles --traffic timeouts-in-long-ranges --spans 1");
  }

  @Test
  void theFirstWindowThatSkipsAllowsForTheDearEventsOfExactOnes() {
    passes(FIRST_WINDOWS + "--traffic timeouts-in-long-ranges|one-group-times-out");
  }

  @Test
  @ExpectedToFail(value = FIRST_WINDOWS_MISS, withExceptions = AssertionError.class)
  void theFirstWindowThatSkipsAllowsForGroupsThatComeOnlyInABatch() {
    passes(FIRST_WINDOWS + "--traffic groups-only-in-a-batch");
  }

  @Test
  @ExpectedToFail(value = FIRST_WINDOWS_MISS, withExceptions = AssertionError.class)
  void percentilesHoldInTheFirstWindowThatSkips() {
    passes(FIRST_WINDOWS + "--percentiles --traffic four-slow-hosts");
  }

  private static void passes(String arguments) {
    StudyRun run = StudyRun.of("lumps " + arguments);
    assertThat(run.exit()).as("%s", run).isZero();
  }
}

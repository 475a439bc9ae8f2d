package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each traffic for 2,000 simulated windows, in which every kind of answer must hold 95%. */
class LumpsIT {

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

  private static void passes(String arguments) {
    StudyRun run = StudyRun.of("lumps " + arguments);
    assertThat(run.exit()).as("%s", run).isZero();
  }
}

package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each traffic for up to 2,000 simulated windows, or for the first of 200 jobs. Every kind of
 * answer must hold 95%.
 */
class LumpsIT {

  private static final String FIRST_WINDOWS = "--windows 1 --runs 200 --spans 1 ";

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
  void theFirstWindowThatSkipsAllowsForGroupsThatComeOnlyInABatch() {
    passes(FIRST_WINDOWS + "--traffic groups-only-in-a-batch");
  }

  @Test
  void theFirstWindowThatSkipsAllowsForLumpsOfOrdinaryEvents() {
    passes(FIRST_WINDOWS + "--traffic ordinary.*|new-groups.*|one-bursty.*|a-batch-over-a-trickle");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-9 a job that skips from its start has seen no dear batch",
      withExceptions = AssertionError.class)
  void aJobThatSkipsFromItsStartAllowsForADearBatch() {
    passes("--calm 0 --windows 1 --runs 40 --spans 1 --traffic timeouts-in-long-ranges");
  }

  @Test
  void lowerBoundsAllowForBatchesOfFreeEvents() {
    passes("--traffic free-batches.* --runs 6 --spans 1");
  }

  @Test
  void theFirstWindowThatSkipsAllowsForBatchesOfFreeEvents() {
    passes("--windows 1 --runs 100 --spans 1 --read 10 --traffic free-batches.*");
  }

  @Test
  void averagesAllowForBatchesOfTheirOwnGroup() {
    passes("--averages --traffic each-groups-.* --runs 6 --windows 50 --spans 1 --read 10");
  }

  @Test
  void averagesAllowForBatchesLikeThoseOfOtherGroups() {
    passes("--averages --traffic free-batches-in-turn --runs 9 --windows 5 --spans 1 --read 10");
  }

  @Test
  void averagesHoldThoughEachGroupFlushesOnItsOwnTimer() {
    passes("--averages --traffic own-timers.* --runs 9 --windows 5 --spans 5 --read 20");
  }

  @Test
  void unflaggedSumsAndRatiosHoldInAWindowThatMeetsNoGroupsDearBatch() {
    passes("--ratios --traffic own-timers-dearer --runs 9 --windows 20 --spans 5 --read 20");
  }

  @Test
  void theFirstWindowThatSkipsAllowsForBatchesThatAreOnlySomewhatDearer() {
    passes(FIRST_WINDOWS + "--averages --traffic dearer-batches|each-groups-dearer-batch");
  }

  @Test
  void sumsAllowForDearerBatchesThatAreTooManyToBeOutliers() {
    passes("--averages --traffic nine-dearer-batches --runs 6 --windows 200 --spans 1 --read 10");
  }

  @Test
  void unflaggedRowsHoldThoughNearlyAllAreJustOffTarget() {
    // At 10% read no row is unflagged, unless the rule for lucky rows breaks. At 12% some are.
    StudyRun run =
        passes(
            "--averages --traffic bursty-campaigns --runs 6 --windows 50 --spans 1 --read 10,12");

    assertThat(run.output())
        .as("a thousand unflagged sums were judged")
        .containsPattern("\\| 12 +\\| unflagged rows, spend +\\| \\d{4}");
  }

  @Test
  void aBatchOfAFewGroupsIsRemembered() {
    passes("--traffic ordinary-groups-only-in-a-batch --runs 6");
  }

  @Test
  void totalsHoldThoughLumpsAreAborted() {
    passes("--layout ABORTING --traffic lingering-clicks|timeouts-in-long-ranges --runs 3");
  }

  @Test
  void groupsOfTheTailAllowForLumps() {
    passes("--room 1024 --traffic long-tail.* --runs 3 --windows 40");
  }

  @Test
  void percentilesHoldInTheFirstWindowThatSkips() {
    passes(FIRST_WINDOWS + "--percentiles --traffic four-slow-hosts");
  }

  private static StudyRun passes(String arguments) {
    StudyRun run = StudyRun.of("lumps " + arguments);
    assertThat(run.exit()).as("%s", run).isZero();
    return run;
  }
}

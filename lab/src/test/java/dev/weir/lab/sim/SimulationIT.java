package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each study at a size that suits CI. Time is virtual, so no result depends on the machine. */
class SimulationIT {

  private static final String ONE_DEAR_CAMPAIGN =
      "skipping --traffic one-dear-campaign --overload keep-20";
  private static final String ITS_OWN_ROWS = ONE_DEAR_CAMPAIGN + " --draws 40 --campaign c0007";
  private static final String HUGE_RUNS =
      "tails --traffic extreme.many.runs.spread --read 5 --runs 20";
  private static final String CAMPAIGN_TOTALS =
      "campaign-totals --traffic reference|campaign-batches --windows 24 --spans 6 --rate 30000";

  @Test
  void everyPromiseHoldsUnderFaultsThatAllFired() {
    // Helpers read every gap that these seeds leave, so another seed must show one that is left.
    String[] ofAGap = {"effect: result with a known gap", "effect: unread offsets counted"};

    assertThat(neverSeenIn("faults --runs 16")).isSubsetOf(ofAGap);
    assertThat(neverSeenIn("faults --runs 1 --seed 18")).isNotEmpty().doesNotContain(ofAGap);
  }

  /** The faults and effects that a study counted 0 times. */
  private static List<String> neverSeenIn(String study) {
    String table = passes(study);
    assertThat(table).contains("fault or effect");
    return table
        .lines()
        .filter(row -> row.matches(".*\\| 0 +\\|"))
        .map(row -> row.substring(1, row.indexOf('|', 1)).strip())
        .toList();
  }

  @Test
  void aSeedGivesTheSameRunAgain() {
    assertThat(passes("faults --runs 1 --seed 77")).isEqualTo(passes("faults --runs 1 --seed 77"));
  }

  @Test
  void aBreakdownsLargestLabelIsCoveredThoughTheOthersAreSampledThinly() {
    passes("faults --runs 1 --seed 439");
  }

  @Test
  void skippedRangesStayInTheirWindowThoughRetentionHasDeletedItsEnd() {
    passes("faults --runs 1 --seed 1134");
  }

  @Test
  void aBacklogIsWorkedOffThoughBurstsLeaveNothingSpare() {
    passes("faults --runs 1 --seed 6");
  }

  @Test
  void composedWindowsComeOnceAndUnchangedUnderSeededFaults() {
    passes("faults --runs 6 --composed");
  }

  @Test
  void losingANodeAtPeakMakesNoWindowLate() {
    passes("failover --faults 6");
  }

  @Test
  void boundsOverUnreadInputHoldThoughTrafficChangesAtTheLastMoment() {
    passes(
        "unread --traffic (drift|.*surge|new-campaigns|clumped|churn).* --windows 8 --rate 40000");
  }

  @Test
  void boundsHoldWhicheverStagesShed() {
    passes("coverage --scenario broken-dear,clumped --confidence 95 --windows 4");
  }

  @Test
  void learnedBoundsHoldHoweverRangesAreSkipped() {
    passes(
        "skipping --traffic reference|heavy-tail.spread-keys --draws 4 --windows 3 --rate 20000");
  }

  @Test
  void totalsOfExtrapolatedRowsHoldAndTheAuditFiresOnlyForNarrowedBounds() {
    passes("totals --traffic clumped|spikes --windows 12 --draws 1 --rate 20000");
  }

  @Test
  void heavyTailsAreCoveredAfterAMinuteOfCalmAndAveragesOfLightOnesAreNarrow() {
    passes("tails --traffic (heavy|extreme|prices).few.(alike|renamed).spread --runs 15");
  }

  @Test
  void heavyTailsAreCoveredAmongUnreadOffsetsToo() {
    passes("tails --traffic extreme.few.alike.spread --read 100 --unread 100 --runs 15");
  }

  @Test
  void rowsHoldThoughOneCampaignsFirstDearEventsCanEscape() {
    passes(ONE_DEAR_CAMPAIGN + " --draws 10");

    assertThat(failuresOf(ITS_OWN_ROWS))
        .allMatch(failure -> failure.matches("FAILED: coverage is [89][0-9][.].*"));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-9 a campaign's first dear events can all be skipped",
      withExceptions = AssertionError.class)
  void aCampaignsOwnRowsHoldThoughItsFirstDearEventsCanEscape() {
    passes(ITS_OWN_ROWS);
  }

  @Test
  void hugeEventsThatComeInRunsAreCoveredByAmount() {
    passes("tails --traffic extreme.many.runs.spread --read 5 --runs 5");
  }

  @Test
  void nineTenthsOfTheAmountHoldThoughARunFarLargerThanAnyBeforeItCanEscape() {
    passes(HUGE_RUNS);
    passes(HUGE_RUNS + " --seed 2");
  }

  @Test
  void aCampaignsTotalHoldsThoughItsRegionsErrTogether() {
    passes(CAMPAIGN_TOTALS + " --most-width 4");
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: BOUNDS-13 totals are wide",
      withExceptions = AssertionError.class)
  void aCampaignsTotalIsNarrowAndHoldsThoughItsRegionsErrTogether() {
    passes(CAMPAIGN_TOTALS);
  }

  @Test
  void smallGroupsStayNarrowIfLittleIsSkipped() {
    passes("long-tail --traffic plain.*(close|sharply)|(runs|brief).spread.sharply --windows 3");
  }

  @Test
  void aSecondProducersStraysAreCovered() {
    passes("strays --runs 3");
  }

  @Test
  void totalsHoldAndStayNarrowThoughManyGroupsHaveNoRow() {
    passes("sparse-totals --traffic prices.one-huge.alike.* --read 10 --runs 7 --windows 90");
  }

  @Test
  void theControllerSettlesWhateverBecomesOfThePlan() {
    passes("controller --readers 40");
  }

  @Test
  void smallAndNewCampaignsAreNotStarved() {
    passes("starvation --scale 0.01");
  }

  @Test
  void varianceAndLatencyMoveTheBudgets() {
    passes("feedback");
  }

  @Test
  void moreNodesThanPartitionsDoNoHarm() {
    passes("scale --scale 0.01 --nodes 20 --cores 0.05 --burst-windows 1");
  }

  @Test
  void theStudiesCatchAWrongEstimator() {
    passes("mutations --sources ..");
  }

  private static List<String> failuresOf(String arguments) {
    StudyRun run = StudyRun.of(arguments);
    List<String> failures = run.linesThatBegin("FAILED");
    assertThat(run.exit() == 0).as("%s", run).isEqualTo(failures.isEmpty());
    return failures;
  }

  private static String passes(String arguments) {
    StudyRun run = StudyRun.of(arguments);
    assertThat(run.exit()).as("%s", run).isZero();
    return run.output();
  }
}

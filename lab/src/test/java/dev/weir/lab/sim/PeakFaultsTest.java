package dev.weir.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Six readers are 60% busy, unless a test says otherwise. Time is virtual. */
class PeakFaultsTest {

  @Test
  void aReaderThatDiesOrFreezesCostsNothing() {
    assertAllRead("--faults kill,freeze-2s --moments=-7000,-1500,20");
  }

  @Test
  void nothingIsLostToOneThatLosesMostOfItsCoreAtACloseAndGoesOnReporting() {
    assertAllRead("--runs 1 --seed 37");
    assertAllRead("--runs 1 --seed 76");
  }

  @Test
  void whatACrowdedReaderSkippedEarlyInAWindowIsReadAgain() {
    assertAllRead("--runs 1 --seed 64");
  }

  @Test
  void aPartialThatOneShardLosesIsReadAgain() {
    assertAllRead("--faults partial-lost --moments=-7000,-100");
  }

  @Test
  void theBacklogAfterAStallOfKafkaIsReadWhole() {
    assertAllRead("--faults stall --moments=-7000,20 --load 0.7");
  }

  @Test
  void aWindowThatAStallHasMadeLateComesWithinHalfASecondOfKafkasReturn() {
    assertThat(assertAllRead("--faults stall --moments=-100")).containsPattern(" 2[0-3]\\d\\d ms");
  }

  @Test
  void aReaderThatFreezesJustAfterSavingAPartialIsRescuedFromThere() {
    assertAllRead("--runs 1 --seed 113");
    assertAllRead("--runs 1 --seed 172");
  }

  @Test
  void aShardStaysWholeIfAReaderDiesWithBothReplicasOfTheFirst() {
    assertThat(StudyRun.of("peak --runs 1 --seed 258").exit()).isZero();
  }

  @Test
  void aZonesDeathLeavesNothingUnreadThoughPartialsAreSlowToSave() {
    assertThat(StudyRun.of("peak --save-ms 400 --faults zone --moments=250").exit()).isZero();
  }

  @Test
  void norIfTheyAreSlowerStill() {
    assertThat(StudyRun.of("peak --save-ms 600 --faults zone --moments=250").exit()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: HELP-1, a loan misses the cutoff if partials take 0.6 s to save",
      withExceptions = AssertionError.class)
  void norIfTheSurvivorsThenHaveToLend() {
    assertThat(StudyRun.of("peak --save-ms 600 --faults zone --moments=-7000").exit()).isZero();
  }

  private static String assertAllRead(String options) {
    StudyRun run = StudyRun.of("peak " + options);
    assertThat(run.exit()).as("%s", run).isZero();
    assertThat(run.output()).doesNotContain("% skipped", "MISSING");
    return run.output();
  }
}

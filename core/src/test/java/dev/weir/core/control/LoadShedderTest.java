package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.control.Controller.Late;
import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadShedderTest {

  /** Takes 97% of the core to scan. */
  private static final int BARELY_FITS = 3_790_000;

  private final LoadShedder shedder = new LoadShedder(Plant.SCHEDULE, false);
  private final Plant plant = new Plant(shedder);

  @Test
  void aLoadThatFitsIsAnsweredExactly() {
    assertThat(plant.run(1_400_000, 30)).containsOnly(Budget.EXACT);
  }

  @Test
  void aBacklogThatWillBeGoneByTheCloseIsReadExactly() {
    plant.run(500_000, 15);
    plant.addBacklog(2_000_000);

    assertThat(plant.run(500_000, 10)).containsOnly(Budget.EXACT);
  }

  @Test
  void answersAStepWithinASecondAndReturnsWhenItEnds() {
    plant.run(600_000, 10);

    assertThat(plant.run(3_000_000, 20).subList(10, 200)).containsOnly(Budget.ON_TARGET);
    assertThat(plant.run(600_000, 5).subList(20, 50)).containsOnly(Budget.EXACT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 15, 19, 19.8})
  void aBurstThatBarelyFitsIsOnTargetAndPromptFromItsFirstWindow(double startS) {
    plant.run(BARELY_FITS / 5.0, startS);

    assertThat(plant.run(BARELY_FITS, 30).subList(3, 300)).containsOnly(Budget.ON_TARGET);
    assertThat(plant.worstLagAtCloseS).isLessThan(0.3);
  }

  @Test
  void aSpellOfColdCodeAtTheStartOfABurstCostsNoBlocks() {
    plant.run(700_000, 12);
    plant.scanNs = 500;
    List<Budget> cold = plant.run(3_400_000, 1.5);
    plant.scanNs = 200;

    assertThat(cold).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(plant.run(3_400_000, 20)).allMatch(budget -> budget.blockKeep() == 1);
  }

  @Test
  void theDearStartOfEachWindowIsWaitedOut() {
    plant.run(700_000, 10);
    for (int window = 0; window < 3; window++) {
      plant.scanNs = 330;
      assertThat(plant.run(3_700_000, 2.5)).allMatch(budget -> budget.blockKeep() == 1);
      plant.scanNs = 160;
      assertThat(plant.run(3_700_000, 7.5)).allMatch(budget -> budget.blockKeep() == 1);
    }
  }

  @Test
  void aReaderThatStartsColdAndBehindIsOnTargetInTheNextWindowAndExactInTheOneAfter() {
    plant.run(1, 5);
    plant.addBacklog(5_000_000);
    plant.scanNs = 20_000;
    plant.run(1_000_000, 0.5);
    plant.scanNs = 200;
    plant.run(1_000_000, 4.5);

    assertThat(plant.run(1_000_000, 10)).isSubsetOf(Budget.ON_TARGET, Budget.EXACT);
    assertThat(plant.run(1_000_000, 10)).containsOnly(Budget.EXACT);
    assertThat(plant.worstLagAtCloseS).isLessThan(0.5);
  }

  @Test
  void oneBatchOnColdCodeIsReadExactly() {
    plant.scanNs = 20_000;
    plant.run(0, 3);

    List<Budget> budgets = plant.run(65_000, 0.1);
    budgets.addAll(plant.run(0, 3));

    assertThat(budgets).containsOnly(Budget.EXACT);
  }

  @Test
  void staysExactWhereSamplingWouldCostMore() {
    plant.decodeShare = 1;
    plant.peekNs = 100;
    plant.run(500_000, 10);
    plant.run(1_580_000, 5);

    List<Budget> budgets = plant.run(1_580_000, 20);

    assertThat(budgets).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(budgets.stream().filter(Budget::decodesAll).count())
        .isGreaterThan(budgets.size() * 3L / 4);
  }

  @ParameterizedTest
  @CsvSource({"1000, 500", "1000, 2000", "10000, 2000", "60000, 2000", "300000, 10000"})
  void aBurstIsOnTimeAndUsesItsCpuOnAnySchedule(long windowMs, long deadlineMs) {
    Schedule schedule = new Schedule(windowMs, deadlineMs);
    Plant other = new Plant(new LoadShedder(schedule, false), schedule);
    double windowS = windowMs / 1e3;
    other.run(500_000, Math.max(10, windowS) + 0.4 * windowS);
    other.run(13_000_000, Math.max(3, windowS));

    List<Budget> settled = other.run(13_000_000, Math.max(10, 2 * windowS));

    assertThat(settled).allMatch(budget -> Math.abs(budget.blockKeep() / 0.3 - 1) < 0.1);
    assertThat(other.worstLagAtCloseS).isLessThan(schedule.readerLagMs() / 1e3);
    assertThat(other.run(500_000, 5 + windowS)).last().isEqualTo(Budget.EXACT);
  }

  @Test
  void aSmallNodeLeavesTimeToCloseItsWindows() {
    Plant small = new Plant(new LoadShedder(Plant.SCHEDULE, false, 0.07));
    small.cores = 0.2;
    small.run(100_000, 10);
    small.run(820_000, 30);

    assertThat(small.worstLagAtCloseS).isLessThan(0.5);
  }

  @Test
  void theShareReadFallsInStepWithTheCpu() {
    plant.run(500_000, 10);
    for (plant.cores = 0.9; plant.cores > 0.05; plant.cores -= 0.1) {
      List<Budget> budgets = plant.run(4_000_000, 25);

      double read = budgets.subList(50, 250).stream().mapToDouble(Budget::blockKeep).sum() / 200;
      assertThat(read).as("on %s cores", plant.cores).isCloseTo(plant.cores, withinPercentage(8));
    }
  }

  @Test
  void aShortSpikeEarlyInAWindowKeepsItsCountsExact() {
    plant.run(500_000, 11);

    assertThat(plant.run(6_500_000, 1)).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(plant.run(500_000, 10)).allMatch(budget -> budget.blockKeep() == 1);
  }

  @Test
  void doesNotKeepRetryingAnExactCostThatItMeasuredWarm() {
    plant.decodeNs = 1_500;
    plant.run(300_000, 20);

    assertThat(plant.run(1_000_000, 20).subList(10, 200)).noneMatch(Budget::decodesAll);
  }

  @Test
  void soonRetriesAnExactCostThatItMeasuredCold() {
    plant.decodeNs = 5_000;
    assertThat(plant.run(600_000, 1)).contains(Budget.ON_TARGET);

    plant.decodeNs = 400;
    assertThat(plant.run(600_000, 10).subList(50, 100)).containsOnly(Budget.EXACT);
  }

  @Test
  void givesUpDearDecodesRatherThanBlocksOrTheDeadline() {
    plant.decodeShare = 1;
    plant.run(500_000, 10);

    assertThat(plant.run(2_500_000, 30)).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(plant.worstLagAtCloseS).isLessThan(1);
  }

  @Test
  void aBacklogThatShowsForOneTickCostsNoEffort() {
    plant.decodeShare = 0.3;
    plant.run(2_000_000, 16);
    plant.addBacklog(4_000_000);
    List<Budget> budgets = plant.run(2_000_000, 0.1);
    plant.addBacklog(-4_000_000);
    budgets.addAll(plant.run(2_000_000, 1));

    assertThat(budgets).containsOnly(Budget.ON_TARGET);
  }

  @Test
  void anExactCostMeasuredOnColdCodeDoesNotWeakenLaterCuts() {
    plant.decodeShare = 0.5;
    plant.decodeNs = 20_000;
    plant.run(1_500_000, 0.3);
    plant.decodeNs = 400;
    plant.run(1_500_000, 14.7);

    assertThat(plant.run(3_400_000, 30)).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(plant.worstLagAtCloseS).isLessThan(0.8);
  }

  @Test
  void aStepThatOnlyJustOutgrowsExactIsAnsweredWithinASecondToo() {
    plant.run(340_000, 10);

    assertThat(plant.run(1_700_000, 20).subList(10, 200)).containsOnly(Budget.ON_TARGET);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_500_000, 10_000_000, 20_000_000})
  void blocksAreShedWhenNothingElseWouldMeetTheDeadline(int eventsPerSecond) {
    plant.run(500_000, 15);
    plant.run(eventsPerSecond, 30);

    assertThat(shedder.ruling().budget().blockKeep()).isLessThan(1);
    assertThat(plant.worstLagAtCloseS).isLessThan(1);
    assertThat(plant.worstBacklogS).isLessThan(1);
  }

  @Test
  void holdsBlockKeepLevelThroughEachClose() {
    plant.run(600_000, 10);
    List<Budget> burst = plant.run(12_000_000, 29);
    List<Budget> settled = burst.subList(100, 290);
    double last = settled.get(settled.size() - 1).blockKeep();

    assertThat(last).isLessThan(0.5);
    assertThat(burst.subList(20, 100))
        .as("while the lag that it bore is worked off")
        .allMatch(budget -> Math.abs(budget.blockKeep() / last - 1) < 0.25);
    assertThat(settled).allMatch(budget -> Math.abs(budget.blockKeep() / last - 1) < 0.1);
    assertThat(shedder.ruling().budgetFor(plant.nextWindowMs(), 1).blockKeep()).isLessThan(0.5);
  }

  @Test
  void blocksShedToClearABacklogDoNotSpoilTheNextWindow() {
    plant.run(3_700_000, 8);
    plant.addBacklog(20_000_000);
    plant.run(3_700_000, 1);

    assertThat(shedder.ruling().budget().blockKeep()).isLessThan(1);
    assertThat(shedder.ruling().budgetFor(plant.nextWindowMs(), 1)).isEqualTo(Budget.ON_TARGET);
  }

  @Test
  void exactAnswersComeBackSoonAfterBlocksWereShedAndStay() {
    plant.run(10_000_000, 20);
    plant.run(500_000, 5);

    assertThat(plant.run(500_000, 20)).containsOnly(Budget.EXACT);
  }

  @Test
  void aHopelessLoadStillGivesEveryEventAChance() {
    plant.run(1_000_000_000, 20);

    assertThat(shedder.ruling().budget().blockKeep()).isStrictlyBetween(0.0, 0.05);
  }

  @Test
  void anExactJobFallsBehindInsteadOfShedding() {
    LoadShedder exact = new LoadShedder(Plant.SCHEDULE, true);
    Plant overloaded = new Plant(exact);
    overloaded.late = new Late(1_000_000_000, 600_000);

    assertThat(overloaded.run(5_000_000, 10)).containsOnly(Budget.EXACT);
    assertThat(exact.ruling().backlogBudget()).isEqualTo(Budget.EXACT);
  }

  @Test
  void lateWindowsAreReadExactlyIfThatIsQuickAndShedBlocksOnlyOnceTheyHaveLostGround() {
    assertThat(budgetFor(new Late(1_000_000, 600_000))).isEqualTo(Budget.EXACT);
    assertThat(budgetFor(new Late(1_000_000_000, 10_000))).isEqualTo(Budget.ON_TARGET);
    assertThat(budgetFor(new Late(1_000_000_000, 30_000)).blockKeep()).isLessThan(0.1);
  }

  @Test
  void aLastingOverloadLeavesTimeForLateWindowsThatHaveLostGround() {
    plant.run(8_000_000, 15);
    double keepAlone = shedder.ruling().budget().blockKeep();
    plant.late = new Late(50_000_000, 20_000);
    plant.run(8_000_000, 5);

    assertThat(shedder.ruling().budget().blockKeep()).isLessThan(0.8 * keepAlone);
    assertThat(shedder.ruling().hasSpare()).isTrue();
  }

  private Budget budgetFor(Late late) {
    plant.late = late;
    plant.run(500_000, 1);
    return shedder.ruling().backlogBudget();
  }
}

package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.control.Controller.Late;
import dev.weir.core.sample.Budget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GovernorTest {

  /** Takes 97% of the core to scan. */
  private static final int BARELY_FITS = 3_790_000;

  private final Governor governor = new Governor(Plant.SCHEDULE, false);
  private final Plant plant = new Plant(governor);

  @Test
  void aLoadThatFitsIsAnsweredExactly() {
    assertThat(plant.run(1_400_000, 30)).containsOnly(Budget.EXACT);
  }

  @Test
  void aBacklogThatWillBeGoneByTheCloseIsReadExactly() {
    plant.run(500_000, 15);
    plant.backlog += 2_000_000;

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

    assertThat(plant.run(BARELY_FITS, 30).subList(2, 300)).containsOnly(Budget.ON_TARGET);
    assertThat(plant.worstLagAtCloseS).isLessThan(0.2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBurstIsNotJudgedByWhatEventsCostBeforeItIfTheyCameInDigests(boolean hasDigests) {
    plant.hasDigests = hasDigests;
    plant.scanNs = 2000;
    plant.decodeNs = 2000;
    plant.run(300_000, 35);
    List<Budget> unmeasured = plant.run(6_000_000, 0.4);
    plant.scanNs = plant.decodeNs = 40;

    assertThat(unmeasured.stream().allMatch(b -> b.blockKeep() == 1)).isEqualTo(hasDigests);
    if (hasDigests) {
      assertThat(plant.run(6_000_000, 20)).allMatch(budget -> budget.blockKeep() == 1);
    }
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
  void aReaderThatStartsColdAndBehindKeepsItsBlocks() {
    plant.run(1, 5);
    plant.backlog = 5_000_000;
    plant.scanNs = 20_000;
    List<Budget> interpreted = plant.run(1_000_000, 0.5);
    plant.scanNs = 200;

    assertThat(interpreted).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(plant.run(1_000_000, 10)).allMatch(budget -> budget.blockKeep() == 1);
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
  void withNoPlanDearDecodesAreCutOnceAndStayCut() {
    plant.decodeShare = 1;
    plant.wantsPlan = true;
    plant.run(500_000, 15);
    List<Budget> settled = plant.run(2_500_000, 30).subList(10, 300);

    assertThat(settled).containsOnly(settled.get(0));
    assertThat(settled.get(0).blockKeep()).isEqualTo(1);
  }

  @Test
  void aBacklogThatShowsForOneTickCostsNoEffort() {
    plant.decodeShare = 0.3;
    plant.run(2_000_000, 16);
    plant.backlog += 4_000_000;
    List<Budget> budgets = plant.run(2_000_000, 0.1);
    plant.backlog = 0;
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

    assertThat(governor.ruling().budget().blockKeep()).isLessThan(1);
    assertThat(plant.worstLagAtCloseS).isLessThan(1);
    assertThat(plant.worstBacklogS).isLessThan(1);
  }

  @Test
  void holdsBlockKeepLevelThroughEachClose() {
    plant.run(600_000, 10);
    List<Budget> settled = plant.run(12_000_000, 29).subList(10, 290);
    double last = settled.get(settled.size() - 1).blockKeep();

    assertThat(last).isLessThan(0.5);
    assertThat(settled).allMatch(budget -> Math.abs(budget.blockKeep() / last - 1) < 0.1);
    assertThat(governor.ruling().budgetFor(plant.nextWindowMs()).blockKeep()).isLessThan(0.5);
  }

  @Test
  void blocksShedToClearABacklogDoNotSpoilTheNextWindow() {
    plant.run(3_700_000, 8);
    plant.backlog += 20_000_000;
    plant.run(3_700_000, 1);

    assertThat(governor.ruling().budget().blockKeep()).isLessThan(1);
    assertThat(governor.ruling().budgetFor(plant.nextWindowMs())).isEqualTo(Budget.ON_TARGET);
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

    assertThat(governor.ruling().budget().blockKeep()).isStrictlyBetween(0.0, 0.05);
  }

  @Test
  void anExactJobFallsBehindInsteadOfShedding() {
    Governor exact = new Governor(Plant.SCHEDULE, true);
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
    double keepAlone = governor.ruling().budget().blockKeep();
    plant.late = new Late(50_000_000, 20_000);
    plant.run(8_000_000, 5);

    assertThat(governor.ruling().budget().blockKeep()).isLessThan(0.8 * keepAlone);
    assertThat(governor.ruling().hasSpare()).isTrue();
  }

  private Budget budgetFor(Late late) {
    plant.late = late;
    plant.run(500_000, 1);
    return governor.ruling().backlogBudget();
  }
}

package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One core, on which an event costs 1,000 ns to decode, 250 ns to scan and 25 ns to fetch. */
class GovernorTest {

  private static final Schedule SCHEDULE = new Schedule(10_000, 2000);
  private static final long FETCH_NS = 25;
  private static final long SCAN_NS = 250;
  private static final long EXACT_NS = 1000;

  private final Costs costs = new Costs();
  private final List<Budget> budgets = new ArrayList<>();
  private Governor governor = new Governor(SCHEDULE, false);
  private long nowMs;
  private double backlog;
  private double worstLagAtCloseS;

  @Test
  void aLoadThatFitsIsAnsweredExactly() {
    run(800_000, 30);

    assertThat(budgets).containsOnly(Budget.EXACT);
  }

  @Test
  void decodesAreShedBeforeBlocks() {
    run(3_000_000, 30);

    assertThat(budgets).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(governor.budget().decodesAll()).isFalse();
    assertThat(worstLagAtCloseS).isLessThan(SCHEDULE.readerLagMs() / 1e3);
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000_000, 10_000_000, 30_000_000})
  void blocksAreShedWhenNothingElseWouldMeetTheDeadline(int eventsPerSecond) {
    run(500_000, 5);
    run(eventsPerSecond, 30);

    assertThat(governor.budget().blockKeep()).isLessThan(1);
    assertThat(worstLagAtCloseS).isLessThan(SCHEDULE.readerLagMs() / 1e3);
  }

  @Test
  void aShortSpikeEarlyInAWindowKeepsItsCountsExact() {
    run(500_000, 11);
    run(6_000_000, 1);
    run(500_000, 10);

    assertThat(budgets).allMatch(budget -> budget.blockKeep() == 1);
  }

  @Test
  void blocksShedToClearABacklogDoNotSpoilTheNextWindow() {
    run(2_000_000, 8);
    backlog += 20_000_000;
    run(2_000_000, 1);

    assertThat(governor.budget().blockKeep()).isLessThan(1);
    assertThat(governor.budgetAfterClose()).isEqualTo(Budget.ON_TARGET);
  }

  @Test
  void aLastingOverloadShedsBlocksStraightThroughTheClose() {
    run(10_000_000, 10);

    assertThat(governor.budgetAfterClose().blockKeep()).isLessThan(1);
  }

  @Test
  void exactAnswersComeBackSoonAfterABurstAndStay() {
    run(10_000_000, 20);
    run(500_000, 5);
    budgets.clear();
    run(500_000, 20);

    assertThat(budgets).containsOnly(Budget.EXACT);
  }

  @Test
  void aHopelessLoadStillGivesEveryEventAChance() {
    run(1_000_000_000, 20);

    assertThat(governor.budget().blockKeep()).isStrictlyBetween(0.0, 0.05);
  }

  @Test
  void anExactJobFallsBehindInsteadOfShedding() {
    governor = new Governor(SCHEDULE, true);
    run(5_000_000, 10);

    assertThat(budgets).containsOnly(Budget.EXACT);
    assertThat(governor.budgetForBacklog(Long.MAX_VALUE / EXACT_NS, 0)).isEqualTo(Budget.EXACT);
  }

  @Test
  void aSmallBacklogIsReadExactlyAndAHugeOneIsSampled() {
    run(500_000, 5);

    assertThat(governor.hasSpare()).isTrue();
    assertThat(governor.budgetForBacklog(1_000_000, 0)).isEqualTo(Budget.EXACT);
    assertThat(governor.budgetForBacklog(1_000_000_000, 0).decodesAll()).isFalse();
  }

  @Test
  void aReaderFarOverItsCpuRestsUntilTheDebtIsPaid() {
    governor.tick(new Controller.Load(10_000, 0.1, 10_000_000_000L, 0, 0, 5000), costs);
    assertThat(governor.mayRead()).isFalse();

    governor.tick(new Controller.Load(10_000, 0.1, 0, 0, 0, 5000), costs);
    assertThat(governor.mayRead()).isTrue();
  }

  /** Each tick, events arrive and the core reads as many as it can at the budget's price. */
  private void run(double eventsPerSecond, int seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      Budget budget = governor.budget();
      long openNs = budget.decodesAll() ? EXACT_NS : SCAN_NS;
      double eachNs = FETCH_NS + budget.blockKeep() * openNs;
      backlog += eventsPerSecond / 10;
      long read = (long) Math.min(backlog, 1e8 / eachNs);
      long opened = (long) (read * budget.blockKeep());
      backlog -= (double) read;
      costs.fetched(read, read * FETCH_NS);
      if (budget.decodesAll()) {
        costs.decodedAll(opened, opened * openNs);
      } else {
        costs.sampled(opened, opened * openNs);
      }

      nowMs += 100;
      if (nowMs % 10_000 == 0) {
        worstLagAtCloseS = Math.max(worstLagAtCloseS, backlog * eachNs / 1e9);
      }
      long cpuNs = (long) (read * eachNs);
      governor.tick(
          new Controller.Load(
              100, 1, cpuNs, eventsPerSecond, (long) backlog, 10_000 - nowMs % 10_000),
          costs);
      budgets.add(governor.budget());
    }
  }
}

package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Schedule;
import dev.weir.core.sample.Budget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Closes the loop around a queue on one core, whose costs the test knows and the governor not. */
class SettlingTest {

  private static final long TICK_MS = 100;
  private static final double FETCH_NS = 40;
  private static final double SCAN_NS = 200;

  private final Governor governor = new Governor(new Schedule(10_000, 2_000), false);
  private final Costs costs = new Costs();
  private double decodeNs = 400;
  private double decodeShare = 0.04;
  private double backlog;
  private double worstLagS;
  private long nowMs;

  @Test
  void answersAStepWithinASecondAndReturnsWhenItEnds() {
    run(600_000, 10);
    assertThat(run(3_000_000, 20).subList(10, 200)).containsOnly(Budget.ON_TARGET);
    assertThat(run(600_000, 5).subList(20, 50)).containsOnly(Budget.EXACT);
    assertThat(worstLagS).isLessThan(0.5);
  }

  @Test
  void doesNotKeepRetryingAnExactCostThatItMeasuredWarm() {
    decodeNs = 1_500;
    run(300_000, 20);
    assertThat(run(1_000_000, 20).subList(10, 200)).noneMatch(Budget::decodesAll);
  }

  @Test
  void soonRetriesAnExactCostThatItMeasuredCold() {
    decodeNs = 5_000;
    assertThat(run(600_000, 1)).contains(Budget.ON_TARGET);
    decodeNs = 400;
    assertThat(run(600_000, 10).subList(50, 100)).containsOnly(Budget.EXACT);
  }

  @Test
  void givesUpDearDecodesBeforeFallingASecondBehind() {
    decodeShare = 1;
    run(500_000, 10);
    assertThat(run(2_500_000, 30)).allMatch(budget -> budget.blockKeep() == 1);
    assertThat(worstLagS).isLessThan(1);
  }

  @Test
  void holdsBlockKeepLevelThroughEachClose() {
    run(600_000, 10);
    List<Budget> settled = run(12_000_000, 30).subList(50, 300);
    double first = settled.get(0).blockKeep();
    assertThat(first).isLessThan(0.5);
    assertThat(settled).allMatch(budget -> Math.abs(budget.blockKeep() / first - 1) < 0.05);
  }

  @Test
  void shedsLateBlocksOnlyOnceTheBacklogHasLostGroundForLong() {
    run(1_400_000, 10);
    long many = 1_000_000_000;
    assertThat(governor.budgetForBacklog(1_000, 600_000)).isEqualTo(Budget.EXACT);
    assertThat(governor.budgetForBacklog(many, 50_000)).isEqualTo(Budget.ON_TARGET);
    assertThat(governor.budgetForBacklog(many, 80_000).blockKeep()).isLessThan(0.5);
  }

  /** Gives the budget after each tick. */
  private List<Budget> run(double rate, int seconds) {
    List<Budget> budgets = new ArrayList<>();
    for (int tick = 0; tick < seconds * 1000L / TICK_MS; tick++) {
      nowMs += TICK_MS;
      backlog += rate * TICK_MS / 1e3;
      long cpuNs = read(governor.budget());
      worstLagS = Math.max(worstLagS, backlog / rate);
      long intoWindowMs = nowMs % 10_000;
      boolean owesLastWindow = backlog / rate > intoWindowMs / 1e3;
      long untilCloseMs = (owesLastWindow ? 0 : 10_000) - intoWindowMs;
      governor.tick(
          new Controller.Load(TICK_MS, 1, cpuNs, rate, (long) backlog, untilCloseMs), costs);
      budgets.add(governor.budget());
    }
    return budgets;
  }

  private long read(Budget budget) {
    double decoded = budget.decodesAll() ? 1 : decodeShare * budget.effort();
    double openedNs = SCAN_NS + decoded * decodeNs;
    double eachNs = FETCH_NS + budget.blockKeep() * openedNs;
    long events = (long) Math.min(backlog, TICK_MS * 1e6 / eachNs);
    long opened = (long) (events * budget.blockKeep());
    backlog -= (double) events;
    costs.fetched(events, (long) (events * FETCH_NS));
    if (budget.decodesAll()) {
      costs.decodedAll(opened, (long) (opened * openedNs));
    } else {
      costs.sampled(opened, (long) (opened * openedNs));
      costs.decoded(opened, (long) (opened * decoded), budget.effort());
    }
    return (long) (events * eachNs);
  }
}

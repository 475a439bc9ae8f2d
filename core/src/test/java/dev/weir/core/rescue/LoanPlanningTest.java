package dev.weir.core.rescue;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.LentRange;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.rescue.RescuePlan.Loan;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Nodes that can each read 1,000 events a millisecond, and a planner. Records go by the wire. */
class LoanPlanningTest {

  private static final RescueSchedule TIMES = new RescueSchedule(Toy.COMPILED.job());
  private static final Checkpoint READING = new Checkpoint(window(0), 70, false, window(0));
  private static final LentRange RANGE = new LentRange(0, READING, 200_070, false);

  private final RescuePlanner planner = new RescuePlanner(TIMES);
  private final Map<String, NodeLoans> nodes = new TreeMap<>();
  private final Map<String, ReaderLoad> workloads = new TreeMap<>();
  private Map<String, String> zones = Map.of();
  private RescuePlan plan = RescuePlan.NONE;
  private boolean plannerIsAway;
  private long nowMs = window(0) + 1000;

  @Test
  void aRangeGoesToTheNodeWithMostTimeToSpareUntilItIsRead() {
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);
    assertThat(plan.loans()).containsExactly(new Loan("2", RANGE));
    assertThat(nodes.get("2").borrowed()).containsExactly(RANGE);

    nodes.get("2").saved(List.of(), List.of(leftFrom(RANGE.to())));
    rounds(10);
    assertThat(plan.loans()).isEmpty();
    assertThat(nodes.values()).allMatch(node -> node.borrowed().isEmpty());
  }

  @Test
  void aRangeStaysInItsZoneThoughANodeElsewhereIsFreer() {
    zones = Map.of("0", "a", "1", "a", "2", "b");
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);

    assertThat(plan.loans()).containsExactly(new Loan("1", RANGE));
  }

  @Test
  void aRangeLeavesAZoneThatHasNoTimeForIt() {
    zones = Map.of("0", "a", "1", "a", "2", "b");
    start(1200, 1100, 100);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);

    assertThat(plan.loans()).containsExactly(new Loan("2", RANGE));
  }

  @Test
  void aDeadNodeIsRescuedFromItsOwnZone() {
    zones = Map.of("0", "b", "1", "a", "2", "a");
    start(500, 500, 500);
    nodes.remove("1");
    rounds(70);

    assertThat(plan.tasks().get(1).node()).isEqualTo("2");
  }

  @Test
  void whatASilentBorrowerHasNotSavedGoesToAnother() {
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);
    nodes.get("2").saved(List.of(), List.of(leftFrom(1000)));
    rounds(1);
    nodes.remove("2");
    rounds(5);

    assertThat(plan.loans()).containsExactly(new Loan("1", leftFrom(1000)));
  }

  @Test
  void aLenderThatGetsNoAnswerReadsTheRangeItselfAndLendsNoMore() {
    start(1200, 100);
    assertThat(nodes.get("0").clusterHasRoom()).isTrue();
    plannerIsAway = true;
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(8);
    assertThat(nodes.get("0").borrowed()).containsExactly(RANGE);
    assertThat(nodes.get("0").clusterHasRoom()).isFalse();

    plannerIsAway = false;
    rounds(3);
    assertThat(plan.loans()).containsExactly(new Loan("0", RANGE));
  }

  @Test
  void aCheckpointBeyondARangeIsNotCommittedUntilAPlanHasNamedTheRange() {
    start(1200, 100);
    nodes.get("0").saved(List.of(RANGE), List.of());
    assertThat(nodes.get("0").mayCommit()).isFalse();
    rounds(1);
    assertThat(nodes.get("0").mayCommit()).isTrue();
  }

  @Test
  void aDeadLendersSuccessorStartsFromWhatItReportedIfThatIsBeyondWhatItCommitted() {
    start(1200, 100);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);
    assertThat(plan.leftByLenders()).isEmpty();
    nodes.remove("0");
    rounds(5);

    Checkpoint older = new Checkpoint(window(0), 10, false, window(0));
    Checkpoint newer = Checkpoint.startOf(window(1));
    assertThat(plan.startOf(0, older)).isEqualTo(READING);
    assertThat(plan.startOf(0, newer)).isEqualTo(newer);
    assertThat(plan.startOf(1, older)).isEqualTo(older);
  }

  @Test
  void aClusterThatIsOverloadedAsAWholeHasNoRoom() {
    start(1500, 600);
    assertThat(plan.hasRoom()).isFalse();
    assertThat(nodes.get("0").reportsEveryRound(workloads.get("0"))).isFalse();
  }

  @Test
  void aClusterHasNoRoomFromWhenTwoReadersStarveUntilNoneDoes() {
    start(500, 500, 500);
    starve("0", 1);
    assertThat(plan.hasRoom()).isTrue();
    starve("1", 1);
    starve("1", 0);
    assertThat(plan.hasRoom()).isFalse();
    starve("0", 0);
    assertThat(plan.hasRoom()).isTrue();
  }

  @Test
  void aDeadNodeIsRescuedBeforeTheCloseIfThereIsRoomAndNoLongerOnceItIsBack() {
    start(500, 500, 500);
    NodeLoans paused = nodes.remove("1");
    rounds(65);
    assertThat(plan.tasks()).isEmpty();
    rounds(5);
    assertThat(plan.tasks()).containsOnlyKeys(1);

    nodes.put("1", paused);
    rounds(1);
    assertThat(nowMs).isLessThan(window(1));
    assertThat(plan.tasks()).isEmpty();
  }

  private void start(int... arrivingPerMs) {
    for (int i = 0; i < arrivingPerMs.length; i++) {
      nodes.put("" + i, new NodeLoans("" + i, TIMES));
      workloads.put("" + i, new ReaderLoad(1, 1000, arrivingPerMs[i], 0, 0));
    }
    rounds(3);
  }

  private void starve(String node, int threads) {
    workloads.put(node, new ReaderLoad(1, 1000, 500, 0, threads));
    rounds(2);
  }

  private static LentRange leftFrom(long offset) {
    return new LentRange(0, new Checkpoint(window(0), offset, false, window(0)), RANGE.to(), false);
  }

  private void rounds(int count) {
    for (int i = 0; i < count; i++, nowMs += TIMES.roundMs()) {
      nodes.forEach(
          (name, node) -> {
            var loans = node.report(workloads.get(name), nowMs);
            var report =
                new ReadProgress(
                    name,
                    1,
                    Map.of(Integer.parseInt(name), READING),
                    loans,
                    zones.getOrDefault(name, ""));
            if (!plannerIsAway) {
              planner
                  .hear(ReadProgress.parse(report.toBytes()).orElseThrow(), nowMs)
                  .ifPresent(this::publish);
            }
          });
    }
  }

  private void publish(RescuePlan made) {
    assertThat(made.replaces(plan)).isTrue();
    plan = RescuePlan.parse(made.toBytes()).orElseThrow();
    nodes.values().forEach(node -> node.follow(plan));
  }
}

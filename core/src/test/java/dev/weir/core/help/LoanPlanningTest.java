package dev.weir.core.help;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.core.Toy;
import dev.weir.core.help.HelpOrders.Order;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.slice.LogMark;
import dev.weir.core.slice.ShardGaps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Nodes that can each read 1,000 events a millisecond, and a planner. Records go by the wire. */
class LoanPlanningTest {

  private static final HelpSchedule TIMES = new HelpSchedule(Toy.COMPILED.job());
  private static final Checkpoint READING = new Checkpoint(window(0), 70, false, window(0));
  private static final HelpTask RANGE = new HelpTask(READING.gapTo(0, 200_070), 0, false, 200_000);

  private final HelpPlanner planner = new HelpPlanner(TIMES, false);
  private final Map<String, HeldTasks> nodes = new TreeMap<>();
  private final Map<String, ReaderLoad> workloads = new TreeMap<>();
  private final Map<String, Map<Integer, Checkpoint>> checkpoints = new TreeMap<>();
  private Map<String, String> zones = Map.of();
  private HelpOrders plan = HelpOrders.NONE;
  private boolean plannerIsAway;
  private long nowMs = window(0) + 1000;

  @Test
  void aRangeGoesToTheNodeWithMostTimeToSpareUntilItIsRead() {
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);
    assertThat(plan.orders()).containsExactly(new Order("2", RANGE));
    assertThat(nodes.get("2").tasks()).containsExactly(RANGE);

    nodes.get("2").saved(List.of(), List.of(new HelpTask.Progress(RANGE, null)));
    rounds(10);
    assertThat(plan.orders()).isEmpty();
    assertThat(nodes.values()).allMatch(node -> node.tasks().isEmpty());
  }

  @Test
  void aRangeStaysInItsZoneThoughANodeElsewhereIsFreer() {
    zones = Map.of("0", "a", "1", "a", "2", "b");
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);

    assertThat(plan.orders()).containsExactly(new Order("1", RANGE));
  }

  @Test
  void aRangeLeavesAZoneThatHasNoTimeForIt() {
    zones = Map.of("0", "a", "1", "a", "2", "b");
    start(1200, 1100, 100);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);

    assertThat(plan.orders()).containsExactly(new Order("2", RANGE));
  }

  @Test
  void aDeadNodeIsRescuedFromItsOwnZone() {
    zones = Map.of("0", "b", "1", "a", "2", "a");
    start(500, 500, 500);
    nodes.remove("1");
    rounds(70);

    assertThat(plan.tasksOf("2")).extracting(task -> task.gap().partition()).containsExactly(1);
  }

  @Test
  void whatASilentBorrowerHasNotSavedGoesToAnother() {
    start(1200, 600, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(1);
    nodes
        .get("2")
        .saved(List.of(), List.of(new HelpTask.Progress(RANGE, RANGE.gap().onFrom(1000))));
    rounds(1);
    nodes.remove("2");
    rounds(5);

    assertThat(plan.tasksOf("1"))
        .extracting(HelpTask::gap)
        .containsOnlyOnce(RANGE.gap().onFrom(1000));
  }

  @Test
  void aLenderThatGetsNoAnswerReadsTheRangeItselfAndLendsNoMore() {
    start(1200, 100);
    assertThat(nodes.get("0").clusterHasRoom()).isTrue();
    plannerIsAway = true;
    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(8);
    assertThat(nodes.get("0").tasks()).containsExactly(RANGE);
    assertThat(nodes.get("0").clusterHasRoom()).isFalse();

    plannerIsAway = false;
    rounds(3);
    assertThat(plan.orders()).containsExactly(new Order("0", RANGE));
  }

  @Test
  void aRangeWhoseLenderDiedBeforeNamingItIsReadWhenAShardLacksIt() {
    start(1200, 100);
    nodes.remove("0");
    checkpoints.put("1", Map.of(0, new Checkpoint(window(0), 300_000, false, window(0))));

    planner.hear(new ShardGaps(0, nowMs, List.of(RANGE.gap())), nowMs);
    rounds(5);

    assertThat(plan.tasksOf("1")).extracting(HelpTask::gap).containsExactly(RANGE.gap());
  }

  @Test
  void aDeadReadersSuccessorLeavesTheWindowToItsRescuerWhereverItsCommitIs() {
    start(500, 500, 100);
    nodes.remove("0");
    rounds(12);
    HeldTasks successor = nodes.get("1");
    Checkpoint older = new Checkpoint(window(0), 10, false, window(0));
    Checkpoint newer = new Checkpoint(window(0), 90, false, window(0));

    assertThat(successor.takeOver(0, newer, nowMs)).isEqualTo(Checkpoint.startOf(window(1)));
    assertThat(successor.takeOver(2, older, nowMs)).isEqualTo(older);
    assertThat(successor.takeOver(0, older, nowMs)).isEqualTo(Checkpoint.startOf(window(1)));

    rounds(1);
    nodes.put("0", new HeldTasks("0", TIMES)); // It was only frozen, and still lists the partition.
    rounds(10);
    assertThat(plan.tasksOf("2"))
        .extracting(HelpTask::gap)
        .containsExactly(READING.gapTo(0, Gap.END));
    assertThat(successor.tasks()).isEmpty();
  }

  @Test
  void whatAFormerOwnerLendsIsLeftToItsSuccessor() {
    checkpoints.put("1", Map.of(0, READING, 1, READING));
    start(1200, 600, 300);

    nodes.get("0").saved(List.of(RANGE), List.of());
    rounds(2);

    assertThat(plan.orders()).isEmpty();
  }

  @Test
  void aBusyNodeThatIsGivenAPartitionNearACloseLendsTheRestOfThatWindow() {
    start(1500, 600);
    assertThat(nodes.get("0").takeOver(7, READING, window(1) - 3000)).isEqualTo(READING);

    assertThat(nodes.get("0").takeOver(7, READING, window(1) - 1000))
        .isEqualTo(Checkpoint.startOf(window(1)));
    rounds(1);

    assertThat(plan.tasksOf("1"))
        .extracting(HelpTask::gap)
        .containsExactly(READING.gapTo(7, Gap.END));
  }

  @Test
  void aRescueThatIsCalledOffJustAsASuccessorCountsOnItIsGivenAgain() {
    start(500, 500, 100);
    HeldTasks frozen = nodes.remove("0");
    rounds(12);
    HelpOrders stale = plan;
    nodes.put("0", frozen);
    rounds(1);
    assertThat(plan.orders()).isEmpty();

    checkpoints.put("0", Map.of()); // It hears that it has lost the partition.
    nodes.get("1").follow(stale);
    assertThat(nodes.get("1").takeOver(0, READING, nowMs)).isEqualTo(Checkpoint.startOf(window(1)));
    rounds(2);

    assertThat(plan.tasksOf("2"))
        .extracting(HelpTask::gap)
        .containsExactly(READING.gapTo(0, Gap.END));
  }

  @Test
  void aLongRangeIsSharedOutInPiecesThatKeepItsEpochOnlyIfAllOfItHasThat() {
    start(1200, 100, 100);
    LogMark mark = new LogMark("topic", 4);
    for (int partition = 8; partition < 10; partition++) {
      Gap gap = new Gap(window(0), partition, 0, false, 900_000, mark, partition == 8);
      nodes.get("0").saved(List.of(new HelpTask(gap, 0, false, 900_000)), List.of());
    }
    rounds(1);

    assertThat(plan.orders()).extracting(Order::node).containsExactly("1", "2", "1", "2");
    assertThat(plan.orders())
        .extracting(order -> order.task().gap())
        .extracting(Gap::from, Gap::to, gap -> gap.mark().lastEpoch())
        .containsExactly(
            tuple(0L, 450_000L, 4),
            tuple(450_000L, 900_000L, 4),
            tuple(0L, 450_000L, 4),
            tuple(450_000L, 900_000L, -1));
  }

  @Test
  void whatWasOnlySampledIsReadAgainIfAllOfItFits() {
    start(500, 100);
    Gap tooLong = READING.gapTo(1, 20_000_000);

    planner.hear(new ShardGaps(0, nowMs, List.of(), List.of(RANGE.gap(), tooLong)), nowMs);
    rounds(5);
    assertThat(plan.orders()).isEmpty();

    planner.hear(new ShardGaps(0, nowMs, List.of(), List.of(RANGE.gap())), nowMs);
    rounds(5);
    assertThat(plan.tasksOf("1")).extracting(HelpTask::gap).containsExactly(RANGE.gap());

    workloads.put("1", new ReaderLoad(1, 1000, 1500, 0, 0));
    rounds(2);
    assertThat(plan.orders()).as("once there is no room").isEmpty();
  }

  @Test
  void nothingIsReadAgainSoonAfterAReaderHasLaggedForWantOfInput() {
    start(500, 100);
    starve("0", 1);
    starve("0", 0);

    planner.hear(new ShardGaps(0, nowMs, List.of(), List.of(RANGE.gap())), nowMs);
    rounds(5);

    assertThat(plan.hasRoom()).isTrue();
    assertThat(plan.orders()).isEmpty();
  }

  @Test
  void whatABusyReaderStillOwesNearTheCutoffGoesOnceToOneThatIsDone() {
    nowMs = window(1) + 200;
    checkpoints.put("1", Map.of(1, new Checkpoint(window(1), 90, true, window(1))));
    start(100, 10);
    workloads.put("0", new ReaderLoad(1, 200, 100, 0, 0));
    workloads.put("1", new ReaderLoad(1, 2000, 600, 0, 0));
    rounds(1);
    assertThat(plan.orders()).isEmpty();

    rounds(4);

    assertThat(plan.orders()).extracting(Order::node).containsExactly("1");
    assertThat(plan.tasksOf("1"))
        .extracting(HelpTask::gap)
        .containsExactly(READING.gapTo(0, Gap.END));
  }

  @Test
  void calmNodesCountAsRoomThoughOnlyABusyOneReportsAfterAWindowIsPublished() {
    nowMs = window(1) - 300;
    start(1200, 100);
    planner.settledBefore(window(1));
    nodes.remove("1");

    rounds(9);

    assertThat(plan.hasRoom()).isTrue();
  }

  @Test
  void norAreTheyTakenForDeadWhenKafkaComesBackFromAStall() {
    start(1200, 100);
    nodes.remove("1");
    rounds(5);

    nowMs += 2000;
    rounds(5);

    assertThat(plan.hasRoom()).isTrue();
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
    HeldTasks paused = nodes.remove("1");
    rounds(8);
    assertThat(plan.orders()).isEmpty();
    rounds(5);
    assertThat(plan.orders())
        .extracting(order -> order.task().gap().partition())
        .containsExactly(1);

    nodes.put("1", paused);
    rounds(1);
    assertThat(nowMs).isLessThan(window(1));
    assertThat(plan.orders()).isEmpty();
  }

  @Test
  void aLoneSurvivorWithTimeRescuesBeforeTheCloseThoughItCannotLend() {
    start(350, 350);
    nodes.remove("1");

    rounds(13);

    assertThat(plan.hasRoom()).isFalse();
    assertThat(plan.tasksOf("0")).extracting(task -> task.gap().partition()).containsExactly(1);
  }

  @Test
  void aReaderThatHasJustLentIsGivenNothingThoughItSeemsTheFreest() {
    start(100, 300, 300);
    nodes.get("0").saved(List.of(RANGE), List.of());

    rounds(1);

    assertThat(plan.orders()).extracting(Order::node).containsExactly("1");
  }

  private void start(int... arrivingPerMs) {
    for (int i = 0; i < arrivingPerMs.length; i++) {
      nodes.put("" + i, new HeldTasks("" + i, TIMES));
      workloads.put("" + i, new ReaderLoad(1, 1000, arrivingPerMs[i], 0, 0));
    }
    rounds(3);
  }

  private void starve(String node, int threads) {
    workloads.put(node, new ReaderLoad(1, 1000, 500, 0, threads));
    rounds(2);
  }

  private void rounds(int count) {
    for (int i = 0; i < count; i++, nowMs += TIMES.roundMs()) {
      nodes.forEach(
          (name, node) -> {
            var loans = node.report(workloads.get(name), 0, nowMs);
            var report =
                new ReaderStatus(
                    name,
                    1,
                    checkpoints.getOrDefault(name, Map.of(Integer.parseInt(name), READING)),
                    loans,
                    zones.getOrDefault(name, ""),
                    SaveDelay.NONE);
            if (!plannerIsAway) {
              planner
                  .hear(ReaderStatus.parse(report.toBytes()).orElseThrow(), nowMs)
                  .ifPresent(this::publish);
            }
          });
    }
  }

  private void publish(HelpOrders made) {
    assertThat(made.replaces(plan)).isTrue();
    plan = HelpOrders.parse(made.toBytes()).orElseThrow();
    nodes.values().forEach(node -> node.follow(plan));
  }
}

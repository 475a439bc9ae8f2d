package dev.weir.core.help;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.HelpSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.slice.LogMark;
import dev.weir.core.slice.ShardGaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HelpPlannerTest {

  private static final long CLOSE_MS = window(1);
  private static final Checkpoint READING = new Checkpoint(window(0), 70, false, window(0));
  private static final Checkpoint FINISHED = new Checkpoint(window(1), 90, true, window(1));

  private HelpPlanner planner = new HelpPlanner(new HelpSchedule(Toy.COMPILED.job()), false);
  private final List<HelpOrders> plans = new ArrayList<>();

  @Test
  void readersThatAreHeardAndFinishInTimeAreLeftAlone() {
    rounds(-400, 700, node("a", READING, 0), node("b", READING, 1));
    rounds(700, 1300, node("a", FINISHED, 0), node("b", FINISHED, 1));

    assertThat(plans).isEmpty();
  }

  @Test
  void aDeadNodesPartitionsAreSharedOutAtTheCloseFromItsLastCheckpoints() {
    rounds(-3000, -2900, node("dead", READING, 0, 1));
    rounds(-400, 100, node("a", READING, 2), node("b", READING, 3));

    assertThat(plans).extracting(HelpOrders::madeMs).containsExactly(CLOSE_MS);
    assertThat(tasksOf("a")).isEqualTo(Map.of(0, READING));
    assertThat(tasksOf("b")).isEqualTo(Map.of(1, READING));
  }

  @Test
  void aNodeWithoutPartitionsIsAskedFirstAndOneThatOffersNothingNever() {
    rounds(-3000, -2900, node("dead", READING, 0));
    rounds(
        -400,
        100,
        node("a", READING, 1),
        new ReaderStatus("cold", 0, Map.of()),
        node("z", READING));

    assertThat(tasksOf("z")).containsOnlyKeys(0);
  }

  @Test
  void aPartitionThatASuccessorReadsIsLeftToIt() {
    rounds(-3000, -2900, node("dead", READING, 0));
    rounds(-400, 700, node("a", READING, 0, 1));

    assertThat(plans).isEmpty();
  }

  @Test
  void aPartitionThatNobodyHasIsReadFromTheWindowsStart() {
    planner.inputHas(2);
    rounds(-400, 100, node("a", READING, 0));

    assertThat(tasksOf("a")).isEqualTo(Map.of(1, Checkpoint.startOf(window(0))));
  }

  @Test
  void aReaderThatIsOnlySlowIsLeftToShed() {
    rounds(-400, 1300, node("slow", READING, 0), node("done", FINISHED, 1, 2, 3));

    assertThat(plans).isEmpty();
  }

  @Test
  void aNewOwnerThatHasNotBegunByTheCloseIsHelped() {
    standStillFrom(-400, node("new", Checkpoint.startOf(window(0)), 0));

    assertThat(plans).isNotEmpty();
  }

  @Test
  void aNewOwnerThatHasNotBegunInTwoSecondsIsHelped() {
    Checkpoint start = Checkpoint.startOf(window(0));
    standStillFrom(-2000, node("new", start, 0));

    assertThat(last().madeMs()).isEqualTo(CLOSE_MS);
    assertThat(tasksOf("other")).isEqualTo(Map.of(0, start));
  }

  @Test
  void aStalledPartitionIsRescuedFromItsLastCheckpoint() {
    standStillFrom(-5000, node("stalled", READING, 0));

    assertThat(tasksOf("other")).isEqualTo(Map.of(0, READING));
  }

  private void standStillFrom(long fromMs, ReaderStatus node) {
    var stalls = new StallWatch(new HelpSchedule(Toy.COMPILED.job()));
    for (long ms = fromMs; ms < 1300; ms += 100) {
      ReaderStatus sent = stalls.withoutStalled(node, Map.of(), CLOSE_MS + ms);
      rounds(ms, ms + 100, sent, node("other", READING, 1));
    }
  }

  @Test
  void aFrozenReaderIsRescuedUntilItFinishesAfterAll() {
    rounds(-900, -400, node("frozen", READING, 0), node("done", FINISHED, 1));
    rounds(-400, 500, node("done", FINISHED, 1));
    assertThat(tasksOf("done")).containsOnlyKeys(0);

    rounds(500, 700, node("frozen", FINISHED, 0), node("done", FINISHED, 1));
    assertThat(last().orders()).isEmpty();
  }

  @Test
  void aRescueIsCalledOffIfItsOwnerWakesBeforeTheClose() {
    ReaderStatus[] others = {busy("a", 1, List.of()), busy("b", 2, List.of())};
    rounds(-2000, -1900, busy("frozen", 0, List.of()));
    rounds(-1900, -1000, others);
    assertThat(tasksOf("a")).containsOnlyKeys(0);

    rounds(-1000, -900, busy("frozen", 0, List.of()));
    assertThat(last().orders()).isEmpty();
  }

  @Test
  void whatARescuerLendsIsHandedOutThoughTheOwnerIsBack() {
    rounds(-2000, -1500, busy("frozen", 0, List.of()), busy("a", 1, List.of()));
    rounds(-1500, 200, busy("a", 1, List.of()));
    var lent = new HelpTask(hole(80, 120), 1, true, 40);
    var passed = new HelpTask.Progress(last().tasksOf("a").get(0), hole(120, Gap.END));
    var work = new ReaderStatus.Work(ReaderLoad.NONE, true, List.of(lent), List.of(passed));
    rounds(
        200,
        300,
        busy("frozen", 0, List.of()),
        new ReaderStatus("a", 1, Map.of(), work, SaveDelay.NONE));

    assertThat(last().orders()).extracting(HelpOrders.Order::task).contains(lent);
  }

  @Test
  void mergersExpectAFrozenOwnersPartialEvenAfterItsSuccessorHasLentTheRest() {
    Gap tail = READING.gapTo(0, Gap.END);
    rounds(-2000, -1500, busy("frozen", 0, List.of()), busy("a", 1, List.of()));
    rounds(-1500, 200, busy("a", 1, List.of()));
    rounds(200, 300, busy("a", 1, List.of(new HelpTask(tail, 1, false, 0))));

    assertThat(last().tasksOf("a")).noneMatch(HelpTask::isContested);
    assertThat(last().contested()).containsExactly(tail);
  }

  @Test
  void aRescuerThatDiesIsReplaced() {
    rounds(-3000, -2900, node("dead", READING, 0));
    rounds(-400, 100, node("a", READING, 1), node("spare", READING));
    assertThat(tasksOf("spare")).containsOnlyKeys(0);

    rounds(100, 500, node("a", READING, 1));
    assertThat(tasksOf("a")).containsOnlyKeys(0);
  }

  @Test
  void aStalledBrokerMakesNobodyLookDead() {
    rounds(-400, 0, node("a", READING, 0), node("b", READING, 1));
    rounds(600, 800, node("a", READING, 0), node("b", READING, 1));

    assertThat(plans).isEmpty();
  }

  @Test
  void whenATenthOfHundredsOfNodesDieEachRescuerGetsOnePartition() {
    ReaderStatus[] all =
        IntStream.range(0, 400)
            .mapToObj(p -> node("n" + p, READING, p))
            .toArray(ReaderStatus[]::new);
    rounds(-400, 0, all);
    rounds(0, 400, List.of(all).subList(40, 400).toArray(ReaderStatus[]::new));

    assertThat(last().orders())
        .hasSize(40)
        .extracting(HelpOrders.Order::node)
        .doesNotHaveDuplicates();
  }

  @Test
  void aShardsHoleBehindItsOwnersCheckpointIsHandedOut() {
    planner.hear(new ShardGaps(1, CLOSE_MS - 3000, List.of(hole(10, 40))), CLOSE_MS - 3000);
    rounds(-3000, -2800, node("a", READING, 0));

    assertThat(last().tasksOf("a")).extracting(HelpTask::gap).containsExactly(hole(10, 40));
  }

  @Test
  void whatAnOwnerOrItsSuccessorIsToSendIsNot() {
    rounds(-3000, -2900, node("dead", READING, 1));
    List<Gap> gaps =
        List.of(
            hole(70, 80),
            READING.gapTo(0, Gap.END),
            READING.gapTo(1, Gap.END),
            READING.gapTo(2, Gap.END));
    planner.hear(new ShardGaps(1, CLOSE_MS + 3000, gaps), CLOSE_MS + 3000);
    rounds(
        2000, 4000, node("a", new Checkpoint(window(1), 90, true, window(0), "", -1, 70, -1), 0));

    assertThat(plans).isEmpty();
  }

  @Test
  void aLateWindowIsNotLeftToAnOwnerThatCrawls() {
    lateWindowLacks(0);

    assertThat(tasksOf("done")).isEqualTo(Map.of(0, READING));
  }

  @Test
  void unlessManyPartitionsAreAsLate() {
    lateWindowLacks(0, 1, 2, 3, 4);

    assertThat(plans).allMatch(orders -> orders.orders().isEmpty());
  }

  /** Of sixteen partitions, some have an owner that reports and gets nowhere. */
  private void lateWindowLacks(int... partitions) {
    planner.inputHas(16);
    var calm = new ReaderStatus.Work(new ReaderLoad(1, 1000, 1, 0, 0), true, List.of(), List.of());
    var others = node("done", FINISHED, IntStream.range(partitions.length, 16).toArray());
    var done = new ReaderStatus("done", 1, others.checkpoints(), calm, SaveDelay.NONE);
    var slow = new ReaderStatus("slow", 0, node("slow", READING, partitions).checkpoints());
    List<Gap> tails = IntStream.of(partitions).mapToObj(p -> READING.gapTo(p, Gap.END)).toList();
    for (long ms = 400; ms < 3000; ms += 100) {
      planner.hear(new ShardGaps(0, CLOSE_MS + ms, tails), CLOSE_MS + ms);
      rounds(ms, ms + 100, slow, done);
    }
  }

  @Test
  void aRescueGoesOnPastTheCutoffWhileItsOwnerStillOwes() {
    rounds(-900, -400, node("frozen", READING, 0), node("done", FINISHED, 1));
    rounds(-400, 500, node("done", FINISHED, 1));
    rounds(500, 3000, node("frozen", READING, 0), node("done", FINISHED, 1));

    assertThat(tasksOf("done")).containsOnlyKeys(0);
  }

  @Test
  void aTailIsHandedOutOnlyOnceTheShardHasReadAllThatItsOwnerSent() {
    Gap tail = READING.gapTo(0, Gap.END);
    rounds(300, 400, node("a", FINISHED, 0));

    planner.hear(new ShardGaps(0, CLOSE_MS + 300, List.of(tail)), CLOSE_MS + 400);
    rounds(400, 500, node("a", FINISHED, 0));
    assertThat(plans).isEmpty();

    planner.hear(new ShardGaps(0, CLOSE_MS + 400, List.of(tail)), CLOSE_MS + 500);
    rounds(500, 600, node("a", FINISHED, 0));
    assertThat(last().tasksOf("a")).extracting(HelpTask::gap).containsExactly(tail);
  }

  @Test
  void aTailsSizeIsCountedFromWhereItBegins() {
    var work = new ReaderStatus.Work(new ReaderLoad(1, 1000, 1, 0, 0), true, List.of(), List.of());
    var finished = new Checkpoint(window(1), 2070, true, window(1));
    var status = new ReaderStatus("a", 1, Map.of(0, finished), work, SaveDelay.NONE);
    rounds(100, 400, status);

    planner.hear(
        new ShardGaps(0, CLOSE_MS + 400, List.of(READING.gapTo(0, Gap.END))), CLOSE_MS + 400);
    rounds(400, 500, status);

    assertThat(last().tasksOf("a")).extracting(HelpTask::offsets).containsExactly(2001L);
  }

  @Test
  void aGapThatNoHelpFillsIsAskedForThreeTimes() {
    List<HelpTask.Progress> done = new ArrayList<>();
    for (long ms = 2000; ms < 6000; ms += 100) {
      planner.hear(new ShardGaps(0, CLOSE_MS + ms - 200, List.of(hole(10, 40))), CLOSE_MS + ms);
      var work = new ReaderStatus.Work(ReaderLoad.NONE, true, List.of(), List.copyOf(done));
      rounds(ms, ms + 100, new ReaderStatus("a", 1, Map.of(0, FINISHED), work, SaveDelay.NONE));
      last().tasksOf("a").forEach(task -> done.add(new HelpTask.Progress(task, null)));
    }

    assertThat(done).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void aReaderThatAloneCannotSaveIsRescuedThoughItReadsOnAndIsGivenNoTask() {
    planner.inputHas(4);
    rounds(-400, 100, unsavedFor(5000, "cut", 0), node("a", READING, 1), node("b", READING, 2));

    assertThat(last().orders())
        .extracting(order -> order.task().gap().partition())
        .containsExactly(0, 3);
    assertThat(last().tasksOf("cut")).isEmpty();
  }

  @Test
  void whileMostReadersAreSlowToSaveNobodyIsRescuedAndNobodyMayLend() {
    rounds(-4000, -3000, busy("quiet", 0, List.of()), busy("a", 1, List.of()));
    assertThat(last().hasRoom()).isTrue();

    for (long ms = -3000; ms < 1300; ms += 100) {
      long ageMs = ms + 3000;
      rounds(ms, ms + 100, unsavedFor(ageMs, "a", 1), unsavedFor(ageMs, "b", 2));
      if (ms < -1500) {
        rounds(ms, ms + 100, unsavedFor(ageMs, "quiet", 0));
      }
    }

    assertThat(plans).allMatch(each -> each.orders().isEmpty());
    assertThat(last().hasRoom()).isFalse();
  }

  @Test
  void aReaderThatIsDoneButUnsavedGetsNoRival() {
    var work = new ReaderStatus.Work(new ReaderLoad(1, 10, 4, 0, 0), true, List.of(), List.of());
    var slow = new ReaderStatus("slow", 1, Map.of(0, READING), work, SaveDelay.NONE);
    rounds(0, 700, with(slow, new SaveDelay(600, 600, Set.of(0))), idle("a", 1), idle("b", 2));
    assertThat(last().orders()).isEmpty();

    rounds(700, 800, slow, idle("a", 1), idle("b", 2));
    assertThat(last().orders()).isNotEmpty();
  }

  @Test
  void rivalsOfTwoSlowReadersShareNoPartial() {
    List<ReaderStatus> all = new ArrayList<>(List.of(slow("x", 0, 1, 2, 3), slow("y", 4, 5, 6, 7)));
    IntStream.range(8, 14).forEach(partition -> all.add(idle("idle-" + partition, partition)));
    rounds(-400, 700, all.toArray(ReaderStatus[]::new));

    assertThat(last().orders()).hasSize(8);
    assertThat(all)
        .allSatisfy(
            node ->
                assertThat(tasksOf(node.node()).keySet().stream().map(p -> p / 4).distinct())
                    .hasSizeLessThan(2));
  }

  @Test
  void rescuesGoOnIfAnOwnerWakesInTheCloseAndLendsWhatOneOfThemHas() {
    for (Gap lent : List.of(hole(75, 80), hole(75, Gap.END))) {
      planner = new HelpPlanner(new HelpSchedule(Toy.COMPILED.job()), false);
      rounds(-3000, -2900, node("frozen", READING, 0, 1));
      rounds(-400, 200, node("a", READING, 2));

      var loan = List.of(new HelpTask(lent, 0, false, 5));
      var work = new ReaderStatus.Work(ReaderLoad.NONE, true, loan, List.of());
      var woken =
          new ReaderStatus("frozen", 1, Map.of(0, FINISHED, 1, FINISHED), work, SaveDelay.NONE);
      rounds(200, 400, woken, node("a", FINISHED, 2));

      assertThat(last().tasksOf("a"))
          .extracting(task -> task.gap().from())
          .containsExactly(70L, 70L);
    }
  }

  @Test
  void beforeTheCloseItsLoanTakesTheirPlace() {
    rounds(-3000, -2900, busy("frozen", 0, List.of()));
    rounds(-2900, -500, idle("a", 1));
    assertThat(tasksOf("a")).containsOnlyKeys(0);

    var loan = List.of(new HelpTask(hole(75, Gap.END), 0, false, 5));
    var work = new ReaderStatus.Work(ReaderLoad.NONE, true, loan, List.of());
    rounds(
        -500,
        -400,
        new ReaderStatus("frozen", 0, Map.of(0, FINISHED), work, SaveDelay.NONE),
        idle("a", 1));

    assertThat(last().tasksOf("a")).isEqualTo(loan);
  }

  private static ReaderStatus slow(String name, int... partitions) {
    var work = new ReaderStatus.Work(new ReaderLoad(1, 10, 4, 0, 0), true, List.of(), List.of());
    return new ReaderStatus(
        name, 1, node(name, READING, partitions).checkpoints(), work, SaveDelay.NONE);
  }

  private static ReaderStatus idle(String name, int partition) {
    var work = new ReaderStatus.Work(new ReaderLoad(1, 1000, 1, 0, 0), true, List.of(), List.of());
    return new ReaderStatus(
        name, 1, Map.of(partition, FINISHED), work, new SaveDelay(0, 600, Set.of()));
  }

  private static ReaderStatus unsavedFor(long ms, String name, int partition) {
    return with(busy(name, partition, List.of()), new SaveDelay(ms, 0, Set.of()));
  }

  private static ReaderStatus with(ReaderStatus status, SaveDelay saves) {
    return new ReaderStatus(status.node(), 1, status.checkpoints(), status.work(), saves);
  }

  private static Gap hole(long from, long to) {
    return new Gap(window(0), 0, from, false, to, new LogMark("topic", 4), false);
  }

  /** Where each of a node's rescues begins, by partition. */
  private Map<Integer, Checkpoint> tasksOf(String node) {
    Map<Integer, Checkpoint> starts = new HashMap<>();
    for (HelpTask task : last().tasksOf(node)) {
      Gap gap = task.gap();
      assertThat(task.isRescue()).isTrue();
      starts.put(
          gap.partition(), new Checkpoint(gap.windowMs(), gap.from(), gap.opens(), gap.windowMs()));
    }
    return starts;
  }

  private static ReaderStatus node(String name, Checkpoint at, int... partitions) {
    Map<Integer, Checkpoint> checkpoints = new HashMap<>();
    IntStream.of(partitions).forEach(partition -> checkpoints.put(partition, at));
    return new ReaderStatus(name, 1, checkpoints);
  }

  private static ReaderStatus busy(String name, int partition, List<HelpTask> lent) {
    var work = new ReaderStatus.Work(new ReaderLoad(1, 1000, 600, 0, 0), true, lent, List.of());
    return new ReaderStatus(name, 1, Map.of(partition, READING), work, SaveDelay.NONE);
  }

  /** The nodes report in every round of [from, to), which is counted from the close. */
  private void rounds(long fromMs, long toMs, ReaderStatus... nodes) {
    for (long ms = fromMs; ms < toMs; ms += 100) {
      for (ReaderStatus node : nodes) {
        planner
            .hear(ReaderStatus.parse(node.toBytes()).orElseThrow(), CLOSE_MS + ms)
            .ifPresent(plan -> plans.add(HelpOrders.parse(plan.toBytes()).orElseThrow()));
      }
    }
  }

  private HelpOrders last() {
    return plans.get(plans.size() - 1);
  }
}

package dev.weir.core.rescue;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.RescueSchedule;
import dev.weir.core.read.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RescuePlannerTest {

  private static final long CLOSE_MS = window(1);
  private static final Checkpoint READING = new Checkpoint(window(0), 70, false, window(0));
  private static final Checkpoint FINISHED = new Checkpoint(window(1), 90, true, window(1));

  private final RescuePlanner planner = new RescuePlanner(new RescueSchedule(Toy.COMPILED.job()));
  private final List<RescuePlan> plans = new ArrayList<>();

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

    assertThat(plans).extracting(RescuePlan::madeMs).containsExactly(CLOSE_MS);
    assertThat(last().tasksOf("a")).isEqualTo(Map.of(0, READING));
    assertThat(last().tasksOf("b")).isEqualTo(Map.of(1, READING));
  }

  @Test
  void aNodeWithoutPartitionsIsAskedFirstAndOneThatOffersNothingNever() {
    rounds(-3000, -2900, node("dead", READING, 0));
    rounds(
        -400,
        100,
        node("a", READING, 1),
        new ReadProgress("cold", 0, Map.of()),
        node("z", READING));

    assertThat(last().tasksOf("z")).containsOnlyKeys(0);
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

    assertThat(last().tasksOf("a")).isEqualTo(Map.of(1, Checkpoint.startOf(window(0))));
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
    assertThat(last().tasksOf("other")).isEqualTo(Map.of(0, start));
  }

  @Test
  void aStalledPartitionIsRescuedFromItsLastCheckpoint() {
    standStillFrom(-5000, node("stalled", READING, 0));

    assertThat(last().tasksOf("other")).isEqualTo(Map.of(0, READING));
  }

  private void standStillFrom(long fromMs, ReadProgress node) {
    var stalls = new StallWatch(new RescueSchedule(Toy.COMPILED.job()));
    for (long ms = fromMs; ms < 1300; ms += 100) {
      ReadProgress sent = stalls.withoutStalled(node, Map.of(), CLOSE_MS + ms);
      rounds(ms, ms + 100, sent, node("other", READING, 1));
    }
  }

  @Test
  void aFrozenReaderIsRescuedUntilItFinishesAfterAll() {
    rounds(-900, -400, node("frozen", READING, 0), node("done", FINISHED, 1));
    rounds(-400, 500, node("done", FINISHED, 1));
    assertThat(last().tasksOf("done")).containsOnlyKeys(0);

    rounds(500, 700, node("frozen", FINISHED, 0), node("done", FINISHED, 1));
    assertThat(last().tasks()).isEmpty();
  }

  @Test
  void aRescuerThatDiesIsReplaced() {
    rounds(-3000, -2900, node("dead", READING, 0));
    rounds(-400, 100, node("a", READING, 1), node("spare", READING));
    assertThat(last().tasksOf("spare")).containsOnlyKeys(0);

    rounds(100, 500, node("a", READING, 1));
    assertThat(last().tasksOf("a")).containsOnlyKeys(0);
  }

  @Test
  void aStalledBrokerMakesNobodyLookDead() {
    rounds(-400, 0, node("a", READING, 0), node("b", READING, 1));
    rounds(600, 800, node("a", READING, 0), node("b", READING, 1));

    assertThat(plans).isEmpty();
  }

  @Test
  void whenATenthOfHundredsOfNodesDieEachRescuerGetsOnePartition() {
    ReadProgress[] all =
        IntStream.range(0, 400)
            .mapToObj(p -> node("n" + p, READING, p))
            .toArray(ReadProgress[]::new);
    rounds(-400, 0, all);
    rounds(0, 400, List.of(all).subList(40, 400).toArray(ReadProgress[]::new));

    assertThat(last().tasks()).hasSize(40);
    assertThat(last().tasks().values()).extracting(RescuePlan.Task::node).doesNotHaveDuplicates();
  }

  private static ReadProgress node(String name, Checkpoint at, int... partitions) {
    Map<Integer, Checkpoint> checkpoints = new HashMap<>();
    IntStream.of(partitions).forEach(partition -> checkpoints.put(partition, at));
    return new ReadProgress(name, 1, checkpoints);
  }

  /** The nodes report in every round of [from, to), which is counted from the close. */
  private void rounds(long fromMs, long toMs, ReadProgress... nodes) {
    for (long ms = fromMs; ms < toMs; ms += 100) {
      for (ReadProgress node : nodes) {
        planner
            .hear(ReadProgress.parse(node.toBytes()).orElseThrow(), CLOSE_MS + ms)
            .ifPresent(plan -> plans.add(RescuePlan.parse(plan.toBytes()).orElseThrow()));
      }
    }
  }

  private RescuePlan last() {
    return plans.get(plans.size() - 1);
  }
}

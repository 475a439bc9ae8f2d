package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.help.StallWatch;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One partition's first window has the offsets 0 to 30. Its owner reports the first ten. */
class RescueTest {

  private static final int LIVE = 0;
  private static final int LATE = 1;
  private static final long CLOSE_MS = window(1);
  private static final EventBatch FIRST = block(0, 10, window(0));
  private static final EventBatch SECOND = block(10, 20, window(0) + 1);
  private static final EventBatch THIRD = block(20, 30, window(0) + 2);
  private static final EventBatch NEXT_WINDOW = block(30, 40, window(1));

  private final List<Partial> partials = new ArrayList<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private long spanIds;
  private final Reader owner = reader();
  private final Reader rescuer = reader();
  private final PartitionCursor own = start(owner, 0, window(0));

  @Test
  void aRescueTilesWithWhatTheOwnerReportedAndWithWhatItReportsLater() {
    report(FIRST);
    PartitionCursor rescue = rescue(checkpoints.get(0));
    report(SECOND);
    Delivery.to(rescuer, rescue, List.of(SECOND, THIRD, NEXT_WINDOW), CLOSE_MS);
    assertWhole();

    report(THIRD, NEXT_WINDOW);
    assertWhole();
  }

  @Test
  void aCursorStandsStillOnlyIfItMayReadAndIsNotKnownToBeAtTheEnd() {
    assertThat(markAfterSeeingEnd(0, 100)).isNotEqualTo(markAfterSeeingEnd(0, 200));
    assertThat(markAfterSeeingEnd(10, 300)).isEqualTo(markAfterSeeingEnd(20, 400));

    owner.beginAt(window(1));
    assertThat(markAfterSeeingEnd(20, 500)).isNotEqualTo(markAfterSeeingEnd(20, 600));
  }

  private Map<Integer, Long> markAfterSeeingEnd(long end, long atMs) {
    own.sawEnd(end, window(0) + atMs);
    owner.schedule(window(0) + atMs);
    return StallWatch.marksOf(owner, window(0) + atMs);
  }

  @Test
  void aRescueMovesNoCheckpointAndStopsAtItsWindowsEnd() {
    report(FIRST);
    Delivery.to(rescuer, rescue(checkpoints.get(0)), List.of(SECOND, THIRD, NEXT_WINDOW), CLOSE_MS);

    assertThat(checkpoints).hasSize(1);
    assertThat(partials).allMatch(partial -> partial.windowMs() == window(0));
    assertThat(ready(LIVE, CLOSE_MS)).isEmpty();
  }

  @Test
  void theRescuersNextWindowWaitsUntilTheRescueIsDoneOrStuck() {
    PartitionCursor next = start(rescuer, 1, window(1));
    PartitionCursor rescue = rescue(new Checkpoint(window(0), 10, false, window(0)));
    rescue.sawEnd(40, CLOSE_MS);

    assertThat(ready(LIVE, CLOSE_MS + 100)).containsExactly(rescue);
    assertThat(ready(LIVE, CLOSE_MS + 501)).contains(next);
  }

  @Test
  void aRescuersOwnPartOfTheWindowIsDueBeforeTheRescue() {
    PartitionCursor its = start(rescuer, 1, window(0));
    PartitionCursor rescue = rescue(new Checkpoint(window(0), 0, false, window(0)));
    for (PartitionCursor cursor : List.of(its, rescue)) {
      cursor.sawEnd(1010, CLOSE_MS);
      cursor.searched(window(0), 1000, 1010, false);
    }

    assertThat(ready(LIVE, CLOSE_MS + 100)).containsExactly(its, rescue);
    CursorGroup live = rescuer.cursorGroups().get(LIVE);
    assertThat(live.quota(its)).isGreaterThan(live.quota(rescue));
  }

  @Test
  void aRescueIsDroppedOnceNoOrdersHaveItOrItsWindowIsPublished() {
    PartitionCursor withdrawn = rescue(Checkpoint.startOf(window(0)));
    rescuer.help(new Reader.Help(List.of(), Set.of(), false), CLOSE_MS);
    assertThat(rescuer.cursorGroups()).noneMatch(group -> group.owns(withdrawn));

    PartitionCursor overdue = rescue(Checkpoint.startOf(window(0)));
    rescuer.tick(CLOSE_MS + 1600, 1);
    assertThat(rescuer.cursorGroups().get(LATE).owns(overdue)).isTrue();

    rescuer.follow(new LatestSamplePlans(Toy.COMPILED, 1), window(1));
    rescuer.tick(CLOSE_MS + 1650, 1);
    assertThat(rescuer.cursorGroups()).noneMatch(group -> group.owns(overdue));
  }

  @Test
  void aRescueThatMayYetBeCalledOffSendsNothing() {
    long nowMs = CLOSE_MS - 7000;
    PartitionCursor rescue = rescue(new Checkpoint(window(0), 10, false, window(0)), nowMs);
    Delivery.to(rescuer, rescue, List.of(SECOND), nowMs);

    rescuer.cursorGroups().get(LIVE).sendUnheld(nowMs + 1900);
    assertThat(partials).isEmpty();
    rescuer.cursorGroups().get(LIVE).sendUnheld(nowMs + 2000);
    assertThat(partials).hasSize(1);
  }

  @Test
  void anOwnerWhoseWindowOthersHaveFinishedGoesOnToTheNext() {
    owner.follow(new LatestSamplePlans(Toy.COMPILED, 1), window(1));
    owner.tick(CLOSE_MS + 600, 1);

    assertThat(own.windowMs()).isEqualTo(window(1));
  }

  @Test
  void aReaderThatIsNotDoneSendsWhatItHasASecondAfterTheClose() {
    Delivery.to(owner, own, List.of(FIRST), CLOSE_MS);
    owner.tick(CLOSE_MS + 950, 1);
    assertThat(partials).isEmpty();

    owner.tick(CLOSE_MS + 1000, 1);
    assertThat(partials)
        .flatExtracting(Partial::spans)
        .extracting(OffsetSpan::to)
        .containsExactly(10L);

    report(SECOND, THIRD, NEXT_WINDOW);
    assertWhole();
  }

  @Test
  void behindAnOpenTransactionOnlyItsOwnEventsAreMissing() {
    own.sawEnd(0, CLOSE_MS);
    assertThat(owner.mayReadPast(own, CLOSE_MS + 1000)).isTrue();
    owner.readPast(own, List.of(SECOND, THIRD, NEXT_WINDOW), CLOSE_MS + 1000);

    assertMissing(10, Toy.sum(10, 30));
  }

  @Test
  void aCursorThatKnowsOfLostInputReadsPastNothing() {
    own.sawEnd(40, CLOSE_MS);
    own.lost(15, CLOSE_MS);

    assertThat(owner.mayReadPast(own, CLOSE_MS + 1000)).isFalse();
  }

  @Test
  void aReaderThatNeverShedsReadsAnUnpublishedWindowAgainOnlyIfItIsToldTo() {
    Reader exact = reader(true);
    exact.assign(0, new Checkpoint(window(1), 30, true, window(1)));
    exact.follow(new LatestSamplePlans(Toy.COMPILED, 1), window(0));
    long nowMs = CLOSE_MS;
    for (; nowMs < CLOSE_MS + 60_000; nowMs += 1000) {
      exact.tick(nowMs, 0);
      assertThat(tasksOf(exact)).isEmpty();
    }

    var task = new HelpTask(Gap.fromStart(window(0), 0, Gap.END), 0, true, 30);
    exact.help(new Reader.Help(List.of(task), Set.of(0), false), nowMs);
    tasksOf(exact).get(0).located(0, 0, nowMs);
    Delivery.to(exact, tasksOf(exact).get(0), List.of(FIRST, SECOND, THIRD, NEXT_WINDOW), nowMs);

    assertWhole();
  }

  private Reader reader() {
    return reader(false);
  }

  private Reader reader(boolean keepsOrder) {
    Reader.Outbox outbox =
        (output, reached) -> {
          partials.add(output.partials().get(0));
          checkpoints.addAll(reached.values());
        };
    return new Reader(
        new Reader.Setup(Toy.scanning(Toy.COMPILED), keepsOrder, outbox, () -> ++spanIds));
  }

  private List<PartitionCursor> ready(int cursorGroup, long nowMs) {
    rescuer.schedule(nowMs);
    return rescuer.cursorGroups().get(cursorGroup).ready();
  }

  private static PartitionCursor start(Reader reader, int partition, long windowMs) {
    reader.assign(partition, new Checkpoint(windowMs, 0, true, windowMs));
    return reader.liveCursors().get(0);
  }

  private PartitionCursor rescue(Checkpoint from) {
    return rescue(from, CLOSE_MS);
  }

  private PartitionCursor rescue(Checkpoint from, long nowMs) {
    HelpTask task = new HelpTask(from.gapTo(0, Gap.END), 0, true, 20);
    rescuer.help(new Reader.Help(List.of(task), Set.of(0), false), nowMs);
    return tasksOf(rescuer).get(0);
  }

  private static List<PartitionCursor> tasksOf(Reader reader) {
    return reader.cursorGroups().get(LIVE).cursors().stream().filter(c -> !c.isOwn()).toList();
  }

  private void report(EventBatch... blocks) {
    Delivery.to(owner, own, List.of(blocks), CLOSE_MS);
    owner.cursorGroups().get(LIVE).sendAll();
  }

  private Result result() {
    PartialSelection selection =
        PartialSelection.of(partials.stream().filter(p -> p.windowMs() == window(0)).toList());
    WindowSums sums = new WindowSums(Toy.COMPILED, selection, 1, 10);
    return ResultBuilder.result(
        Toy.COMPILED, window(0), 0, sums, PriorWindowEvidence.none(Toy.COMPILED));
  }

  private List<Bound> sums() {
    return result().answers().get(0).rows().stream().map(row -> row.measures().get(0)).toList();
  }

  private void assertWhole() {
    assertThat(result().eventsMissing()).hasValue(0);
    assertThat(sums()).containsExactly(Bound.exact(Toy.sum(0, 30)));
  }

  private void assertMissing(long events, double seen) {
    assertThat(partials)
        .flatExtracting(Partial::spans)
        .containsExactly(new OffsetSpan(0, events, 30, false, false, false));
    assertThat(sums()).hasSize(1).allMatch(sum -> sum.low() == seen);
  }
}

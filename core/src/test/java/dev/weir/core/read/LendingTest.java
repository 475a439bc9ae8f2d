package dev.weir.core.read;

import static dev.weir.core.Toy.block;
import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One partition's first window has the offsets 0 to 30. Its owner has read the first ten. */
class LendingTest {

  private static final int LIVE = 0;
  private static final int LATE = 1;
  private static final long NOW_MS = window(1);
  private static final EventBatch SECOND = block(10, 20, window(0) + 1);
  private static final EventBatch THIRD = block(20, 30, window(0) + 2);
  private static final EventBatch NEXT_WINDOW = block(30, 40, window(1));

  private final List<Partial> partials = new ArrayList<>();
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private long ids;
  private final Reader owner = reader();
  private final Reader helper = reader();
  private PartitionCursor own;

  @BeforeEach
  void readTheFirstBatch() {
    owner.assign(0, new Checkpoint(window(0), 0, true, window(0)));
    own = owner.liveCursors().get(0);
    Delivery.to(owner, own, List.of(block(0, 10, window(0))), NOW_MS);
  }

  @Test
  void aRangeThatEndsInsideABatchFillsExactlyTheGapThatItsLenderLeft() {
    HelpTask range = sent(own.lend(15));
    assertThat(checkpoints).extracting(Checkpoint::offset).containsExactly(25L);
    Delivery.to(owner, own, List.of(THIRD, NEXT_WINDOW), NOW_MS);
    assertThat(PartialSelection.of(partials).isFinished(1)).isFalse();

    Delivery.to(helper, borrow(range).get(0), List.of(SECOND, THIRD, NEXT_WINDOW), NOW_MS);

    assertThat(partials.get(partials.size() - 1).spans())
        .containsExactly(new OffsetSpan(0, 10, 25, false, false, false));
    assertThat(helper.takeProgress()).singleElement().matches(HelpTask.Progress::isFinished);
    assertWhole();
  }

  @Test
  void theRestOfAWindowIsClosedByItsBorrowerHoweverShortTheGuess() {
    HelpTask rest = sent(own.lendRest());
    assertThat(rest.offsets()).isLessThan(20);
    assertThat(checkpoints).extracting(Checkpoint::windowMs).containsExactly(window(1));

    Delivery.to(helper, borrow(rest).get(0), List.of(SECOND, THIRD, NEXT_WINDOW), NOW_MS);

    assertThat(helper.takeProgress()).singleElement().matches(HelpTask.Progress::isFinished);
    assertWhole();
  }

  @Test
  void aSecondBorrowerGoesOnFromWhatTheFirstHasSent() {
    HelpTask range = sent(own.lend(20));
    Delivery.to(owner, own, List.of(NEXT_WINDOW), NOW_MS);
    Delivery.to(helper, borrow(range).get(0), List.of(SECOND), NOW_MS);
    helper.cursorGroups().get(LIVE).sendAll();

    Reader second = reader();
    HelpTask left = range.forPart(helper.takeProgress().get(0).left());
    second.help(new Reader.Help(List.of(left), Set.of(), true), NOW_MS);
    Delivery.to(second, second.cursorGroups().get(LIVE).cursors().get(0), List.of(THIRD), NOW_MS);

    assertWhole();
  }

  @Test
  void whatWasReadOfAWithdrawnRangeIsNeverSentAndSpoilsNoOther() {
    HelpTask withdrawn = own.lend(10);
    HelpTask kept = sent(own.lend(10));
    partials.clear();
    List<PartitionCursor> cursors = borrow(kept, withdrawn);
    Delivery.to(helper, cursors.get(1), List.of(block(10, 15, window(0) + 1)), NOW_MS);
    Delivery.to(helper, cursors.get(0), List.of(block(20, 25, window(0) + 2)), NOW_MS);

    Delivery.to(helper, borrow(kept).get(0), List.of(THIRD), NOW_MS);

    assertThat(partials)
        .singleElement()
        .satisfies(
            partial -> {
              assertThat(partial.spans())
                  .containsExactly(new OffsetSpan(0, 20, 30, false, false, false));
              assertThat(partial.counts().events()).isEqualTo(10);
            });
  }

  @Test
  void rangesOfOnePartitionAreReadInOrderAndBeforeItsOwnCursor() {
    HelpTask first = own.lend(10);
    HelpTask second = sent(own.lend(10));
    owner.help(new Reader.Help(List.of(second, first), Set.of(), true), NOW_MS);
    CursorGroup live = owner.cursorGroups().get(LIVE);

    for (EventBatch batch : List.of(SECOND, THIRD, NEXT_WINDOW)) {
      owner.schedule(NOW_MS);
      assertThat(live.ready())
          .extracting(PartitionCursor::position)
          .containsExactly(batch.baseOffset());
      Delivery.to(owner, live.ready().get(0), List.of(batch), NOW_MS);
    }

    assertThat(owner.takeProgress()).hasSize(2).allMatch(HelpTask.Progress::isFinished);
    assertWhole();
  }

  @Test
  void theRangesOnEitherSideOfAWithdrawnOneGoOnFromWhatWasSent() {
    HelpTask before = own.lend(10);
    HelpTask withdrawn = own.lend(5);
    HelpTask after = sent(own.lend(5));
    partials.clear();
    List<PartitionCursor> cursors = borrow(before, withdrawn, after);
    Delivery.to(helper, cursors.get(0), List.of(block(10, 15, window(0) + 1)), NOW_MS);
    helper.cursorGroups().get(LIVE).sendAll();
    Delivery.to(helper, cursors.get(0), List.of(SECOND), NOW_MS);
    Delivery.to(helper, cursors.get(1), List.of(block(20, 22, window(0) + 2)), NOW_MS);

    cursors = borrow(before, after);
    Delivery.to(helper, cursors.get(0), List.of(SECOND), NOW_MS);
    Delivery.to(helper, cursors.get(1), List.of(THIRD), NOW_MS);

    assertThat(partials)
        .flatExtracting(Partial::spans)
        .containsExactly(
            new OffsetSpan(0, 10, 15, false, false, false),
            new OffsetSpan(0, 15, 20, false, false, false),
            new OffsetSpan(0, 25, 30, false, false, false));
    assertThat(partials.stream().mapToLong(partial -> partial.counts().events()).sum())
        .isEqualTo(15);
  }

  @Test
  void aContestedTaskSharesNoPartialWithALentOneOrWithTheHelpersOwnInput() {
    HelpTask lent = own.lend(10);
    HelpTask contested = new HelpTask(sent(own.lend(10)).gap(), 0, true, 10);
    partials.clear();
    helper.assign(1, new Checkpoint(window(0), 0, true, window(0)));
    Delivery.to(helper, helper.liveCursors().get(0), List.of(block(0, 10, window(0))), NOW_MS);

    List<PartitionCursor> cursors = borrow(lent, contested);
    Delivery.to(helper, cursors.get(1), List.of(SECOND), NOW_MS);
    Delivery.to(helper, cursors.get(2), List.of(THIRD), NOW_MS);
    helper.cursorGroups().get(LIVE).sendAll();

    assertThat(partials).hasSize(3).allMatch(partial -> partial.spans().size() == 1);
  }

  @Test
  void aTaskFromTheWindowsStartFindsThatStartAndStopsAtItsEnd() {
    owner.cursorGroups().get(LIVE).sendAll();
    Delivery.to(owner, own, List.of(SECOND, THIRD, NEXT_WINDOW), NOW_MS);
    partials.remove(0);
    PartitionCursor cursor =
        borrow(new HelpTask(Gap.fromStart(window(0), 0, 10), 0, true, 1)).get(0);

    cursor.located(0, 0, NOW_MS);
    Delivery.to(helper, cursor, List.of(block(0, 10, window(0)), SECOND), NOW_MS);

    assertWhole();
  }

  @Test
  void suchATaskReportsALossAndNoOffsetsIfTheLogNowBeginsAfterIt() {
    PartitionCursor cursor =
        borrow(new HelpTask(Gap.fromStart(window(0), 0, 10), 0, true, 1)).get(0);

    cursor.located(19, 20, NOW_MS);
    helper.cursorGroups().get(LIVE).sendAll();

    assertThat(partials)
        .flatMap(Partial::spans)
        .singleElement()
        .matches(span -> span.lossy() && span.length() == 0 && !span.voidsWindow());
    assertThat(helper.takeProgress()).singleElement().matches(HelpTask.Progress::isFinished);
  }

  @Test
  void aRangeThatMissedItsCutoffGetsOnlySpareTime() {
    PartitionCursor borrowed = borrow(sent(own.lend(15))).get(0);

    helper.tick(NOW_MS + 1600, 1);

    assertThat(helper.cursorGroups().get(LATE).cursors()).containsExactly(borrowed);
  }

  @Test
  void aRangeThatTheLogHasLostIsReportedAsLostAndNotReadPast() {
    PartitionCursor borrowed = borrow(sent(own.lend(15))).get(0);
    partials.clear();

    borrowed.lost(40, NOW_MS);
    helper.cursorGroups().get(LIVE).sendDue(NOW_MS);

    assertThat(partials)
        .flatExtracting(Partial::spans)
        .containsExactly(new OffsetSpan(0, 10, 25, false, false, true));
  }

  @Test
  void aCursorThatSuspectsALossLendsNothing() {
    assertThat(own.mayLend()).isTrue();
    own.lost(15, NOW_MS);
    assertThat(own.mayLend()).isFalse();
  }

  @Test
  void roomThatComesOnlyAtTheCloseIsNoReasonToStopSkipping() {
    LoadShedder shedder = owner.cursorGroups().get(LIVE).shedder();
    owner.help(noTasks(true), NOW_MS - 2000);
    owner.help(noTasks(true), NOW_MS);
    assertThat(shedder.countsOnHelp(own, NOW_MS + 100)).isTrue();
    assertThat(shedder.patienceMs(own, NOW_MS + 100)).isPositive();

    owner.help(noTasks(false), NOW_MS);
    owner.help(noTasks(true), NOW_MS + 100);

    assertThat(shedder.countsOnHelp(own, NOW_MS + 100)).isFalse();
    assertThat(shedder.patienceMs(own, NOW_MS + 100)).isZero();
  }

  @Test
  void aHotPartitionsLastBacklogIsLentAsAHoleThatCanBeCutOnceItsEndIsKnown() {
    owner.help(noTasks(true), NOW_MS - 2000);
    own.sawEnd(1_000_000, NOW_MS);
    owner.schedule(NOW_MS);
    owner.tick(NOW_MS, 1);
    owner.tick(NOW_MS + 50, 1);
    assertThat(owner.takeLent()).isEmpty();

    own.searched(window(0), 1_000_000, 1_000_010, false);
    owner.tick(NOW_MS + 100, 1);

    assertThat(owner.takeLent())
        .isNotEmpty()
        .anyMatch(range -> range.gap().isBounded())
        .allMatch(range -> range.gap().isBounded() || range.offsets() < 100_000);
  }

  private HelpTask sent(HelpTask range) {
    owner.cursorGroups().get(LIVE).sendAll();
    return range;
  }

  private List<PartitionCursor> borrow(HelpTask... ranges) {
    helper.help(new Reader.Help(List.of(ranges), Set.of(), true), NOW_MS);
    return List.copyOf(helper.cursorGroups().get(LIVE).cursors());
  }

  private static Reader.Help noTasks(boolean clusterHasRoom) {
    return new Reader.Help(List.of(), Set.of(), clusterHasRoom);
  }

  private Reader reader() {
    Reader.Outbox outbox =
        (output, reached) -> {
          partials.add(output.partials().get(0));
          checkpoints.addAll(reached.values());
        };
    return new Reader(new Reader.Setup(Toy.scanning(Toy.COMPILED), false, outbox, () -> ++ids));
  }

  private void assertWhole() {
    PartialSelection selection = PartialSelection.of(partials);
    assertThat(selection.partials()).isEqualTo(partials);
    assertThat(selection.isFinished(1)).isTrue();
    assertThat(new WindowSums(Toy.COMPILED, selection, 1, 10).counts().events()).isEqualTo(30);
  }
}

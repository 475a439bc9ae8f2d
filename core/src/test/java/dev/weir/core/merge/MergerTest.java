package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.loss.InputDoubt;
import dev.weir.core.loss.InputGaps;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.LogMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MergerTest {

  private static final DeadlineSchedule SCHEDULE = new DeadlineSchedule(Toy.COMPILED.job());
  private static final long MAX_BYTES = 20_000;
  private static final long CUTOFF_MS = SCHEDULE.cutoffMs(window(0));

  private final List<Partial> topic = new ArrayList<>();
  private Merger merger = merger(false, PublicationLedger.startingAt(window(0)), window(-5));

  @Test
  void aWindowIsDueAsSoonAsEveryPartitionIsCovered() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 5, true, false);
    assertThat(due(window(1) + 10)).isEmpty();

    send(0, 1, 5, 20, false, true);
    assertThat(merger.due(window(1) + 20, 0)).contains(window(0));
    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 10) + Toy.sum(0, 20)));
    assertThat(answer(0).reasons()).isEmpty();
  }

  @Test
  void aSampleGivesWayToAFullReadingForWhichTheWindowWaitsOnceItHasBegun() {
    send(0, 1, 0, 40, true, true);
    BatchScanner scanner = new BatchScanner(Toy.scanning(Toy.COMPILED));
    scanner.begin(window(0), 1, new LatestSamplePlans(Toy.COMPILED, 1));
    scanner.readInRange(0, Toy.block(6, 10, window(0)), true);
    scanner.endRange(0, 0, 4, 6);
    var span = new OffsetSpan(0, 0, 10, true, true, false);
    var sample = scanner.finish(new Partial.Header(90, 90, window(0), List.of(span)));
    merger.accept(sample.partials().get(0), 1, window(1));
    assertThat(due(window(1) + 100)).contains(window(0));
    assertThat(merger.worthReadingAgain(window(1) + 100))
        .containsExactly(Gap.fromStart(window(0), 0, Gap.END));

    merger.accept(Toy.partial(91, window(0), contested(0, 4)), 2, window(1));
    assertThat(due(window(1) + 200)).isEmpty();
    assertThat(due(window(1) + 1200)).contains(window(0));

    merger.accept(Toy.partial(92, window(0), contested(4, 10)), 3, window(1));
    assertThat(due(window(1) + 300)).contains(window(0));
    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 10) + Toy.sum(0, 40)));
    assertThat(merger.worthReadingAgain(window(1) + 300)).isEmpty();
  }

  @Test
  void aContestedPartialIsNotAddedUntilItIsChosen() {
    merger.accept(Toy.partial(91, window(0), contested(0, 10)), 0, window(1));
    send(0, 1, 0, 20, true, true);

    assertThat(merger.draft(window(0)).decision().partials()).containsExactly(0L, 91L);
  }

  private static OffsetSpan contested(long from, long to) {
    return new OffsetSpan(
        0,
        from,
        to,
        from == 0,
        to == 10,
        false,
        OffsetSpan.Doubt.NONE,
        LogMark.UNKNOWN,
        false,
        true);
  }

  @Test
  void partialsAreAddedAsTheyComeAndTheDecisionKeepsThatOrder() {
    send(0, 1, 0, 20, true, true);
    send(0, 0, 0, 10, true, true);

    assertThat(merger.draft(window(0)).decision().partials()).containsExactly(0L, 1L);
    assertThat(merger.draft(window(0)).sums().partitionEvents()).containsExactly(10, 20);
  }

  @Test
  void aPartitionThatWasAddedAndThenWithdrawnIsNotCounted() {
    send(0, 1, 0, 20, true, true);
    OffsetSpan withdrawal = new OffsetSpan(1, 0, 0, true, true, true);
    merger.accept(Toy.partial(99, window(0), withdrawal), 1, window(1));
    send(0, 0, 0, 10, true, true);

    assertThat(sum(0).estimate()).isEqualTo(Toy.sum(0, 10));
    assertThat(answer(0).reasons()).contains(Result.Reason.MISSING_INPUT);
  }

  @Test
  void theNoteOfALostWithdrawalDoesWhatItWouldHaveDone() {
    send(0, 1, 0, 20, true, true);
    send(0, 0, 0, 10, true, true);
    assertThat(sum(0).isExact()).isTrue();

    merger.hearOfLoss(noteOf(lossIn(1)));

    assertThat(due(window(1) + 20)).contains(window(0));
    assertThat(sum(0).estimate()).isEqualTo(Toy.sum(0, 10));
    assertThat(result(0).eventsMissing()).isEmpty();
    assertThat(answer(0).reasons()).contains(Result.Reason.MISSING_INPUT);
  }

  @Test
  void aNoteChangesNothingIfItsPartialComesTooWhicheverIsFirst() {
    send(0, 0, 0, 10, true, true);
    merger.hearOfLoss(noteOf(lossIn(1)));
    merger.accept(lossIn(1), 1, window(1));
    var readAgain = new OffsetSpan(1, 0, 7, true, true, true);
    merger.accept(Toy.partial(100, window(0), readAgain), 2, window(1));
    merger.hearOfLoss(noteOf(lossIn(1)));

    assertThat(merger.draft(window(0)).decision().partials()).contains(0L, 100L);
  }

  @Test
  void aPartialThatIsLeftOutStillShowsItsLoss() {
    sendWhole(0);

    merger.leaveOut(lossIn(1), 2);

    assertThat(sum(0).isExact()).isFalse();
  }

  private static Partial lossIn(int partition) {
    return Toy.partial(99, window(0), new OffsetSpan(partition, 0, 0, true, true, true));
  }

  private static LossNote noteOf(Partial partial) {
    return LossNote.parse(LossNote.of(partial.header()).orElseThrow().toBytes()).orElseThrow();
  }

  @Test
  void leadersAreAskedHowMuchAWithdrawnWindowMisses() {
    send(0, 0, 0, 10, true, true);
    OffsetSpan withdrawal = new OffsetSpan(1, 0, 0, true, true, false, OffsetSpan.Doubt.WITHDRAWN);
    merger.accept(Toy.partial(99, window(0), withdrawal), 1, window(1));

    assertThat(merger.edgesWanted(CUTOFF_MS)).anyMatch(request -> request.partitions().contains(1));
  }

  @Test
  void aWindowThatWasReadPastItsCutWaitsForItsCountThoughItIsLate() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 30, true, false);
    withdrawAt(20);
    long nowMs = window(3) + 5000;
    merger.edgesWanted(nowMs);
    assertThat(due(nowMs)).isEmpty();

    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 20, 0, true)));
    assertThat(due(nowMs)).contains(window(0));
    assertThat(result(0).eventsMissing()).hasValue(20);
    assertThat(result(0).events()).isEqualTo(30);
  }

  @Test
  void aWithdrawnWindowIsNotCountedByASearchThatItsReaderDoesNotBearOut() {
    send(0, 0, 0, 10, true, true);
    withdrawAt(0);
    merger.edgesWanted(CUTOFF_MS - 500);
    assertThat(due(CUTOFF_MS)).as("with no answer").contains(window(0));

    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 20, 0, true)));
    assertThat(result(0).eventsMissing()).isEmpty();
  }

  private void withdrawAt(long cut) {
    var span = new OffsetSpan(1, cut, cut, true, true, false, OffsetSpan.Doubt.WITHDRAWN);
    merger.accept(Toy.partial(99, window(0), span), 99, window(1));
  }

  @Test
  void repeatsAndOverlapsAreNeverAdded() {
    send(0, 0, 0, 0, true, true);
    send(0, 1, 0, 5, true, false);
    merger.accept(topic.get(1), 2, window(1));
    send(0, 1, 5, 12, false, false);
    send(0, 1, 5, 9, false, false);
    send(0, 1, 9, 20, false, true);
    send(0, 1, 0, 20, true, true);

    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 20)));
    assertThat(result(0).events()).isEqualTo(20);
  }

  @Test
  void aPartialThatFillsAGapFinishesTheWindow() {
    send(0, 0, 0, 0, true, true);
    send(0, 1, 8, 20, false, true);
    assertThat(merger.draft(window(0)).isWhole()).isFalse();

    send(0, 1, 0, 8, true, false);
    assertThat(due(window(1))).contains(window(0));
    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 20)));
  }

  @Test
  void aGapThatNoLeaderHasVouchedForIsPricedAtTheCapAndNeverEstimated() {
    send(0, 0, 0, 0, true, true);
    send(0, 1, 0, 5, true, false);
    send(0, 1, 8, 20, false, true);

    double seen = Toy.sum(0, 5) + Toy.sum(8, 20);
    assertThat(sum(0)).isEqualTo(new Bound(seen, seen, seen + 3 * Toy.CAP));
    assertThat(result(0).events()).isEqualTo(20);
    assertThat(result(0).eventsMissing()).hasValue(3);
    assertThat(answer(0).unlisted())
        .containsEntry("sum", new Result.Unlisted(3.0 * Toy.CAP, 3.0 * Toy.CAP));
    assertThat(answer(0).reasons()).contains(Result.Reason.MISSING_INPUT);
  }

  @Test
  void aSilentPartitionIsWaitedForUntilTheCutoffAndThenOpensTheBound() {
    send(0, 0, 0, 10, true, true);

    assertThat(due(CUTOFF_MS - 1)).isEmpty();
    assertThat(merger.due(CUTOFF_MS, 0)).as("with partials unread").isEmpty();
    assertThat(due(CUTOFF_MS)).contains(window(0));
    assertThat(sum(0).high()).isInfinite();
    assertThat(result(0).eventsMissing()).isEmpty();
  }

  @Test
  void aPartitionAddedToTheInputIsNotOverlooked() {
    sendWhole(0);
    assertThat(sum(0).isExact()).isTrue();

    merger.inputHas(3);
    assertThat(due(window(1))).isEmpty();
    assertThat(sum(0).high()).isInfinite();
  }

  @Test
  void anInputThatComesBackWithFewerPartitionsFlagsWhatWasOpenAndThenIsExactAgain() {
    send(0, 0, 0, 10, true, true);
    merger.inputWasReplaced(window(1) + 5, 1);
    send(1, 1, 10, 20, true, false);
    send(2, 0, 0, 10, true, true);

    assertThat(result(0).eventsMissing()).isEmpty();
    assertThat(sum(2)).isEqualTo(Bound.exact(Toy.sum(0, 10)));
  }

  @Test
  void aLostTailFlagsItsOwnWindowsAndNotTheBacklogBeforeThem() {
    sendWhole(0);
    sendWhole(1);
    assertThat(sum(1).isExact()).isTrue();

    merger.sourcesHave(
        List.of(new InputGaps(Set.of(new InputLoss(window(1), window(1), window(1))), List.of())));

    assertThat(sum(0).isExact()).isTrue();
    assertThat(result(1).eventsMissing()).isEmpty();
  }

  @Test
  void aWindowInDoubtKeepsWhatWasReadAndHasNoUpperBoundUntilTheDoubtIsGone() {
    sendWhole(0);
    sendWhole(1);
    Bound whole = sum(1);

    merger.sourcesHave(
        List.of(new InputGaps(Set.of(), List.of(new InputDoubt(window(1), window(1) + 1)))));
    assertThat(sum(0).isExact()).isTrue();
    assertThat(sum(1).low()).isEqualTo(whole.low());
    assertThat(sum(1).high()).isInfinite();
    assertThat(result(1).eventsMissing()).isEmpty();

    merger.sourcesHave(List.of(InputGaps.NONE));
    assertThat(sum(1)).isEqualTo(whole);
  }

  @Test
  void newsOfALossUndoesAnExactDraft() {
    sendWhole(0);
    assertThat(sum(0).isExact()).isTrue();

    merger.accept(
        Toy.partial(99, window(0), new OffsetSpan(1, 10, 10, false, false, true)), 2, window(1));
    assertThat(sum(0).high()).isInfinite();
  }

  @Test
  void anExactJobIsLateRatherThanIncomplete() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    send(0, 0, 0, 10, true, true);

    assertThat(due(CUTOFF_MS + 100)).isEmpty();
  }

  @Test
  void aMergerThatWaitsForAllWaitsForAsLongAsReadersAreAway() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 5, true, false);
    assertThat(due(window(100) + 5000)).isEmpty();

    send(1, 1, 10, 15, true, false);
    assertThat(due(window(100) + 5000)).as("since they will read it again").isEmpty();

    send(0, 1, 0, 10, true, true);
    assertThat(due(window(100) + 5000)).contains(window(0));
    assertThat(sum(0)).isEqualTo(Bound.exact(2 * Toy.sum(0, 10)));
  }

  @Test
  void aMergerThatWaitsForAllDoesNotWaitForAReaderThatWillNotComeBack() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 5, true, false);
    send(29, 1, 10, 15, true, true);
    assertThat(due(window(100) + 5000)).isEmpty();

    send(30, 1, 15, 20, true, true);
    assertThat(due(window(100) + 5000)).contains(window(0));
  }

  @Test
  void aMergerThatWaitsForAllDoesNotWaitForInputThatIsGone() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    send(0, 0, 0, 10, true, true);
    OffsetSpan rest = new OffsetSpan(1, 8, 20, false, true, true);
    merger.accept(Toy.partial(99, window(0), rest), 1, window(1));

    assertThat(due(window(100) + 5000)).contains(window(0));
  }

  /** Readers send nothing after a version's last window. */
  @Test
  void aMergerThatWaitsForAllPublishesALastWindowWhoseLastPartialNeverFits() {
    sendMoreThanFits(SumsSpool.NONE);

    assertThat(due(window(100) + 5000)).contains(window(0));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-21, under --exact the offsets alone can fill a merger",
      withExceptions = AssertionError.class)
  void aMergerThatWaitsForAllPublishesAWindowOfAnySizeWhole() {
    sendMoreThanFits((windowMs, sums) -> Optional.of(() -> sums));

    assertThat(answer(0).reasons()).isEmpty();
  }

  private void sendMoreThanFits(SumsSpool spool) {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    merger.spillsTo(spool);
    send(0, 0, 0, 10, true, true);
    IntStream.range(0, 400).forEach(n -> send(0, 1, n, n + 1, n == 0, n == 399));
    int from = (int) merger.rewind(window(2)).orElseThrow();
    IntStream.range(from, topic.size()).forEach(i -> merger.accept(topic.get(i), i, window(2)));
    assertThat(merger.rewind(window(2))).isEmpty();
  }

  @Test
  void aMergerThatWaitsForAllReadsAgainThePartialsThatItHadNoMemoryFor() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    IntStream.range(0, 200).forEach(n -> send(n, 0, 10L * n, 10L * n + 10, true, true));
    assertThat(due(window(300) + 5000)).isEmpty();
    IntStream.range(0, 200).forEach(n -> send(n, 1, 10L * n, 10L * n + 10, true, true));

    for (int n = 0; n < 200; n++) {
      int from = (int) merger.rewind(window(300)).orElse(topic.size());
      IntStream.range(from, topic.size()).forEach(i -> merger.accept(topic.get(i), i, window(300)));
      assertThat(merger.bytesHeld()).isLessThan(MAX_BYTES * 2);
      assertThat(merger.ledgerWith(window(n)).resumeOffset())
          .isLessThanOrEqualTo(n == 199 ? 400 : n + 1);
      assertThat(sum(n)).isEqualTo(Bound.exact(2 * Toy.sum(10L * n, 10L * n + 10)));
      publish(window(n));
    }
  }

  @Test
  void aMergerThatWaitsForAllNeverPublishesAGapThatTheLogCouldFill() {
    merger = merger(true, PublicationLedger.startingAt(window(0)), window(-5));
    send(0, 0, 0, 10, true, true);
    send(0, 1, 8, 20, false, true);

    assertThat(due(window(100) + 5000)).isEmpty();
  }

  @Test
  void aMergerThatHasJustStartedGivesItsReadersTime() {
    merger = merger(false, PublicationLedger.startingAt(window(0)), window(1));

    assertThat(due(CUTOFF_MS)).isEmpty();
  }

  @Test
  void aLateWindowWaitsWhileReadersMakeProgressButNotForEver() {
    long heardMs = window(10) + 3000;
    merger.accept(
        Toy.partial(1, window(0), new OffsetSpan(0, 0, 5, true, false, false)), 0, heardMs);

    assertThat(due(heardMs + Merger.PATIENCE_MS)).isEmpty();
    assertThat(due(heardMs + Merger.PATIENCE_MS + 1)).contains(window(0));

    assertThat(merger.due(heardMs + 2 * Merger.PATIENCE_MS, heardMs)).as("cut off").isEmpty();

    merger.wasInterrupted(heardMs + 5000);
    assertThat(due(heardMs + Merger.PATIENCE_MS + 1)).isEmpty();
  }

  @Test
  void aGapThatReadersHaveLeftBehindDoesNotWaitForOtherWindows() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 5, 10, false, true);
    long nowMs = window(9) - 5000;
    OffsetSpan trickle = new OffsetSpan(0, 10, 11, true, false, false);
    merger.accept(Toy.partial(99, window(1), trickle), topic.size(), nowMs);

    assertThat(due(nowMs)).contains(window(0));
  }

  @Test
  void owedWindowsAreCountedHoweverFarApartTheyAre() {
    for (int n = 1; n < 30; n++) {
      sendWhole(n);
      publish(window(n));
    }

    assertThat(merger.edgesWanted(window(40)))
        .extracting(LeaderWindowOffsets.Request::windowMs)
        .contains(window(0), window(30));
  }

  @Test
  void offsetsBetweenAnOldInputsSpansAndANewOnesAreNotCountedAsEvents() {
    send(0, 0, 1000, 1010, false, false);
    send(0, 0, 0, 5, false, false);
    merger.inputWasReplaced(window(0), 2);

    assertThat(result(0).events()).isLessThanOrEqualTo(15);
  }

  @Test
  void aWindowThatCanBeOnTimeGoesBeforeABacklog() {
    IntStream.of(1, 0, 5).forEach(this::sendWhole);

    List<Long> order = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      order.add(due(window(6)).orElseThrow());
      publish(order.get(i));
    }
    assertThat(order).containsExactly(window(5), window(0), window(1));
    assertThat(merger.plan().settledBeforeMs()).isEqualTo(window(2));
  }

  @Test
  void aBacklogWaitsBrieflyForAWindowThatHasJustEnded() {
    sendWhole(0);
    send(5, 0, 0, 10, true, true);

    assertThat(due(window(6) - 1)).contains(window(0));
    assertThat(due(window(6) + 10)).isEmpty();
    assertThat(due(window(6) + Toy.WINDOW_MS / 5)).contains(window(0));
  }

  @Test
  void draftingAnOpenWindowChangesNothingInItsResult() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 5, true, false);
    assertThat(answer(0).reasons()).contains(Result.Reason.MISSING_INPUT);

    send(0, 1, 5, 20, false, true);
    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 10) + Toy.sum(0, 20)));
    assertThat(answer(0).reasons()).isEmpty();
  }

  @Test
  void itRehearsesOnceAndThatChangesNothingEither() {
    assertThat(merger.rehearsal(window(0))).isEmpty();
    send(0, 0, 0, 10, true, true);
    assertThat(merger.rehearsal(window(0))).isPresent();
    assertThat(merger.rehearsal(window(0))).isEmpty();

    send(0, 1, 0, 20, true, true);
    assertThat(sum(0)).isEqualTo(Bound.exact(Toy.sum(0, 10) + Toy.sum(0, 20)));
  }

  @Test
  void aPublishedWindowIsForgottenAndNeverDueAgain() {
    sendWhole(0);
    publish(window(0));
    sendWhole(0);

    assertThat(due(CUTOFF_MS)).isEmpty();
    assertThat(merger.bytesHeld()).isZero();
  }

  @Test
  void aSuccessorThatResumesFromTheLedgerSeesEveryUnpublishedPartial() {
    send(0, 0, 0, 10, true, true);
    send(1, 0, 10, 15, true, true);
    send(0, 1, 0, 10, true, true);
    send(1, 1, 10, 20, true, true);
    PublicationLedger ledger = merger.ledgerWith(window(0));
    assertThat(ledger.resumeOffset()).isEqualTo(1);

    merger = merger(false, ledger, window(1));
    for (int offset = 1; offset < topic.size(); offset++) {
      merger.accept(topic.get(offset), offset, window(2));
    }
    assertThat(due(window(2))).contains(window(1));
    assertThat(sum(1)).isEqualTo(Bound.exact(Toy.sum(10, 15) + Toy.sum(10, 20)));
  }

  @Test
  void aStandbyGivesALivePublisherItsTurnAndStillHasTimeToTakeOver() {
    sendWhole(0);
    due(window(1));
    assertThat(merger.standbyShouldPublish(window(0), window(1) + 100)).isFalse();
    assertThat(merger.standbyShouldPublish(window(0), window(1) + 1000)).isTrue();
  }

  @Test
  void aStandbyThatCouldNotBeOnTimeItselfLetsASlowPublisherFinish() {
    send(0, 0, 0, 10, true, true);
    assertThat(due(CUTOFF_MS)).contains(window(0));
    assertThat(merger.standbyShouldPublish(window(0), CUTOFF_MS + 2000)).isFalse();
    assertThat(merger.standbyShouldPublish(window(0), CUTOFF_MS + 3000)).isTrue();
  }

  @Test
  void aCommitInsideTheMarginIsMarkedLateAndTheMarkIsRecorded() {
    sendWhole(0);
    Merger.Draft draft = merger.draft(window(0));
    long lastMs = window(1) + 2000 - DeadlineSchedule.LATE_MARGIN_MS;

    assertThat(merger.decide(draft, lastMs).late()).containsExactly(false);
    MergeDecision late = merger.decide(draft, lastMs + 1);
    assertThat(late.late()).containsExactly(true);
    assertThat(MergeDecision.parse(late.toBytes())).contains(late);
  }

  @Test
  void aFloodOfPartialsFillsNoMoreThanItsRoomAndTheOldestWindowStillFits() {
    IntStream.range(1, 1000).forEach(n -> send(n, 0, 0, 10, true, true));
    sendWhole(0);

    assertThat(merger.isFull()).isTrue();
    assertThat(merger.bytesHeld()).isLessThan(MAX_BYTES * 3 / 2);
    assertThat(sum(0).isExact()).isTrue();
    assertThat(result(999).eventsMissing()).as("a window whose partial was dropped").isEmpty();
  }

  @Test
  void eventsThatCameForAPublishedWindowFlagTheNextEvenAfterATakeover() {
    sendWhole(0);
    merger.draft(window(0));
    PublicationLedger saved =
        PublicationLedger.parse(merger.ledgerWith(window(0)).toBytes()).orElseThrow();
    merger = merger(false, saved, window(1));
    sendWhole(3);
    publish(window(3));
    send(1, 0, 10, 20, true, true);
    send(1, 1, 13, 20, true, true);
    sendWhole(2);

    assertThat(result(1).eventsMissing()).isEmpty();
    assertThat(merger.draft(window(1)).decision().used())
        .filteredOn(MergeDecision.Used::lossy)
        .extracting(MergeDecision.Used::partition)
        .containsExactly(1);
    assertThat(result(2).eventsMissing()).as("the window after that").hasValue(0);
  }

  @Test
  void aNewPartitionWithEventsOfPublishedWindowsFlagsTheNext() {
    sendWhole(0);
    publish(window(0));
    sendWhole(1);
    send(1, 2, 7, 9, true, true);

    assertThat(result(1).eventsMissing()).isEmpty();
  }

  @Test
  void aResultSaysHowManyStragglersItFollowsAndItsDecisionKeepsThat() {
    sendWhole(0);
    publish(window(0));
    send(1, 0, 12, 20, true, true);
    send(1, 1, 13, 20, true, true);

    assertThat(result(1).stragglers()).isEqualTo(new Stragglers(5, 0));
    MergeDecision decision = merger.decide(merger.draft(window(1)), window(2));
    assertThat(MergeDecision.parse(decision.toBytes())).contains(decision);
    assertThat(decision.used()).noneMatch(MergeDecision.Used::isLost);
  }

  @Test
  void aResultSaysThatItFollowsStragglersThoughOnlyTheLeaderKnowsItsStart() {
    sendWhole(0);
    publish(window(0));
    send(1, 0, 10, 20, true, true);
    merger.hear(window(1), Map.of(1, new LeaderWindowOffsets(14, 20, 0, true)));

    assertThat(result(1).stragglers().before()).isEqualTo(4);
  }

  @Test
  void theFirstWindowOfAVersionIsComparedWithTheLastOfTheVersionBefore() {
    List<MergeDecision.Used> last = decidedElsewhere(0, 10);
    merger = merger(false, PublicationLedger.startingAt(window(1)), window(-5));
    send(1, 0, 10, 20, true, true);
    send(1, 1, 13, 20, true, true);
    assertThat(merger.meetNeighbours(window(1), window(2), timeMs -> Optional.empty())).isFalse();
    assertThat(result(1).eventsMissing()).hasValue(0);

    assertThat(merger.meetNeighbours(window(1), window(2), timeMs -> Optional.of(last))).isTrue();
    assertThat(result(1).stragglers().before()).isEqualTo(3);
    assertThat(answer(1).reasons()).contains(Result.Reason.MISSING_INPUT);
  }

  @Test
  void aWindowThatEndsBeforeItsPublishedSuccessorBeganIsFlaggedButNotLost() {
    send(1, 0, 10, 20, true, true);
    send(1, 1, 13, 20, true, true);
    publish(window(1));
    sendWhole(0);

    assertThat(result(0).eventsMissing()).isEmpty();
    assertThat(merger.draft(window(0)).decision().used()).noneMatch(MergeDecision.Used::lossy);
  }

  @Test
  void aSuccessorThatAnotherMergerPublishedIsComparedToo() {
    List<MergeDecision.Used> next = decidedElsewhere(13, 20);
    merger = merger(false, PublicationLedger.startingAt(window(0)).sealedAt(window(1)), window(-5));
    sendWhole(0);
    merger.meetNeighbours(
        window(0), window(5), timeMs -> Optional.of(timeMs == window(1) ? next : List.of()));

    assertThat(result(0).eventsMissing()).isEmpty();
  }

  private static List<MergeDecision.Used> decidedElsewhere(long from, long to) {
    return IntStream.range(0, 2)
        .mapToObj(
            p ->
                new MergeDecision.Used(p, false, new PartitionWindowOffsets(from, to, true), false))
        .toList();
  }

  @Test
  void aWindowThatStartsBeforeOffsetsOfTheLastIsInALogThatWasCutBack() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 15, true, false);
    publish(window(0));
    sendWhole(1);

    assertThat(result(1).eventsMissing()).isEmpty();
  }

  @Test
  void aCutBeforeTheOffsetsOfAnUnclosedResultIsNoLoss() {
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 15, true, false);
    publish(window(0));
    sendWhole(1);

    assertThat(merger.draft(window(1)).decision().used()).noneMatch(MergeDecision.Used::isLost);
    assertThat(merger.draft(window(1)).decision().used().get(1).extent())
        .as("what its recount must hold the log to")
        .isEqualTo(new PartitionWindowOffsets(15, 20, false));
  }

  @Test
  void aPartialThatReachesPastAKnownCutIsLeftOutThoughItsReaderHasNotWithdrawnIt() {
    merger.windowsAreByArrivalIn(partition -> true);
    send(0, 0, 0, 10, true, true);
    send(0, 1, 0, 15, true, false);
    merger.draft(window(0));

    merger.hear(window(0), Map.of(1, new LeaderWindowOffsets(0, 10, 0, true)));

    assertThat(result(0).events()).isEqualTo(20);
    assertThat(result(0).eventsMissing()).hasValue(10);
  }

  @Test
  void aReplacedInputIsRecordedAsLostEvenIfNoReaderReported() {
    merger.inputWasReplaced(window(1), 2);

    assertThat(merger.draft(window(0)).decision().used()).allMatch(MergeDecision.Used::lossy);
  }

  private static Merger merger(boolean waitsForAll, PublicationLedger ledger, long nowMs) {
    return new Merger(
        Toy.COMPILED, new Merger.Settings(0, waitsForAll, 10, MAX_BYTES), ledger, 2, nowMs);
  }

  private Optional<Long> due(long nowMs) {
    return merger.due(nowMs, nowMs);
  }

  private void sendWhole(int window) {
    send(window, 0, 10L * window, 10L * window + 10, true, true);
    send(window, 1, 10L * window, 10L * window + 10, true, true);
  }

  private void send(int n, int partition, long from, long to, boolean opens, boolean closes) {
    OffsetSpan span = new OffsetSpan(partition, from, to, opens, closes, false);
    topic.add(Partial.parse(Toy.partial(topic.size(), window(n), span).toBytes()).orElseThrow());
    merger.accept(topic.get(topic.size() - 1), topic.size() - 1, window(n + 1));
  }

  private void publish(long windowMs) {
    merger.draft(windowMs);
    merger.settle(merger.ledgerWith(windowMs), windowMs + Toy.WINDOW_MS);
  }

  private Result result(int n) {
    return merger.draft(window(n)).result();
  }

  private Result.Answer answer(int n) {
    return result(n).answers().get(0);
  }

  private Bound sum(int n) {
    return answer(n).rows().get(0).measures().get(0);
  }
}

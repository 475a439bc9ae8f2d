package dev.weir.core.arrival;

import static dev.weir.core.Toy.window;
import static dev.weir.core.arrival.Cuts.read;
import static dev.weir.core.arrival.Cuts.table;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.UnrecountableReason;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AcceptedCutsTest {

  @Test
  void theFirstWriterWinsInEachPartition() {
    WindowBoundaryCut onlyFirst =
        Cuts.of(1, false, "topic", 2, List.of(new WindowBoundaryCut.End(0, 10, 0, false)));
    AcceptedCuts partly = table(read(0, 0, 0), onlyFirst);
    AcceptedCuts table = partly.plus(read(1, 11, 21)).plus(read(1, 12, 22));

    assertThat(partly.reaches(window(1))).isFalse();
    assertThat(table.of(0).offsetAt(window(1))).hasValue(10);
    assertThat(table.of(1).offsetAt(window(1))).hasValue(21);
  }

  @Test
  void anEndThatWasReadSaysNothingOfABoundaryThatItsWriterDidNotKnow() {
    AcceptedCuts table = table(read(0, 3), read(1, 10), read(2, 10), read(3, 10));
    long halfMs = (window(1) - window(0)) / 2;

    assertThat(table.doubtAt(window(0) + halfMs)).isEqualTo(new CutDoubt(7, 0));
    assertThat(List.of(window(1), window(1) + halfMs, window(2), window(3)))
        .map(table::doubtAt)
        .containsOnly(CutDoubt.NONE);
  }

  @Test
  void aCutNeverLiesBeforeTheOneBefore() {
    AcceptedCuts table = table(read(0, 0), read(1, 10), read(2, 7));

    assertThat(table.of(0).offsetAt(window(2))).hasValue(10);
    assertThat(table.lossMs()).isZero();
  }

  @Test
  void aCutSaysNothingOfAResultThatRacedWithItAndReachedFurther() {
    AcceptedCuts table = table(read(0, 0), read(1, 10));

    assertThat(table.doubtAtEndOf(resultUpTo(10), window(1))).isEqualTo(CutDoubt.NONE);
    assertThat(table.doubtAtEndOf(resultUpTo(11), window(1))).isEqualTo(CutDoubt.UNKNOWN);
    assertThat(table.doubtAtEndOf(resultUpTo(10), window(2))).isEqualTo(CutDoubt.UNKNOWN);
  }

  private static List<MergeDecision.Used> resultUpTo(long offset) {
    var extent = new PartitionWindowOffsets(0, offset, false);
    return List.of(new MergeDecision.Used(0, false, extent, false));
  }

  @Test
  void anOffsetAfterAnIdleStretchIsInTheWindowInWhichItArrived() {
    PartitionCuts cuts = table(read(0, 0), read(1, 5), read(2, 5), read(3, 5), read(4, 9)).of(0);

    assertThat(cuts.stretchOf(4).windowMs()).isEqualTo(window(0));
    assertThat(cuts.stretchOf(5).windowMs()).isEqualTo(window(3));
    assertThat(cuts.stretchOf(9).windowMs()).isEqualTo(window(4));
    assertThat(cuts.offsetAt(window(2))).hasValue(5);
  }

  @Test
  void aPartitionThatIsAddedWasEmptyAtEveryEarlierBoundary() {
    AcceptedCuts table = table(read(0, 0), read(1, 10), read(1, 11, 3), read(2, 20, 4));

    assertThat(table.of(1).offsetAt(window(1))).hasValue(0);
    assertThat(table.of(1).stretchOf(0).windowMs()).isEqualTo(window(1));
    assertThat(table.wasReadAt(window(1))).isTrue();
  }

  @Test
  void oneCutByTimestampsMarksItsBoundaryEvenIfNothingArrived() {
    WindowBoundaryCut missed =
        Cuts.of(2, true, "topic", 1, List.of(new WindowBoundaryCut.End(0, 5, 0, false)));
    AcceptedCuts table = table(read(0, 0), read(1, 5), missed, read(3, 5));

    assertThat(table.wasReadAt(window(1))).isTrue();
    assertThat(table.wasReadAt(window(2))).isFalse();
    assertThat(table.wasReadAt(window(3))).isTrue();
    assertThat(table.wasReadAt(window(4))).isFalse();
  }

  @Test
  void aTruncatedLogLosesTheWindowsThatReachedFurther() {
    WindowBoundaryCut truncated =
        Cuts.of(3, false, "topic", 1, List.of(new WindowBoundaryCut.End(0, 15, 1, true)));
    AcceptedCuts before = table(read(0, 0), read(1, 10), read(2, 20));
    AcceptedCuts table = before.plus(truncated).plus(read(4, 18));

    assertThat(table.lossMs()).isEqualTo(window(3));
    assertThat(table.of(0).stretchOf(9).isLost()).isFalse();
    assertThat(table.of(0).stretchOf(12).isLost()).isTrue();
    assertThat(table.of(0).stretchOf(16).windowMs()).isEqualTo(window(3));
    assertThat(before.of(0).offsetAt(window(2))).hasValue(20);
  }

  @Test
  void aLossIsRememberedEvenIfTheLogGrewBackToTheSameOffset() {
    WindowBoundaryCut regrown =
        Cuts.of(2, false, "topic", 1, List.of(new WindowBoundaryCut.End(0, 10, 1, true)));
    PartitionCuts cuts = table(read(0, 0), read(1, 10), regrown, read(3, 10), read(4, 12)).of(0);

    assertThat(cuts.hasLossIn(window(0), window(1))).isFalse();
    assertThat(cuts.hasLossIn(window(1), window(2))).isTrue();
    assertThat(cuts.hasLossIn(window(0), window(4))).isTrue();
    assertThat(cuts.hasLossIn(window(2), window(4))).isFalse();
  }

  @Test
  void onlyACutByTimestampsWithNoLossOrNewLeaderBeforeItOverrulesAResult() {
    AcceptedCuts table = table(read(0, 0), read(1, 10), missed(2, 0, false));

    assertThat(table.of(0).wasMissedWithoutLoss(window(1))).isFalse();
    assertThat(table.of(0).wasMissedWithoutLoss(window(2))).isTrue();
    assertThat(table.of(0).wasMissedWithoutLoss(window(3))).isFalse();
    assertThat(table.plus(missed(3, 0, false)).of(0).wasMissedWithoutLoss(window(3))).isTrue();
    assertThat(table.plus(missed(3, 1, false)).of(0).wasMissedWithoutLoss(window(3))).isFalse();
    assertThat(table.plus(missed(3, 0, true)).of(0).wasMissedWithoutLoss(window(3))).isFalse();
  }

  @Test
  void aResultThatRacedWithAMissedCutIsRecounted() {
    assertThat(obstacleToRecountingARace(0)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: CUT-1, a result that raced with a cut has no bill under a new leader",
      withExceptions = AssertionError.class)
  void aResultThatRacedWithAMissedCutIsRecountedIfANewLeaderKeptItsOffsets() {
    assertThat(obstacleToRecountingARace(1)).isEmpty();
  }

  /**
   * The result reached offset 15, and the cut is at 12. The log still has the first leader's
   * batches up to 20, which shows that none of them was replaced.
   */
  private static Optional<UnrecountableReason> obstacleToRecountingARace(int epochAtCut) {
    AcceptedCuts table = table(read(0, 0), read(1, 10), missed(2, epochAtCut, false));
    var result = new PartitionWindowOffsets(10, 15, false);
    var range =
        new CompletenessCheckedRead.Range(
            0, window(1), window(2), window(2) - window(1), windowMs -> result);
    var recount = new CompletenessCheckedRead(range, (windowMs, batch) -> {});
    recount.locatedExactly(10);
    recount.letOverrule(table.of(0)::wasMissedWithoutLoss);
    recount.take(Toy.blockOfEpoch(10, 12, window(1), 0));
    recount.take(Toy.blockOfEpoch(12, 20, window(2), 0));
    assertThat(recount.isDone()).isTrue();
    return recount.obstacle();
  }

  @Test
  void cutsThatWereAllMadeAfreshOverruleNoResult() {
    var ends = List.of(new WindowBoundaryCut.End(0, 3, 0, false));
    var first =
        new WindowBoundaryCut(window(0), window(1), window(2), true, "node", "topic", 1, ends);

    assertThat(table(first, missed(2, 0, false)).of(0).wasMissedWithoutLoss(window(2))).isFalse();
  }

  @Test
  void cutsThatGoBackToTheJobsStartOverruleAResultThoughNoEndWasRead() {
    var first = Cuts.of(0, true, "topic", 1, List.of(new WindowBoundaryCut.End(0, 0, 0, false)));
    AcceptedCuts table = table(first, missed(1, 0, false), missed(2, 0, false));

    assertThat(table.of(0).wasMissedWithoutLoss(window(2))).isTrue();
  }

  private static WindowBoundaryCut missed(int window, int epoch, boolean truncated) {
    var end = new WindowBoundaryCut.End(0, 12, epoch, truncated);
    return Cuts.of(window, true, "topic", 1, List.of(end));
  }

  @Test
  void aCutThatIsMissingFromTheTopicIsALoss() {
    assertThat(table(read(0, 0), read(2, 20)).lossMs()).isEqualTo(window(2));
  }

  @Test
  void aTopicThatIsCreatedAgainBeginsAtOffsetZero() {
    WindowBoundaryCut again =
        Cuts.of(2, false, "other", 1, List.of(new WindowBoundaryCut.End(0, 3, 0, false)));
    AcceptedCuts table = table(read(0, 0), read(1, 10), again, read(2, 20));

    assertThat(table.topicId()).isEqualTo("other");
    assertThat(table.of(0).offsetAt(window(0))).isEmpty();
    assertThat(table.of(0).offsetAt(window(1))).hasValue(0);
    assertThat(table.of(0).offsetAt(window(2))).hasValue(3);
  }

  @Test
  void everyWindowUntilANewTopicWasFirstSeenMayHaveLostEvents() {
    AcceptedCuts table = table(read(0, 0), read(1, 10));
    List<WindowBoundaryCut.End> ends = List.of(new WindowBoundaryCut.End(0, 1, 0, false));
    for (int w = 2; w <= 7; w++) {
      long takenAtMs = Math.max(window(w), window(4)) + 500;
      table =
          table.plus(
              new WindowBoundaryCut(
                  window(w - 1), window(w), takenAtMs, true, "node", "other", 1, ends));
    }

    assertThat(table.lossMs()).isEqualTo(window(5));
    for (int w = 1; w < 7; w++) {
      assertThat(table.of(0).hasLossIn(window(w), window(w + 1))).isEqualTo(w < 5);
      assertThat(table.of(1).hasLossIn(window(w), window(w + 1))).isEqualTo(w < 5);
    }
  }

  @Test
  void itForgetsTheOldestCutsAndThenPlacesNoOffsetInTheirWindows() {
    AcceptedCuts table = AcceptedCuts.empty(100);
    for (int window = 0; window <= 1000; window++) {
      table = table.plus(read(window, 10L * window));
    }

    assertThat(table.of(0).offsetAt(window(899))).isEmpty();
    assertThat(table.of(0).stretchOf(8990).isLost()).isTrue();
    assertThat(table.of(0).offsetAt(window(930))).hasValue(9300);
  }
}

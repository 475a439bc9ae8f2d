package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.merge.AdJob.Reading;
import dev.weir.core.merge.AdTraffic.Keys;
import dev.weir.core.merge.AdTraffic.Shape;
import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class UnreadInputBoundsTest {

  private static final int WINDOWS = 15;
  private static final Reading ONE_IS_DEAD = (reader, step) -> reader == 0 ? 0 : 1;

  /** In the last two, a fifth of the campaigns change just as one reader of four stops reading. */
  private enum Change {
    NONE((w, c, time) -> 1),
    DRIFT((w, c, time) -> (c + w) % 2 == 0 ? 0.1 + 0.9 * time : 1 - 0.9 * time),
    TENFOLD_SURGE((w, c, time) -> (c + w) % 5 == 0 && time > 0.95 ? 1 : 0.1),
    NEW_CAMPAIGNS((w, c, time) -> (c + w) % 5 == 0 && time < 0.95 ? 0 : 1);

    @SuppressWarnings("ImmutableEnumChecker") // A pure function.
    final Shape shape;

    Change(Shape shape) {
      this.shape = shape;
    }
  }

  static List<Arguments> cases() {
    List<Arguments> cases = new ArrayList<>();
    for (Keys keys : Keys.values()) {
      for (Change change : Change.values()) {
        cases.add(Arguments.of(keys, change));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("cases")
  void holdWhenAReaderMissesTheEndOfAWindow(Keys keys, Change change) {
    AdJob job = job(keys, change.shape, Job.Bounds.LEARNED);

    for (int stopsAt : new int[] {99, 95, 60}) {
      assertThat(job.score(WINDOWS, stopping(stopsAt, 1)).coverage()).isGreaterThan(0.95);
    }
    assertThat(job.score(WINDOWS, stopping(95, 0.25)).coverage()).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void holdThoughCampaignsBeginOrSurgeInAMomentThatEveryReaderMissed(Keys keys) {
    for (Change change : List.of(Change.TENFOLD_SURGE, Change.NEW_CAMPAIGNS)) {
      AdJob job = job(keys, change.shape, Job.Bounds.LEARNED);

      assertThat(job.score(3, (reader, step) -> step >= 95 ? 0 : 1).coverage()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void everyRowAndTheUnlistedHaveRoomForEveryUnreadEventAtTheCap(Keys keys) {
    Result result = job(keys, Shape.STEADY, Job.Bounds.LEARNED).next(stopping(99, 1)).result();
    Result.Answer answer = result.answers().get(0);
    double worstCase = (double) (result.eventsUnread() * AdTraffic.CAP);

    assertThat(answer.rows())
        .extracting(row -> row.measures().get(0))
        .allMatch(spend -> spend.high() == spend.low() + worstCase);
    assertThat(answer.unlisted().get(answer.query().measures().get(0).name()))
        .isEqualTo(new Result.Unlisted(worstCase, worstCase));
  }

  @ParameterizedTest
  @EnumSource(names = {"HASHED", "SPREAD"})
  void estimatesIncludeWhatUnreadEventsAreExpectedToBeWorth(Keys keys) {
    AdJob.Score score = job(keys, Shape.STEADY, Job.Bounds.LEARNED).score(3, stopping(99, 1));

    assertThat(score.bias()).isCloseTo(0, within(0.0005));
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void aWholeReaderMissingLeavesEveryGroupARowAndAnUnbiasedEstimate(Keys keys) {
    AdJob job = job(keys, Shape.STEADY, Job.Bounds.LEARNED);
    job.next(Reading.ALL);
    AdJob.Score score = job.score(WINDOWS, ONE_IS_DEAD);

    assertThat(score.coverage()).isGreaterThan(0.95);
    assertThat(score.bias()).isCloseTo(0, within(0.01));
    assertThat(job.next(ONE_IS_DEAD).result().answers().get(0).rows()).hasSize(100);
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void aWholeReaderMissingWhileTheOthersSkipGivesTheWorstCaseOnlyToWhatIsUnread(Keys keys) {
    AdJob job = job(keys, Shape.STEADY, Job.Bounds.LEARNED);
    job.next(Reading.ALL);
    Result result = job.next((reader, step) -> reader == 0 ? 0 : 0.2).result();
    double worstCase = (double) (result.eventsUnread() * AdTraffic.CAP);

    assertThat(result.answers().get(0).rows())
        .extracting(row -> row.measures().get(0))
        .hasSize(100)
        .allMatch(spend -> spend.high() - worstCase < 10 * spend.estimate());
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void holdWithoutAnyMemoryOfTheMissingPartitions(Keys keys) {
    AdJob job = job(keys, Shape.STEADY, Job.Bounds.LEARNED);

    assertThat(job.score(WINDOWS, ONE_IS_DEAD).coverage()).isGreaterThan(0.95);
    assertThat(job.score(2, (reader, step) -> 0).coverage()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void noBoundIsWithinTheTargetAndEveryRowIsFlagged(Keys keys) {
    for (double keep : new double[] {1, 0.999}) {
      Result result = job(keys, Shape.STEADY, Job.Bounds.LEARNED).next(stopping(99, keep)).result();

      assertThat(result.eventsUnread())
          .isPositive()
          .isEqualTo(result.eventsMissing().orElseThrow());
      assertThat(result.answers().get(0).rows())
          .allMatch(row -> row.reasons().contains(Result.Reason.MISSING_INPUT))
          .flatExtracting(Result.Row::measures)
          .noneMatch(bound -> bound.isWithin(0.01));
    }
  }

  @Test
  void aJobThatAsksForTheWorstCaseImputesNothing() {
    Result result =
        job(Keys.SPREAD, Shape.STEADY, Job.Bounds.WORST_CASE).next(stopping(99, 1)).result();
    Bound spend = result.answers().get(0).rows().get(0).measures().get(0);

    assertThat(result.eventsUnread()).isZero();
    assertThat(spend.estimate()).isEqualTo(spend.low());
    assertThat(spend.high() - spend.low())
        .isEqualTo((double) (result.eventsMissing().orElseThrow() * AdTraffic.CAP));
  }

  @ParameterizedTest
  @EnumSource(Keys.class)
  void theDecisionAndThePartialsGiveTheSameResultAgain(Keys keys) {
    AdJob job = job(keys, Shape.STEADY, Job.Bounds.LEARNED);
    job.next(Reading.ALL);
    Merger.Draft draft =
        job.next((reader, step) -> reader == 0 || (reader == 1 && step > 90) ? 0 : 0.3);
    MergeDecision decision =
        MergeDecision.parse(job.merger.decide(draft, 0).toBytes()).orElseThrow();
    List<Partial> added = new ArrayList<>();
    for (long id : decision.partials()) {
      job.partials.stream().filter(each -> each.header().id() == id).forEach(added::add);
    }

    var sums =
        new WindowSums(job.compiled, added, decision.used(), decision.past(), decision.room());
    assertThat(
            ResultBuilder.result(
                job.compiled, decision.windowMs(), 0, sums, decision.priorEvidence()))
        .isEqualTo(draft.result());
  }

  @Test
  void aDecisionLeavesOutEarlierRatesThatWouldMakeItTooLargeForTheLog() {
    AdJob job = job(Keys.SPREAD, Shape.STEADY, Job.Bounds.LEARNED);
    Reading mostAreDead = (reader, step) -> reader == 0 ? 1 : 0;
    job.next(Reading.ALL);
    MergeDecision withRates = job.merger.decide(job.next(mostAreDead), 0);
    int largestBytes = withRates.toBytes().length / 2;

    job.merger.limitDecisionsTo(largestBytes);

    assertThat(withRates.past().strata()).isNotEmpty();
    assertThat(job.merger.decide(job.next(mostAreDead), 0).toBytes()).hasSizeLessThan(largestBytes);
    assertThat(job.score(WINDOWS, mostAreDead).coverage()).isGreaterThan(0.95);
  }

  private static Reading stopping(int atStep, double keep) {
    return (reader, step) -> reader == 0 && step >= atStep ? 0 : keep;
  }

  private static AdJob job(Keys keys, Shape shape, Job.Bounds bounds) {
    return new AdJob(new AdTraffic(keys, shape, 100, 16, 200_000, 1), 4, bounds);
  }
}

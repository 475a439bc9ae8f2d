package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.verify.truth.ExactGroupTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Traffic whose skipped ranges hide something that a group's own sample does not show. */
class SkippedRangeCoverageTest {

  private static final Job JOB = SimulatedJobs.pacing(95);
  private static final Query QUERY = JOB.queries().get(0);
  private static final double STATED = 0.95;
  private static final int BATCHES = 200;
  private static final int SPEND = 0;
  private static final int IMPRESSIONS = 1;
  private static final int CLICKS = 2;

  /** Gives the events of a partition's next batch. */
  private interface Batches {
    LongStream next(int partition, boolean inBurst);
  }

  /** Each of some jobs has calm windows, and then a burst in which a share is read. */
  private record Bursts(
      int jobs, int calm, int windows, int partitions, IntToDoubleFunction keep) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final RowScore score = new RowScore();
  private final CoverageCount rows = score.rows;
  private final CoverageCount unflagged = score.unflagged;

  /** The rows whose bounds are within the target, flagged or not. */
  private final CoverageCount narrow = new CoverageCount();

  private double abortChance;
  private int markersAfterABatch;
  private boolean leadersAnswer;
  private boolean leadersAreSilent;

  @Test
  void dearEventsOutsideTheirKeysPartitionAreCovered() {
    run(
        new Bursts(4, 2, 4, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) ->
            LongStream.concat(
                partition == 0
                    ? events(200, () -> event(0, 1000))
                    : events(100, () -> event(10 * partition + random.nextInt(10), 1000)),
                sometimes(0.05, events(1, () -> event(10 + random.nextInt(30), 50_000)))));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aHeavyTailIsCoveredInTheWindowThatBringsIt() {
    run(
        new Bursts(60, 2, 1, 2, partition -> 0.05),
        SPEND,
        (partition, inBurst) ->
            events(
                100,
                () ->
                    event(
                        (int) Math.pow(50, random.nextDouble()),
                        logNormal(18, inBurst ? 2.3 : 0.5))));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void smallGroupsWhoseValuesAreMostlyZeroAreCovered() {
    run(
        new Bursts(4, 4, 10, 4, partition -> 0.02),
        SPEND,
        (partition, inBurst) ->
            events(
                50,
                () ->
                    event(
                        random.nextBoolean() ? 0 : random.nextInt(55),
                        random.nextInt(10) < 3 ? logNormal(1000, 0.3) : 0)));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void stormsOfClicksInAFewGroupsAreCoveredInTheFirstOverload() {
    run(
        new Bursts(40, 1, 2, 1, partition -> 0.2),
        CLICKS,
        (partition, inBurst) -> {
          long click = PackedEvent.asClick(event(random.nextInt(4), 0));
          return LongStream.concat(
              events(100, () -> event(random.nextInt(4), 1000)),
              sometimes(0.1, events(random.nextInt(5) == 0 ? 30 : 1, () -> click)));
        });

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aRowIsNotUnflaggedJustBecauseItsAbortsWereAllSkipped() {
    abortChance = 0.75 / BATCHES;
    run(
        new Bursts(6, 3, 12, 4, partition -> 0.5),
        IMPRESSIONS,
        (partition, inBurst) -> events(100, () -> event(partition, 1000)));

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void dearStraysAreRememberedFromEarlierWindows() {
    run(new Bursts(8, 4, 4, 4, partition -> partition == 0 ? 0.1 : 1), SPEND, rareDearStrays(0.05));

    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void straysThatComeInRunsAreCovered() {
    run(
        new Bursts(4, 4, 4, 4, partition -> partition == 0 ? 0.1 : 1),
        IMPRESSIONS,
        (partition, inBurst) ->
            partition == 0
                ? LongStream.concat(
                    events(100, () -> event(0, 1000)),
                    sometimes(
                        0.025,
                        LongStream.of(event(10 + random.nextInt(30), 1000))
                            .flatMap(stray -> events(50, () -> stray))))
                : events(100, () -> event(10 * partition + random.nextInt(10), 1000)));

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void oneCampaignThatIsSentRoundAllPartitionsDoesNotFlagTheOthers() {
    run(
        new Bursts(1, 6, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) ->
            LongStream.concat(hashed(partition, 100), events(1, () -> event(99, 1000))));

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(narrow.answers()).isGreaterThan(rows.answers() * 9 / 10);
  }

  @Test
  void runsOfStraysThatOutnumberTheirGroupsAreCovered() {
    run(
        new Bursts(6, 8, 6, 4, partition -> partition == 0 ? 0.2 : 1),
        IMPRESSIONS,
        (partition, inBurst) ->
            LongStream.concat(
                partition == 0 ? runOf(inBurst ? 1000 : 200, 0) : hashed(partition, 2),
                sometimes(partition == 0 ? 0.03 : 0, runOf(400, 10 + random.nextInt(30)))));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aBatchOfManyGroupsStraysIsCovered() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(3, 6, 4, 4, partition -> partition == 0 ? 0.5 : 1),
        IMPRESSIONS,
        (partition, inBurst) -> {
          boolean flushes = partition == 0 && batches.incrementAndGet() % (BATCHES - 7) == 0;
          return LongStream.concat(
              hashed(partition, 100),
              events(flushes ? 900 : 0, () -> event(10 + random.nextInt(30), 1000)));
        });

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void aSmallFlushOfStraysToAHotPartitionIsCovered() {
    runWithAFlushInEveryWindow(60, 20);

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aLargeFlushOfStraysToAHotPartitionIsCovered() {
    runWithAFlushInEveryWindow(600, 20);

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aSmallFlushOfStraysAsEachWindowBeginsIsCovered() {
    runWithAFlushInEveryWindow(60, 0);

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aRunOfEveryGroupsStraysInEveryWindowIsCovered() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(4, 4, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          int batch = partition == 0 ? batches.getAndIncrement() % BATCHES : 0;
          return LongStream.concat(
              hashed(partition, 2), runOf(batch % 6 == 5 ? 30 : 0, 10 + batch / 6 % 30));
        });

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aFlushOfAFewGroupsStraysIsCovered() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(4, 8, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          boolean flushes = partition == 0 && batches.getAndIncrement() % BATCHES == 20;
          return LongStream.concat(
              hashed(partition, 2),
              events(flushes ? 280 : 0, () -> event(10 + random.nextInt(7), 1000)));
        });

    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void aFlushBesideSteadyStraysIsCovered() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(4, 8, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          boolean flushes = partition == 0 && batches.getAndIncrement() % BATCHES == 20;
          int strays = flushes ? 600 : partition == 0 ? 3 : 0;
          return LongStream.concat(
              hashed(partition, 20), events(strays, () -> event(10 + random.nextInt(30), 1000)));
        });

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void steadyStraysAreNotTakenForAFlush() {
    run(
        new Bursts(3, 6, 4, 4, partition -> partition == 0 ? 0.5 : 1),
        SPEND,
        (partition, inBurst) ->
            LongStream.concat(
                hashed(partition, 100), events(3, () -> event(10 + random.nextInt(30), 1000))));

    assertThat(narrow.answers()).isGreaterThan(rows.answers() * 8 / 10);
  }

  @Test
  void campaignsThatAllMoveOnceAreNotFlagged() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(1, 6, 2, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          int batch = batches.getAndIncrement();
          boolean halfWay = batch >= 5 * 4 * BATCHES && batch % BATCHES >= BATCHES / 2;
          boolean moved = partition > 0 && (halfWay || inBurst);
          return hashed(moved ? partition % 3 + 1 : partition, 100);
        });

    assertThat(narrow.answers()).isGreaterThan(rows.answers() * 9 / 10);
  }

  @Test
  void aFlushThatHasStoppedIsForgotten() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(1, 13, 2, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          int batch = partition == 0 ? batches.getAndIncrement() : 0;
          boolean flushes = batch < 3 * BATCHES && batch % BATCHES == 20;
          return LongStream.concat(
              hashed(partition, 100),
              events(flushes ? 30_000 : 0, () -> event(10 + random.nextInt(30), 1000)));
        });

    assertThat(narrow.answers()).isGreaterThan(rows.answers() * 9 / 10);
  }

  @Test
  void oneRunOfStraysLongAgoDoesNotFlagEveryGroup() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(1, 30, 2, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) ->
            LongStream.concat(
                hashed(partition, 100), runOf(batches.incrementAndGet() == 10 ? 500 : 0, 11)));

    assertThat(narrow.answers()).isGreaterThan(rows.answers() / 2);
  }

  @Test
  void aCampaignThatMovesToAnotherPartitionDoesNotFlagTheOthers() {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(1, 6, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          int home = batches.getAndIncrement() < 3 * 4 * BATCHES ? 1 : 2;
          return LongStream.concat(hashed(partition, 100), runOf(partition == home ? 10 : 0, 99));
        });

    assertThat(narrow.answers()).isGreaterThan(rows.answers() * 9 / 10);
  }

  @Test
  void oneCampaignsSteadyStraysDoNotFlagEveryGroup() {
    run(
        new Bursts(1, 6, 2, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) ->
            LongStream.concat(hashed(partition, 100), runOf(partition == 0 ? 2 : 0, 11)));

    assertThat(narrow.answers()).isGreaterThan(rows.answers() / 2);
  }

  @Test
  void dearStraysAreAllowedForUntilAJobHasReadEnoughToRuleThemOut() {
    run(
        new Bursts(20, 0, 1, 4, partition -> partition == 0 ? 0.1 : 1),
        SPEND,
        rareDearStrays(0.05));

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(narrow.answers() == 0 ? 1 : narrow.share()).isGreaterThan(STATED);
  }

  @Test
  void rowsThatMayHideABurstsFirstDearStraysAreFlagged() {
    run(new Bursts(8, 4, 4, 4, partition -> partition == 0 ? 0.1 : 1), SPEND, rareDearStrays(0));

    assertThat(narrow.share()).as("no narrow bound can cover them").isLessThan(STATED);
    assertThat(unflagged.answers() == 0 ? 1 : unflagged.share()).isGreaterThan(STATED);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: BOUNDS-1 flagged rows can miss a burst's first dear strays",
      withExceptions = AssertionError.class)
  void rowsHoldThoughABurstBringsTheFirstDearStrays() {
    run(new Bursts(8, 4, 4, 4, partition -> partition == 0 ? 0.1 : 1), SPEND, rareDearStrays(0));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aSumThatIsNearlyAlwaysZeroIsCoveredInAJobsFirstWindow() {
    run(
        new Bursts(60, 0, 1, 1, partition -> 0.05),
        SPEND,
        (partition, inBurst) ->
            events(30, () -> event(random.nextInt(3), random.nextInt(500) == 0 ? 5000 : 0)));

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aFirstAbortIsCoveredOnceAnyMarkerHasBeenSeen() {
    markersAfterABatch = 1;
    runIntoAFirstAbort();

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aFirstAbortIsCoveredOnceLeadersHaveToldOfItsTransaction() {
    leadersAnswer = true;
    runIntoAFirstAbort();

    assertThat(rows.share()).isGreaterThan(STATED);
  }

  @Test
  void aRowThatMayHideAFirstAbortIsCoveredAndFlaggedUntilLeadersHaveAnswered() {
    leadersAreSilent = true;
    runIntoAFirstAbort();

    assertThat(rows.share()).isGreaterThan(STATED);
    assertThat(unflagged.answers()).isZero();
  }

  @Test
  void thatRowIsNotFlaggedOnceTheyHaveToldOfNoTransaction() {
    // Until three windows' worth are read, it is too wide because of batches not yet met.
    run(
        new Bursts(1, 0, 11, 1, partition -> 0.3),
        IMPRESSIONS,
        (partition, inBurst) -> runOf(1000, 0));

    assertThat(unflagged.answers()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: BOUNDS-10, a first window that skips allows for batches not yet met",
      withExceptions = AssertionError.class)
  void thatRowIsNotFlaggedInTheFirstWindow() {
    run(
        new Bursts(1, 0, 1, 1, partition -> 0.3),
        IMPRESSIONS,
        (partition, inBurst) -> runOf(1000, 0));

    assertThat(unflagged.answers()).isOne();
  }

  /** The small campaigns have 1,200 events a window at home, and a flush in the hot partition. */
  private void runWithAFlushInEveryWindow(int strays, int inBatch) {
    AtomicInteger batches = new AtomicInteger();
    run(
        new Bursts(4, 8, 3, 4, partition -> partition == 0 ? 0.2 : 1),
        SPEND,
        (partition, inBurst) -> {
          boolean flushes = partition == 0 && batches.getAndIncrement() % BATCHES == inBatch;
          return LongStream.concat(
              hashed(partition, 2),
              events(flushes ? strays : 0, () -> event(10 + random.nextInt(30), 1000)));
        });
  }

  private void runIntoAFirstAbort() {
    abortChance = 1.0 / BATCHES;
    run(
        new Bursts(60, 0, 1, 1, partition -> 0.3),
        IMPRESSIONS,
        (partition, inBurst) -> events(1000, () -> event(0, 1000)));
  }

  /** One campaign fills partition 0, and ten share each of the others, in batches of a size. */
  private LongStream hashed(int partition, int size) {
    return partition == 0
        ? runOf(200, 0)
        : events(size, () -> event(10 * partition + random.nextInt(10), 1000));
  }

  private LongStream runOf(int length, int campaign) {
    return events(length, () -> event(campaign, 1000));
  }

  /** One campaign fills partition 0, but for a rare dear event of one that lives elsewhere. */
  private Batches rareDearStrays(double chanceInCalm) {
    return (partition, inBurst) ->
        partition == 0
            ? LongStream.concat(
                events(200, () -> event(0, 1000)),
                sometimes(
                    inBurst ? 0.05 : chanceInCalm,
                    events(1, () -> event(10 + random.nextInt(30), 200_000))))
            : events(100, () -> event(10 * partition + random.nextInt(10), 1000));
  }

  private void run(Bursts bursts, int measure, Batches batches) {
    for (int job = 0; job < bursts.jobs(); job++) {
      SamplingPipeline pipeline = new SamplingPipeline(JOB, bursts.partitions(), random.nextLong());
      for (int index = 0; index < bursts.calm(); index++) {
        pipeline.run(window(bursts, index, batches), ReadBudget.EXACT);
      }
      for (int index = bursts.calm(); index < bursts.calm() + bursts.windows(); index++) {
        WindowPopulation window = window(bursts, index, batches);
        SamplingPipeline.Budgets budgets =
            (p, ms) -> new ReadBudget(bursts.keep().applyAsDouble(p), Double.POSITIVE_INFINITY);
        if (leadersAnswer && hasAbort(window)) {
          pipeline.inputHasTransactions();
        }
        pipeline.transactionsAreCheckedTo(
            window.windowMs() + (leadersAreSilent ? 0 : SimulatedJobs.WINDOW_MS));
        judge(pipeline.run(window, budgets), window, measure);
      }
    }
  }

  private static boolean hasAbort(WindowPopulation window) {
    return window.partitions().stream()
        .flatMap(List::stream)
        .anyMatch(batch -> batch.events() == 0);
  }

  private void judge(Merger.Draft draft, WindowPopulation window, int measure) {
    score.add(draft, window, measure);
    for (Result.Row row : draft.result().answers().get(0).rows()) {
      ExactGroupTotals truth = window.truth().groups(QUERY).get(row.group());
      double exact = truth.value(QUERY, measure);
      Bound bound = row.measures().get(measure);
      boolean holds = bound.low() <= exact && exact <= bound.high();

      if (bound.isWithin(QUERY.target())) {
        narrow.add(holds, 1);
      }
    }
  }

  private WindowPopulation window(Bursts bursts, int index, Batches batches) {
    long windowMs = SimulatedJobs.START_MS + index * SimulatedJobs.WINDOW_MS;
    ExactWindowAnswers truth = new ExactWindowAnswers();
    List<List<PackedBatch>> partitions = new ArrayList<>();
    for (int partition = 0; partition < bursts.partitions(); partition++) {
      List<PackedBatch> log = new ArrayList<>();
      for (long offset = (long) index << Integer.SIZE; log.size() < BATCHES; ) {
        long timeMs = windowMs + log.size() * SimulatedJobs.WINDOW_MS / BATCHES;
        long[] events = batches.next(partition, index >= bursts.calm()).toArray();
        log.add(new PackedBatch(offset, timeMs, events, random.nextDouble() < abortChance));
        offset += events.length + markersAfterABatch;
      }
      log.forEach(truth::add);
      partitions.add(log);
    }
    return new WindowPopulation(windowMs, partitions, truth.answers(JOB));
  }

  private LongStream sometimes(double chance, LongStream events) {
    return random.nextDouble() < chance ? events : LongStream.empty();
  }

  private long logNormal(double median, double sigma) {
    return Math.min(200_000, Math.round(median * Math.exp(sigma * random.nextGaussian())));
  }

  private static LongStream events(int count, LongSupplier each) {
    return LongStream.generate(each).limit(count);
  }

  private static long event(int campaign, long cost) {
    return PackedEvent.withGroup(PackedEvent.withCost(0, cost), campaign, 0);
  }
}

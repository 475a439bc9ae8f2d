package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.lab.sim.model.ExactWindowAnswers;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedEvent;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What bounds over skipped ranges owe to large events that were seen in earlier windows. */
class TailMemoryTest {

  private static final Job JOB = SimulatedJobs.sizes(95);
  private static final int BATCHES = 50;
  private static final int BATCH_EVENTS = 200;
  private static final int CAMPAIGNS = 10;
  private static final long PRICE = 100;
  private static final long LARGE = 1_000_000;

  private final SamplingPipeline pipeline = new SamplingPipeline(JOB, 1, 1);
  private int windows;

  @Test
  void aLargeEventInAnExactWindowIsAllowedForInTheFirstThatSkips() {
    pipeline.run(window(TailMemoryTest::oneLarge), ReadBudget.EXACT);

    assertThat(above(skip(event -> PRICE), 0)).isGreaterThan(LARGE);
  }

  @Test
  void soIsOneThatOnlyARecountHasSeen() {
    assertThat(above(skip(event -> PRICE), 0)).isLessThan(LARGE / 10.0);
    Merger.Draft recount =
        new SamplingPipeline(JOB, 1, 1).run(window(TailMemoryTest::oneLarge), ReadBudget.EXACT);

    pipeline.hear(LargestEventsReport.of(new CompiledJob(JOB), recount.sums()));

    assertThat(above(skip(event -> PRICE), 0)).isGreaterThan(LARGE);
    assertThat(above(skip(event -> PRICE), 0)).as("it is in the ledger now").isGreaterThan(LARGE);
  }

  @Test
  void aRunOfLargeEventsIsAllowedForThoughItsGroupHadNoOthers() {
    IntPredicate isInRun = event -> event >= 5_000 && event < 5_005;
    pipeline.run(
        window(
            event -> isInRun.test(event) ? LARGE : PRICE,
            event -> isInRun.test(event) ? CAMPAIGNS : event % CAMPAIGNS),
        ReadBudget.EXACT);

    assertThat(above(skip(event -> PRICE), 0)).isGreaterThan(5 * LARGE);
  }

  @Test
  void theDecisionRecordsAllThatWasLearned() {
    pipeline.run(window(TailMemoryTest::oneLarge), ReadBudget.EXACT);
    Merger.Draft draft = skip(event -> PRICE);

    MergeDecision made = draft.decision();
    byte[] bytes =
        new MergeDecision(
                made.windowMs(),
                0,
                made.method(),
                made.inputId(),
                made.used(),
                made.partials(),
                made.room(),
                made.priorEvidence(),
                made.past(),
                List.of(false, false))
            .toBytes();
    var priorEvidence = MergeDecision.parse(bytes).orElseThrow().priorEvidence();

    assertThat(
            ResultBuilder.result(
                new CompiledJob(JOB), made.windowMs(), 0, draft.sums(), priorEvidence))
        .isEqualTo(draft.result());
  }

  @Test
  void cheapGroupsOweNothingToOneWhoseEventsAreAllDear() {
    IntToLongFunction oneDear = event -> event % CAMPAIGNS == 1 ? LARGE : PRICE;
    for (int calm = 0; calm < 6; calm++) {
      pipeline.run(window(oneDear), ReadBudget.EXACT);
    }

    assertThat(above(skip(oneDear), 0)).isLessThan(LARGE / 10.0);
  }

  @Test
  void aGroupWhoseLargeEventsAreRegularSoonStopsWideningTheOthers() {
    for (int calm = 0; calm < 60; calm++) {
      pipeline.run(window(TailMemoryTest::oneLarge), ReadBudget.EXACT);
    }
    Merger.Draft draft = skip(event -> PRICE);

    assertThat(above(draft, 0)).isGreaterThan(LARGE);
    assertThat(above(draft, 1)).isLessThan(LARGE / 10.0);
  }

  /** Costs go by an event's number in its window, whose last digit is its campaign. */
  private static long oneLarge(int event) {
    return event == 5_000 ? LARGE : PRICE;
  }

  private Merger.Draft skip(IntToLongFunction costs) {
    WindowPopulation window = window(costs);
    return pipeline.run(window, SkippingPattern.keeping(0.1, false, window.offsets()));
  }

  private static double above(Merger.Draft draft, int campaign) {
    return draft.result().answers().get(0).rows().stream()
        .filter(row -> row.group().get(0).equals("c000" + campaign))
        .mapToDouble(row -> row.measures().get(0).high() - row.measures().get(0).estimate())
        .findAny()
        .orElseThrow();
  }

  private WindowPopulation window(IntToLongFunction costs) {
    return window(costs, event -> event % CAMPAIGNS);
  }

  private WindowPopulation window(IntToLongFunction costs, IntUnaryOperator campaigns) {
    long windowMs = SimulatedJobs.START_MS + windows++ * SimulatedJobs.WINDOW_MS;
    List<PackedBatch> log = new ArrayList<>();
    for (int first = 0; first < BATCHES * BATCH_EVENTS; first += BATCH_EVENTS) {
      long[] events =
          IntStream.range(first, first + BATCH_EVENTS)
              .mapToLong(
                  n ->
                      PackedEvent.withGroup(
                          PackedEvent.withCost(0, costs.applyAsLong(n)),
                          campaigns.applyAsInt(n),
                          0))
              .toArray();
      log.add(new PackedBatch(first, windowMs, events, false));
    }
    return new WindowPopulation(windowMs, List.of(log), new ExactWindowAnswers().answers(JOB));
  }
}

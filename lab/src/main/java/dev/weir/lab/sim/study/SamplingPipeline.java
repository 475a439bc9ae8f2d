package dev.weir.lab.sim.study;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.LeaderWindowOffsets;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SampleAllocation;
import dev.weir.lab.sim.model.PackedBatch;
import dev.weir.lab.sim.model.PackedDecoder;
import dev.weir.lab.sim.model.SimulatedJobs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The real scanners, merger and planner, joined directly, under budgets that a study dictates. With
 * no clock or log to model, it samples a window as fast as the scanners run.
 */
final class SamplingPipeline {

  /** Stands in for a reader's clock. */
  interface Budgets {
    ReadBudget at(int partition, long timeMs);
  }

  /**
   * How a window is read. Partitions are dealt to the readers in turn.
   *
   * @param rounds in each, a reader passes one range of each of its partitions
   * @param partials that each reader sends; it divides the rounds
   */
  record Shape(int readers, int rounds, int partials) {

    /** As with a 10 s window and a 2 s deadline, when there is little to send. */
    static final Shape USUAL = new Shape(2, 50, 2);
  }

  /** Small, so that a flood overflows. */
  private static final int ROOM = 2048;

  /** A merger's room bounds its rows too. This leaves every reservoir its full capacity. */
  private static final int ROOM_FOR_ROWS = 1 << 17;

  private final List<ScriptedReader> readers;
  private final Merger merger;
  private LatestSamplePlans plans;
  private long partialsSent;

  SamplingPipeline(Job job, int partitions, long seed) {
    this(job, partitions, Shape.USUAL, seed);
  }

  SamplingPipeline(Job job, int partitions, Shape shape, long seed) {
    this(job, partitions, shape, seed, ROOM);
  }

  SamplingPipeline(Job job, int partitions, Shape shape, long seed, int strata) {
    CompiledJob compiled = new CompiledJob(job);
    var setup =
        new BatchScanner.Setup(compiled, new PackedDecoder(job), seed, 1, (p, o, why) -> {});
    readers =
        IntStream.range(0, Math.min(partitions, shape.readers()))
            .mapToObj(number -> new ScriptedReader(setup, shape, number, strata))
            .toList();
    int room = compiled.divisions().isEmpty() ? strata : ROOM_FOR_ROWS;
    var settings = new Merger.Settings(0, false, room, Long.MAX_VALUE / 4);
    merger =
        new Merger(
            compiled,
            settings,
            PublicationLedger.startingAt(SimulatedJobs.START_MS),
            partitions,
            0);
    plans = new LatestSamplePlans(compiled, 1);
  }

  /** What the merger has planned from the windows so far. */
  LatestSamplePlans plans() {
    return plans;
  }

  /** Tells the merger what a recount has shown. */
  void hear(LargestEventsReport recount) {
    merger.hear(LargestEventsReport.parse(recount.toBytes()).orElseThrow());
  }

  /** Tells the merger what leaders say once a transaction has begun. */
  void inputHasTransactions() {
    merger.inputHasTransactions();
  }

  /** Tells the merger up to when leaders have answered that question. */
  void transactionsAreCheckedTo(long timeMs) {
    merger.transactionsAreCheckedTo(timeMs);
  }

  Merger.Draft run(WindowPopulation window, ReadBudget budget) {
    return run(window, (partition, timeMs) -> budget);
  }

  Merger.Draft run(WindowPopulation window, Budgets budgets) {
    return run(window, budgets, plans);
  }

  Merger.Draft run(WindowPopulation window, Budgets budgets, SampleAllocation allocation) {
    for (ScriptedReader reader : readers) {
      for (Partial partial : reader.read(window, budgets, allocation)) {
        merger.accept(partial, partialsSent++, 0);
      }
    }
    merger.hear(window.windowMs(), edges(window));
    Merger.Draft draft = merger.draft(window.windowMs());
    // Each window of a study has offsets of its own, so it does not carry on from the last.
    merger.settle(merger.ledgerWith(window.windowMs()).withoutBoundaries(), 0);
    plans = plans.with(0, merger.plan());
    return draft;
  }

  /** What the partitions' leaders would say. */
  private static Map<Integer, LeaderWindowOffsets> edges(WindowPopulation window) {
    Map<Integer, LeaderWindowOffsets> edges = new HashMap<>();
    for (List<PackedBatch> all : window.partitions()) {
      long to = all.get(all.size() - 1).nextOffset();
      edges.put(edges.size(), new LeaderWindowOffsets(all.get(0).baseOffset(), to, 0, true));
    }
    return edges;
  }
}

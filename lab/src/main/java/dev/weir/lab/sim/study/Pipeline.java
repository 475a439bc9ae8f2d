package dev.weir.lab.sim.study;

import dev.weir.core.control.Plans;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.sample.Allocation;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.lab.sim.model.EventBlock;
import dev.weir.lab.sim.model.Jobs;
import dev.weir.lab.sim.model.PackedDecoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The real scanners, merger and planner, joined directly, under budgets that a study dictates. With
 * no clock or log to model, it samples a window as fast as the scanners run.
 */
final class Pipeline {

  /** Stands in for the fast loop. */
  interface Budgets {
    Budget at(int partition, long timeMs);
  }

  /** Small, so that a flood overflows. */
  private static final int ROOM = 2048;

  /** A merger's room bounds its rows too. This leaves every reservoir its full capacity. */
  private static final int ROOM_FOR_ROWS = 1 << 17;

  private final List<Scanner> scanners;
  private final Merger merger;
  private final int partialsPerWindow;
  private Plans plans;
  private long partialsSent;

  Pipeline(Job job, int partitions, long seed) {
    this(job, partitions, 2, seed);
  }

  Pipeline(Job job, int partitions, int partialsPerWindow, long seed) {
    this.partialsPerWindow = partialsPerWindow;
    Layout layout = new Layout(job);
    var setup = new Scanner.Setup(layout, new PackedDecoder(job), seed, 1, (p, o, why) -> {});
    scanners = IntStream.range(0, partitions).mapToObj(p -> new Scanner(setup, p)).toList();
    int room = layout.divisions().isEmpty() ? ROOM : ROOM_FOR_ROWS;
    var settings = new Merger.Settings(0, false, room, Long.MAX_VALUE / 4);
    merger = new Merger(layout, settings, Ledger.startingAt(Jobs.START_MS), partitions, 0);
    plans = new Plans(layout, 1);
  }

  /** What the merger has planned from the windows so far. */
  Plans plans() {
    return plans;
  }

  Merger.Draft run(Population window, Budget budget) {
    return run(window, (partition, timeMs) -> budget);
  }

  Merger.Draft run(Population window, Budgets budgets) {
    return run(window, budgets, plans);
  }

  Merger.Draft run(Population window, Budgets budgets, Allocation allocation) {
    for (int partition = 0; partition < scanners.size(); partition++) {
      scan(window, partition, budgets, allocation);
    }
    Merger.Draft draft = merger.draft(window.windowMs());
    // Each window of a study numbers its offsets from 0, so it does not carry on from the last.
    merger.settle(merger.ledgerWith(window.windowMs()).withoutBoundaries(), 0);
    plans = plans.with(0, merger.plan());
    return draft;
  }

  private void scan(Population window, int partition, Budgets budgets, Allocation allocation) {
    Scanner scanner = scanners.get(partition);
    List<EventBlock> all = window.partitions().get(partition);
    int each = all.size() / partialsPerWindow;
    for (int first = 0; first < all.size(); first += each) {
      long from = all.get(first).baseOffset();
      long to = all.get(first + each - 1).nextOffset();
      scanner.begin(window.windowMs(), from, ROOM, allocation);
      for (EventBlock block : all.subList(first, first + each)) {
        scanner.offer(block, budgets.at(partition, block.timestampMs()));
      }
      boolean closes = first + each == all.size();
      Span span =
          new Span(partialsSent, window.windowMs(), partition, from, to, first == 0, closes, false);
      merger.accept(scanner.finish(span).partials().get(0), partialsSent++, 0);
    }
  }
}

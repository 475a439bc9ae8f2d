package dev.weir.query.scan;

import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.job.Layout;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.Planner;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Tiling;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Budget;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.query.Decoders;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Takes windows of sales from bytes to results, as a job does: through scanners that live on from
 * window to window, the wire, several shards and their plans. Blocks and partials end at random.
 */
final class Pipeline {

  static final int AMPLE = 10_000;

  private static final int PARTITIONS = 2;
  private static final int SHARDS = 3;

  /** A span's input, and what a scanner made of it. */
  record Scanned(List<Block> blocks, Scanner.Output output) {}

  private final Layout layout;
  private final Random random;
  private final long seed;
  private final List<Scanner> scanners;
  private final List<Planner> planners;
  private final List<Scanned> scanned = new ArrayList<>();
  private final long[] positions = new long[PARTITIONS];
  private Plans plans;
  private long windowMs;
  private int readerRoom = AMPLE;
  private int mergerRoom = AMPLE;

  Pipeline(Layout layout, Random random) {
    this.layout = layout;
    this.random = random;
    seed = random.nextLong();
    scanners = IntStream.range(0, PARTITIONS).mapToObj(this::newScanner).toList();
    planners = IntStream.range(0, SHARDS).mapToObj(shard -> new Planner(layout)).toList();
    plans = new Plans(layout, SHARDS);
  }

  Scanner newScanner(int partition) {
    return new Scanner(
        new Scanner.Setup(layout, Decoders.of(layout.job()), seed, SHARDS, (p, offset, why) -> {}),
        partition);
  }

  Pipeline withRoom(int inReader, int inMerger) {
    readerRoom = inReader;
    mergerRoom = inMerger;
    return this;
  }

  List<Scanned> scanned() {
    return scanned;
  }

  /** The next window's result from each shard. */
  List<Result> window(List<Sale> sales, Supplier<Budget> budgets) {
    windowMs += layout.job().windowMs();
    int half = sales.size() / 2;
    List<List<Scanner.Output>> outputs =
        List.of(
            scan(0, sales.subList(0, half), budgets),
            scan(1, sales.subList(half, sales.size()), budgets));
    return IntStream.range(0, SHARDS).mapToObj(shard -> merge(shard, outputs)).toList();
  }

  private List<Scanner.Output> scan(int partition, List<Sale> sales, Supplier<Budget> budgets) {
    Scanner scanner = scanners.get(partition);
    List<Scanner.Output> outputs = new ArrayList<>();
    int next = 0;
    do {
      long from = positions[partition];
      scanner.begin(windowMs, from, readerRoom, plans);
      List<Block> blocks = new ArrayList<>();
      while (next < sales.size() && random.nextInt(12) > 0) {
        int end = Math.min(sales.size(), next + 1 + random.nextInt(40));
        Block block = new SaleBlock(positions[partition], sales.subList(next, end));
        scanner.offer(block, budgets.get());
        blocks.add(block);
        positions[partition] = block.nextOffset();
        next = end;
      }
      Span span =
          new Span(
              scanned.size(),
              windowMs,
              partition,
              from,
              positions[partition],
              outputs.isEmpty(),
              next == sales.size(),
              false);
      Scanner.Output output = scanner.finish(span);
      outputs.add(output);
      scanned.add(new Scanned(blocks, output));
    } while (next < sales.size());
    return outputs;
  }

  private Result merge(int shard, List<List<Scanner.Output>> outputs) {
    Function<Scanner.Output, Partial> received =
        output -> Partial.parse(output.partials().get(shard).toBytes()).orElseThrow();
    List<Tiling> tilings =
        outputs.stream().map(all -> Tiling.of(all.stream().map(received).toList())).toList();
    WindowSums sums = new WindowSums(layout, tilings, mergerRoom);
    Planner planner = planners.get(shard);
    Result result =
        Answering.result(layout, windowMs, shard, sums, planner.doubts(sums, OutlierMemory.EMPTY));
    plans = plans.with(shard, Plan.parse(planner.learn(sums).toBytes()).orElseThrow());
    return result;
  }
}

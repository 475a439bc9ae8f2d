package dev.weir.query.scan;

import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.merge.Answering;
import dev.weir.core.merge.Cover;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.Planner;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.sample.Block;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Reservoir;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Slice;
import dev.weir.core.sample.Span;
import dev.weir.query.Decoders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes windows of sales from bytes to results, as a job does: through a scanner that lives on from
 * window to window, the wire, several shards and their plans. Blocks and partials end at random.
 */
final class Pipeline {

  static final int AMPLE = 10_000;

  private static final int PARTITIONS = 2;
  private static final int SHARDS = 3;

  /** A partial's input by partition, and what the scanner made of it. */
  record Scanned(List<List<Block>> blocks, Scanner.Output output) {}

  private final Layout layout;
  private final Random random;
  private final long seed;
  private final Scanner scanner;
  private final List<Planner> planners;
  private final List<Scanned> scanned = new ArrayList<>();
  private final long[] positions = new long[PARTITIONS];
  private Plans plans;
  private Budget budget;
  private long windowMs;
  private int readerRoom = AMPLE;
  private int mergerRoom = AMPLE;

  Pipeline(Layout layout, Random random) {
    this.layout = layout;
    this.random = random;
    seed = random.nextLong();
    scanner = newScanner();
    planners = IntStream.range(0, SHARDS).mapToObj(shard -> new Planner(layout)).toList();
    plans = new Plans(layout, SHARDS);
  }

  Scanner newScanner() {
    return new Scanner(
        new Scanner.Setup(layout, Decoders.of(layout.job()), seed, SHARDS, (p, offset, why) -> {}));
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
  List<Result> window(List<? extends Written> sales, Supplier<Budget> budgets) {
    windowMs += layout.job().windowMs();
    int half = sales.size() / 2;
    List<Deque<Written>> left =
        List.of(
            new ArrayDeque<>(sales.subList(0, half)),
            new ArrayDeque<>(sales.subList(half, sales.size())));
    List<Scanner.Output> outputs = new ArrayList<>();
    do {
      outputs.add(scan(left, outputs.isEmpty(), budgets));
    } while (!left.stream().allMatch(Deque::isEmpty));
    return IntStream.range(0, SHARDS).mapToObj(shard -> merge(shard, outputs)).toList();
  }

  private Scanner.Output scan(List<Deque<Written>> left, boolean opens, Supplier<Budget> budgets) {
    long[] from = positions.clone();
    List<List<Block>> blocks = List.of(new ArrayList<>(), new ArrayList<>());
    scanner.begin(windowMs, readerRoom, this::size);
    while (random.nextInt(24) > 0) {
      int partition = random.nextInt(PARTITIONS);
      Deque<Written> sales = left.get(partition);
      int length = Math.min(sales.size(), 1 + random.nextInt(40));
      if (length > 0) {
        Block block =
            new SaleBlock(
                positions[partition], Stream.generate(sales::remove).limit(length).toList());
        budget = budgets.get();
        read(partition, block);
        blocks.get(partition).add(block);
        positions[partition] = block.nextOffset();
      }
    }
    List<Span> spans =
        IntStream.range(0, PARTITIONS)
            .mapToObj(p -> new Span(p, from[p], positions[p], opens, left.get(p).isEmpty(), false))
            .toList();
    Scanner.Output output = scanner.finish(new Partial.Header(scanned.size(), 0, windowMs, spans));
    scanned.add(new Scanned(blocks, output));
    return output;
  }

  private void read(int partition, Block block) {
    if (budget.keep() == 1) {
      scanner.read(partition, block, budget.decodesAll());
      return;
    }
    int read = (int) Math.ceil(budget.keep() * block.events());
    long start = block.baseOffset() + random.nextInt(block.events());
    long wrapped = start + read - block.events();
    scanner.readInRange(partition, Slice.of(block, start, start + read), budget.decodesAll());
    scanner.readInRange(partition, Slice.of(block, 0, wrapped), budget.decodesAll());
    scanner.endRange(partition, block.baseOffset(), read, block.events() - read);
    if (random.nextBoolean()) {
      scanner.endBlock();
    }
  }

  private void size(Reservoir reservoir, Stratum stratum, int shard, int channel, boolean keyed) {
    if (budget.effort() >= 1) {
      plans.size(reservoir, stratum, shard, channel, keyed);
    } else {
      double capacity = budget.effort() * Plans.unplannedCapacity(layout);
      reservoir.resize((float) capacity, Float.POSITIVE_INFINITY);
    }
  }

  private Result merge(int shard, List<Scanner.Output> outputs) {
    List<Partial> received =
        outputs.stream()
            .map(output -> Partial.parse(output.partials().get(shard).toBytes()).orElseThrow())
            .toList();
    WindowSums sums = new WindowSums(layout, Cover.of(received), PARTITIONS, mergerRoom);
    Planner planner = planners.get(shard);
    Result result =
        Answering.result(layout, windowMs, shard, sums, planner.doubts(sums, OutlierMemory.EMPTY));
    plans = plans.with(shard, Plan.parse(planner.learn(sums).toBytes()).orElseThrow());
    return result;
  }
}

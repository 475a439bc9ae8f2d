package dev.weir.lab.bench;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SampledRange;
import dev.weir.core.scan.EventBatch;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultSender;
import dev.weir.engine.merge.ResultParts;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.query.decode.Decoders;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code weir bench groups}. One thread plays every part, and times are its CPU, without the
 * collector's. Only two readers scan. Any others send copies of what those found.
 */
@Command(
    name = "groups",
    showDefaultValues = true,
    description = "Time the path from events to compressed rows with many groups, without Kafka.")
final class ManyGroupsCostCommand implements Runnable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long FIRST_WINDOW_MS = 1_800_000_000_000L;
  private static final long LAG_MS = 1000;
  private static final int SCANNERS = 2;
  private static final int PARTIALS_IN_A_WINDOW = 3;
  private static final int BLOCKS_IN_A_PARTIAL = 7;
  private static final int BATCH_EVENTS = 500;

  @Spec private CommandSpec spec;

  @Option(names = "--groups", description = "In every window.")
  int groups = 1_000_000;

  @Option(names = "--events", description = "That are read in a window.")
  int events = 4_000_000;

  @Option(names = "--readers", description = "An even number. They share the events.")
  int readers = 2;

  @Option(names = "--partitions", description = "For each reader.")
  int partitionsEach = 200;

  @Option(names = "--unkeyed", description = "The share of events that have no key.")
  double unkeyed;

  @Option(names = "--shards", description = "Each has one merger.")
  int shards = 8;

  @Option(names = "--windows", description = "The first few are slow.")
  int windows = 6;

  @Option(names = "--room-mb", description = "For each shard's sums.")
  int roomMb = 2000;

  @Option(names = "--sampled", description = "Decode only a sample.")
  boolean sampled;

  @Option(names = "--keep", description = "The share of offsets that is read.")
  double keep = 1;

  @Option(names = "--compose", description = "Also compose such windows: ${COMPLETION-CANDIDATES}.")
  ComposerCost.Windows compose;

  private final List<BatchScanner> scanners = new ArrayList<>();
  private final List<Merger> mergers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private CompiledJob compiled;
  private ComposerCost composer;
  private ZipfBatches input;
  private LatestSamplePlans plans;
  private long[] positions;
  private long partialId;

  // Of the window in hand.
  private long scanNs;
  private long finishNs;
  private long addNs;
  private long addAfterEndNs;
  private long cells;
  private long bytes;
  private long jsonBytes;

  @Override
  public void run() {
    if (readers < SCANNERS || readers % SCANNERS != 0) {
      throw new ParameterException(spec.commandLine(), "--readers must be 2, 4, 6 or so on");
    }
    compiled = new CompiledJob(compose == null ? SimulatedJobs.pacing(95) : compose.job());
    composer = new ComposerCost(compiled, shards, FIRST_WINDOW_MS);
    input = new ZipfBatches(groups, eventsScanned(), BATCH_EVENTS, unkeyed);
    positions = new long[SCANNERS * partitionsEach];
    plans = new LatestSamplePlans(compiled, shards);
    int room = (int) (((long) roomMb << 20) / WindowRoom.BYTES_PER_UNIT);
    for (int shard = 0; shard < shards; shard++) {
      var settings = new Merger.Settings(shard, false, room, Integer.MAX_VALUE);
      var ledger = PublicationLedger.startingAt(FIRST_WINDOW_MS);
      mergers.add(new Merger(compiled, settings, ledger, readers * partitionsEach, 0));
    }
    while (scanners.size() < SCANNERS) {
      var decoder = Decoders.of(compiled.job());
      scanners.add(
          new BatchScanner(new BatchScanner.Setup(compiled, decoder, 1, shards, (p, o, r) -> {})));
    }
    for (int window = 0; window < windows; window++) {
      long windowMs = FIRST_WINDOW_MS + window * compiled.job().windowLengthMs();
      scanNs = finishNs = addNs = addAfterEndNs = cells = bytes = jsonBytes = 0;
      for (int turn = 0; turn < PARTIALS_IN_A_WINDOW * SCANNERS; turn++) {
        read(windowMs, turn % SCANNERS, turn / SCANNERS);
      }
      publish(windowMs, window == windows - 1);
    }
  }

  private int eventsScanned() {
    return events / (readers / SCANNERS);
  }

  private void read(long windowMs, int reader, int partial) {
    BatchScanner scanner = scanners.get(reader);
    long[] from = positions.clone();
    finishNs += time(() -> scanner.begin(windowMs, 1 << 24, plans));
    int batches = events / BATCH_EVENTS / readers / PARTIALS_IN_A_WINDOW + 1;
    for (int n = 1; n <= batches; n++) {
      int partition = (n * SCANNERS + reader) % positions.length;
      if (compose != null) {
        input.stampFrom(windowMs - LAG_MS, compiled.job().windowLengthMs());
      }
      EventBatch batch = input.next(positions[partition]);
      long skipped = skippedAfterABatch();
      positions[partition] = batch.nextOffset() + skipped;
      scanNs += time(() -> scan(scanner, partition, batch, skipped));
      if (n % (batches / BLOCKS_IN_A_PARTIAL + 1) == 0) {
        scanNs += time(scanner::endBlock);
      }
    }
    boolean closes = partial == PARTIALS_IN_A_WINDOW - 1;
    List<OffsetSpan> spans =
        IntStream.range(0, positions.length)
            .filter(p -> p % SCANNERS == reader)
            .mapToObj(p -> new OffsetSpan(p, from[p], positions[p], partial == 0, closes, false))
            .toList();
    var header = new Partial.Header(++partialId, reader, windowMs, spans);
    List<Partial> sent = new ArrayList<>();
    finishNs += time(() -> send(scanner.finish(header), sent));
    for (int copy = 0; copy < readers / SCANNERS; copy++, partialId++) {
      for (int shard = 0; shard < shards; shard++) {
        byte[] record = copyOf(sent.get(shard), copy).toBytes();
        Merger merger = mergers.get(shard);
        long ns =
            time(() -> merger.accept(Partial.parse(record).orElseThrow(), partialId, windowMs));
        addNs += ns;
        addAfterEndNs += closes ? ns : 0;
        bytes += record.length;
        cells += sent.get(shard).strata();
      }
    }
  }

  /** What a reader of other partitions would have sent. */
  private Partial copyOf(Partial partial, int copy) {
    int shift = copy * positions.length;
    List<OffsetSpan> spans =
        partial.spans().stream()
            .map(
                s ->
                    new OffsetSpan(
                        s.partition() + shift, s.from(), s.to(), s.opens(), s.closes(), false))
            .toList();
    long reader = partial.header().source() + (long) copy * SCANNERS;
    return partial.withHeader(
        new Partial.Header(partialId, reader, partial.windowMs(), spans),
        partial.ranges().stream()
            .map(r -> new SampledRange(r.block(), r.partition() + shift, r.read(), r.skipped()))
            .toList());
  }

  private void scan(BatchScanner scanner, int partition, EventBatch batch, long skipped) {
    if (skipped == 0) {
      scanner.read(partition, batch, !sampled);
    } else {
      scanner.readInRange(partition, batch, !sampled);
      scanner.endRange(partition, batch.baseOffset(), BATCH_EVENTS, skipped);
    }
  }

  /**
   * A real range has many batches, so none is cut, which would keep it from the fast path. Each has
   * odds of its own. If all had the same, rows would repeat each other far more than real ones do.
   */
  private long skippedAfterABatch() {
    return Math.round(BATCH_EVENTS * (1 - keep) / keep * random.nextDouble(0.5, 1.5));
  }

  private void send(BatchScanner.Output output, List<Partial> sent) {
    bytes += (long) output.samplingRecord().toBytes().length * readers / SCANNERS;
    output.partials().forEach(Partial::toBytes);
    sent.addAll(output.partials());
  }

  private void publish(long windowMs, boolean weighs) {
    List<PublicationLedger> ledgers = new ArrayList<>();
    long closeNs = 0;
    long blocksNs = 0;
    long jsonNs = 0;
    double rows = 0;
    for (Merger merger : mergers) {
      closeNs += time(() -> merger.draft(windowMs));
      closeNs += time(() -> ledgers.add(merger.ledgerWith(windowMs)));
      Result result = merger.draft(windowMs).result();
      rows += result.answers().get(0).rows().size();
      var parts = ResultParts.of(compiled.job(), shards, result, List.of(false));
      blocksNs += time(() -> ResultSender.discard(parts, new ResultLayout(false, "lz4")));
      jsonNs += time(() -> jsonBytes += ResultSender.discard(parts, new ResultLayout(true, "lz4")));
    }
    if (compose != null) {
      print("%s", composer.add(mergers.stream().map(m -> m.draft(windowMs).result()).toList()));
    }
    long withAll = weighs ? heapBytes() : 0;
    long planNs = 0;
    for (int shard = 0; shard < shards; shard++) {
      Merger merger = mergers.get(shard);
      PublicationLedger ledger = ledgers.get(shard);
      bytes += merger.draft(windowMs).decision().toBytes().length + ledger.toBytes().length;
      planNs += time(() -> merger.settle(ledger, windowMs));
      plans = plans.with(shard, merger.plan());
      bytes += merger.plan().toBytes().length;
    }
    print(
        "%.0f rows of %.2f cells; reader ns an event: %.0f to scan, %.0f to send; merger ns a row:"
            + " %.0f to add (%.0f after the end), %.0f to close, %.0f as blocks, %.0f as JSON,"
            + " %.0f to plan; %.1f bytes a row sent, and %.1f published as JSON",
        rows,
        cells / rows,
        (double) scanNs / eventsScanned(),
        (double) finishNs / eventsScanned(),
        addNs / rows,
        addAfterEndNs / rows,
        closeNs / rows,
        blocksNs / rows,
        jsonNs / rows,
        planNs / rows,
        bytes / rows,
        jsonBytes / rows);
    if (weighs) {
      mergers.clear();
      long withReaders = heapBytes();
      scanners.clear();
      print(
          "Heap bytes a row at the close: %.0f in mergers, %.0f in each reader",
          (withAll - withReaders) / rows, (withReaders - heapBytes()) / rows / SCANNERS);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of the lab.
  private void print(String format, Object... values) {
    spec.commandLine().getOut().println(String.format(Locale.ROOT, format, values));
  }

  private static long time(Runnable work) {
    long beganNs = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - beganNs;
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}

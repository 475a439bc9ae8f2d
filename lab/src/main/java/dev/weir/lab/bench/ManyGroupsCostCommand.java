package dev.weir.lab.bench;

import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Merger;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.WindowRoom;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.BatchSlice;
import dev.weir.core.sample.EventBatch;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.query.Decoders;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code weir bench groups}. One thread plays every part, and times are its CPU, without the
 * collector's.
 */
@Command(
    name = "groups",
    showDefaultValues = true,
    description = "Time the path from events to merged rows with many groups, without Kafka.")
final class ManyGroupsCostCommand implements Runnable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long FIRST_WINDOW_MS = 1_800_000_000_000L;
  private static final long LAG_MS = 1000;
  private static final int READERS = 2;
  private static final int PARTITIONS = 400;
  private static final int PARTIALS_IN_A_WINDOW = 3;
  private static final int BLOCKS_IN_A_PARTIAL = 7;
  private static final int BATCH_EVENTS = 500;

  @Spec private CommandSpec spec;

  @Option(names = "--groups", description = "In every window.")
  int groups = 1_000_000;

  @Option(names = "--events", description = "In a window.")
  int events = 4_000_000;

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

  private final long[] positions = new long[PARTITIONS];
  private final List<BatchScanner> scanners = new ArrayList<>();
  private final List<Merger> mergers = new ArrayList<>();
  private CompiledJob compiled;
  private ComposerCost composer;
  private ZipfBatches input;
  private LatestSamplePlans plans;
  private long partialId;

  // Of the window in hand.
  private long scanNs;
  private long finishNs;
  private long addNs;
  private long cells;
  private long bytes;

  @Override
  public void run() {
    compiled = new CompiledJob(compose == null ? SimulatedJobs.pacing(95) : compose.job());
    composer = new ComposerCost(compiled, shards, FIRST_WINDOW_MS);
    input = new ZipfBatches(groups, events, BATCH_EVENTS);
    plans = new LatestSamplePlans(compiled, shards);
    int room = (int) (((long) roomMb << 20) / WindowRoom.BYTES_PER_UNIT);
    for (int shard = 0; shard < shards; shard++) {
      var settings = new Merger.Settings(shard, false, room, Integer.MAX_VALUE);
      var ledger = PublicationLedger.startingAt(FIRST_WINDOW_MS);
      mergers.add(new Merger(compiled, settings, ledger, PARTITIONS, 0));
    }
    while (scanners.size() < READERS) {
      var decoder = Decoders.of(compiled.job());
      scanners.add(
          new BatchScanner(new BatchScanner.Setup(compiled, decoder, 1, shards, (p, o, r) -> {})));
    }
    for (int window = 0; window < windows; window++) {
      long windowMs = FIRST_WINDOW_MS + window * compiled.job().windowLengthMs();
      scanNs = finishNs = addNs = cells = bytes = 0;
      for (int turn = 0; turn < PARTIALS_IN_A_WINDOW * READERS; turn++) {
        read(windowMs, turn % READERS, turn / READERS);
      }
      publish(windowMs, window == windows - 1);
    }
  }

  private void read(long windowMs, int reader, int partial) {
    BatchScanner scanner = scanners.get(reader);
    long[] from = positions.clone();
    finishNs += time(() -> scanner.begin(windowMs, 1 << 24, plans));
    int batches = events / BATCH_EVENTS / READERS / PARTIALS_IN_A_WINDOW + 1;
    for (int n = 1; n <= batches; n++) {
      int partition = (n * READERS + reader) % PARTITIONS;
      if (compose != null) {
        input.stampFrom(windowMs - LAG_MS, compiled.job().windowLengthMs());
      }
      EventBatch batch = input.next(positions[partition]);
      positions[partition] = batch.nextOffset();
      scanNs += time(() -> scan(scanner, partition, batch));
      if (n % (batches / BLOCKS_IN_A_PARTIAL + 1) == 0) {
        scanNs += time(scanner::endBlock);
      }
    }
    boolean closes = partial == PARTIALS_IN_A_WINDOW - 1;
    List<OffsetSpan> spans =
        IntStream.range(0, PARTITIONS)
            .filter(p -> p % READERS == reader)
            .mapToObj(p -> new OffsetSpan(p, from[p], positions[p], partial == 0, closes, false))
            .toList();
    var header = new Partial.Header(++partialId, reader, windowMs, spans);
    List<byte[]> sent = new ArrayList<>();
    finishNs += time(() -> send(scanner.finish(header), sent));
    for (int shard = 0; shard < shards; shard++) {
      byte[] record = sent.get(shard);
      Merger merger = mergers.get(shard);
      addNs += time(() -> merger.accept(Partial.parse(record).orElseThrow(), partialId, windowMs));
      bytes += record.length;
    }
  }

  private void scan(BatchScanner scanner, int partition, EventBatch batch) {
    long from = batch.baseOffset();
    int read = (int) Math.ceil(keep * BATCH_EVENTS);
    if (read == BATCH_EVENTS) {
      scanner.read(partition, batch, !sampled);
    } else {
      scanner.readInRange(partition, BatchSlice.of(batch, from, from + read), !sampled);
      scanner.endRange(partition, from, read, BATCH_EVENTS - read);
    }
  }

  private void send(BatchScanner.Output output, List<byte[]> sent) {
    bytes += output.samplingRecord().toBytes().length;
    for (Partial partial : output.partials()) {
      sent.add(partial.toBytes());
      cells += partial.strata();
    }
  }

  private void publish(long windowMs, boolean weighs) {
    List<PublicationLedger> ledgers = new ArrayList<>();
    long closeNs = 0;
    double rows = 0;
    for (Merger merger : mergers) {
      closeNs += time(() -> merger.draft(windowMs));
      closeNs += time(() -> ledgers.add(merger.ledgerWith(windowMs)));
      rows += merger.draft(windowMs).result().answers().get(0).rows().size();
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
            + " %.0f to add, %.0f to close, %.0f to plan; %.1f bytes a row sent",
        rows,
        cells / rows,
        scanNs / (keep * events),
        finishNs / (keep * events),
        addNs / rows,
        closeNs / rows,
        planNs / rows,
        bytes / rows);
    if (weighs) {
      mergers.clear();
      long withReaders = heapBytes();
      scanners.clear();
      print(
          "Heap bytes a row at the close: %.0f in mergers, %.0f in each reader",
          (withAll - withReaders) / rows, (withReaders - heapBytes()) / rows / READERS);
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

package dev.weir.engine.recount;

import dev.weir.core.compose.PaneResult;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.ExactPartitionScan;
import dev.weir.core.recount.NodeRecountQueue;
import dev.weir.core.recount.PublishedOffsetRanges;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.engine.HeapShare;
import dev.weir.engine.JobHistory;
import dev.weir.engine.JobManifest;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.merge.MergerReplicas;
import dev.weir.query.Decoders;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Reads one pane from before a version of the job, under that version, on the caller's thread and
 * in spare CPU. The input is held to the decisions of the versions that did read it, whose own
 * panes may have another length.
 */
public final class LeadInRecount {

  private static final long PATIENCE_MS = 10_000;

  private final NodeContext context;
  private final RecountCpuThrottle throttle;
  private final JobHistory history;
  private final Query query;
  private final BatchScanner.Setup scanning;
  private final long fromMs;
  private final long toMs;

  /** For each span of offsets, every shard's partial. */
  private final List<List<Partial>> partials = new ArrayList<>();

  private long bytesLeft;
  private boolean lacksSchema;

  LeadInRecount(
      NodeContext context, RecountCpuThrottle throttle, Job job, String query, long paneMs) {
    this.context = context;
    this.throttle = throttle;
    this.query = job.query(query);
    history = context.history().get();
    bytesLeft = context.heapFor(HeapShare.LEAD_IN_RECOUNT) / 2;
    fromMs = paneMs;
    toMs = paneMs + job.windowLengthMs();
    CompiledJob compiled = RecountResultBuilder.compiled(job, job.queries());
    scanning =
        new BatchScanner.Setup(
            compiled,
            Decoders.of(compiled.job()),
            history.first().seed(),
            history.first().shards(),
            (partition, offset, why) -> lacksSchema |= why.startsWith(Decoder.NO_SCHEMA));
  }

  /**
   * Every shard's result, or nothing while the earlier versions still owe results or a missing
   * schema may yet come.
   */
  public Optional<List<PaneResult>> run() {
    List<JobManifest> versions = history.between(fromMs, toMs);
    if (versions.stream().anyMatch(history.unfinished()::contains)) {
      return Optional.empty();
    }
    boolean schemasAreSettled = context.clock().nowMs() >= toMs + Decoder.SCHEMA_LAG_MS;
    for (JobManifest version : versions) {
      Optional<UnrecountableReason> obstacle = read(version);
      if (obstacle.isPresent()) {
        return Optional.of(List.of(PaneResult.unrecountable(fromMs, 0, obstacle.get())));
      }
    }
    if (lacksSchema && !schemasAreSettled) {
      return Optional.empty();
    }
    return Optional.of(IntStream.range(0, scanning.shards()).mapToObj(this::paneOf).toList());
  }

  private PaneResult paneOf(int shard) {
    int room = MergerReplicas.roomIn(context.heapFor(HeapShare.LEAD_IN_RECOUNT) / 2);
    List<Partial> own = partials.stream().map(ofSpan -> ofSpan.get(shard)).toList();
    return PaneResult.ofRecount(
        RecountResultBuilder.result(scanning.compiled(), fromMs, shard, own, room)
            .withCutByTimestamps(context.source().isCutByTimestamps(fromMs, toMs)));
  }

  /** Reads those of a version's own panes that overlap this one. */
  private Optional<UnrecountableReason> read(JobManifest version) {
    Job job = history.job(version);
    long lengthMs = job.windowLengthMs();
    long firstMs = Math.max(version.firstWindowMs(), job.windowOf(fromMs));
    long endMs = Math.min(history.endMs(version), WindowArithmetic.ceiling(toMs, lengthMs));
    PublishedOffsetRanges known;
    try (var reader = new JobTopicRangeReader(context.kafka(), context.admin())) {
      known = reader.extents(history, firstMs, endMs);
      reader.losses(context.topics()).forEach(known::add);
    }
    boolean lacksCuts =
        version.byArrival()
            && !query.isInEventTime()
            && !query.composition().orElseThrow().windows().fitsPanesOf(lengthMs);
    if (lacksCuts
        || !LongStream.iterate(firstMs, ms -> ms < endMs, ms -> ms + lengthMs)
            .allMatch(known::has)) {
      return Optional.of(UnrecountableReason.NO_DECISION);
    }
    if (!known.lostWindows().isEmpty()) {
      return Optional.of(UnrecountableReason.INPUT_LOST);
    }
    try (var input = new RecountInputReader(context.source(), job.topic(), PATIENCE_MS)) {
      return IntStream.range(0, known.input().partitions())
          .mapToObj(
              p ->
                  new CompletenessCheckedRead.Range(
                      p, firstMs, endMs, lengthMs, w -> known.of(w, p)))
          .map(range -> read(input, range))
          .filter(Optional::isPresent)
          .findFirst()
          .orElse(Optional.empty());
    }
  }

  private Optional<UnrecountableReason> read(
      RecountInputReader input, CompletenessCheckedRead.Range range) {
    var task =
        new NodeRecountQueue.Task(0, fromMs, range.partition(), PartitionWindowOffsets.UNKNOWN);
    ExactPartitionScan scan = new ExactPartitionScan(scanning, task, 0, this::keep);
    AtomicLong reachedMs = new AtomicLong();
    AtomicLong position = new AtomicLong();
    var read =
        new CompletenessCheckedRead(
            range,
            (windowMs, batch) -> {
              long stampMs = Math.max(windowMs, batch.timestampMs());
              long atMs = reachedMs.accumulateAndGet(stampMs, Math::max);
              if (fromMs <= atMs && atMs < toMs) {
                scan.take(fromMs, batch);
                position.set(batch.nextOffset());
              }
            });
    input.begin(read);
    while (!read.isDone() && bytesLeft > 0) {
      step(input);
    }
    scan.finish(0, position.get());
    return bytesLeft > 0 ? read.obstacle() : Optional.of(UnrecountableReason.TOO_LARGE);
  }

  private void step(RecountInputReader input) {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptException("The node is stopping");
    }
    long waitMs = throttle.waitMs(true); // Until it is read, the first windows are open.
    if (waitMs > 0) {
      WorkerThread.rest(waitMs);
    } else {
      throttle.run(input::step);
      WorkerThread.noteProgress(); // A busy pane takes one thread minutes.
    }
  }

  private void keep(List<Partial> ofSpan) {
    partials.add(ofSpan);
    ofSpan.forEach(partial -> bytesLeft -= partial.bytes());
  }
}

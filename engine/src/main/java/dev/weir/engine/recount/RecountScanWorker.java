package dev.weir.engine.recount;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Job;
import dev.weir.core.job.Sources;
import dev.weir.core.recount.ExactPartitionScan;
import dev.weir.core.recount.NodeRecountQueue;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.scan.RangeScan;
import dev.weir.engine.scan.RangeScanner;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.produce.Producers;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.binary.SchemaRecheck;
import dev.weir.query.decode.Decoders;
import io.micrometer.core.instrument.Counter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that reads requested partitions of past windows, when its {@link RecountCpuThrottle}
 * allows. It has its own connections, opened when first needed, so that no live record ever waits
 * behind its own.
 */
final class RecountScanWorker implements WorkerThread.Task {

  private static final Logger LOG = LoggerFactory.getLogger(RecountScanWorker.class);

  private static final ProducerKind PRODUCER =
      ProducerKind.once(Duration.ofSeconds(15)).compressed("lz4").inLargeBatches();

  private static final long PATIENCE_MS = 10_000;
  private static final long SHORTEST_IDLE_MS = 10_000;
  private static final long LONGEST_IDLE_MS = 60_000;

  private final NodeContext context;
  private final Supplier<LivePipelineState> live;
  private final RecountCpuThrottle throttle;
  private final RecountRequestFollower requests;
  private final Counter events;
  private final long scanBytes;
  private final SecureRandom random = new SecureRandom();
  private final List<Future<?>> unacknowledged = new ArrayList<>();

  private JobManifest scannedVersion;
  private BatchScanner.Setup scanning;
  private RangeScanner input;
  private Producer<byte[], byte[]> producer;
  private long schemasCheckedMs;
  private Optional<ExactPartitionScan> lastScan = Optional.empty();

  // The task in hand; null if there is none.
  private NodeRecountQueue.Task task;
  private ExactPartitionScan scan;
  private RangeScan pass;
  private long spanId;
  private final NavigableSet<Integer> lackedSchemas = new TreeSet<>();
  private long begunMs;

  /** How long it keeps its clients with no task: enough for a run of windows to share them. */
  private long idleMs;

  RecountScanWorker(
      NodeContext context,
      Supplier<LivePipelineState> live,
      RecountCpuThrottle throttle,
      RecountRequestFollower requests,
      Counter events,
      long scanBytes) {
    this.scanBytes = scanBytes;
    this.context = context;
    this.live = live;
    this.throttle = throttle;
    this.requests = requests;
    this.events = events;
  }

  @Override
  public void step() {
    if (task == null) {
      task = requests.take(live.get().readerThreads().partitions()).orElse(null);
      if (task == null && context.clock().nowMs() - begunMs > idleMs) {
        finish();
      }
    } else if (!requests.isWanted(task)) {
      endTask();
    } else if (requests.isOutranked(task) && throttle.isShort()) {
      endTask(); // What little CPU there is goes to the more urgent window first.
    } else {
      long waitMs = throttle.waitMs(requests.urgency(task));
      if (waitMs > 0) {
        WorkerThread.rest(waitMs);
      } else {
        throttle.run(this::work);
      }
    }
  }

  private void work() {
    try {
      if (scan == null) {
        begin();
      } else if (!input.isDone()) {
        input.step();
      } else {
        report();
        lastScan = Optional.of(scan).filter(any -> pass.obstacle().isEmpty());
        endTask();
      }
    } catch (KafkaException e) {
      LOG.info("A recount will be tried again: {}", e.getMessage());
      endTask();
      finish();
    }
  }

  private void begin() {
    JobManifest version = context.history().get().at(task.windowMs());
    Job job = context.history().get().job(version);
    if (!version.equals(scannedVersion)) {
      scannedVersion = version;
      CompiledJob compiled = RecountResultBuilder.compiled(job, job.live().queries());
      scanning =
          new BatchScanner.Setup(
              compiled,
              Decoders.of(compiled.job()),
              version.seed(),
              version.shards(),
              (p, offset, why) -> noteInvalid(why));
    }
    if (input == null) {
      producer = Producers.open(context.kafka(), PRODUCER);
      input = new RangeScanner(context.source(), job, PATIENCE_MS);
    }
    lackedSchemas.clear();
    begunMs = context.clock().nowMs();
    idleMs = Math.max(SHORTEST_IDLE_MS, Math.min(LONGEST_IDLE_MS, 3 * job.windowLengthMs()));
    if (schemasCheckedMs <= task.windowMs() + job.windowLengthMs()) {
      schemasCheckedMs = begunMs; // An id may have been given out again while the window was open.
      job.encoding().registry().ifPresent(SavedSchema::checkAgainAt);
    }
    spanId = random.nextLong();
    scan = new ExactPartitionScan(scanning, task, spanId, scanBytes, this::send);
    scan.limitPartialsTo(context.largestPartialBytes());
    lastScan.ifPresent(scan::follow);
    lastScan = Optional.empty();
    boolean isOfLaterSource = job.sourceOf(task.partition()) == Sources.NONE;
    if (isOfLaterSource) {
      scan.finish(0, 0);
    }
    pass = RangeScan.of(isOfLaterSource ? List.of() : List.of(scan.range()));
    input.begin(pass, range -> scan);
  }

  private void noteInvalid(String why) {
    if (why.startsWith(Decoder.NO_SCHEMA)) {
      lackedSchemas.add(Integer.valueOf(why.substring(Decoder.NO_SCHEMA.length())));
      if (lackedSchemas.size() > SchemaMiss.MOST_IN_A_WINDOW) {
        lackedSchemas.pollLast();
      }
    }
  }

  private void send(List<Partial> partials) {
    for (int shard = 0; shard < partials.size(); shard++) {
      byte[] partial = partials.get(shard).toBytes();
      unacknowledged.add(
          producer.send(
              new ProducerRecord<>(context.topics().recountPartials(), shard, null, partial)));
    }
    events.increment((double) partials.get(0).counts().events());
  }

  private List<SchemaMiss> schemaMisses() {
    Job job = context.history().get().jobAt(task.windowMs());
    long ageMs = context.clock().nowMs() - task.windowMs() - job.windowLengthMs();
    long endedNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs);
    List<SchemaMiss> misses = new ArrayList<>(SchemaMiss.of(task.windowMs(), lackedSchemas));
    job.encoding()
        .registry()
        .map(at -> SchemaRecheck.at(at).unconfirmed(endedNanos))
        .ifPresent(ids -> misses.addAll(SchemaMiss.ofUnconfirmed(task.windowMs(), ids)));
    return misses;
  }

  private void report() {
    Optional<UnrecountableReason> obstacle = pass.obstacle().map(RangeScan.Obstacle::reason);
    // They precede the report, so the coordinator knows of them before it could publish.
    context.recordsOf(schemaMisses()).forEach(note -> unacknowledged.add(producer.send(note)));
    try {
      unacknowledged.forEach(KafkaFutures::await);
    } catch (RecordTooLargeException e) {
      obstacle = Optional.of(UnrecountableReason.TOO_LARGE);
    }
    byte[] report =
        new PartitionRecountOutcome(task.requestId(), task.partition(), spanId, obstacle).toBytes();
    byte[] key = RecountPublisher.key(RecountPublisher.REPORT);
    KafkaFutures.await(
        producer.send(context.record(context.topics().recountLedger(), 0, key, report)));
  }

  private void endTask() {
    requests.ended(task);
    unacknowledged.clear();
    task = null;
    scan = null;
  }

  @Override
  public boolean holdsUpOthers() {
    return false;
  }

  @Override
  public void finish() {
    lastScan = Optional.empty();
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
    if (input != null) {
      input.close();
      input = null;
    }
  }
}

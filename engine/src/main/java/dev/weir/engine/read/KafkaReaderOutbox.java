package dev.weir.engine.read;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.read.SaveTimer;
import dev.weir.core.recount.SchemaMiss;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.BestEffortSender;
import dev.weir.kafka.TopicNames;
import dev.weir.query.binary.SchemaRecheck;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a reader thread's output in the order that makes every crash safe: the sampling record, so
 * that no result can rest on a partial that replay could not make again; then any {@link LossNote};
 * then the partials; then the checkpoints.
 */
final class KafkaReaderOutbox implements Reader.Outbox {

  private static final Logger LOG = LoggerFactory.getLogger(KafkaReaderOutbox.class);

  private static final class PendingOutput {
    final BatchScanner.Output output;
    final Map<Integer, Checkpoint> checkpoints;
    final long bytes;
    final AtomicInteger unacknowledged = new AtomicInteger();
    volatile boolean refused;
    boolean isLossNoted;
    final List<Runnable> then = new ArrayList<>();

    PendingOutput(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
      this.output = output;
      this.checkpoints = checkpoints;
      bytes = output.partials().stream().mapToLong(Partial::bytes).sum();
    }

    boolean showsLoss() {
      return output.samplingRecord().header().spans().stream().anyMatch(span -> span.lossy());
    }
  }

  private record Write(PendingOutput pending, ProducerRecord<byte[], byte[]> record) {}

  private final NodeContext context;
  private final ProducerRoom room;
  private final SaveTimer timer = new SaveTimer();
  private final Consumer<Map<Integer, Checkpoint>> onSaved;
  private final Runnable wakeReaderThread;
  private final long maxBytes;
  private final BooleanSupplier mayRecordLoss;
  private final BestEffortSender misses;
  private final ArrayDeque<PendingOutput> savingSamplingRecord = new ArrayDeque<>();
  private final ArrayDeque<PendingOutput> savingPartials = new ArrayDeque<>();
  private final ArrayDeque<Write> awaitingRoom = new ArrayDeque<>();
  private long bytes;

  KafkaReaderOutbox(
      NodeContext context,
      ProducerRoom room,
      Consumer<Map<Integer, Checkpoint>> onSaved,
      Runnable wakeReaderThread,
      long maxBytes,
      BooleanSupplier mayRecordLoss) {
    this.mayRecordLoss = mayRecordLoss;
    this.context = context;
    this.room = room;
    this.onSaved = onSaved;
    this.wakeReaderThread = wakeReaderThread;
    this.maxBytes = maxBytes;
    misses = new BestEffortSender(context.bulkProducer(), "schema-misses");
  }

  @Override
  public void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
    PendingOutput pending = new PendingOutput(output, checkpoints);
    bytes += pending.bytes;
    savingSamplingRecord.add(pending);
    synchronized (timer) {
      timer.sent(output.samplingRecord().header().windowMs(), checkpoints, context.clock().nowMs());
    }
    int partition =
        Math.floorMod(output.samplingRecord().header().source(), context.manifest().shards());
    pending.unacknowledged.set(1);
    context.compiled().job().encoding().registry().ifPresent(at -> checkSchemas(pending, at));
    write(
        pending,
        context.topics().decisions(),
        partition,
        TopicNames.samplingRecordKey(),
        output.samplingRecord().toBytes());
  }

  /**
   * Has a partial wait for the registry's word too. If it was read by a schema whose id has since
   * been given to another, it is left out. The merger will see a gap, and say so.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // It cannot fail.
  private void checkSchemas(PendingOutput pending, String registry) {
    SamplingRecord read = pending.output.samplingRecord();
    long windowMs = read.header().windowMs();

    var schedule = new DeadlineSchedule(context.compiled().job());
    long patienceMs = schedule.registryPatienceMs(windowMs, context.clock().nowMs());
    pending.unacknowledged.incrementAndGet();
    CompletableFuture<Void> noted =
        note(SchemaMiss.of(windowMs, read.unknownSchemas()))
            .completeOnTimeout(null, patienceMs, TimeUnit.MILLISECONDS);
    SchemaRecheck recheck = SchemaRecheck.at(registry);
    long readNanos = System.nanoTime();
    recheck
        .findsChange(pending.output.schemas(), patienceMs)
        .thenCombine(noted, (hasChanged, none) -> hasChanged)
        .thenAccept(
            hasChanged -> {
              if (hasChanged) {
                pending.refused = true;
                LOG.warn(
                    "The registry has given a schema's id to another, so some input of the window at {} must be read again",
                    Instant.ofEpochMilli(windowMs));
              } else {
                note(
                    SchemaMiss.ofUnconfirmed(
                        windowMs,
                        recheck.unconfirmedAmong(pending.output.schemas().keySet(), readNanos)));
              }
              acknowledge(pending);
            });
  }

  private void acknowledge(PendingOutput pending) {
    if (pending.unacknowledged.decrementAndGet() == 0) {
      wakeReaderThread.run();
    }
  }

  /** No partial waits long for them, since results must not depend on the recount ledger. */
  private CompletableFuture<Void> note(List<SchemaMiss> some) {
    return some.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : misses.offerAll(context.recordsOf(some));
  }

  /** Advances each unsaved output to its next step. */
  void pump() {
    sendWhatFits();
    while (!savingSamplingRecord.isEmpty()
        && savingSamplingRecord.peek().unacknowledged.get() == 0
        && (!savingSamplingRecord.peek().showsLoss() || mayRecordLoss.getAsBoolean())
        && !beginsToNoteLoss(savingSamplingRecord.peek())) {
      PendingOutput pending = savingSamplingRecord.remove();
      savingPartials.add(pending);
      int shards = pending.refused ? 0 : pending.output.partials().size();
      pending.unacknowledged.set(shards);
      for (int shard = 0; shard < shards; shard++) {
        byte[] partial = pending.output.partials().get(shard).toBytes();
        write(pending, context.topics().partials(), shard, null, partial);
      }
    }
    while (!savingPartials.isEmpty() && savingPartials.peek().unacknowledged.get() == 0) {
      PendingOutput pending = savingPartials.remove();
      bytes -= pending.bytes;
      synchronized (timer) {
        timer.saved(context.clock().nowMs());
      }
      onSaved.accept(pending.checkpoints);
      timeSave(pending.output.samplingRecord().header().windowMs());
      pending.then.forEach(Runnable::run);
    }
  }

  /** Sends an output's note to every shard, if it has one that is not sent yet. */
  private boolean beginsToNoteLoss(PendingOutput pending) {
    Optional<LossNote> note = LossNote.of(pending.output.samplingRecord().header());
    if (note.isEmpty() || pending.isLossNoted) {
      return false;
    }
    pending.isLossNoted = true;
    byte[] value = note.get().toBytes();
    int shards = context.manifest().shards();
    pending.unacknowledged.addAndGet(shards);
    for (int shard = 0; shard < shards; shard++) {
      write(pending, context.topics().decisions(), shard, TopicNames.lossNoteKey(), value);
    }
    return true;
  }

  private void timeSave(long windowMs) {
    long endMs = windowMs + context.compiled().job().windowLengthMs();
    long savedMs = context.clock().nowMs() - endMs;
    if (savedMs >= 0) {
      context.closeTimes().saved(endMs, savedMs);
    }
  }

  /** Runs something once all that has been sent so far is saved. */
  void whenSaved(Runnable action) {
    PendingOutput last =
        (savingSamplingRecord.isEmpty() ? savingPartials : savingSamplingRecord).peekLast();
    if (last == null) {
      action.run();
    } else {
      last.then.add(action);
    }
  }

  private void write(PendingOutput pending, String topic, int partition, byte[] key, byte[] value) {
    awaitingRoom.add(new Write(pending, context.record(topic, partition, key, value)));
    sendWhatFits();
  }

  private void sendWhatFits() {
    while (!awaitingRoom.isEmpty()
        && room.take(awaitingRoom.peek().record.value().length, wakeReaderThread)) {
      hand(awaitingRoom.remove());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback has the outcome.
  private void hand(Write write) {
    PendingOutput pending = write.pending;
    String topic = write.record.topic();
    int recordBytes = write.record.value().length;
    context
        .bulkProducer()
        .send(
            write.record,
            (saved, error) -> {
              if (error != null) { // Not retriable. The merger will see a gap, and say so.
                pending.refused = true;
                LOG.warn("Kafka refused a record for {}: {}", topic, error.toString());
              }
              room.free(recordBytes);
              acknowledge(pending);
            });
  }

  /** Whether too much output is unsaved. The reader thread stops reading until that changes. */
  boolean isFull() {
    return bytes > maxBytes;
  }

  boolean isSaving() {
    return bytes > 0;
  }

  /** For any thread. */
  @Override
  public SaveDelay delay(long nowMs) {
    synchronized (timer) {
      return timer.delay(nowMs);
    }
  }
}

package dev.weir.engine.read;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.TopicNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a reader thread's output in the order that makes every crash safe: the sampling record, so
 * that no result can rest on a partial that replay could not make again; then the partials; then
 * the checkpoints.
 */
final class KafkaReaderOutbox implements Reader.Outbox {

  private static final Logger LOG = LoggerFactory.getLogger(KafkaReaderOutbox.class);

  private static final class Parcel {
    final BatchScanner.Output output;
    final Map<Integer, Checkpoint> checkpoints;
    final long bytes;
    final AtomicInteger unacknowledged = new AtomicInteger();
    volatile boolean refused;
    final List<Runnable> then = new ArrayList<>();

    Parcel(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
      this.output = output;
      this.checkpoints = checkpoints;
      bytes = output.partials().stream().mapToLong(Partial::bytes).sum();
    }
  }

  private final NodeContext context;
  private final Consumer<Map<Integer, Checkpoint>> onSaved;
  private final Runnable wakeReaderThread;
  private final long maxBytes;
  private final ArrayDeque<Parcel> savingSamplingRecord = new ArrayDeque<>();
  private final ArrayDeque<Parcel> savingPartials = new ArrayDeque<>();
  private long bytes;

  KafkaReaderOutbox(
      NodeContext context,
      Consumer<Map<Integer, Checkpoint>> onSaved,
      Runnable wakeReaderThread,
      long maxBytes) {
    this.context = context;
    this.onSaved = onSaved;
    this.wakeReaderThread = wakeReaderThread;
    this.maxBytes = maxBytes;
  }

  @Override
  public void send(BatchScanner.Output output, Map<Integer, Checkpoint> checkpoints) {
    Parcel parcel = new Parcel(output, checkpoints);
    bytes += parcel.bytes;
    savingSamplingRecord.add(parcel);
    int partition =
        Math.floorMod(output.samplingRecord().header().source(), context.manifest().shards());
    parcel.unacknowledged.set(1);
    write(
        parcel,
        context.topics().decisions(),
        partition,
        TopicNames.samplingRecordKey(),
        output.samplingRecord().toBytes());
  }

  /** Advances each unsaved output to its next step. */
  void pump() {
    while (!savingSamplingRecord.isEmpty()
        && savingSamplingRecord.peek().unacknowledged.get() == 0) {
      Parcel parcel = savingSamplingRecord.remove();
      savingPartials.add(parcel);
      int shards = parcel.refused ? 0 : parcel.output.partials().size();
      parcel.unacknowledged.set(shards);
      for (int shard = 0; shard < shards; shard++) {
        byte[] partial = parcel.output.partials().get(shard).toBytes();
        write(parcel, context.topics().partials(), shard, null, partial);
      }
    }
    while (!savingPartials.isEmpty() && savingPartials.peek().unacknowledged.get() == 0) {
      Parcel parcel = savingPartials.remove();
      bytes -= parcel.bytes;
      onSaved.accept(parcel.checkpoints);
      timeSave(parcel.output.samplingRecord().header().windowMs());
      parcel.then.forEach(Runnable::run);
    }
  }

  private void timeSave(long windowMs) {
    long endMs = windowMs + context.layout().job().windowLengthMs();
    long savedMs = context.clock().nowMs() - endMs;
    if (savedMs >= 0) {
      context.closeTimes().saved(endMs, savedMs);
    }
  }

  /** Runs something once all that has been sent so far is saved. */
  void whenSaved(Runnable action) {
    Parcel last =
        (savingSamplingRecord.isEmpty() ? savingPartials : savingSamplingRecord).peekLast();
    if (last == null) {
      action.run();
    } else {
      last.then.add(action);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback has the outcome.
  private void write(Parcel parcel, String topic, int partition, byte[] key, byte[] value) {
    context
        .bulkProducer()
        .send(
            new ProducerRecord<>(topic, partition, key, value),
            (saved, error) -> {
              if (error != null) { // Not retriable. The merger will see a gap, and say so.
                parcel.refused = true;
                LOG.warn("Kafka refused a record for {}: {}", topic, error.toString());
              }
              if (parcel.unacknowledged.decrementAndGet() == 0) {
                wakeReaderThread.run();
              }
            });
  }

  /** Whether too much output is unsaved. The reader thread stops reading until that changes. */
  boolean isFull() {
    return bytes > maxBytes;
  }

  boolean isEmpty() {
    return bytes == 0;
  }
}

package dev.weir.engine.read;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.Reader;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.Topics;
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
 * Saves a lane's output in the order that makes every crash safe: the trail, so that no result can
 * rest on a partial that replay could not make again; then the partials; then the checkpoints.
 */
final class KafkaOutbox implements Reader.Outbox {

  private static final Logger LOG = LoggerFactory.getLogger(KafkaOutbox.class);

  private static final class Parcel {
    final Scanner.Output output;
    final Map<Integer, Checkpoint> checkpoints;
    final long bytes;
    final AtomicInteger unacknowledged = new AtomicInteger();
    volatile boolean refused;
    final List<Runnable> then = new ArrayList<>();

    Parcel(Scanner.Output output, Map<Integer, Checkpoint> checkpoints) {
      this.output = output;
      this.checkpoints = checkpoints;
      bytes = output.partials().stream().mapToLong(Partial::bytes).sum();
    }
  }

  private final Context context;
  private final Consumer<Map<Integer, Checkpoint>> onSaved;
  private final Runnable wakeLane;
  private final long maxBytes;
  private final ArrayDeque<Parcel> savingTrail = new ArrayDeque<>();
  private final ArrayDeque<Parcel> savingPartials = new ArrayDeque<>();
  private long bytes;

  KafkaOutbox(
      Context context,
      Consumer<Map<Integer, Checkpoint>> onSaved,
      Runnable wakeLane,
      long maxBytes) {
    this.context = context;
    this.onSaved = onSaved;
    this.wakeLane = wakeLane;
    this.maxBytes = maxBytes;
  }

  @Override
  public void send(Scanner.Output output, Map<Integer, Checkpoint> checkpoints) {
    Parcel parcel = new Parcel(output, checkpoints);
    bytes += parcel.bytes;
    savingTrail.add(parcel);
    int partition = Math.floorMod(output.trail().header().source(), context.charter().shards());
    parcel.unacknowledged.set(1);
    write(
        parcel,
        context.topics().decisions(),
        partition,
        Topics.trailKey(),
        output.trail().toBytes());
  }

  /** Moves each parcel on to its next step. */
  void pump() {
    while (!savingTrail.isEmpty() && savingTrail.peek().unacknowledged.get() == 0) {
      Parcel parcel = savingTrail.remove();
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
      timeSave(parcel.output.trail().header().windowMs());
      parcel.then.forEach(Runnable::run);
    }
  }

  private void timeSave(long windowMs) {
    long endMs = windowMs + context.layout().job().windowMs();
    long savedMs = context.clock().nowMs() - endMs;
    if (savedMs >= 0) {
      context.closeTimes().saved(endMs, savedMs);
    }
  }

  /** Runs something once all that has been sent so far is saved. */
  void whenSaved(Runnable action) {
    Parcel last = (savingTrail.isEmpty() ? savingPartials : savingTrail).peekLast();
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
                wakeLane.run();
              }
            });
  }

  /** While it is, the lane reads no more. */
  boolean isFull() {
    return bytes > maxBytes;
  }

  boolean isEmpty() {
    return bytes == 0;
  }
}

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
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a lane's output in the order that makes every crash safe: the trail, so that no result can
 * rest on a partial that replay could not make again; then the partials; then the checkpoint.
 */
final class KafkaOutbox implements Reader.Outbox {

  private static final Logger LOG = LoggerFactory.getLogger(KafkaOutbox.class);

  private static final class Parcel {
    final Scanner.Output output;
    final Optional<Checkpoint> checkpoint;
    final long bytes;
    final long madeNs = System.nanoTime();
    final AtomicInteger unacknowledged = new AtomicInteger();
    volatile boolean refused;
    final List<Runnable> then = new ArrayList<>();

    Parcel(Scanner.Output output, Optional<Checkpoint> checkpoint) {
      this.output = output;
      this.checkpoint = checkpoint;
      bytes = output.partials().stream().mapToLong(Partial::bytes).sum();
    }
  }

  private final Context context;
  private final BiConsumer<Integer, Checkpoint> checkpoints;
  private final Runnable wakeLane;
  private final long maxBytes;
  private final ArrayDeque<Parcel> savingTrail = new ArrayDeque<>();
  private final ArrayDeque<Parcel> savingPartials = new ArrayDeque<>();
  private long bytes;
  private double saveNs;

  KafkaOutbox(
      Context context,
      BiConsumer<Integer, Checkpoint> checkpoints,
      Runnable wakeLane,
      long maxBytes) {
    this.context = context;
    this.checkpoints = checkpoints;
    this.wakeLane = wakeLane;
    this.maxBytes = maxBytes;
  }

  @Override
  public void send(Scanner.Output output, Optional<Checkpoint> checkpoint) {
    Parcel parcel = new Parcel(output, checkpoint);
    bytes += parcel.bytes;
    savingTrail.add(parcel);
    int partition = output.trail().span().partition() % context.charter().shards();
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
      if (parcel.output.trail().span().closes()) {
        saveNs += (System.nanoTime() - parcel.madeNs - saveNs) / 8;
      }
      int partition = parcel.output.trail().span().partition();
      parcel.checkpoint.ifPresent(reached -> checkpoints.accept(partition, reached));
      parcel.then.forEach(Runnable::run);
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
        .producer()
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

  /** How long the partials that close windows have lately taken to be saved. */
  long usualSaveMs() {
    return (long) (saveNs / 1e6);
  }

  /** While it is, the lane reads no more. */
  boolean isFull() {
    return bytes > maxBytes;
  }

  boolean isEmpty() {
    return bytes == 0;
  }
}

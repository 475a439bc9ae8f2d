package dev.weir.kafka.follow;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/**
 * Moves through partitions a batch at a time. It keeps the positions, has one fetch out to each
 * broker, and notices a log that no longer has what it has read. Its user says whom to ask, and
 * when. For one thread.
 */
final class BatchReader {

  private final BrokerClient brokers;
  private final Fetcher fetcher;
  private final long[] positions;
  private final LastEpochs epochs;
  private final ObjIntConsumer<FetchedBatch> onBatch;
  private final Set<Node> asking = new HashSet<>();
  private boolean hasFetchEnded;

  /** Takes the batches in the usual receiver's place. Null but for a {@link #glance}. */
  private Consumer<FetchedBatch> onlooker;

  /** Advances {@code positions}, one for each partition, in place. Its user may move them too. */
  BatchReader(
      BrokerClient brokers,
      Fetcher fetcher,
      long[] positions,
      LastEpochs epochs,
      ObjIntConsumer<FetchedBatch> onBatch) {
    this.brokers = brokers;
    this.fetcher = fetcher;
    this.positions = positions;
    this.epochs = epochs;
    this.onBatch = onBatch;
  }

  /** What to ask for next. */
  Want want(int partition, BrokerClient.Leader leader) {
    long offset = positions[partition];
    return new Want(partition, leader.epoch(), offset, epochs.before(partition, offset));
  }

  boolean isAsking() {
    return !asking.isEmpty();
  }

  /**
   * Asks a broker, unless it owes an answer. The handler hears nothing of a partition that has
   * moved meanwhile, as when a new leader has answered first.
   */
  void ask(
      Node broker, List<Want> wants, int waitMs, BiConsumer<Want, Fetched<FetchedBatch>> handler) {
    if (asking.add(broker)) {
      fetcher.fetch(
          broker,
          wants,
          waitMs,
          answers -> {
            asking.remove(broker);
            hasFetchEnded = true;
            for (Want want : wants) {
              if (positions[want.partition()] == want.offset()) {
                handler.accept(
                    want, answers.getOrDefault(want.partition(), Fetched.failed(Outcome.RETRY)));
              }
            }
          });
    }
  }

  /**
   * Hands over the batches of an answer that begin before an offset, and moves past them.
   *
   * @throws OffsetOutOfRangeException if the log lacks the position, or the batch read before it
   */
  void handOver(int partition, Fetched<FetchedBatch> fetched, long before) {
    if (fetched.outcome() == Outcome.OUT_OF_RANGE || fetched.outcome() == Outcome.DIVERGED) {
      epochs.forget(partition);
      throw new OffsetOutOfRangeException("The log no longer holds " + where(partition));
    }
    for (FetchedBatch batch : fetched.batches()) {
      if (batch.baseOffset() >= before) {
        positions[partition] = batch.baseOffset();
        return;
      }
      if (onlooker == null) {
        onBatch.accept(batch, partition);
        epochs.read(partition, batch);
      } else {
        onlooker.accept(batch);
      }
      positions[partition] = batch.nextOffset();
    }
  }

  /** Does some reading that leaves no trace of the batches, which go to another receiver. */
  void glance(Consumer<FetchedBatch> receiver, Runnable reading) {
    onlooker = receiver;
    try {
      reading.run();
    } finally {
      onlooker = null;
    }
  }

  /**
   * Repeats a step until a partition has reached an offset, and gives where it then is. An answer
   * that is on its way is waited for.
   */
  long stepTo(int partition, long offset, Patience patience, Runnable step, Supplier<String> why) {
    patience
        .orWhile(() -> isAsking() && !hasFetchEnded)
        .repeat(
            () -> offset - positions[partition],
            () -> {
              hasFetchEnded = false;
              step.run();
            },
            why);
    return positions[partition];
  }

  String where(int partition) {
    return brokers.partitions().at(partition) + " at offset " + positions[partition];
  }
}

package dev.weir.kafka.log;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads given offsets of a topic, batch by batch, and blocks until it has. For one thread. */
public final class BlockingBatchFetcher implements AutoCloseable {

  /** A new leader's high watermark may lag behind its log for about this long. */
  private static final Duration SHORT_LOG_PATIENCE = Duration.ofSeconds(5);

  /** The least patience until a broker has first answered, since connecting may be slow. */
  private static final long CONNECTING_NS = TimeUnit.SECONDS.toNanos(10);

  private final BrokerClient brokers;
  private final Fetcher fetcher;
  private long position;
  private boolean asking;
  private boolean atEnd;
  private boolean hasBeenAnswered;
  private long endReachedNs;

  // Of all that it has fetched, from a guess to begin with.
  private double bytesSeen = 1000;
  private double offsetsSeen = 1;

  public BlockingBatchFetcher(KafkaSettings kafka, InputPartitions input) {
    this(new BrokerClient(kafka, input), Fetcher::new);
  }

  private BlockingBatchFetcher(BrokerClient brokers, Function<BrokerClient, Fetcher> fetching) {
    this.brokers = brokers;
    fetcher = fetching.apply(brokers);
  }

  /** It also gives the events of transactions that are open or aborted. */
  public static BlockingBatchFetcher ofUncommitted(KafkaSettings kafka, InputPartitions input) {
    return new BlockingBatchFetcher(new BrokerClient(kafka, input), Fetcher::ofUncommitted);
  }

  /**
   * Hands over each batch that has an offset in [from, to), markers and aborted batches included.
   *
   * @param patience how long to go on without progress
   * @return the offset at which later batches begin
   * @throws OffsetOutOfRangeException if the log no longer holds them
   */
  public long read(
      int partition, long from, long to, Duration patience, Consumer<FetchedBatch> each) {
    position = from;
    asking = false;
    atEnd = false;
    long reached = from;
    int updates = brokers.updates();
    long progressNs = System.nanoTime();
    while (position < to) {
      Optional<BrokerClient.Leader> leader = brokers.leaderOf(partition);
      if (!asking && leader.isPresent()) {
        ask(partition, leader.get(), to, each);
      }
      brokers.poll(50);
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptException("Interrupted while reading " + where(partition));
      }
      // Only metadata that was fetched during this call can show that the partition does not exist.
      if (leader.isEmpty() && brokers.updates() > updates && lacks(partition)) {
        throw new OffsetOutOfRangeException("The topic no longer has " + where(partition));
      }
      if (position > reached) {
        reached = position;
        progressNs = System.nanoTime();
      } else if (!asking && hasRunOut(patience, progressNs)) {
        throw new TimeoutException("Cannot read " + where(partition));
      } else if (!asking) {
        brokers.poll(10);
      }
    }
    return position;
  }

  private boolean hasRunOut(Duration patience, long sinceNs) {
    return System.nanoTime() - sinceNs
        > Math.max(patience.toNanos(), hasBeenAnswered ? 0 : CONNECTING_NS);
  }

  /** A topic that was created again may have fewer partitions. */
  private boolean lacks(int partition) {
    int partitions = brokers.partitionCount();
    return partitions > 0 && partition >= partitions;
  }

  private void ask(
      int partition, BrokerClient.Leader leader, long to, Consumer<FetchedBatch> each) {
    asking = true;
    // A replay asks for many short ranges. A broker always sends one batch, however large it is.
    int bytes = (int) (1.25 * (double) (to - position) * bytesSeen / offsetsSeen + 1);
    fetcher.fetch(
        leader.node(),
        List.of(new Want(partition, leader.epoch(), position, Optional.empty()).upTo(bytes)),
        answers -> {
          asking = false;
          Fetched<FetchedBatch> fetched = answers.get(partition);
          hasBeenAnswered |= fetched != null;
          if (fetched != null && fetched.outcome() == Outcome.OUT_OF_RANGE) {
            throw new OffsetOutOfRangeException("The log no longer holds " + where(partition));
          }
          noteEnd(
              partition,
              fetched != null
                  && fetched.outcome() == Outcome.READ
                  && fetched.batches().isEmpty()
                  && fetched.visibleEnd() <= position);
          for (FetchedBatch batch : fetched == null ? List.<FetchedBatch>of() : fetched.batches()) {
            if (batch.baseOffset() < to) {
              each.accept(batch);
              position = batch.nextOffset();
            } else {
              position = batch.baseOffset();
              break;
            }
            bytesSeen += batch.bytes();
            offsetsSeen += (double) (batch.nextOffset() - batch.baseOffset());
          }
        });
  }

  /** A log that was cut back or created again may end before the offsets that are wanted do. */
  private void noteEnd(int partition, boolean isAtEnd) {
    if (!atEnd) {
      endReachedNs = System.nanoTime();
    } else if (isAtEnd && System.nanoTime() - endReachedNs > SHORT_LOG_PATIENCE.toNanos()) {
      throw new OffsetOutOfRangeException("The log ends before " + where(partition));
    }
    atEnd = isAtEnd;
  }

  private String where(int partition) {
    return brokers.partitions().at(partition) + " at offset " + position;
  }

  @Override
  public void close() {
    brokers.close();
  }
}

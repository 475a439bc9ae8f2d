package dev.weir.tools.verify;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Goes ahead of a stock consumer, and stands in for it near a batch that is forged or huge. A
 * consumer would fail there, believe false offsets, or allocate whatever a record claims.
 */
final class OddBatches implements AutoCloseable {

  /** The most records that the consumer may take in one poll. */
  static final int POLL_RECORDS = 500;

  private static final int OFFSETS_PER_LOOK = 20 * POLL_RECORDS;

  private final BlockingBatchFetcher fetcher;
  private final int partition;
  private final long logEnd;
  private final Duration patience;
  private long lookedTo;
  private long lastOddEnd;

  OddBatches(KafkaSettings kafka, TopicPartition partition, long logEnd, Duration patience) {
    fetcher = new BlockingBatchFetcher(kafka, InputPartitions.of(partition.topic()));
    this.partition = partition.partition();
    this.logEnd = logEnd;
    this.patience = patience;
  }

  /** Whether a poll from an offset might meet one. */
  boolean areNear(long offset) {
    if (lookedTo < Math.min(logEnd, offset + OFFSETS_PER_LOOK)) {
      lookedTo =
          fetch(
              Math.max(lookedTo, offset),
              Math.min(logEnd, offset + 2 * OFFSETS_PER_LOOK),
              batch -> {
                if (!new BatchRecords(batch).suitConsumer()) {
                  lastOddEnd = batch.nextOffset();
                }
              });
    }
    return offset < lastOddEnd;
  }

  /** Reads from an offset to the end of its batch, and gives the offset to go on from. */
  long readBatch(long offset, Consumer<ConsumerRecord<byte[], byte[]>> receiver) {
    Consumer<ConsumerRecord<byte[], byte[]>> ifWanted =
        record -> {
          if (record.offset() >= offset) {
            receiver.accept(record);
          }
        };
    return fetch(offset, offset + 1, batch -> new BatchRecords(batch).forEach(ifWanted));
  }

  /** The stamp on an offset's batch, or -1 if no broker put it there. */
  long brokersStampAt(long offset) {
    AtomicLong stampMs = new AtomicLong(-1);
    fetch(
        offset,
        Math.min(offset + 1, logEnd),
        batch -> stampMs.set(batch.isStampedByBroker() ? batch.timestampMs() : -1));
    return stampMs.get();
  }

  private long fetch(long from, long to, Consumer<FetchedBatch> each) {
    return fetcher.read(partition, from, to, patience, each);
  }

  @Override
  public void close() {
    fetcher.close();
  }
}

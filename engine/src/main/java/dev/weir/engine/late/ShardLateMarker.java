package dev.weir.engine.late;

import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.late.UnmarkedResults.Unmarked;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one partition of the results, and marks those that got no receipt in time, whoever wrote
 * them. It commits marks only after it has fenced every other marker and read the log up to them.
 * So a result gets one mark at most, and none if its receipt was on its way. It also writes the
 * receipt that a writer has failed to, so that the death of one node makes no result late.
 */
final class ShardLateMarker {

  private static final Logger LOG = LoggerFactory.getLogger(ShardLateMarker.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A mark is of no use until the log's own clock has passed the deadline. */
  private static final long CLOCK_SLACK_MS = 100;

  /** How long it leaves a mark, or an open transaction, to the shard's other replica. */
  private static final long RIVAL_PATIENCE_MS = 1500;

  /** How long after a commit it leaves the receipt to the result's own writer. */
  private static final long RECEIPT_PATIENCE_MS = 300;

  private final NodeContext context;
  private final TopicPartition partition;
  private final TransactionalId id;
  private final FencedWriter writer;
  private final UnmarkedResults results = new UnmarkedResults();
  private long position;
  private long openSinceMs = Long.MAX_VALUE;
  private boolean mayBeInATransaction;

  ShardLateMarker(NodeContext context, TopicPartition partition, long fromOffset) {
    this.context = context;
    this.partition = partition;
    position = fromOffset;
    id =
        WriterIds.ofLateMarkers(
            context.kafka(),
            context.admin(),
            context.topics(),
            context.manifest().coordinators(),
            partition.partition());
    writer = new FencedWriter(context.kafka().patient(), id, () -> WriterTimeouts.OF_RESULTS);
  }

  /**
   * Reads up to the partition's end, and writes what is owed.
   *
   * @param isFirst whether this node publishes the shard, and so is the first in line to mark
   * @param readableEnd asks how far consumers of committed records can read
   */
  void catchUp(BatchFollower log, long end, boolean isFirst, LongSupplier readableEnd) {
    readTo(log, end);
    long nowMs = context.clock().nowMs();
    openSinceMs = results.hasOpenMarks() ? Math.min(openSinceMs, nowMs) : Long.MAX_VALUE;
    boolean isAbandoned = openSinceMs < nowMs - RIVAL_PATIENCE_MS;
    if (results.hasOpenMarks() && !isAbandoned) {
      return;
    }
    List<Unmarked> overdue =
        results.dueBefore(nowMs - (isFirst ? CLOCK_SLACK_MS : RIVAL_PATIENCE_MS));
    Optional<Long> awaiting = results.firstAwaitingReceipt(nowMs - RECEIPT_PATIENCE_MS, nowMs);
    long readable = awaiting.isPresent() ? readableEnd.getAsLong() : 0;
    if (awaiting.isPresent() && awaiting.get() < readable) {
      afterFencing(() -> ReceiptWriter.write(writer, partition, readable));
    } else if (isAbandoned || !overdue.isEmpty()) {
      openSinceMs = Long.MAX_VALUE;
      afterFencing(() -> mark(overdue, log));
    }
  }

  /**
   * Looks only at the partition's last batch. A receipt's transaction is aborted, so that is a
   * commit marker if the last result has none.
   */
  boolean mayLackAReceipt(BatchFollower log, long end, LongSupplier readableEnd) {
    if (position >= end || results.hasOpenMarks()) {
      return true; // Nothing is saved by waiting, or something is at stake.
    }
    long beforeMs = context.clock().nowMs() - RECEIPT_PATIENCE_MS;
    return readableEnd.getAsLong() >= end
        && log.endsWith(partition.partition(), end, PATIENCE, last -> isACommit(last, beforeMs));
  }

  static boolean isACommit(FetchedBatch batch, long beforeMs) {
    return batch.isMarker() && !batch.isAbortMarker() && batch.timestampMs() < beforeMs;
  }

  /** It seldom writes, and so keeps no producer in between. */
  private void afterFencing(Runnable transaction) {
    try (writer) {
      writer.claimAnd(
          () -> {
            mayBeInATransaction = true;
            transaction.run();
            mayBeInATransaction = false;
            return null;
          });
    }
  }

  /**
   * Aborts a transaction of its own that was cut short, which would hide all later results until it
   * timed out. It does so by a fence, since the dropped producer's write may still be unanswered.
   */
  CompletableFuture<Void> abortUnfinished() {
    return mayBeInATransaction ? id.fenceSoon() : CompletableFuture.completedFuture(null);
  }

  private void mark(List<Unmarked> overdue, BatchFollower log) {
    if (overdue.isEmpty()) {
      return;
    }
    writer.begin();
    var marks = overdue.stream().map(this::record).toList();
    readTo(log, ReceiptWriter.writeUncompressed(writer, partition, marks) + 1);
    if (overdue.stream().allMatch(results::needsMark)) {
      writer.commit();
      long windows = overdue.stream().map(each -> each.mark().windowEnd()).distinct().count();
      Metric.RESULTS_LATE.counter(context.meters()).increment((double) windows);
      LOG.warn(
          "Marked {} result(s) of shard {} late, since none was seen to be readable by its deadline",
          overdue.size(),
          partition.partition());
    } else {
      writer.abort();
    }
  }

  private ProducerRecord<byte[], byte[]> record(Unmarked result) {
    var record =
        new ProducerRecord<byte[], byte[]>(
            partition.topic(), partition.partition(), null, result.mark().toBytes());
    return JobVersionHeader.mark(
        RecordKind.LATE.mark(record, result.offset()), result.jobVersion());
  }

  private void readTo(BatchFollower log, long end) {
    position = log.read(partition.partition(), position, end, PATIENCE);
  }

  /** Takes each batch that the log gives it while it catches up. */
  void take(FetchedBatch batch) {
    results.take(batch);
    position = batch.nextOffset();
  }

  /** Whether the partition has been cut back or replaced, given its end. */
  boolean isBeyond(long end) {
    return position > end;
  }

  /**
   * Every result before this offset has its receipt or its mark, in a transaction that has ended.
   */
  long settledBefore() {
    return Math.min(position, results.resumeOffset());
  }
}

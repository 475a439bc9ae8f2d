package dev.weir.gateway.log;

import dev.weir.core.failover.AwaitedReceipts;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the results in one stretch of a topic of results or recounts, each once its own
 * transaction's commit marker has been seen. Mergers write only in transactions, so a record
 * outside one is not a result, whatever it says. For one thread.
 */
final class CommittedResultReader {

  private static final Logger LOG = LoggerFactory.getLogger(CommittedResultReader.class);

  private static final long WARN_EVERY_MS = 60_000;

  /** Room for a broker's clock that is being corrected. */
  private static final long SLACK_MS = 200;

  /** A batch's stamp, and the {@link BatchFollower#nowMs} at which it came. */
  private record Arrival(long stampMs, long atMs) {}

  private final ResultReaderFactory readers;
  private final ResultTopic topic;

  private final Consumer<List<ShardResult>> onCommit;

  private final List<PartitionTransactions> shards = new ArrayList<>();

  private final long[] starts;
  private final Arrival[] lastBatches;
  private final long[] awaitingSinceMs;
  private long warnAtMs;

  CommittedResultReader(
      ResultReaderFactory readers,
      ResultTopic topic,
      long[] starts,
      Consumer<List<ShardResult>> onCommit) {
    this.readers = readers;
    this.topic = topic;

    this.onCommit = onCommit;
    this.starts = starts.clone();
    Arrays.stream(starts)
        .forEach(start -> shards.add(new PartitionTransactions(topic == ResultTopic.RESULTS)));
    lastBatches = new Arrival[starts.length];
    awaitingSinceMs = new long[starts.length];
    Arrays.fill(awaitingSinceMs, Long.MAX_VALUE);
  }

  void take(FetchedBatch batch, int shard) {
    take(batch, shard, offset -> true);
  }

  void take(FetchedBatch batch, int shard, LongPredicate wanted) {
    PartitionTransactions open = shards.get(shard);
    open.receipts().logReached(batch.timestampMs());
    lastBatches[shard] = new Arrival(batch.timestampMs(), BatchFollower.nowMs());
    if (batch.isAbortMarker()) {
      open.abort(batch.producerId());
    } else if (batch.isMarker()) {
      open.commit(batch.producerId(), batch.timestampMs());
    } else if (!batch.isTransactional()) {
      warn(batch.baseOffset(), shard, "was written outside a transaction, so not by Weir");
    } else if (batch.events() > 0) {
      read(batch, shard, wanted);
    }
    release(shard);
  }

  private void release(int shard) {
    PartitionTransactions open = shards.get(shard);
    List<ShardResult> free = open.release();
    if (!open.awaitsReceipts() && !open.isSorting()) {
      awaitingSinceMs[shard] = Long.MAX_VALUE;
    } else if (!free.isEmpty() || awaitingSinceMs[shard] == Long.MAX_VALUE) {
      awaitingSinceMs[shard] = BatchFollower.nowMs();
    }
    if (!free.isEmpty()) {
      onCommit.accept(free);
    }
  }

  /** Gives out what other threads have finished, and says whether they have more to finish. */
  boolean releaseSorted() {
    IntStream.range(0, starts.length).filter(s -> shards.get(s).isSorting()).forEach(this::release);
    return shards.stream().anyMatch(PartitionTransactions::isSorting);
  }

  /**
   * Gives up on the receipts that can no longer be stamped in time, as when every merger is dead.
   * Call after each poll. The leader's clock has run at least as long as its log has been silent.
   */
  void expireReceipts(BatchFollower follower) {
    for (int shard = 0; shard < starts.length; shard++) {
      Arrival last = lastBatches[shard];
      if (shards.get(shard).awaitsReceipts() && BatchFollower.nowMs() - last.atMs > SLACK_MS) {
        long silentMs = follower.exhaustedAsOfMs(shard) - last.atMs;
        shards.get(shard).receipts().logReached(last.stampMs + silentMs - SLACK_MS);
        release(shard);
      }
    }
  }

  /**
   * Since when, by {@link BatchFollower#nowMs}, a result has awaited its receipt or its sorting; or
   * never.
   */
  long awaitingSinceMs() {
    return Arrays.stream(awaitingSinceMs).min().orElseThrow();
  }

  private void read(FetchedBatch batch, int shard, LongPredicate wanted) {
    ShardResultParser parser =
        shards
            .get(shard)
            .parserOf(
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseOffset(),
                () -> readers.parserFor(batch, topic, shard))
            .orElse(null);
    if (parser == null) {
      warn(batch.baseOffset(), shard, "names no version of the job");
      return;
    }
    AwaitedReceipts receipts = shards.get(shard).receipts();
    batch.forEachUncovered(
        record -> {
          long offset = record.offset();
          RecordKind.RECEIPT.numberIn(record).ifPresent(receipts::wereReadableBefore);
          if (wanted.test(offset)) {
            RecordKind.WINDOW.numberIn(record).ifPresent(dueMs -> receipts.await(offset, dueMs));
            parser.readSoon(record, () -> warn(offset, shard, "is not a result"));
          }
        });
  }

  private synchronized void warn(long offset, int shard, String trouble) {
    if (BatchFollower.nowMs() >= warnAtMs) {
      warnAtMs = BatchFollower.nowMs() + WARN_EVERY_MS;
      LOG.warn(
          "Skipping offset {} of {}-{}, which {}. Let only Weir's nodes write to that topic.",
          offset,
          readers.nameOf(topic),
          shard,
          trouble);
    }
  }

  /** Whether every record read from a shard has been given out in a result, or dropped. */
  boolean isIdle(int shard) {
    return shards.get(shard).isIdle();
  }

  /** Whether a committed result is waiting for an earlier one. */
  boolean holdsAny() {
    return shards.stream().anyMatch(PartitionTransactions::holdsAny);
  }

  /** The cursor up to which every result has been given out, of all before some positions. */
  ResultsCursor settledBefore(long[] positions) {
    return cursor(s -> Math.min(positions[s], shards.get(s).firstUnsettledOffset()) - 1);
  }

  /**
   * A cursor after which every result has been read whole. Reading may have begun in the middle of
   * an earlier one.
   */
  ResultsCursor wholeAfter() {
    return cursor(shard -> Math.max(starts[shard] - 1, shards.get(shard).lastTornOffset()));
  }

  private ResultsCursor cursor(IntToLongFunction offsetOfShard) {
    return new ResultsCursor(IntStream.range(0, starts.length).mapToLong(offsetOfShard).toArray());
  }
}

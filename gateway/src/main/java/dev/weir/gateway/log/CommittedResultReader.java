package dev.weir.gateway.log;

import dev.weir.core.sample.EventBatch;
import dev.weir.gateway.store.ResultTopic;
import dev.weir.gateway.store.ResultsCursor;
import dev.weir.gateway.store.ShardResult;
import dev.weir.kafka.log.FetchedBatch;
import java.io.IOException;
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

  private final ResultReaderFactory readers;
  private final ResultTopic topic;

  private final Consumer<List<ShardResult>> onCommit;

  private final List<PartitionTransactions> shards = new ArrayList<>();

  private final long[] starts;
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
  }

  void take(FetchedBatch batch, int shard) {
    take(batch, shard, offset -> true);
  }

  void take(FetchedBatch batch, int shard, LongPredicate wanted) {
    if (batch.isMarker()) {
      PartitionTransactions open = shards.get(shard);
      onCommit.accept(
          batch.isAbortMarker()
              ? open.abort(batch.producerId())
              : open.commit(batch.producerId(), batch.timestampMs()));
    } else if (!batch.isTransactional()) {
      warn(batch.baseOffset(), shard, "was written outside a transaction, so not by Weir");
    } else if (batch.events() > 0) {
      read(batch, shard, wanted);
    }
  }

  private void read(FetchedBatch batch, int shard, LongPredicate wanted) {
    ShardResultParser parser =
        shards
            .get(shard)
            .parserOf(
                batch.producerId(),
                batch.baseOffset(),
                () -> readers.parserFor(batch, topic, shard))
            .orElse(null);
    if (parser == null) {
      warn(batch.baseOffset(), shard, "names no version of the job");
      return;
    }
    for (EventBatch.Events at = batch.open(); at.next(); ) {
      try {
        if (wanted.test(at.offset())) {
          parser.read(at.buffer(), at.valueStart(), at.valueLength(), at.offset());
        }
      } catch (IOException e) {
        // The exception is left out because it quotes the record, which may be confidential.
        warn(at.offset(), shard, "is not a result");
      }
    }
  }

  private void warn(long offset, int shard, String trouble) {
    if (TopicTailer.nowMs() >= warnAtMs) {
      warnAtMs = TopicTailer.nowMs() + WARN_EVERY_MS;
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

package dev.weir.gateway.log;

import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.EvictedRowReader;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.follow.BatchFollower;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads single results and recounts again, at their offsets in their topics. */
record KafkaEvictedRowReader(KafkaSettings kafka, int shards, ResultReaderFactory readers)
    implements EvictedRowReader {

  private static final long PATIENCE_MS = 10_000;

  @Override
  public void read(List<ResultLocation> wanted, Consumer<ShardResult> found) {
    for (ResultTopic topic : ResultTopic.values()) {
      List<ResultLocation> here = wanted.stream().filter(each -> each.topic() == topic).toList();
      if (!here.isEmpty()) {
        new Pass(topic, here, found).run();
      }
    }
  }

  /** One pass through one topic, which parses only the records that are wanted. */
  private final class Pass {

    private final String topic;
    private final long[] positions = new long[shards];
    private final CommittedResultReader resultReader;

    /** For each shard, by last offset. */
    private final List<NavigableMap<Long, ResultLocation>> wanted = new ArrayList<>();

    private long progressMs = BatchFollower.nowMs();

    Pass(ResultTopic source, List<ResultLocation> locations, Consumer<ShardResult> found) {
      topic = readers.nameOf(source);
      IntStream.range(0, shards).forEach(shard -> wanted.add(new TreeMap<>()));
      locations.forEach(each -> wanted.get(each.shard()).put(each.lastOffset(), each));
      resultReader = readers.open(source, positions, results -> results.forEach(found));
    }

    void run() {
      try (BatchFollower tail = new BatchFollower(kafka, topic, positions, this::take)) {
        while (IntStream.range(0, shards).anyMatch(this::unfinished)) {
          if (BatchFollower.nowMs() - progressMs > PATIENCE_MS) {
            throw new TimeoutException("No answer from the leader of " + topic);
          }
          Arrays.setAll(positions, this::skipAhead);
          tail.poll(this::unfinished, BatchFollower.WAIT_MS);
          resultReader.expireReceipts(tail);
        }
      } catch (OffsetOutOfRangeException deleted) {
        // The caller sees what it did not get.
      }
    }

    /** Rows that have been read wait for their commit marker, which must not be skipped. */
    private boolean unfinished(int shard) {
      return wanted.get(shard).ceilingKey(positions[shard]) != null || !resultReader.isIdle(shard);
    }

    private long skipAhead(int shard) {
      var next = wanted.get(shard).ceilingEntry(positions[shard]);
      return next == null || !resultReader.isIdle(shard)
          ? positions[shard]
          : Math.max(positions[shard], next.getValue().firstOffset());
    }

    private void take(FetchedBatch batch, int shard) {
      progressMs = BatchFollower.nowMs();
      if (batch.isMarker()
          || !resultReader.isIdle(shard)
          || overlaps(shard, batch.baseOffset(), batch.nextOffset())) {
        resultReader.take(batch, shard, offset -> overlaps(shard, offset, offset + 1));
      }
    }

    private boolean overlaps(int shard, long fromOffset, long toOffset) {
      var next = wanted.get(shard).ceilingEntry(fromOffset);
      return next != null && next.getValue().firstOffset() < toOffset;
    }
  }
}

package dev.weir.engine.table;

import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/**
 * Says why a consumer passed over some offsets. Transactions' markers, aborted records and
 * compaction all look alike to it, so this reads the batches. One thread owns an instance.
 */
final class OffsetGaps implements AutoCloseable {

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** It reads this many offsets at once, so that many small gaps share a fetch. */
  private static final int STRETCH_OFFSETS = 1 << 16;

  /** The bits count from its start, and are set for markers and aborted records. */
  private record Stretch(long from, long to, BitSet hidden) {}

  private final KafkaSettings kafka;
  private final String topic;
  private final Map<Integer, Stretch> lastRead = new HashMap<>();
  private BlockingBatchFetcher fetcher;
  private boolean hasMetDeletion;

  OffsetGaps(KafkaSettings kafka, String topic) {
    this.kafka = kafka;
    this.topic = topic;
  }

  /**
   * Whether [from, to), where a consumer found nothing, may once have had a committed record.
   *
   * @param end an offset that the partition is known to have reached
   */
  boolean mayHaveHadRecord(int partition, long from, long to, long end) {
    for (long at = from; at < to; ) {
      Stretch stretch = lastRead.get(partition);
      if (stretch == null || at < stretch.from || at >= stretch.to) {
        try {
          stretch = read(partition, at, Math.min(at + STRETCH_OFFSETS, Math.max(to, end)));
        } catch (OffsetOutOfRangeException deleted) {
          hasMetDeletion = true;
          return true;
        }
        lastRead.put(partition, stretch);
      }
      at = stretch.from + stretch.hidden.nextClearBit((int) (at - stretch.from));
      if (at < Math.min(to, stretch.to)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a gap was before the log's start, where records go with no later one in their place.
   */
  boolean hasMetDeletion() {
    return hasMetDeletion;
  }

  private Stretch read(int partition, long from, long to) {
    if (fetcher == null) {
      fetcher = new BlockingBatchFetcher(kafka, InputPartitions.of(topic));
    }
    BitSet hidden = new BitSet();
    fetcher.read(
        partition,
        from,
        to,
        PATIENCE,
        batch -> {
          if (batch.isMarkerOrAborted()) {
            hidden.set(
                (int) Math.max(0, batch.baseOffset() - from),
                (int) (Math.min(to, batch.nextOffset()) - from));
          }
        });
    return new Stretch(from, to, hidden);
  }

  @Override
  public void close() {
    if (fetcher != null) {
      fetcher.close();
    }
  }
}

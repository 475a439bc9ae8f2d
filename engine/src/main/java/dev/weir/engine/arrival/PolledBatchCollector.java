package dev.weir.engine.arrival;

import dev.weir.core.cut.EmptyBatch;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.sample.EventBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Gathers what successive polls return of one partition into batches that adjoin each other. */
final class PolledBatchCollector {
  /**
   * Batches are kept small, since a reader checks the time only between them and reads at least one
   * of each sampled range.
   */
  private static final int MOST_RECORDS_IN_A_BATCH = 128;

  /** What a consumer's objects for one record take, beside its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final ConsumedBatch.View view;
  private final List<EventBatch> batches = new ArrayList<>();
  private long nextOffset;
  private long bytes;

  PolledBatchCollector(long offset, ConsumedBatch.View view) {
    nextOffset = offset;
    this.view = view;
  }

  /** Takes a poll's records, and the consumer's position after them. */
  void add(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long position) {
    for (int from = 0, to; from < records.size(); from = to) {
      var first = records.get(from);
      int batchBytes = 0;
      int limit = Math.min(records.size(), from + MOST_RECORDS_IN_A_BATCH);
      for (to = from; to < limit; to++) {
        var record = records.get(to);
        if (record.offset() - first.offset() != to - from
            || !record.leaderEpoch().equals(first.leaderEpoch())) {
          break;
        }
        batchBytes += RECORD_OVERHEAD_BYTES + record.serializedKeySize();
        batchBytes += record.serializedValueSize();
      }
      passTo(first.offset());
      batches.add(new ConsumedBatch(records.subList(from, to), batchBytes, view));
      nextOffset += to - from;
      bytes += batchBytes;
    }
    passTo(position);
  }

  private void passTo(long offset) {
    if (offset > nextOffset) {
      batches.add(new EmptyBatch(nextOffset, offset, EventBatch.UNKNOWN_EPOCH));
      nextOffset = offset;
    }
  }

  long nextOffset() {
    return nextOffset;
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  /** See {@link Fetched} for the parameters. */
  Fetched<EventBatch> finish(long visibleEnd, long corruptUntil) {
    return new Fetched<>(Outcome.READ, batches, Math.max(visibleEnd, nextOffset), corruptUntil);
  }
}

package dev.weir.kafka.batch;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Splits the bytes that a fetch brought of one partition into batches, checks each one's CRC, and
 * marks those that the response lists as aborted. That list must first have been completed by a
 * {@code MarkerSearch}. No batch's header is believed before its CRC has passed.
 */
public final class BatchSplitter {

  private static final byte FORMAT = RecordBatch.MAGIC_VALUE_V2;

  private final ByteBuffer log;
  private final ByteBuffer checked;
  private final CRC32C crc = new CRC32C();
  private final PriorityQueue<AbortedTransaction> abortsAhead =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducers = new HashSet<>();

  private BatchSplitter(PartitionData data) {
    log = ((MemoryRecords) FetchResponse.recordsOrFail(data)).buffer().slice();
    checked = log.duplicate();
    if (data.abortedTransactions() != null) {
      abortsAhead.addAll(data.abortedTransactions());
    }
  }

  /** The last batch may have been cut short, and is then left out. */
  public static Fetched<FetchedBatch> split(PartitionData data, RecordIterator iterator) {
    BatchSplitter splitter = new BatchSplitter(data);
    List<FetchedBatch> batches = new ArrayList<>();
    long corruptUntil = splitter.addAllTo(batches, iterator);
    return new Fetched<>(Outcome.READ, batches, data.lastStableOffset(), corruptUntil);
  }

  /** Gives {@link Fetched#corruptUntil}. */
  private long addAllTo(List<FetchedBatch> batches, RecordIterator iterator) {
    for (int at = 0; log.limit() - at > Records.MAGIC_OFFSET; ) {
      long bytes = (long) Records.LOG_OVERHEAD + log.getInt(at + Records.SIZE_OFFSET);
      int format = log.get(at + Records.MAGIC_OFFSET);
      boolean isFramed = bytes >= FetchedBatch.HEADER_BYTES && format >= 0 && format <= FORMAT;
      if (isFramed && bytes > log.limit() - at) {
        break;
      } else if (!isFramed || format != FORMAT || !hasItsCrc(at, (int) bytes)) {
        return CorruptBatchSkipper.endOffset(log.slice(at, log.limit() - at));
      }
      FetchedBatch batch = new FetchedBatch(log, at, iterator);
      batches.add(isAborted(batch) ? batch.aborted() : batch);
      at += (int) bytes;
    }
    return -1;
  }

  private boolean hasItsCrc(int at, int bytes) {
    crc.reset();
    crc.update(checked.limit(at + bytes).position(at + FetchedBatch.ATTRIBUTES_AT));
    return (int) crc.getValue() == log.getInt(at + FetchedBatch.CRC_AT);
  }

  /** Follows the aborted transactions that the response lists, through its batches in order. */
  private boolean isAborted(FetchedBatch batch) {
    if (!batch.isTransactional() && !batch.isMarker()) {
      return false;
    }
    while (!abortsAhead.isEmpty() && abortsAhead.peek().firstOffset() < batch.nextOffset()) {
      abortedProducers.add(abortsAhead.remove().producerId());
    }
    if (batch.isMarker()) {
      abortedProducers.remove(batch.producerId());
    }
    return abortedProducers.contains(batch.producerId());
  }
}

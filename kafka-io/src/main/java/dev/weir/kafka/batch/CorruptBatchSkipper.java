package dev.weir.kafka.batch;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Finds the end of a damaged stretch of a log, whose headers cannot be believed. */
public final class CorruptBatchSkipper {

  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private CorruptBatchSkipper() {}

  /**
   * The first offset of the next batch that passes its checksum. If there is none, it is the end
   * that the damaged header claims, or 0.
   *
   * @param bytes from the start of a corrupt batch on
   */
  public static long endOffset(ByteBuffer bytes) {
    for (int at = HEADER_BYTES; at <= bytes.limit() - HEADER_BYTES; at++) {
      if (isBatchAt(bytes, at)) {
        return bytes.getLong(at);
      }
    }
    return bytes.limit() < HEADER_BYTES
        ? 0
        : Math.max(
            0, bytes.getLong(0) + bytes.getInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET) + 1);
  }

  private static boolean isBatchAt(ByteBuffer bytes, int at) {
    int size = Records.LOG_OVERHEAD + bytes.getInt(at + Records.SIZE_OFFSET);
    return bytes.get(at + Records.MAGIC_OFFSET) == RecordBatch.MAGIC_VALUE_V2
        && bytes.getLong(at) > 0
        && size >= HEADER_BYTES
        && size <= bytes.limit() - at
        && MemoryRecords.readableRecords(bytes.slice(at, size)).firstBatch().isValid();
  }
}

package dev.weir.kafka.commit;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** The whole batches that a fetch brought of one partition, up to the first that is damaged. */
record SoundBatches(List<RecordBatch> batches, boolean endInDamage) {

  static SoundBatches of(PartitionData part) {
    List<RecordBatch> batches = new ArrayList<>();
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(part).batches()) {
        batch.ensureValid();
        batches.add(batch);
      }
      return new SoundBatches(batches, part.errorCode() == Errors.CORRUPT_MESSAGE.code());
    } catch (CorruptRecordException damaged) {
      return new SoundBatches(batches, true);
    }
  }

  /** False if none of the sound ones is transactional. It computes no checksum. */
  static boolean mayHaveTransactions(PartitionData part) {
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(part).batches()) {
        if (batch.isTransactional()) {
          return true;
        }
      }
      return false;
    } catch (CorruptRecordException damaged) {
      return false;
    }
  }

  static boolean isAbort(RecordBatch marker) {
    Iterator<Record> records = marker.iterator(); // Compaction can leave a marker empty.
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }
}

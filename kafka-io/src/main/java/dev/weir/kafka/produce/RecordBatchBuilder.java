package dev.weir.kafka.produce;

import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Packs one partition's records into numbered batches, of the size that a stock producer would.
 * Records are laid out here and compressed all at once, because Kafka's builder passes each byte of
 * their framing through a synchronized stream, which took a fifth of a sender thread's time.
 */
final class RecordBatchBuilder {

  /** A sealed batch, and the checksum of its records. */
  record Batch(MemoryRecords records, int count, long checksum) {}

  /** Attributes, the time since the batch's own, and the count of headers: a zero byte each. */
  private static final int ZERO_FIELDS = 3;

  private static final int LONGEST_VARINT = 5;

  private final InitProducerIdResponseData identity;
  private final BatchProducer.Checksum checksumRule;
  private final Compression compression;
  private final long lingerMs;
  private final int batchBytes;
  private final ByteBufferOutputStream records = new ByteBufferOutputStream(16 << 10);

  private int count;
  private long checksum;
  private long openedMs;
  private int sequence;
  private double compressionRatio = 1;

  RecordBatchBuilder(
      ProducerConfig config,
      InitProducerIdResponseData identity,
      BatchProducer.Checksum checksumRule) {
    this.checksumRule = checksumRule;
    this.identity = identity;
    compression = Compression.of(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG)).build();
    lingerMs = config.getLong(ProducerConfig.LINGER_MS_CONFIG);
    batchBytes = config.getInt(ProducerConfig.BATCH_SIZE_CONFIG);
  }

  void add(byte[] key, byte[] value, long nowMs) {
    if (count == 0) {
      openedMs = nowMs;
    }
    int size = ZERO_FIELDS + ByteUtils.sizeOfVarint(count) + sizeOf(key) + sizeOf(value);
    records.ensureRemaining(LONGEST_VARINT + size);
    ByteBuffer out = records.buffer();
    ByteUtils.writeVarint(size, out);
    out.put((byte) 0).put((byte) 0);
    ByteUtils.writeVarint(count++, out);
    write(key, out);
    write(value, out);
    out.put((byte) 0);
    checksum = checksumRule.add(checksum, key, value);
  }

  boolean isFull() {
    return records.position() * compressionRatio >= batchBytes;
  }

  boolean hasLingered(long nowMs) {
    return count > 0 && nowMs - openedMs >= lingerMs;
  }

  Batch seal() {
    ByteBuffer bytes = compress();
    DefaultRecordBatch.writeHeader(
        bytes.duplicate(),
        /* baseOffset= */ 0,
        /* lastOffsetDelta= */ count - 1,
        bytes.limit(),
        RecordBatch.MAGIC_VALUE_V2,
        compression.type(),
        TimestampType.CREATE_TIME,
        /* baseTimestamp= */ openedMs,
        /* maxTimestamp= */ openedMs,
        identity.producerId(),
        identity.producerEpoch(),
        sequence,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        count);
    Batch batch = new Batch(MemoryRecords.readableRecords(bytes), count, checksum);
    compressionRatio = (double) bytes.limit() / records.position();
    sequence = DefaultRecordBatch.incrementSequence(sequence, count);
    records.buffer().clear();
    count = 0;
    checksum = 0;
    return batch;
  }

  /** The compressed records, after room for the header. */
  private ByteBuffer compress() {
    int expected = (int) (1.1 * compressionRatio * records.position());
    ByteBufferOutputStream batch = new ByteBufferOutputStream(RECORD_BATCH_OVERHEAD + expected);
    batch.position(RECORD_BATCH_OVERHEAD);
    try (OutputStream out = compression.wrapForOutput(batch, RecordBatch.MAGIC_VALUE_V2)) {
      out.write(records.buffer().array(), 0, records.position());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return batch.buffer().flip();
  }

  private static int sizeOf(byte[] bytes) {
    return bytes == null ? 1 : ByteUtils.sizeOfVarint(bytes.length) + bytes.length;
  }

  private static void write(byte[] bytes, ByteBuffer out) {
    ByteUtils.writeVarint(bytes == null ? -1 : bytes.length, out);
    if (bytes != null) {
      out.put(bytes);
    }
  }
}

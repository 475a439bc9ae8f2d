package dev.weir.kafka.log;

import dev.weir.core.job.Decoder;
import dev.weir.core.sample.EventBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Walks the records of a batch in one reused buffer, and allocates nothing for a record.
 *
 * <p>It decompresses a piece at a time, just ahead of the walk. That keeps the bytes in the core's
 * own cache, and keeps memory bounded however well a hostile batch compresses.
 */
final class RecordIterator implements EventBatch.Events {

  /** A batch's records, a piece at a time. */
  interface Source {
    /** The buffer space that {@link #read} needs. */
    int pieceBytes();

    /** Gives the number of bytes that it wrote, or -1 at the end. */
    int read(byte[] into, int at) throws IOException;

    default void close() throws IOException {}
  }

  /** A longer record is not held in memory. It keeps its key, and its value counts as invalid. */
  static final int LONGEST_RECORD = 16 << 20;

  static final int PIECE_BYTES = 64 << 10;

  private static final int USUAL_BUFFER_BYTES = 4 * PIECE_BYTES;
  private static final int LONGEST_VARINT = 5;

  /** Some clients declare LZ4 blocks of 4 MB in every batch, however small it is. */
  private static final int LONGEST_KEPT_BUFFER = 8 << 20;

  private final BufferSupplier supplier = BufferSupplier.create();
  private byte[] buffer = new byte[USUAL_BUFFER_BYTES];
  private ZstdDecompressor zstd;
  private Source source;
  private long baseOffset;
  private long endOffset;
  private long timestampMs;
  private int recordsLeft;
  private int position;
  private int limit;
  private int nextRecord;

  private long offset;
  private int keyStart;
  private int keyLength;
  private int valueStart;
  private int valueLength;

  EventBatch.Events open(DefaultRecordBatch batch, ByteBuffer records) {
    if (buffer.length > LONGEST_KEPT_BUFFER) {
      buffer = new byte[USUAL_BUFFER_BYTES];
    }
    closeSource();
    source = sourceOf(batch, records);
    timestampMs = batch.maxTimestamp();
    baseOffset = batch.baseOffset();
    endOffset = Long.MAX_VALUE;
    recordsLeft = batch.countOrNull();
    position = limit = nextRecord = 0;
    return this;
  }

  private Source sourceOf(DefaultRecordBatch batch, ByteBuffer records) {
    if (batch.compressionType() == CompressionType.LZ4 && Lz4Decompressor.canRead(records)) {
      return new Lz4Decompressor(records);
    }
    if (batch.compressionType() == CompressionType.ZSTD) {
      zstd =
          zstd == null ? new ZstdDecompressor() : zstd; // Only then is the native library loaded.
      return zstd.open(records);
    }
    var stream = batch.recordInputStream(supplier);
    return new Source() {
      @Override
      public int pieceBytes() {
        return PIECE_BYTES;
      }

      @Override
      public int read(byte[] into, int at) throws IOException {
        return stream.read(into, at, PIECE_BYTES);
      }

      @Override
      public void close() throws IOException {
        stream.close();
      }
    };
  }

  @Override
  public boolean next() {
    if (recordsLeft == 0) {
      closeSource();
      return false;
    }
    recordsLeft--;
    position = nextRecord;
    if (limit - position < LONGEST_VARINT) {
      fill(LONGEST_VARINT);
    }
    int length = varint();
    if (limit - position < length) {
      fill(Math.min(length, LONGEST_RECORD));
    }
    nextRecord = position + length;
    offset = baseOffset + offsetDelta();
    keyLength = Math.max(0, varint());
    keyStart = position;
    if (length > LONGEST_RECORD) {
      keyLength = keyLength > LONGEST_RECORD / 2 ? 0 : keyLength;
      valueStart = valueLength = 0;
    } else {
      position += keyLength;
      valueLength = Math.max(0, varint());
      valueStart = position;
    }
    return offset < endOffset;
  }

  /**
   * Limits this iterator itself and returns no wrapper, so that the JIT sees only one
   * implementation in the scan's loops.
   */
  @Override
  public EventBatch.Events until(long end) {
    endOffset = end;
    return this;
  }

  @Override
  public int keysAhead(int[] starts, int[] lengths) {
    int found = 0;
    int most = Math.min(starts.length, recordsLeft);
    for (int record = nextRecord; found < most && limit - record >= LONGEST_VARINT; found++) {
      position = record;
      int length = varint();
      if (limit - position < length) {
        break;
      }
      record = position + length;
      offsetDelta();
      lengths[found] = Math.max(0, varint());
      starts[found] = position;
    }
    return found;
  }

  /** Reads from a record's length up to its key's. */
  private int offsetDelta() {
    position++; // Attributes, unused.
    while (buffer[position++] < 0) {
      // The producer's timestamp; the log's own is in the batch.
    }
    return varint();
  }

  /** Kafka's zigzag varint. */
  private int varint() {
    int next = buffer[position++];
    int raw = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = buffer[position++];
      raw |= (next & 0x7F) << shift;
    }
    return (raw >>> 1) ^ -(raw & 1);
  }

  /** Makes this many bytes readable from the position on, or as many as the batch has left. */
  private void fill(int bytes) {
    while (position > limit) { // The rest of a record that was too long.
      position -= limit;
      limit = 0;
      if (!readPiece()) {
        throw new IllegalStateException("A batch with a good checksum ends inside a record");
      }
    }
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    while (limit < bytes && readPiece()) {
      // Reading is all there is to do.
    }
  }

  private boolean readPiece() {
    int needed = limit + source.pieceBytes() + Decoder.PADDING;
    if (needed > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(needed, buffer.length * 3 / 2));
    }
    try {
      int read = source.read(buffer, limit);
      limit += Math.max(0, read);
      return read >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void closeSource() {
    try {
      if (source != null) {
        source.close();
        source = null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long offset() {
    return offset;
  }

  /** Only batches that a broker stamped are scanned here, and their records share its stamp. */
  @Override
  public long timestampMs() {
    return timestampMs;
  }

  @Override
  public byte[] buffer() {
    return buffer;
  }

  @Override
  public int keyStart() {
    return keyStart;
  }

  @Override
  public int keyLength() {
    return keyLength;
  }

  @Override
  public int valueStart() {
    return valueStart;
  }

  @Override
  public int valueLength() {
    return valueLength;
  }
}

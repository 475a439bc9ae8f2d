package dev.weir.kafka.produce;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Compresses the records of one batch, after room for its header.
 *
 * <p>It frames LZ4 itself, since Kafka's stream takes no block that is compressed already, and cuts
 * a block every 64 KiB. That parts an exact measure's columns from their copies.
 */
final class BatchCompressor {
  /** The third of the four sizes that a frame can name. */
  static final int MOST_LZ4_BLOCK_BYTES = 1 << 20;

  private static final LZ4Compressor LZ4 = LZ4Factory.fastestInstance().fastCompressor();
  private static final int MAGIC = 0x184D2204;
  private static final byte VERSION_1_INDEPENDENT_BLOCKS = 0x60;
  private static final int FRAME_HEADER_BYTES = 7;
  private static final int STORED = 0x8000_0000;

  /**
   * librdkafka triples its buffer for a zstd batch until that fits, and gives up at 100 MB. So it
   * is only sure to unpack a third of that. A broker may turn a batch of any codec into zstd.
   */
  private static final int MOST_RECORD_BYTES = 32_000_000;

  /** A streamed zstd frame begins with its magic number, a byte of flags, and its window's size. */
  private static final int ZSTD_HEADER_BYTES = 6;

  private static final int ZSTD_FLAGS_AT = 4;
  private static final int ZSTD_HAS_SIZE_IN_FOUR_BYTES = 0x80;

  /** Of records that a codec other than LZ4 has been given, and has not yet packed. */
  private static final int MOST_HELD_BACK_BYTES = 198_000;

  private static final int MOST_FRAMING_BYTES = 256;

  private final ByteBufferOutputStream packed;
  private final boolean isZstd;

  /** Null for LZ4. */
  private final OutputStream stream;

  private byte[] block = new byte[0];
  private int largestBlockBytes;
  private long recordBytes;

  BatchCompressor(Compression compression, int expectedBytes) {
    packed = new ByteBufferOutputStream(RECORD_BATCH_OVERHEAD + FRAME_HEADER_BYTES + expectedBytes);
    boolean isLz4 = compression.type() == CompressionType.LZ4;
    isZstd = compression.type() == CompressionType.ZSTD;
    packed.position(
        RECORD_BATCH_OVERHEAD + (isLz4 ? FRAME_HEADER_BYTES : isZstd ? Integer.BYTES : 0));
    stream = isLz4 ? null : compression.wrapForOutput(packed, RecordBatch.MAGIC_VALUE_V2);
  }

  /** The most that the finished batch could take, with so many more bytes of records. */
  long mostBytesWith(int moreBytes) {
    long unpacked = moreBytes + (stream == null ? 0 : Math.min(recordBytes, MOST_HELD_BACK_BYTES));
    return packed.position() + unpacked + unpacked / 64 + MOST_FRAMING_BYTES;
  }

  /** Whether stock consumers could still unpack it with so many more bytes of records. */
  boolean canBeUnpackedWith(int moreBytes) {
    return recordBytes + moreBytes <= MOST_RECORD_BYTES;
  }

  void add(byte[] records, int length) {
    recordBytes += length;
    if (stream == null) {
      for (int from = 0; from < length; from += MOST_LZ4_BLOCK_BYTES) {
        addBlock(records, from, Math.min(MOST_LZ4_BLOCK_BYTES, length - from));
      }
      return;
    }
    try {
      stream.write(records, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addBlock(byte[] records, int from, int length) {
    if (block.length < LZ4.maxCompressedLength(length)) {
      block = new byte[LZ4.maxCompressedLength(length + length / 16)];
    }
    int size = LZ4.compress(records, from, length, block, 0, block.length);
    if (size < length) {
      roomForBlock(size, length).putInt(Integer.reverseBytes(size)).put(block, 0, size);
    } else {
      roomForBlock(length, length)
          .putInt(Integer.reverseBytes(STORED | length))
          .put(records, from, length);
    }
  }

  /** Only for LZ4. */
  void add(RowText rows) {
    recordBytes += rows.blockBytes();
    roomForBlock(rows.size(), Math.max(rows.size(), rows.blockBytes()))
        .putInt(Integer.reverseBytes(rows.size()))
        .put(rows.buffer(), 0, rows.size());
  }

  private ByteBuffer roomForBlock(int mostBytes, int unpackedBytes) {
    largestBlockBytes = Math.max(largestBlockBytes, unpackedBytes);
    int wanted = 2 * Integer.BYTES + mostBytes;
    if (packed.remaining() < wanted) {
      packed.ensureRemaining(wanted + packed.position() / 2);
    }
    return packed.buffer();
  }

  ByteBuffer finish() {
    if (stream == null) {
      return endFrame();
    }
    try {
      stream.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer batch = packed.buffer().flip();
    return isZstd ? withZstdSize(batch) : batch;
  }

  /**
   * Moves the frame's header into the room that was left before it, and adds the records' size,
   * which a stream cannot know at its start. kafka-python unpacks 1 MiB at most without it.
   */
  private ByteBuffer withZstdSize(ByteBuffer batch) {
    byte[] header = new byte[ZSTD_HEADER_BYTES];
    batch.get(RECORD_BATCH_OVERHEAD + Integer.BYTES, header);
    header[ZSTD_FLAGS_AT] |= (byte) ZSTD_HAS_SIZE_IN_FOUR_BYTES;
    batch
        .duplicate()
        .order(LITTLE_ENDIAN)
        .position(RECORD_BATCH_OVERHEAD)
        .put(header)
        .putInt(Math.toIntExact(recordBytes));
    return batch;
  }

  /** Each reader makes room for the size of block that the frame names, so it names the least. */
  private ByteBuffer endFrame() {
    int sizeCode = 4;
    while (1 << (8 + 2 * sizeCode) < largestBlockBytes) {
      sizeCode++;
    }
    byte[] options = {VERSION_1_INDEPENDENT_BLOCKS, (byte) (sizeCode << 4)};
    int checksum = XXHashFactory.safeInstance().hash32().hash(options, 0, options.length, 0);
    ByteBuffer batch = packed.buffer().putInt(0).flip();
    batch
        .duplicate()
        .order(LITTLE_ENDIAN)
        .position(RECORD_BATCH_OVERHEAD)
        .putInt(MAGIC)
        .put(options)
        .put((byte) (checksum >> Byte.SIZE));
    return batch;
  }
}

package dev.weir.kafka.batch;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Decompresses an LZ4 frame straight from the response into the scan's buffer. Kafka's own stream
 * would copy every byte twice more. Checksums inside the frame are skipped, since the batch's CRC
 * covers the same bytes.
 */
final class Lz4Decompressor implements RecordIterator.Source {

  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.fastestInstance().safeDecompressor();

  private static final int MAGIC = 0x184D2204;
  private static final int INDEPENDENT_BLOCKS = 0x20;
  private static final int BLOCK_CHECKSUMS = 0x10;
  private static final int CONTENT_SIZE = 0x08;
  private static final int DICTIONARY = 0x01;
  private static final int STORED = 0x8000_0000;
  private static final int SHORTEST_HEADER = 7;

  private final ByteBuffer frame;
  private final int blockBytes;
  private final int checksumBytes;
  private int position;
  private boolean ended;

  Lz4Decompressor(ByteBuffer records) {
    frame = records.order(ByteOrder.LITTLE_ENDIAN);
    int flags = frame.get(4);
    blockBytes = 1 << (8 + 2 * ((frame.get(5) >> 4) & 7));
    checksumBytes = (flags & BLOCK_CHECKSUMS) == 0 ? 0 : Integer.BYTES;
    position = SHORTEST_HEADER + ((flags & CONTENT_SIZE) == 0 ? 0 : Long.BYTES);
  }

  static boolean canRead(ByteBuffer records) {
    return records.limit() >= SHORTEST_HEADER
        && records.order(ByteOrder.LITTLE_ENDIAN).getInt(0) == MAGIC
        && (records.get(4) & (INDEPENDENT_BLOCKS | DICTIONARY)) == INDEPENDENT_BLOCKS;
  }

  @Override
  public int pieceBytes() {
    return blockBytes;
  }

  @Override
  public int read(byte[] into, int at) throws IOException {
    int header = ended ? 0 : frame.getInt(position);
    if (header == 0) {
      ended = true;
      return -1;
    }
    int length = header & ~STORED;
    if (length > blockBytes) {
      throw new IOException("An LZ4 block is longer than its frame allows");
    }
    int start = position + Integer.BYTES;
    position = start + length + checksumBytes;
    if ((header & STORED) != 0) {
      frame.get(start, into, at, length);
      return length;
    }
    return LZ4.decompress(frame, start, length, ByteBuffer.wrap(into), at, blockBytes);
  }
}

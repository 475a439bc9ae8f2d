package dev.weir.kafka.batch;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;

/**
 * Decompresses gzip of any number of members. The JDK's stream calls itself at the end of each, so
 * a few thousand empty ones overflow the stack. Here that inner call gives no bytes and returns.
 */
final class GzipDecompressor extends GZIPInputStream implements RecordIterator.Source {

  private static final int INPUT_BYTES = 8 << 10;

  private boolean isReading;

  GzipDecompressor(ByteBuffer records) throws IOException {
    super(new ByteBufferInputStream(records), INPUT_BYTES);
  }

  @Override
  public int pieceBytes() {
    return RecordIterator.PIECE_BYTES;
  }

  @Override
  public int read(byte[] into, int at) throws IOException {
    return read(into, at, pieceBytes());
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (isReading) {
      return 0;
    }
    isReading = true;
    try {
      return super.read(into, at, length);
    } finally {
      isReading = false;
    }
  }
}

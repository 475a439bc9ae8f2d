package dev.weir.tools.verify.truth;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.util.Utf8;

/**
 * Avro's own decoder, but it takes any size for a block of items. Nodes go by their count alone.
 */
final class BlockSizeIgnoringDecoder extends BinaryDecoder {

  private final BinaryDecoder in;

  BlockSizeIgnoringDecoder(BinaryDecoder in) {
    this.in = in;
  }

  @Override
  protected long doReadItemCount() throws IOException {
    long count = in.readLong();
    if (count < 0) {
      in.readLong();
    }
    return Math.absExact(count);
  }

  @Override
  public boolean readBoolean() throws IOException {
    return in.readBoolean();
  }

  @Override
  public int readInt() throws IOException {
    return in.readInt();
  }

  @Override
  public long readLong() throws IOException {
    return in.readLong();
  }

  @Override
  public float readFloat() throws IOException {
    return in.readFloat();
  }

  @Override
  public double readDouble() throws IOException {
    return in.readDouble();
  }

  @Override
  public Utf8 readString(Utf8 old) throws IOException {
    return in.readString(old);
  }

  @Override
  public ByteBuffer readBytes(ByteBuffer old) throws IOException {
    return in.readBytes(old);
  }

  @Override
  protected void doReadBytes(byte[] bytes, int start, int length) throws IOException {
    in.readFixed(bytes, start, length);
  }
}

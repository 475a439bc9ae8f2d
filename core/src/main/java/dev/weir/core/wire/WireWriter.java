package dev.weir.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Writes the compact form in which nodes talk to each other. {@link WireReader} reads it. */
public final class WireWriter {

  /** A value of so many bits fits in a word wherever it begins in a byte. */
  public static final int MOST_PACKED_BITS = Long.SIZE - Byte.SIZE;

  /** No double has this value, so it can say that a double follows. */
  static final long REAL_FOLLOWS = Long.MAX_VALUE - 1;

  private static final int SAMPLE_BYTES = 8 << 10;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Both are null unless it writes in pieces. */
  private Consumer<byte[]> pieces;

  private CRC32C ofPieces;
  private int pieceBytes = Integer.MAX_VALUE;

  private byte[] bytes;
  private int size;

  public WireWriter() {
    this(256);
  }

  public WireWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /**
   * Hands over a sealed message in pieces of about some size, and so never holds it whole. The
   * content must only append.
   */
  public static void inPieces(Consumer<WireWriter> content, int pieceBytes, Consumer<byte[]> to) {
    WireWriter out = new WireWriter();
    out.pieces = to;
    out.pieceBytes = pieceBytes;
    out.ofPieces = new CRC32C();
    content.accept(out);
    to.accept(out.seal());
  }

  /** Seven bits a byte: small for small non-negative values, and correct for all. */
  public WireWriter number(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /**
   * Each value between two indexes, in so many bits, above which it must have none. Over {@link
   * #MOST_PACKED_BITS} they take a word each.
   */
  public WireWriter lowBits(long[] values, int from, int to, int bits) {
    int width = packedWidth(bits);
    int length = (width * (to - from) + Byte.SIZE - 1) / Byte.SIZE;
    reserve(length + Long.BYTES);
    if (width % Byte.SIZE == 0) {
      for (int i = from, at = size; i < to; i++, at += width / Byte.SIZE) {
        WORD.set(bytes, at, values[i]);
      }
    } else {
      long pending = 0;
      for (int i = from, at = size, filled = 0; i < to; i++) {
        pending |= values[i] << filled;
        WORD.set(bytes, at, pending);
        filled += width;
        at += filled >> 3;
        pending >>>= filled & ~7;
        filled &= 7;
      }
    }
    size += length;
    return this;
  }

  static int packedWidth(int bits) {
    return bits > MOST_PACKED_BITS ? Long.SIZE : bits;
  }

  /** A whole number that is held in a double, as a sum is. It may be too large for a long. */
  public WireWriter whole(double value) {
    if (Math.abs(value) >= 0x1p63) {

      return number(REAL_FOLLOWS).real(value);
    }
    return number((long) value);
  }

  public WireWriter flag(boolean value) {
    return number(value ? 1 : 0);
  }

  public WireWriter word(long value) {
    return fixed(value, Long.BYTES);
  }

  public WireWriter real(double value) {
    return fixed(Double.doubleToRawLongBits(value), Double.BYTES);
  }

  /** A double that is often 0 or has few significant bits, and is then short. */
  public WireWriter sparseReal(double value) {
    return number(Long.reverseBytes(Double.doubleToRawLongBits(value)));
  }

  public WireWriter shortReal(float value) {
    return fixed(Float.floatToRawIntBits(value), Float.BYTES);
  }

  /** The lowest two bytes of a number. */
  public WireWriter pair(int value) {
    return fixed(value, 2);
  }

  /** The lowest three bytes of a number. */
  public WireWriter triple(int value) {
    return fixed(value, 3);
  }

  /** For bytes with much repetition in them. */
  public WireWriter compressed(byte[] value) {
    LZ4Compressor lz4 = LZ4Factory.fastestInstance().fastCompressor();
    byte[] shorter = new byte[lz4.maxCompressedLength(value.length)];
    return number(value.length).bytes(shorter, 0, lz4.compress(value, shorter));
  }

  /**
   * Whether {@link #compressed} is likely to save a quarter, to judge by the middle of the bytes.
   */
  public static boolean isWorthCompressing(byte[] value) {
    if (value.length <= SAMPLE_BYTES) {
      return true;
    }
    int from = (value.length - SAMPLE_BYTES) / 2;
    LZ4Compressor lz4 = LZ4Factory.fastestInstance().fastCompressor();
    return lz4.compress(value, from, SAMPLE_BYTES).length < SAMPLE_BYTES * 3 / 4;
  }

  public WireWriter bytes(byte[] value) {
    return bytes(value, 0, value.length);
  }

  public WireWriter bytes(byte[] buffer, int start, int length) {
    return number(length).copy(buffer, start, length);
  }

  /** Writes all that another has, as if it had been written here. */
  public WireWriter append(WireWriter other) {
    return copy(other.bytes, 0, other.size);
  }

  /** The same for what lies between two of its earlier sizes. */
  public WireWriter append(WireWriter other, int from, int to) {
    return copy(other.bytes, from, to - from);
  }

  /** Writes bytes with no length before them. */
  public WireWriter copy(byte[] buffer, int start, int length) {
    reserve(length);
    System.arraycopy(buffer, start, bytes, size, length);
    size += length;
    return this;
  }

  /** Writes how many items there are, and then each. */
  public <T> WireWriter list(List<T> items, BiConsumer<T, WireWriter> writer) {
    number(items.size());
    items.forEach(item -> writer.accept(item, this));
    return this;
  }

  public int size() {
    return size;
  }

  /** Discards everything after an earlier size. */
  public void cutTo(int earlierSize) {
    size = earlierSize;
  }

  /** Text that may be null. */
  public WireWriter text(String value) {
    flag(value != null);
    return value == null ? this : bytes(value.getBytes(UTF_8));
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** Everything written, followed by a checksum for {@link WireReader#unseal}. */
  public byte[] seal() {
    CRC32C crc = ofPieces == null ? new CRC32C() : ofPieces;
    crc.update(bytes, 0, size);
    return fixed(crc.getValue(), Integer.BYTES).toBytes();
  }

  private WireWriter fixed(long value, int width) {
    reserve(width);
    for (int i = 0; i < width; i++) {
      bytes[size++] = (byte) (value >>> (8 * i));
    }
    return this;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      makeRoom(more);
    }
  }

  private void makeRoom(int more) {
    if (size > 0 && size + more > pieceBytes) {
      ofPieces.update(bytes, 0, size);
      pieces.accept(toBytes());
      size = 0;
    }
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}

package dev.weir.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Reads what {@link WireWriter} wrote, in the same order. */
public final class WireReader {

  /** LZ4 cannot make anything shorter by more than this factor. */
  private static final int BEST_COMPRESSION = 255;

  private final byte[] bytes;
  private int position;

  public WireReader(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * A reader of a message that ends with a checksum; empty if it is null or the checksum is wrong.
   */
  public static Optional<WireReader> unseal(byte[] bytes) {
    if (bytes == null || bytes.length <= Integer.BYTES) {
      return Optional.empty();
    }
    int length = bytes.length - Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    WireReader in = new WireReader(bytes);
    return in.intAt(length) == (int) crc.getValue() ? Optional.of(in) : Optional.empty();
  }

  /**
   * Reads a sealed message from a topic that others may have written to.
   *
   * @param reader may throw, or give null, if it finds something other than it expects
   * @return empty if the message is damaged, or of another kind or version
   */
  public static <T> Optional<T> parse(byte[] bytes, Function<WireReader, T> reader) {
    try {
      return unseal(bytes).map(reader);
    } catch (RuntimeException malformed) {
      return Optional.empty();
    }
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[skip(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads what {@link WireWriter#whole} wrote. */
  public double whole() {
    long number = number();
    return number == WireWriter.REAL_FOLLOWS ? real() : (double) number;
  }

  public int integer() {
    return Math.toIntExact(number());
  }

  /** The number of some items that follow, each of which takes at least a byte. */
  public int count() {
    return Objects.checkIndex(integer(), remaining() + 1);
  }

  public <T> List<T> list(Function<WireReader, T> reader) {
    List<T> items = new ArrayList<>();
    for (int left = count(); left > 0; left--) {
      items.add(reader.apply(this));
    }
    return items;
  }

  public boolean flag() {
    return number() != 0;
  }

  public long word() {
    int at = skip(Long.BYTES);
    return Integer.toUnsignedLong(intAt(at)) | (long) intAt(at + Integer.BYTES) << Integer.SIZE;
  }

  public double real() {
    return Double.longBitsToDouble(word());
  }

  public double sparseReal() {
    return Double.longBitsToDouble(Long.reverseBytes(number()));
  }

  public float shortReal() {
    return Float.intBitsToFloat(intAt(skip(Float.BYTES)));
  }

  /** Reads what {@link WireWriter#pair} wrote. */
  public int pair() {
    int at = skip(2);
    return (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << 8;
  }

  /** Reads what {@link WireWriter#triple} wrote. */
  public int triple() {
    int at = skip(3);
    return (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << 8 | (bytes[at + 2] & 0xFF) << 16;
  }

  private int intAt(int at) {
    return (bytes[at] & 0xFF)
        | (bytes[at + 1] & 0xFF) << 8
        | (bytes[at + 2] & 0xFF) << 16
        | bytes[at + 3] << 24;
  }

  public byte[] bytes() {
    return bytes(count());
  }

  /** The next bytes, whose number has been read already. */
  public byte[] bytes(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Reads what {@link WireWriter#compressed} wrote. */
  public byte[] compressed() {
    int length = integer();
    int compressedLength = count();
    byte[] value = new byte[Objects.checkIndex(length, BEST_COMPRESSION * compressedLength)];
    LZ4SafeDecompressor lz4 = LZ4Factory.fastestInstance().safeDecompressor();
    if (lz4.decompress(bytes, skip(compressedLength), compressedLength, value, 0) != length) {
      throw new BufferUnderflowException();
    }
    return value;
  }

  /** Passes over bytes without copying them, and says where they start. */
  public int skip(int length) {
    int start = position;
    if (length > bytes.length - start) {
      throw new BufferUnderflowException();
    }
    position = start + length;
    return start;
  }

  /** Returns its argument, after checking that the whole message has been read. */
  public <T> T last(T read) {
    if (remaining() != Integer.BYTES) {
      throw new IllegalArgumentException("The message is of another kind");
    }
    return read;
  }

  /** Whether a sealed message has anything more before its checksum. */
  public boolean hasMore() {
    return remaining() > Integer.BYTES;
  }

  public int remaining() {
    return bytes.length - position;
  }

  public String text() {
    return flag() ? new String(bytes(), UTF_8) : null;
  }
}

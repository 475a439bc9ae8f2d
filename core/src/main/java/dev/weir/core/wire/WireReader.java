package dev.weir.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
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

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** That of any bytes that end with their own checksum. */
  private static final long CRC_OF_SEALED = 0x48674BC7L;

  private byte[] bytes;
  private int origin;
  private int limit;
  private int position;

  // The rest of a message that is in pieces.
  private Iterator<ByteBuffer> laterPieces;
  private long laterBytes;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  /** Reads what remains of a buffer on the heap, and leaves its position as it is. */
  public WireReader(ByteBuffer buffer) {
    this(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
  }

  private WireReader(byte[] bytes, int start, int length) {
    this.bytes = bytes;
    origin = position = start;
    limit = start + length;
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

  /** Whether the bytes that a checksum has taken end with their own. */
  public static boolean isOfSealed(CRC32C checksum) {
    return checksum.getValue() == CRC_OF_SEALED;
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

  /**
   * The same for a message in pieces, which need not be in the heap. The reader must not peek, or
   * read what is compressed.
   */
  public static <T> Optional<T> parsePieces(
      List<ByteBuffer> pieces, Function<WireReader, T> reader) {
    WireReader in = new WireReader(new byte[0]);
    in.laterPieces = pieces.iterator();
    in.laterBytes = pieces.stream().mapToLong(ByteBuffer::remaining).sum();
    CRC32C crc = new CRC32C();
    pieces.forEach(piece -> crc.update(piece.duplicate()));
    try {
      return Optional.of(in).filter(any -> isOfSealed(crc)).map(reader);
    } catch (RuntimeException malformed) {
      return Optional.empty();
    }
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int at = advance(1);
      byte next = bytes[at];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads what {@link WireWriter#lowBits} wrote. */
  public void lowBits(long[] into, int from, int to, int bits) {
    int width = WireWriter.packedWidth(bits);
    int length = (width * (to - from) + Byte.SIZE - 1) / Byte.SIZE;
    int start = advance(length);
    boolean hasSlack = start + length <= bytes.length - Long.BYTES;
    byte[] source =
        hasSlack ? bytes : Arrays.copyOfRange(bytes, start, start + length + Long.BYTES);
    int first = hasSlack ? start : 0;
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    for (int i = from, bit = 0; i < to; i++, bit += width) {
      into[i] = ((long) WORD.get(source, first + (bit >> 3)) >>> (bit & 7)) & mask;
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

  /** The next byte, which stays unread. */
  public byte peek() {
    return bytes[Objects.checkIndex(position, limit)];
  }

  public boolean flag() {
    return number() != 0;
  }

  public long word() {
    int at = advance(Long.BYTES);
    return Integer.toUnsignedLong(intAt(at)) | (long) intAt(at + Integer.BYTES) << Integer.SIZE;
  }

  public double real() {
    return Double.longBitsToDouble(word());
  }

  public double sparseReal() {
    return Double.longBitsToDouble(Long.reverseBytes(number()));
  }

  public float shortReal() {
    return Float.intBitsToFloat(intAt(advance(Float.BYTES)));
  }

  /** Reads what {@link WireWriter#pair} wrote. */
  public int pair() {
    int at = advance(2);
    return (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << 8;
  }

  /** Reads what {@link WireWriter#triple} wrote. */
  public int triple() {
    int at = advance(3);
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
    int start = advance(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Reads what {@link WireWriter#compressed} wrote. */
  public byte[] compressed() {
    byte[] value = new byte[unpackedLength()];
    unpackTo(ByteBuffer.wrap(value));
    return value;
  }

  /** How many bytes {@link #compressed} would give now. */
  public int unpackedLength() {
    int start = position;
    int length = Objects.checkIndex(integer(), BEST_COMPRESSION * count());
    position = start;
    return length;
  }

  /** Reads them into a buffer on the heap that has just so many, and leaves its position. */
  public void unpackTo(ByteBuffer room) {
    int length = integer();
    int packed = count();
    int at = room.arrayOffset() + room.position();
    LZ4SafeDecompressor lz4 = LZ4Factory.fastestInstance().safeDecompressor();
    if (lz4.decompress(bytes, advance(packed), packed, room.array(), at, room.remaining())
        != length) {
      throw new BufferUnderflowException();
    }
  }

  /** Passes over what {@link WireWriter#compressed} wrote, and gives it as it is, with no copy. */
  public ByteBuffer stillCompressed() {
    int start = position;
    integer();
    advance(count());
    return ByteBuffer.wrap(bytes, start, position - start);
  }

  /** Gives what {@link #bytes()} would, with no copy. */
  public ByteBuffer bytesInPlace() {
    int length = count();
    int start = advance(length);
    return ByteBuffer.wrap(bytes, start, length);
  }

  /** Passes over some bytes, and gives a reader of those alone. */
  public WireReader part(int length) {
    int start = advance(length);
    return new WireReader(bytes, start, length);
  }

  /** Copies the next bytes to the start of an array. */
  public void copyTo(byte[] into, int length) {
    int start = advance(length);
    System.arraycopy(bytes, start, into, 0, length);
  }

  /** Passes over bytes without copying them, and says how many came before. */
  public int skip(int length) {
    return advance(length) - origin;
  }

  private int advance(int length) {
    if (length > limit - position) {
      takePieces(length);
    }
    int start = position;
    position = start + length;
    return start;
  }

  /** Replaces the array with one that has at least so many unread bytes. */
  private void takePieces(int length) {
    if (length > remaining()) {
      throw new BufferUnderflowException();
    }
    List<ByteBuffer> taken =
        new ArrayList<>(List.of(ByteBuffer.wrap(bytes, position, limit - position)));
    for (limit -= position; limit < length; ) {
      ByteBuffer piece = laterPieces.next().duplicate();
      taken.add(piece);
      limit += piece.remaining();
      laterBytes -= piece.remaining();
    }
    bytes = new byte[limit];
    taken.forEach(ByteBuffer.wrap(bytes)::put);
    origin -= position;
    position = 0;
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
    return (int) Math.min(Integer.MAX_VALUE - 1, limit - position + laterBytes);
  }

  public String text() {
    return flag() ? new String(bytes(), UTF_8) : null;
  }
}

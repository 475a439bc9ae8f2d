package dev.weir.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Reads what {@link Out} wrote, in the same order. */
public final class In {

  private final ByteBuffer buffer;

  public In(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Reads on from here without moving this one. */
  public In ahead() {
    In ahead = new In(buffer.array());
    ahead.buffer.position(buffer.position());
    return ahead;
  }

  /** Opens a sealed message, unless it is null or its checksum is wrong. */
  public static Optional<In> unseal(byte[] bytes) {
    if (bytes == null || bytes.length <= Integer.BYTES) {
      return Optional.empty();
    }
    int length = bytes.length - Integer.BYTES;
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    In in = new In(bytes);
    return in.buffer.getInt(length) == (int) crc.getValue() ? Optional.of(in) : Optional.empty();
  }

  /**
   * Reads a sealed message from a topic that others may have written to.
   *
   * @param reader may throw, or give null, if it finds something other than it expects
   * @return empty if the message is damaged, or of another kind or version
   */
  public static <T> Optional<T> parse(byte[] bytes, Function<In, T> reader) {
    try {
      return unseal(bytes).map(reader);
    } catch (RuntimeException malformed) {
      return Optional.empty();
    }
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int integer() {
    return Math.toIntExact(number());
  }

  /** The number of some items that follow, each of which takes at least a byte. */
  public int count() {
    return Objects.checkIndex(integer(), remaining() + 1);
  }

  public <T> List<T> list(Function<In, T> reader) {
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
    return buffer.getLong();
  }

  public double real() {
    return buffer.getDouble();
  }

  public float shortReal() {
    return buffer.getFloat();
  }

  public byte[] bytes() {
    byte[] value = new byte[count()];
    buffer.get(value);
    return value;
  }

  /** Passes over bytes without copying them, and says where they start. */
  public int skip(int length) {
    int start = buffer.position();
    buffer.position(start + length);
    return start;
  }

  /** Gives back what was read from a sealed message, and throws if there was more to it. */
  public <T> T last(T read) {
    if (remaining() != Integer.BYTES) {
      throw new IllegalArgumentException("The message is of another kind");
    }
    return read;
  }

  public int remaining() {
    return buffer.remaining();
  }

  public String text() {
    return flag() ? new String(bytes(), UTF_8) : null;
  }
}

package dev.weir.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;

/** Finds a stratum's shard from its name, without allocating. */
public final class ShardChooser {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int SHORT_TEXT = 2 * Long.BYTES;
  private static final long HIGHS = 0x8080808080808080L;

  /** By field, up to the last that is. */
  private final boolean[] isHashed;

  private final int shards;

  /** The values as hash4j streams strings: their UTF-16 units, and then how many there were. */
  private byte[] stream = {};

  // For text that is not ASCII.
  private final CharsetDecoder decoder =
      UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE);
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private CharBuffer chars = CharBuffer.allocate(0);

  public ShardChooser(CompiledJob compiled, int shards) {
    this.shards = compiled.shardFields().isEmpty() ? 1 : shards;
    int[] hashed =
        compiled.shardFields().stream().mapToInt(compiled.job().strata()::indexOf).toArray();
    isHashed = new boolean[Arrays.stream(hashed).max().orElse(-1) + 1];
    Arrays.stream(hashed).forEach(field -> isHashed[field] = true);
  }

  public int shardOf(byte[] name, int start) {
    return shards == 1 ? 0 : shardOfStream(0, putName(name, start, 0));
  }

  /**
   * Replaces where each of a few hundred names begins with its shard. All are spelt before any is
   * hashed, since a load must wait if it spans two recent stores.
   */
  public void shardsOf(byte[] names, int[] starts, int from, int to) {
    if (shards == 1) {
      Arrays.fill(starts, from, to, 0);
      return;
    }
    for (int i = from, at = 0; i < to; i++) {
      starts[i] = at = putName(names, starts[i], at);
    }
    for (int i = from, at = 0; i < to; i++) {
      int end = starts[i];
      starts[i] = shardOfStream(at, end);
      at = end;
    }
  }

  private int shardOfStream(int from, int to) {
    long remainder = HASHER.hashBytesToLong(stream, from, to - from) % shards;
    return (int) (remainder + (shards & (remainder >> 63))); // As floorMod, but with no branch.
  }

  private int putName(byte[] name, int start, int firstAt) {
    int at = firstAt;
    int from = start;
    for (boolean wanted : isHashed) {
      int length = wanted ? putIfShortAscii(name, from, at) : -1;
      if (length >= 0) {
        at += 2 * length + Integer.BYTES;
      } else {
        length = Stratum.endOfValue(name, from) - from;
        at = wanted ? put(name, from, from + length, at) : at;
      }
      from += length + 1;
    }
    return at;
  }

  /** Gives the length of such a value, with no branch on that, and otherwise -1. */
  private int putIfShortAscii(byte[] name, int from, int at) {
    if (from >= name.length - SHORT_TEXT) {
      return -1;
    }
    long first = (long) WORD.get(name, from);
    long second = (long) WORD.get(name, from + Long.BYTES);
    int length = Long.numberOfTrailingZeros(first & HIGHS) >> 3;
    length += (Long.numberOfTrailingZeros(second & HIGHS) >> 3) & -(length >> 3);
    reserve(at + 2 * SHORT_TEXT + Long.BYTES);
    WORD.set(stream, at, widen((int) first));
    WORD.set(stream, at + Long.BYTES, widen((int) (first >>> Integer.SIZE)));
    WORD.set(stream, at + 2 * Long.BYTES, widen((int) second));
    WORD.set(stream, at + 3 * Long.BYTES, widen((int) (second >>> Integer.SIZE)));
    WORD.set(stream, at + 2 * length, (long) length);
    return name[from + length] == Stratum.END ? length : -1;
  }

  private static long widen(int fourBytes) {
    long pairs = (fourBytes & 0xFFFFL) | (fourBytes & 0xFFFF0000L) << Character.SIZE;
    return (pairs | pairs << Byte.SIZE) & 0x00FF00FF00FF00FFL;
  }

  private void reserve(int length) {
    if (length > stream.length) {
      stream = Arrays.copyOf(stream, 2 * length);
    }
  }

  private int put(byte[] text, int from, int end, int start) {
    reserve(start + 2 * (end - from) + Integer.BYTES);
    int at = start;
    int next = from;
    while (next < end && text[next] >= 0) {
      at = putUnit(text[next++], at);
    }
    if (next < end) {
      for (decode(text, next, end); chars.hasRemaining(); ) {
        at = putUnit(chars.get(), at);
      }
    }
    int units = (at - start) / 2;
    return putUnit(units >>> Character.SIZE, putUnit(units, at));
  }

  private int putUnit(int unit, int at) {
    stream[at] = (byte) unit;
    stream[at + 1] = (byte) (unit >>> Byte.SIZE);
    return at + 2;
  }

  private void decode(byte[] text, int from, int end) {
    if (bytes.capacity() < end - from) {
      bytes = ByteBuffer.allocate(2 * (end - from));
      chars = CharBuffer.allocate(bytes.capacity());
    }
    decoder.reset().decode(bytes.clear().put(text, from, end - from).flip(), chars.clear(), true);
    chars.flip();
  }
}

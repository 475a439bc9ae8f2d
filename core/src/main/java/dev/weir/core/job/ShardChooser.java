package dev.weir.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;

/** Finds a stratum's shard from its name, without allocating. */
public final class ShardChooser {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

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
    isHashed = new boolean[compiled.job().strata().size()];
    compiled
        .shardFields()
        .forEach(field -> isHashed[compiled.job().strata().indexOf(field)] = true);
  }

  public int shardOf(byte[] name, int start) {
    if (shards == 1) {
      return 0;
    }
    int length = 0;
    int from = start;
    for (boolean wanted : isHashed) {
      int end = Stratum.endOfValue(name, from);
      if (wanted) {
        length = put(name, from, end, length);
      }
      from = end + 1;
    }
    return Math.floorMod(HASHER.hashBytesToLong(stream, 0, length), shards);
  }

  private int put(byte[] text, int from, int end, int start) {
    int most = start + 2 * (end - from) + Integer.BYTES;
    stream = most <= stream.length ? stream : Arrays.copyOf(stream, 2 * most);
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

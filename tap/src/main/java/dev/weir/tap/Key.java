package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** The first bytes of an array, as the key of a map. One that is not in a map can be reused. */
final class Key {

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private byte[] bytes;
  private int length;
  private int hash;

  Key at(byte[] buffer, int keyLength) {
    bytes = buffer;
    length = keyLength;
    hash = (int) HASHER.hashBytesToLong(buffer, 0, keyLength);
    return this;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key that && Arrays.equals(bytes, 0, length, that.bytes, 0, that.length);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}

package dev.weir.tap;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.weir.core.job.Decoder;
import java.util.zip.CRC32C;

/**
 * One thread's copy of an event: the key, the value, and the padding that a decoder needs. A send
 * takes it before the producer has the event, because an application may reuse its arrays in the
 * send's callback, and that can run before {@code send} has returned.
 */
public final class Copy {

  /** Longer events are left for readers to fetch. */
  private static final int LONGEST_BYTES = 256 << 10;

  /** An application may have many threads, so each keeps no more than this between sends. */
  private static final int MOST_KEPT_BYTES = 4 << 10;

  /** A checksum of whole blocks takes 27 ns, and one with a ragged end 44. */
  private static final int BLOCK = 64;

  private static final byte[] PADDING = new byte[Math.max(BLOCK, Decoder.PADDING)];
  private static final byte[] ABSENT = {};

  byte[] bytes = ABSENT;

  // The application's own arrays. Only their lengths are sure to be as they were.
  byte[] key = ABSENT;
  byte[] value = ABSENT;

  /** Either may be null. */
  public Copy of(byte[] keyOrNull, byte[] valueOrNull) {
    key = keyOrNull == null ? ABSENT : keyOrNull;
    value = valueOrNull == null ? ABSENT : valueOrNull;
    if (isTooLong()) {
      return this;
    }
    if (bytes.length < length() + PADDING.length) {
      bytes = new byte[length() + PADDING.length];
    }
    System.arraycopy(key, 0, bytes, 0, key.length);
    System.arraycopy(value, 0, bytes, key.length, value.length);
    System.arraycopy(PADDING, 0, bytes, length(), PADDING.length);
    return this;
  }

  /** If so, nothing was copied. */
  boolean isTooLong() {
    return (long) key.length + value.length > LONGEST_BYTES;
  }

  int length() {
    return key.length + value.length;
  }

  long keyHash(Hasher64 hasher) {
    return hasher.hashBytesToLong(bytes, 0, key.length);
  }

  int checksum() {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, (length() + BLOCK - 1) & -BLOCK);
    return (int) crc.getValue();
  }

  /** Call when the send is over. */
  void release() {
    key = value = ABSENT;
    if (bytes.length > MOST_KEPT_BYTES) {
      bytes = ABSENT;
    }
  }
}

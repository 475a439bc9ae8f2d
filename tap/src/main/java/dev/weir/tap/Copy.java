package dev.weir.tap;

import dev.weir.core.job.Decoder;

/**
 * One thread's copy of the event that it is sending: the key, the value, and the padding that a
 * peek needs. It is taken before the producer has the event, because an application may reuse its
 * arrays in the send's callback, and that can run before {@code send} has returned.
 */
public final class Copy {

  private static final byte[] ABSENT = {};

  /** An application may have many threads, so each keeps no more than this between sends. */
  private static final int MOST_KEPT_BYTES = 4 << 10;

  byte[] bytes = ABSENT;
  int keyLength;
  int valueLength;

  /** Either may be null. */
  public Copy of(byte[] keyOrNull, byte[] valueOrNull) {
    byte[] key = keyOrNull == null ? ABSENT : keyOrNull;
    byte[] value = valueOrNull == null ? ABSENT : valueOrNull;
    keyLength = key.length;
    valueLength = value.length;
    if (length() > Pages.LARGEST_PAGE_BYTES) {
      return this; // No page would take it.
    }
    if (bytes.length < length() + Decoder.PADDING) {
      bytes = new byte[(int) length() + Decoder.PADDING];
    }
    System.arraycopy(key, 0, bytes, 0, keyLength);
    System.arraycopy(value, 0, bytes, keyLength, valueLength);
    return this;
  }

  long length() {
    return (long) keyLength + valueLength;
  }

  /** Call when the send is over. */
  void release() {
    if (bytes.length > MOST_KEPT_BYTES) {
      bytes = ABSENT;
    }
  }
}

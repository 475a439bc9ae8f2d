package dev.weir.tap;

import dev.weir.core.job.Decoder;

/**
 * An event, kept from its send until the log says where it went. It has to be a copy, because an
 * application may reuse its arrays as soon as {@code send} returns.
 *
 * @param bytes the key, the value, and the padding that a peek needs
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Copy(byte[] bytes, int keyLength, int valueLength) {

  private static final byte[] ABSENT = {};

  /** Either may be null. */
  public static Copy of(byte[] keyOrNull, byte[] valueOrNull) {
    byte[] key = keyOrNull == null ? ABSENT : keyOrNull;
    byte[] value = valueOrNull == null ? ABSENT : valueOrNull;
    byte[] bytes = new byte[key.length + value.length + Decoder.PADDING];
    System.arraycopy(key, 0, bytes, 0, key.length);
    System.arraycopy(value, 0, bytes, key.length, value.length);
    return new Copy(bytes, key.length, value.length);
  }

  int length() {
    return keyLength + valueLength;
  }
}

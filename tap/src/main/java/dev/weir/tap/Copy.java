package dev.weir.tap;

import dev.weir.core.job.Decoder;

/**
 * An event, kept from its send until the log says where it went. It has to be a copy, because an
 * application may reuse its arrays as soon as {@code send} returns.
 */
public final class Copy {

  private static final byte[] ABSENT = {};

  private final byte[] bytes;
  private final int keyLength;
  private final int valueLength;

  /** Its size in each channel, or null until a {@link Peek} has found them. */
  double[] sizes;

  private Copy(byte[] key, byte[] value) {
    keyLength = key.length;
    valueLength = value.length;
    bytes = new byte[keyLength + valueLength + Decoder.PADDING];
    System.arraycopy(key, 0, bytes, 0, keyLength);
    System.arraycopy(value, 0, bytes, keyLength, valueLength);
  }

  /** Either may be null. */
  public static Copy of(byte[] key, byte[] value) {
    return new Copy(key == null ? ABSENT : key, value == null ? ABSENT : value);
  }

  /** The key, the value, and the padding that a peek needs. */
  public byte[] bytes() {
    return bytes;
  }

  public int keyLength() {
    return keyLength;
  }

  public int valueLength() {
    return valueLength;
  }

  int length() {
    return keyLength + valueLength;
  }
}

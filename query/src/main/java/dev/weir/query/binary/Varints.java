package dev.weir.query.binary;

import dev.weir.query.json.SwarBytes;

/**
 * The varints of Protobuf and Avro, with no loop whose end the processor could mispredict. The
 * buffer must have a decoder's padding, and the caller checks that one ends inside its event.
 */
final class Varints {
  /** Beyond any event, and far enough from overflow to add a length to. */
  static final int BAD = Integer.MAX_VALUE / 2 + (1 << 29);

  private Varints() {}

  /** The position after a varint, or {@link #BAD} if it has more than 64 bits. */
  static int end(byte[] buffer, int at) {
    long stops = ~SwarBytes.load(buffer, at) & SwarBytes.HIGHS;
    if (stops != 0) {
      return at + SwarBytes.first(stops) + 1;
    }
    return buffer[at + 8] >= 0 ? at + 9 : (buffer[at + 9] & ~1) == 0 ? at + 10 : BAD;
  }

  /** The value of the varint between two positions. */
  static long value(byte[] buffer, int at, int end) {
    int bytes = end - at;
    if (bytes <= Long.BYTES) {
      return join(SwarBytes.load(buffer, at) & -1L >>> (Long.SIZE - Byte.SIZE * bytes));
    }
    long tenth = bytes == 9 ? 0 : buffer[at + 9];
    return join(SwarBytes.load(buffer, at)) | (buffer[at + 8] & 0x7FL) << 56 | tenth << 63;
  }

  static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  private static long join(long word) {
    long pairs = (word & 0x007F007F007F007FL) | (word & 0x7F007F007F007F00L) >>> 1;
    long fours = (pairs & 0x00003FFF00003FFFL) | (pairs & 0x3FFF00003FFF0000L) >>> 2;
    return (fours & 0x0FFFFFFFL) | (fours >>> 32) << 28;
  }
}

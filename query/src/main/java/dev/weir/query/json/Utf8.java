package dev.weir.query.json;

/** UTF-8 in place. The JDK's coders want buffers, and so an allocation for each event. */
public final class Utf8 {

  private Utf8() {}

  /**
   * The length of the multi-byte sequence at a position, or -1 if it is cut short, overlong, a
   * surrogate or past U+10FFFF.
   */
  static int sequenceLength(byte[] buffer, int at, int end) {
    int length = Integer.numberOfLeadingZeros(~buffer[at] << 24); // The leading ones.
    if (length < 2 || length > 4 || at + length > end) {
      return -1;
    }
    int codePoint = buffer[at] & (0x7F >> length);
    for (int i = at + 1; i < at + length; i++) {
      if ((buffer[i] & 0xC0) != 0x80) {
        return -1;
      }
      codePoint = (codePoint << 6) | (buffer[i] & 0x3F);
    }
    boolean surrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    boolean legal = !surrogate && codePoint <= Character.MAX_CODE_POINT;
    return legal && lengthOf(codePoint) == length ? length : -1;
  }

  /** The buffer must have a decoder's padding. */
  public static boolean isValid(byte[] buffer, int start, int end) {
    // Short ASCII takes no branch on its length.
    int at = start;
    long bytes = 0;
    for (; end - at > 2 * Long.BYTES; at += 2 * Long.BYTES) {
      bytes |= SwarBytes.load(buffer, at) | SwarBytes.load(buffer, at + Long.BYTES);
    }
    int ascii = SwarBytes.first(SwarBytes.load(buffer, at) & SwarBytes.HIGHS);
    int more = SwarBytes.first(SwarBytes.load(buffer, at + Long.BYTES) & SwarBytes.HIGHS);
    ascii += more & -(ascii / Long.BYTES);
    return ((bytes & SwarBytes.HIGHS) == 0 && at + ascii >= end)
        || hasValidSequences(buffer, start, end);
  }

  private static boolean hasValidSequences(byte[] buffer, int start, int end) {
    for (int at = start; at < end; ) {
      int ascii = SwarBytes.first(SwarBytes.load(buffer, at) & SwarBytes.HIGHS);
      int length = ascii > 0 ? ascii : sequenceLength(buffer, at, end);
      if (length < 0) {
        return false;
      }
      at += length;
    }
    return true;
  }

  /** Writes a code point, and returns the position after it. */
  static int write(int codePoint, byte[] into, int at) {
    int length = lengthOf(codePoint);
    int rest = codePoint;
    for (int i = length - 1; i > 0; i--) {
      into[at + i] = (byte) (0x80 | (rest & 0x3F));
      rest >>= 6;
    }
    into[at] = (byte) (length == 1 ? rest : (0xFF00 >> length) | rest);
    return at + length;
  }

  private static int lengthOf(int codePoint) {
    return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
  }
}

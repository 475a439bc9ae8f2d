package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Fixed text that is compared with a buffer sixteen bytes at a time. */
final class ByteLiteral {

  private static final int HEAD = 2 * Long.BYTES;

  private final byte[] bytes;
  private final long firstWord;
  private final long secondWord;
  private final long firstMask;
  private final long secondMask;
  private final int length;

  ByteLiteral(String text) {
    bytes = text.getBytes(UTF_8);
    byte[] head = Arrays.copyOf(bytes, HEAD);
    firstWord = SwarBytes.load(head, 0);
    secondWord = SwarBytes.load(head, Long.BYTES);
    length = bytes.length;
    Arrays.fill(head, 0, Math.min(length, HEAD), (byte) 0xFF);
    firstMask = SwarBytes.load(head, 0);
    secondMask = SwarBytes.load(head, Long.BYTES);
  }

  int length() {
    return length;
  }

  byte byteAt(int index) {
    return bytes[index];
  }

  /** Writes its first two words, each followed by its mask, and says whether they are all of it. */
  boolean copyHead(long[] into, int at) {
    into[at] = firstWord;
    into[at + 1] = firstMask;
    into[at + 2] = secondWord;
    into[at + 3] = secondMask;
    return length <= HEAD;
  }

  /** Whether it is the text of at most 16 bytes that two words begin with. */
  boolean is(long first, long second, int bytes) {
    return (((first ^ firstWord) & firstMask)
            | ((second ^ secondWord) & secondMask)
            | (bytes ^ length))
        == 0;
  }

  boolean contains(int character) {
    for (byte each : bytes) {
      if (each == character) {
        return true;
      }
    }
    return false;
  }

  /** Whether the text is at a position, and stops by {@code end}. */
  boolean isAt(byte[] buffer, int at, int end) {
    long differences =
        ((SwarBytes.load(buffer, at) ^ firstWord) & firstMask)
            | ((SwarBytes.load(buffer, at + Long.BYTES) ^ secondWord) & secondMask);
    return differences == 0
        && at + length <= end
        && (length <= HEAD || Arrays.equals(bytes, HEAD, length, buffer, at + HEAD, at + length));
  }
}

package dev.weir.query.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Tests and parses eight bytes at a time, as one long (SWAR: SIMD within a register). The first
 * byte in memory is the lowest in the long.
 */
public final class SwarBytes {

  static final long ONES = 0x0101010101010101L;
  public static final long HIGHS = 0x8080808080808080L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private SwarBytes() {}

  public static int loadInt(byte[] buffer, int at) {
    return (int) INTS.get(buffer, at);
  }

  public static long load(byte[] buffer, int at) {
    return (long) LONGS.get(buffer, at);
  }

  /** Sets the high bit of the first byte that equals an ASCII character, and perhaps later ones. */
  static long firstEqual(long word, char character) {
    long difference = word ^ (ONES * character);
    return (difference - ONES) & ~difference & HIGHS;
  }

  /** Sets the high bit of exactly those bytes that equal an ASCII character. */
  static long allEqual(long word, char character) {
    long difference = word ^ (ONES * character);
    return ~(((difference & ~HIGHS) + ~HIGHS) | difference) & HIGHS;
  }

  /** How many of a word's first bytes are decimal digits. */
  static int leadingDigits(long word) {
    long values = word ^ (ONES * '0');
    return first(((values + ONES * (0x80 - 10)) | values) & HIGHS);
  }

  /** The number that a word's first 1 to 8 digits spell, by joining pairs, fours and eights. */
  static long decimal(long word, int digits) {
    long ones = (word ^ (ONES * '0')) << (Long.SIZE - Byte.SIZE * digits);
    long pairs = (ones * 10 + (ones >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
  }

  /** The index of the first byte that has a bit set, or 8. */
  public static int first(long marks) {
    return Long.numberOfTrailingZeros(marks) >>> 3;
  }
}

package dev.weir.query.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Eight bytes at a time. The first byte in memory is the lowest in a word. */
final class Words {

  static final long ONES = 0x0101010101010101L;
  static final long HIGHS = 0x8080808080808080L;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long load(byte[] buffer, int at) {
    return (long) LONGS.get(buffer, at);
  }

  /** Sets the high bit of the first byte that equals an ASCII character, and perhaps later ones. */
  static long firstEqual(long word, char character) {
    long difference = word ^ (ONES * character);
    return (difference - ONES) & ~difference & HIGHS;
  }

  /** The index of the first byte that has a bit set. */
  static int first(long marks) {
    return Long.numberOfTrailingZeros(marks) >>> 3;
  }
}

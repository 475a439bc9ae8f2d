package dev.weir.lab.alternatives;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The obvious peek: walk the structure without validating it, passing strings a word at a time. It
 * lost to {@code MemberNameSearch} because it takes a hard-to-predict branch at every token. It
 * gives up on a top-level name with an escape, which spares it work that the winner has to do.
 */
final class StructureWalkPeek {

  static final int ABSENT = -1;

  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[][] names;
  private final int[] valueStarts;

  StructureWalkPeek(List<String> wanted) {
    names = wanted.stream().map(name -> name.getBytes(US_ASCII)).toArray(byte[][]::new);
    valueStarts = new int[names.length];
  }

  int valueStart(int name) {
    return valueStarts[name];
  }

  /** Returns false if only a decode can tell. */
  boolean search(byte[] buffer, int start, int end) {
    Arrays.fill(valueStarts, ABSENT);
    int depth = 0;
    for (int at = start; at < end; at++) {
      byte b = buffer[at];
      if (b == '"') {
        int from = at + 1;
        int plainEnd = quoteOrBackslash(buffer, from, end);
        at = plainEnd;
        while (at < end && buffer[at] == '\\') {
          at = quoteOrBackslash(buffer, at + 2, end);
        }
        int next = skipSpace(buffer, at + 1, end);
        if (depth == 1 && buffer[next] == ':') {
          if (at != plainEnd) {
            return false;
          }
          note(buffer, from, at, skipSpace(buffer, next + 1, end));
          at = next;
        }
      } else if (b == '{' || b == '}') {
        depth += b == '{' ? 1 : -1;
      }
    }
    return true;
  }

  private void note(byte[] buffer, int from, int to, int valueStart) {
    for (int i = 0; i < names.length; i++) {
      if (names[i].length == to - from && Arrays.equals(names[i], 0, to - from, buffer, from, to)) {
        valueStarts[i] = valueStart;
      }
    }
  }

  static int skipSpace(byte[] buffer, int start, int end) {
    int at = start;
    while (at < end && buffer[at] <= ' ') {
      at++;
    }
    return at;
  }

  private static int quoteOrBackslash(byte[] buffer, int start, int end) {
    for (int at = start; at < end; at += Long.BYTES) {
      long word = word(buffer, at);
      long marks = zeros(word ^ (ONES * '"')) | zeros(word ^ (ONES * '\\'));
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    return end;
  }

  static long word(byte[] buffer, int at) {
    return (long) LONGS.get(buffer, at);
  }

  /** Sets the high bit of every zero byte, and perhaps of some bytes after one. */
  static long zeros(long word) {
    return (word - ONES) & ~word & (ONES << 7);
  }
}

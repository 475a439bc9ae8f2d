package dev.weir.query.json;

import static dev.weir.query.json.ByteLanes.ADD;
import static dev.weir.query.json.ByteLanes.BITS;
import static dev.weir.query.json.ByteLanes.BLEND;
import static dev.weir.query.json.ByteLanes.COMMON_BITS;
import static dev.weir.query.json.ByteLanes.EQUAL;
import static dev.weir.query.json.ByteLanes.KEEP_BITS;
import static dev.weir.query.json.ByteLanes.LANES;
import static dev.weir.query.json.ByteLanes.LESS;
import static dev.weir.query.json.ByteLanes.LOAD;
import static dev.weir.query.json.ByteLanes.LOOK_UP;
import static dev.weir.query.json.ByteLanes.OR;
import static dev.weir.query.json.ByteLanes.SET_BITS;
import static dev.weir.query.json.Planes.CLASS_1;
import static dev.weir.query.json.Planes.CLASS_2;
import static dev.weir.query.json.Planes.CLASS_4;
import static dev.weir.query.json.Planes.CLASS_8;
import static dev.weir.query.json.Planes.GROUP;
import static dev.weir.query.json.Planes.wordOf;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;

/**
 * The only pass over an event's bytes. Two small tables give each a class of four bits, and those
 * become four {@link Planes}.
 */
final class ByteClasses {
  private static final int INITIALS = 5;

  /** A backslash, a control character, or a byte that is not ASCII. */
  private static final int SPECIALS = 7;

  /** By class. {@link PlaneGrammar} relies on these numbers. */
  private static final List<String> MEMBERS =
      List.of("", ":", "\"", ",", "123456789", "", "0", "\\", "[", "]", "{", "}", " ");

  /** A class is kept in a byte's high half, where a curly bracket's bit is that of ASCII's case. */
  private static final int SHIFT = 4;

  private static final byte ALL_BUT_CASE = ~('a' ^ 'A');
  private static final byte HALF = 64;

  private static final MethodHandle HIGHEST_BITS =
      MethodHandles.filterReturnValue(MethodHandles.insertArguments(LESS, 1, (byte) 0), BITS);

  /** All 128 entries in one instruction, where that can be had; otherwise null. */
  private static final MethodHandle LOOK_UP_IN_BOTH =
      LANES == HALF && Runtime.version().feature() >= 25 ? ByteLanes.lookUpInTwoTables() : null;

  /** By character, and then a vector's worth for special ones. */
  private final byte[] table = new byte[3 * HALF];

  ByteClasses(List<String> wantedNames) {
    for (String name : wantedNames) {
      int first = name.charAt(0);
      table[first] = table[first | ' '] = INITIALS << SHIFT;
    }
    for (int type = 0; type < MEMBERS.size(); type++) {
      for (int i = 0; i < MEMBERS.get(type).length(); i++) {
        table[MEMBERS.get(type).charAt(i)] = (byte) (type << SHIFT);
      }
    }
    Arrays.fill(table, 0, ' ', (byte) (SPECIALS << SHIFT));
    // Where the last entry stands for all that is not ASCII, DEL is special too.
    Arrays.fill(
        table, 2 * HALF - (LANES == HALF ? 1 : 0), table.length, (byte) (SPECIALS << SHIFT));
  }

  /**
   * Fills the rows of a whole group. Past an event's own rows they hold anything. The loop is kept
   * flat, since the compiler makes a short inner one dear.
   */
  void classify(byte[] buffer, int[] starts, long[] words, int base, int rows) {
    try {
      // With 32 lanes, tables of signs and of lower case must do, and the rest is worked out.
      Object low = (Object) LOAD.invokeExact(table, HALF - LANES);
      Object high = (Object) LOAD.invokeExact(table, 2 * HALF - LANES);
      Object special = (Object) LOAD.invokeExact(table, 2 * HALF);
      int last = buffer.length - LANES;
      int parts = Long.SIZE / LANES;
      for (int i = 0; i < rows * parts * GROUP; i++) {
        int lane = i & (GROUP - 1);
        int place = (i - lane) * (LANES / GROUP);
        int word = base + wordOf(lane, place);
        Object bytes = (Object) LOAD.invokeExact(buffer, Math.min(starts[lane] + place, last));
        Object type;
        if (LOOK_UP_IN_BOTH != null) {
          type = (Object) LOOK_UP_IN_BOTH.invokeExact(bytes, low, high);
        } else {
          Object index = (Object) KEEP_BITS.invokeExact(bytes, (byte) (LANES - 1));
          type = (Object) LOOK_UP.invokeExact(index, high);
          Object isSpecial = (Object) LESS.invokeExact(bytes, (byte) ' ');
          if (LANES < HALF) {
            Object ofCase = (Object) SET_BITS.invokeExact(bytes, ALL_BUT_CASE);
            type = (Object) COMMON_BITS.invokeExact(type, ofCase);
            Object isBackslash = (Object) EQUAL.invokeExact(bytes, (byte) '\\');
            isSpecial = (Object) OR.invokeExact(isSpecial, isBackslash);
          }
          Object isLow = (Object) LESS.invokeExact(bytes, HALF);
          type = (Object) BLEND.invokeExact(type, (Object) LOOK_UP.invokeExact(index, low), isLow);
          type = (Object) BLEND.invokeExact(type, special, isSpecial);
        }
        long eights = (long) HIGHEST_BITS.invokeExact(type);
        type = (Object) ADD.invokeExact(type, type);
        long fours = (long) HIGHEST_BITS.invokeExact(type);
        type = (Object) ADD.invokeExact(type, type);
        long twos = (long) HIGHEST_BITS.invokeExact(type);
        long ones = (long) HIGHEST_BITS.invokeExact((Object) ADD.invokeExact(type, type));
        if (LANES < Long.SIZE) { // A word's second half pushes its first into place.
          eights = eights << LANES | words[word + CLASS_8] >>> LANES;
          fours = fours << LANES | words[word + CLASS_4] >>> LANES;
          twos = twos << LANES | words[word + CLASS_2] >>> LANES;
          ones = ones << LANES | words[word + CLASS_1] >>> LANES;
        }
        words[word + CLASS_8] = eights;
        words[word + CLASS_4] = fours;
        words[word + CLASS_2] = twos;
        words[word + CLASS_1] = ones;
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

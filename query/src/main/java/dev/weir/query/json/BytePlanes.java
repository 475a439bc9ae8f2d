package dev.weir.query.json;

import static dev.weir.query.json.VectorOperations.COMMON_BITS;
import static dev.weir.query.json.VectorOperations.KEEP_BITS;
import static dev.weir.query.json.VectorOperations.LANES;
import static dev.weir.query.json.VectorOperations.LOAD;
import static dev.weir.query.json.VectorOperations.LOOK_UP;
import static dev.weir.query.json.VectorOperations.PLUS;
import static dev.weir.query.json.VectorOperations.SET_BITS;
import static dev.weir.query.json.VectorOperations.WHERE_EQUAL;
import static dev.weir.query.json.VectorOperations.WHERE_LESS;

/**
 * An event's bytes as planes of bits, one plane for each class of character, whether or not it is
 * in a string. A <i>row</i> has one word of each plane, for 64 bytes. It takes only comparisons and
 * small tables, so 32 lanes serve as well as 64. One thread owns an instance.
 */
final class BytePlanes {
  static final int LONGEST_EVENT = 16 << 10;
  static final int MOST_ROWS = LONGEST_EVENT / Long.SIZE;

  static final int QUOTE = 0;
  static final int COLON = 1;
  static final int BRACKET = 2;

  /** What may come after a value: a comma, a colon or a closing bracket. */
  static final int AFTER_VALUE = 3;

  /** None of those, nor a space. Outside strings, a run of these must be a number or a literal. */
  static final int ATOM = 4;

  static final int DIGIT = 5;
  static final int ZERO = 6;

  /** A backslash, a control character, or a byte that is not ASCII. */
  static final int SPECIAL = 7;

  /** A quote whose next letters pass the {@link NameFilter}. */
  static final int NAME = 8;

  static final int PLANES = 9;

  final long[] words = new long[MOST_ROWS * PLANES];
  int rows;

  /** Whether an event is short enough, and has the bytes after it that whole vectors reach. */
  static boolean fits(byte[] buffer, int start, int end) {
    return start < end
        && end - start <= LONGEST_EVENT
        && end + Long.SIZE + NameFilter.SECOND <= buffer.length;
  }

  /** Takes an event that {@link #fits}, and says whether it has a special byte. */
  boolean fill(byte[] buffer, int start, int end, NameFilter names) {
    rows = (end - start + Long.SIZE - 1) / Long.SIZE;
    long special = classify(buffer, start, rows, names.firstBuckets, names.secondBuckets, words);
    int last = (rows - 1) * PLANES;
    long inEvent = -1L >>> (start - end);
    words[last + QUOTE] &= inEvent;
    words[last + BRACKET] &= inEvent;
    words[last + AFTER_VALUE] &= inEvent;
    words[last + ATOM] &= inEvent;
    words[last + NAME] &= inEvent;
    special |= words[last + SPECIAL] &= inEvent;
    return special != 0;
  }

  /** It has no branch but its loop's, so no event can make the compiler start again. */
  private static long classify(
      byte[] buffer, int start, int rows, byte[] firsts, byte[] seconds, long[] into) {
    try {
      Object firstTable = (Object) LOAD.invokeExact(firsts, 0);
      Object secondTable = (Object) LOAD.invokeExact(seconds, 0);
      int vectorsInRow = Long.SIZE / LANES;
      for (int vector = 0; vector < rows * vectorsInRow; vector++) {
        int at = start + vector * LANES;
        int row = vector / vectorsInRow * PLANES;
        Object bytes = (Object) LOAD.invokeExact(buffer, at);
        Object curly = (Object) SET_BITS.invokeExact(bytes, (byte) ('{' ^ '['));
        long quote = (long) WHERE_EQUAL.invokeExact(bytes, (byte) '"');
        long colon = (long) WHERE_EQUAL.invokeExact(bytes, (byte) ':');
        long closing = (long) WHERE_EQUAL.invokeExact(curly, (byte) '}');
        long bracket = closing | (long) WHERE_EQUAL.invokeExact(curly, (byte) '{');
        long afterValue = closing | colon | (long) WHERE_EQUAL.invokeExact(bytes, (byte) ',');
        long space = (long) WHERE_EQUAL.invokeExact(bytes, (byte) ' ');
        put(into, row + QUOTE, quote);
        put(into, row + COLON, colon);
        put(into, row + BRACKET, bracket);
        put(into, row + AFTER_VALUE, afterValue);
        put(into, row + ATOM, ~(quote | bracket | afterValue | space));

        Object digitsLowest = (Object) PLUS.invokeExact(bytes, (byte) (Byte.MIN_VALUE - '0'));
        long digit = (long) WHERE_LESS.invokeExact(digitsLowest, (byte) (Byte.MIN_VALUE + 10));
        long backslash = (long) WHERE_EQUAL.invokeExact(bytes, (byte) '\\');
        put(into, row + DIGIT, digit);
        put(into, row + ZERO, (long) WHERE_EQUAL.invokeExact(bytes, (byte) '0'));
        put(into, row + SPECIAL, backslash | (long) WHERE_LESS.invokeExact(bytes, (byte) ' '));

        Object first = (Object) LOAD.invokeExact(buffer, at + NameFilter.FIRST);
        Object second = (Object) LOAD.invokeExact(buffer, at + NameFilter.SECOND);
        first = (Object) KEEP_BITS.invokeExact(first, NameFilter.INDEX_BITS);
        second = (Object) KEEP_BITS.invokeExact(second, NameFilter.INDEX_BITS);
        first = (Object) LOOK_UP.invokeExact(first, firstTable);
        second = (Object) LOOK_UP.invokeExact(second, secondTable);
        Object buckets = (Object) COMMON_BITS.invokeExact(first, second);
        put(into, row + NAME, quote & ~(long) WHERE_EQUAL.invokeExact(buckets, (byte) 0));
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    long specialBeforeLastRow = 0;
    for (int row = 0; row < rows - 1; row++) {
      specialBeforeLastRow |= into[row * PLANES + SPECIAL];
    }
    return specialBeforeLastRow;
  }

  /** With 32 lanes, a word's second half pushes its first into place. */
  private static void put(long[] into, int word, long bits) {
    into[word] = LANES == Long.SIZE ? bits : into[word] >>> LANES | bits << LANES;
  }
}

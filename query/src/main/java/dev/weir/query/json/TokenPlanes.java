package dev.weir.query.json;

import static dev.weir.query.json.BitMoves.COMPRESS;
import static dev.weir.query.json.BitMoves.EXPAND;

/**
 * An event's tokens, as three planes with one bit for each. A usual event has a fifth as many
 * tokens as bytes, so the order of all of them is checked by Boolean algebra on a word or two.
 *
 * <pre>
 *               string  atom  comma  colon  opening  closing
 * BRACKET                                      1        1
 * AFTER_VALUE                   1      1                1
 * NAMING           1                   1
 * </pre>
 *
 * <p>What bits cannot settle is left as <i>marks</i> on bytes: each bracket, each string that may
 * be a wanted name, and each atom that is not a plain integer. One thread owns an instance.
 */
final class TokenPlanes {
  private static final int BRACKET = 0;
  private static final int AFTER_VALUE = 1;
  private static final int NAMING = 2;

  /** The brackets that lead from an object into an array, or back. */
  private static final int CHANGE = 3;

  private static final int PLANES = 4;
  private static final long EVERY_OTHER = 0x5555555555555555L;

  // Only the rows of bytes that have marks: the marks, and the place in the event of the row.
  final long[] marks = new long[BytePlanes.MOST_ROWS + 1];
  final int[] markedPlaces = new int[BytePlanes.MOST_ROWS + 1];
  int markedRows;

  private final long[] words = new long[(BytePlanes.MOST_ROWS + 2) * PLANES];

  /** For each row of bytes, those that begin a token, and then how many tokens came before. */
  private final long[] starts = new long[2 * BytePlanes.MOST_ROWS];

  private int count;

  /** Takes bytes whose plane of quotes has no escaped one. It has no branch but its loop's. */
  void fill(long[] bytes, int rows) {
    long[] words = this.words;
    words[BRACKET] = words[AFTER_VALUE] = words[NAMING] = words[CHANGE] = 0;
    long string = 0;
    long atom = 0;
    int tokens = 0;
    int marked = 0;
    try {
      for (int row = 0; row < rows; row++) {
        int at = row * BytePlanes.PLANES;
        long wasInString = string >> 63;
        long quote = bytes[at + BytePlanes.QUOTE];
        long opening = (long) EXPAND.invokeExact(EVERY_OTHER ^ wasInString, quote);
        string = quote - 2 * opening + wasInString; // Closing less opening fills what is between.
        long wasInAtom = atom >>> 63;
        atom = bytes[at + BytePlanes.ATOM] & ~string;
        long atomStart = atom & ~(atom << 1 | wasInAtom);
        long bracket = bytes[at + BytePlanes.BRACKET] & ~string;

        long letter = atom & ~bytes[at + BytePlanes.DIGIT];
        long leadingZero = atomStart & bytes[at + BytePlanes.ZERO] & (atom >> 1);
        long name = opening & bytes[at + BytePlanes.NAME];
        long mark = bracket | name | (letter & ~(letter << 1)) | leadingZero;
        marks[marked] = mark;
        markedPlaces[marked] = row * Long.SIZE;
        marked += (int) ((mark | -mark) >>> 63);

        long afterValue = bytes[at + BytePlanes.AFTER_VALUE] & ~string;
        long start = opening | atomStart | bracket | afterValue;
        starts[2 * row] = start;
        starts[2 * row + 1] = tokens;
        long naming = opening | bytes[at + BytePlanes.COLON];
        int to = (tokens >>> 6) * PLANES;
        words[to + PLANES + CHANGE] = 0;
        append(words, to + BRACKET, tokens, (long) COMPRESS.invokeExact(bracket, start));
        append(words, to + AFTER_VALUE, tokens, (long) COMPRESS.invokeExact(afterValue, start));
        append(words, to + NAMING, tokens, (long) COMPRESS.invokeExact(naming, start));
        tokens += Long.bitCount(start);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    count = tokens;
    markedRows = marked;
  }

  private static void append(long[] words, int word, int used, long bits) {
    words[word] |= bits << used;
    words[word + PLANES] = bits >>> 1 >>> ~used;
  }

  /** Notes that the bracket at a place in the event leads from an object into an array, or back. */
  void changeAt(int place) {
    int row = place >>> 6;
    int token = (int) starts[2 * row + 1] + Long.bitCount(starts[2 * row] & ~(-1L << place));
    words[(token >>> 6) * PLANES + CHANGE] |= 1L << token;
  }

  /** Whether each token may follow those before it, given that the brackets pair up. */
  boolean areInOrder() {
    long wrong = 0;
    long lastWrong = 0;
    long inArray = 0;
    long endsValue = 0;
    long sign = 0;
    long beforeName = 0;
    long name = 0;
    for (int at = 0; at < (count + Long.SIZE - 1) / Long.SIZE * PLANES; at += PLANES) {
      long bracket = words[at + BRACKET];
      long afterValue = words[at + AFTER_VALUE];
      long naming = words[at + NAMING];
      long closing = bracket & afterValue;
      inArray = parity(words[at + CHANGE]) ^ (inArray >> 63);
      long followsValue = endsValue >>> 63 | (endsValue = ~(bracket ^ afterValue)) << 1;
      long followsSign = sign >>> 63 | (sign = afterValue & ~bracket) << 1;
      // A comma or an opening bracket, in an object.
      long mayBeName = beforeName >>> 63 | (beforeName = ~(endsValue | naming | inArray)) << 1;
      long followsName = name >>> 63 | (name = mayBeName & ~closing) << 1;
      wrong |= lastWrong;
      lastWrong =
          (followsValue & ~afterValue)
              | (sign & ~followsValue)
              | (closing & followsSign)
              | (name & ~(naming & endsValue))
              | (followsName ^ (naming & sign));
    }
    return (wrong | lastWrong << -count) == 0;
  }

  /** For each bit, whether an odd number are set up to and including it. */
  private static long parity(long bits) {
    long odd = bits ^ bits << 1;
    odd ^= odd << 2;
    odd ^= odd << 4;
    odd ^= odd << 8;
    odd ^= odd << 16;
    return odd ^ odd << 32;
  }
}

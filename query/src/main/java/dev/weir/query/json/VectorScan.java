package dev.weir.query.json;

import static dev.weir.query.json.ByteLanes.ADD;
import static dev.weir.query.json.ByteLanes.ADD_WHERE;
import static dev.weir.query.json.ByteLanes.AND;
import static dev.weir.query.json.ByteLanes.ANY_BITS;
import static dev.weir.query.json.ByteLanes.COMMON_BITS;
import static dev.weir.query.json.ByteLanes.EQUAL;
import static dev.weir.query.json.ByteLanes.FIRST_TRUE;
import static dev.weir.query.json.ByteLanes.FLIP_BITS;
import static dev.weir.query.json.ByteLanes.LANES;
import static dev.weir.query.json.ByteLanes.LOAD;
import static dev.weir.query.json.ByteLanes.OR;
import static dev.weir.query.json.ByteLanes.STORE;
import static dev.weir.query.json.ByteLanes.TRUE_COUNT;
import static dev.weir.query.json.ByteLanes.UNEQUAL;

/** The vector loops of a peek for one name. */
final class VectorScan {
  /** The bytes that {@link #soleSigns} looks at together: a vector for each bit of a lane. */
  static final int SPAN = Byte.SIZE * LANES;

  private static final long ONE_SIGN = 1L << Integer.SIZE;

  /** Loaded from {@code SPAN - n}, it has in each lane the bits of a span's first n bytes. */
  private static final byte[] IN_EVENT = new byte[SPAN + LANES];

  static {
    for (int i = 0; i < SPAN; i++) {
      IN_EVENT[i] = (byte) (0xFF << (i / LANES));
    }
  }

  private VectorScan() {}

  /**
   * Finds in each of some events the one place that has a backslash, or a letter with a quote at a
   * distance after it. It reads that distance and a span past each event's end.
   *
   * @param lanes room for a vector and one byte more
   * @param places gets a negative number for an event that has no such place, or several
   */
  static void soleSigns(
      byte[] buffer,
      int[] starts,
      int[] lengths,
      int count,
      byte letter,
      int distance,
      byte[] lanes,
      long[] places) {
    for (int i = 0; i < count; i++) {
      int end = starts[i] + lengths[i];
      long found = signsInSpan(buffer, starts[i], end, letter, distance, lanes);
      for (int at = starts[i] + SPAN; at < end && found < 2 * ONE_SIGN; at += SPAN) {
        found += signsInSpan(buffer, at, end, letter, distance, lanes);
      }
      places[i] = (found - ONE_SIGN) | (2 * ONE_SIGN - 1 - found) >> 63;
    }
  }

  /** For each sign, it gives {@link #ONE_SIGN} plus the place of one of them. It has no branch. */
  private static long signsInSpan(
      byte[] buffer, int from, int end, byte letter, int distance, byte[] lanes) {
    int lane;
    int markedLanes;
    try {
      Object seen = (Object) LOAD.invokeExact(IN_EVENT, SPAN);
      for (int at = 0; at < SPAN; at += LANES) {
        Object here = (Object) LOAD.invokeExact(buffer, from + at);
        Object there = (Object) LOAD.invokeExact(buffer, from + distance + at);
        there = (Object) FLIP_BITS.invokeExact(there, (byte) '"');
        Object differs =
            (Object) ANY_BITS.invokeExact((Object) FLIP_BITS.invokeExact(here, letter), there);
        Object names = (Object) EQUAL.invokeExact(differs, (byte) 0);
        Object signs =
            (Object) OR.invokeExact(names, (Object) EQUAL.invokeExact(here, (byte) '\\'));
        seen =
            (Object) ADD_WHERE.invokeExact((Object) ADD.invokeExact(seen, seen), (byte) 1, signs);
      }
      Object inEvent = (Object) LOAD.invokeExact(IN_EVENT, Math.max(0, SPAN - (end - from)));
      seen = (Object) COMMON_BITS.invokeExact(seen, inEvent);
      STORE.invokeExact(seen, lanes, 0);
      Object marked = (Object) UNEQUAL.invokeExact(seen, (byte) 0);
      lane = (int) FIRST_TRUE.invokeExact(marked);
      markedLanes = (int) TRUE_COUNT.invokeExact(marked);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    int bits = lanes[lane] & 0xFF;
    int place = from + lane + LANES * (Byte.SIZE - 1 - Integer.numberOfTrailingZeros(bits));
    return (ONE_SIGN + place) * markedLanes * Integer.bitCount(bits);
  }

  /**
   * Finds the next backslash that is followed by a {@code u}, or the last letter of the next string
   * with a given length and last letter, whichever comes first.
   *
   * <p>It reads from {@code length} bytes before {@code from} to {@link ByteLanes#LANES} bytes
   * after {@code end}.
   *
   * @return a position at or after {@code end} if there is neither
   */
  static int next(byte[] buffer, int from, int end, int length, byte lastLetter) {
    try {
      for (int at = from; at < end; at += LANES) {
        Object here = (Object) LOAD.invokeExact(buffer, at);
        Object after = (Object) LOAD.invokeExact(buffer, at + 1);
        Object before = (Object) LOAD.invokeExact(buffer, at - length);
        Object opens = (Object) EQUAL.invokeExact(before, (byte) '"');
        Object closes = (Object) EQUAL.invokeExact(after, (byte) '"');
        Object letters = (Object) EQUAL.invokeExact(here, lastLetter);
        Object names = (Object) AND.invokeExact((Object) AND.invokeExact(opens, closes), letters);
        Object backslashes = (Object) EQUAL.invokeExact(here, (byte) '\\');
        Object escapes =
            (Object) AND.invokeExact(backslashes, (Object) EQUAL.invokeExact(after, (byte) 'u'));
        int lane = (int) FIRST_TRUE.invokeExact((Object) OR.invokeExact(names, escapes));
        if (lane < LANES) {
          return at + lane;
        }
      }
      return end;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

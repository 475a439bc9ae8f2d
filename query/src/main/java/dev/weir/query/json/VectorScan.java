package dev.weir.query.json;

import static dev.weir.query.json.VectorOperations.AND;
import static dev.weir.query.json.VectorOperations.EQUAL;
import static dev.weir.query.json.VectorOperations.FIRST_TRUE;
import static dev.weir.query.json.VectorOperations.LANES;
import static dev.weir.query.json.VectorOperations.LOAD;
import static dev.weir.query.json.VectorOperations.OR;

/** The vector loop of a peek for one name. */
final class VectorScan {
  private VectorScan() {}

  /**
   * Finds the next backslash that is followed by a {@code u}, or the last letter of the next string
   * with a given length and last letter, whichever comes first.
   *
   * <p>It reads from {@code length} bytes before {@code from} to {@link #LANES} bytes after {@code
   * end}.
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

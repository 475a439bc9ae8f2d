package dev.weir.query.json;

import static dev.weir.query.json.Planes.ANY_MARK;
import static dev.weir.query.json.Planes.DEPTH_1;
import static dev.weir.query.json.Planes.DEPTH_2;
import static dev.weir.query.json.Planes.DEPTH_4;
import static dev.weir.query.json.Planes.FIRST_LENGTH;
import static dev.weir.query.json.Planes.GROUP;
import static dev.weir.query.json.Planes.ROW;
import static dev.weir.query.json.Planes.SECOND_LENGTH;
import static dev.weir.query.json.Planes.THIRD_LENGTH;
import static dev.weir.query.json.Planes.firstRow;

/**
 * Runs the {@link PlaneGrammar} over all rows. Each method takes the {@link Planes} and the place
 * where their rows end.
 *
 * <p>Every step has a loop of its own, since only a constant handle is compiled into one. A loop
 * has no other branch, so an event's shape costs nothing, and none makes the compiler start again.
 */
final class PlaneSteps {
  static final int DEEPEST = 7;

  private PlaneSteps() {}

  /** Turns classes into planes, and marks special bytes. Says whether there are any. */
  static boolean markSpecials(long[] words, int end) {
    try {
      separate(words, end);
      return hasLeftMarks(words, firstRow(end));
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Declines the events whose tokens are out of order, and marks the atoms that need a look. */
  static void check(long[] words, int end) {
    try {
      findStrings(words, end);
      findAtoms(words, end);
      if (hasLeftMarks(words, firstRow(end))) {
        countTwos(words, end);
        if (hasLeftMarks(words, firstRow(end))) {
          countFours(words, end);
        }
      }
      markSquareBrackets(words, end);
      for (int depth = 1; hasLeftMarks(words, firstRow(end)) && depth <= DEEPEST; depth++) {
        seekDepth(words, firstRow(end), depth);
        findArrays(words, end);
      }
      findNames(words, end);
      checkAfterSigns(words, end);
      checkAfterValues(words, end);
      markUnusualAtoms(words, end);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Marks the first letters of the names at a depth that may be wanted. Lengths come in threes. */
  static void markNamesAt(long[] words, int end, int depth, int[] lengths) {
    seekDepth(words, firstRow(end), depth);
    try {
      for (int i = 0; i < lengths.length; i += 3) {
        fill(words, firstRow(end) + FIRST_LENGTH, lengths[i]);
        fill(words, firstRow(end) + SECOND_LENGTH, lengths[i + 1]);
        fill(words, firstRow(end) + THIRD_LENGTH, lengths[i + 2]);
        markNames(words, end);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** A bit for each word that has marks, in some rows that have 64 words of the plane at most. */
  static long wordsWithMarks(long[] words, int from, int end) {
    long unmarked = -1;
    try {
      for (int row = end - ROW; row >= from; row -= ROW) {
        unmarked = unmarked << GROUP | (long) PlaneGrammar.UNMARKED_LANES.invokeExact(words, row);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    return ~unmarked;
  }

  /** Whether any step has, since this was last asked. */
  private static boolean hasLeftMarks(long[] words, int first) {
    long any = 0;
    for (int lane = 0; lane < GROUP; lane++) {
      any |= words[first + ANY_MARK + lane];
    }
    if (any != 0) {
      fill(words, first + ANY_MARK, 0);
    }
    return any != 0;
  }

  private static void seekDepth(long[] words, int first, int depth) {
    fill(words, first + DEPTH_1, (depth & 1) - 1L);
    fill(words, first + DEPTH_2, (depth >> 1 & 1) - 1L);
    fill(words, first + DEPTH_4, (depth >> 2) - 1L);
  }

  /** In one store, since a vector that is loaded from eight would wait for them all. */
  private static void fill(long[] words, int at, long value) {
    try {
      PlaneFormula.FILL.invokeExact(value, words, at);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static void separate(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.SEPARATE.invokeExact(words, row);
    }
  }

  private static void findStrings(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.FIND_STRINGS.invokeExact(words, row);
    }
  }

  private static void findAtoms(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.FIND_ATOMS.invokeExact(words, row);
    }
  }

  private static void countTwos(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.COUNT_TWOS.invokeExact(words, row);
    }
  }

  private static void countFours(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.COUNT_FOURS.invokeExact(words, row);
    }
  }

  private static void markSquareBrackets(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.MARK_SQUARE_BRACKETS.invokeExact(words, row);
    }
  }

  private static void findArrays(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.FIND_ARRAYS.invokeExact(words, row);
    }
  }

  private static void findNames(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.FIND_NAMES.invokeExact(words, row);
    }
  }

  private static void checkAfterSigns(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.CHECK_AFTER_SIGNS.invokeExact(words, row);
    }
  }

  private static void checkAfterValues(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.CHECK_AFTER_VALUES.invokeExact(words, row);
    }
  }

  private static void markUnusualAtoms(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.MARK_UNUSUAL_ATOMS.invokeExact(words, row);
    }
  }

  private static void markNames(long[] words, int end) throws Throwable {
    for (int row = firstRow(end) + ROW; row < end; row += ROW) {
      PlaneGrammar.MARK_NAMES.invokeExact(words, row);
    }
  }
}

package dev.weir.query.json;

import static dev.weir.query.json.Planes.GROUP;
import static dev.weir.query.json.Planes.ROW;

import java.util.Arrays;

/**
 * Finds where in an array the {@link Planes} should begin so that no vector straddles two cache
 * lines, which doubles the cost of a store. Java does not tell an array's address, and the
 * collector may change it, so each possible start is timed. A wrong answer costs only speed.
 */
final class PlaneAlignment {
  private static final int TRIES = 3;

  private PlaneAlignment() {}

  /** Gives a number below {@link Planes#GROUP}, and clears the array. */
  static int bestStart(long[] words, int rows) {
    Arrays.fill(words, 0); // The steps leave them so.
    int best = 0;
    long bestNs = Long.MAX_VALUE;
    for (int attempt = 0; attempt < TRIES * GROUP; attempt++) {
      long startNs = System.nanoTime();
      PlaneSteps.check(words, attempt % GROUP + (1 + rows) * ROW);
      long tookNs = System.nanoTime() - startNs;
      if (tookNs < bestNs) {
        bestNs = tookNs;
        best = attempt % GROUP;
      }
    }
    return best;
  }
}

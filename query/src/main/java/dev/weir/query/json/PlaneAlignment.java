package dev.weir.query.json;

import static dev.weir.query.json.Planes.GROUP;
import static dev.weir.query.json.Planes.ROW;

/**
 * Finds where in an array the {@link Planes} should begin so that no vector straddles two cache
 * lines, which doubles the cost of a store. Java does not tell an array's address, and the
 * collector may change it, so each possible start is timed. A wrong answer costs only speed.
 */
final class PlaneAlignment {
  private static final int TRIES = 3;
  private static final int STORES = 256;

  private PlaneAlignment() {}

  /** Gives a number below {@link Planes#GROUP}, and leaves zeros in the first row from there. */
  static int bestStart(long[] words) {
    int best = 0;
    long bestNs = Long.MAX_VALUE;
    for (int attempt = 0; attempt < TRIES * GROUP; attempt++) {
      long startNs = System.nanoTime();
      PlaneSteps.clearFirstRow(words, attempt % GROUP, STORES * GROUP / ROW);
      long tookNs = System.nanoTime() - startNs;
      if (tookNs < bestNs) {
        bestNs = tookNs;
        best = attempt % GROUP;
      }
    }
    return best;
  }
}

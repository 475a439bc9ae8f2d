package dev.weir.core.sample;

/**
 * Stage 1: which blocks to open. Each block is opened with exactly its keep probability, yet the
 * number opened never strays by a whole block from the number owed, so the choice is spread evenly
 * over time and costs what was budgeted. This is Chromy's sequential method (1979).
 */
final class BlockDraw {

  /** The fractional part of the sum of keep probabilities so far. */
  private double owed;

  /** Whether that fraction has been paid already, which is so with probability {@link #owed}. */
  private boolean ahead;

  void reset() {
    owed = 0;
    ahead = false;
  }

  boolean opens(double keep, double rank) {
    if (keep == 1) {
      return true;
    }
    double before = owed;
    owed += keep;
    if (owed < 1) {
      boolean opens = !ahead && rank <= keep / (1 - before);
      ahead |= opens;
      return opens;
    }
    owed -= 1;
    if (!ahead) {
      return true;
    }
    ahead = rank <= owed / before;
    return ahead;
  }
}

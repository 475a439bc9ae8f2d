package dev.weir.core.sample;

import dev.weir.core.estimate.Unopened;

/**
 * Follows a {@link RangeDraw} through the offsets of one partition, and counts what it sheds. A
 * range is measured in offsets, not events, since that is all that is known of one never fetched.
 */
final class RangeSampler {

  /** How many ranges to look ahead, when asked how much is worth fetching at once. */
  private static final int LOOK_AHEAD = 4;

  private final long stream;
  private RangeDraw draw = RangeDraw.FIRST;

  /** What the range in hand was drawn under. It holds until the range ends. */
  private Budget budget;

  /** The offsets of that range which the partial in hand has passed. */
  private int passed;

  private Unopened unopened = Unopened.NONE;

  RangeSampler(long seed, int partition) {
    stream = Stage.INTAKE.stream(seed, partition);
  }

  /** Starts a partial from a given state, with the budget of any range that is under way. */
  void begin(RangeDraw from, Budget ofRange) {
    draw = from;
    budget = ofRange;
    passed = 0;
    unopened = Unopened.NONE;
  }

  /**
   * Draws the range that starts at an offset, unless one is under way. A draw is never taken back,
   * so the choice of a budget cannot depend on its outcome.
   *
   * @param blockOffsets what is left of the block at that offset; 0 if it has not been fetched
   * @return false if there is no range, because everything is to be read
   */
  boolean enter(long offset, Budget allowed, long blockOffsets) {
    long length = allowed.rangeOffsets() > 0 ? allowed.rangeOffsets() : blockOffsets;
    if (!isUnderWay() && allowed.blockKeep() < 1 && length > 0) {
      budget = allowed;
      draw = draw.next(allowed.blockKeep(), Stage.rank(stream, offset), length);
    }
    return isUnderWay();
  }

  void pass(long offsets) {
    draw = draw.after(offsets);
    passed += (int) offsets;
  }

  /** Counts the range in hand, or as much of it as is in this partial. */
  void count() {
    unopened = unopened.plus(Unopened.block(passed, budget.blockKeep(), draw.open()));
    passed = 0;
  }

  /** How many offsets in a row will be read from here, if the budget stays as it is. */
  long openAhead(long offset) {
    long end = offset;
    RangeDraw ahead = draw;
    for (int i = 0; i < LOOK_AHEAD && ahead.open(); i++) {
      end += ahead.left();
      ahead = ahead.next(budget.blockKeep(), Stage.rank(stream, end), budget.rangeOffsets());
    }
    return end - offset;
  }

  boolean isUnderWay() {
    return draw.left() > 0;
  }

  RangeDraw draw() {
    return draw;
  }

  Budget budget() {
    return budget;
  }

  int passed() {
    return passed;
  }

  Unopened unopened() {
    return unopened;
  }
}

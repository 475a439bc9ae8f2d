package dev.weir.core.sample;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * Stage 1, a cluster sample: cuts a partition's window into consecutive ranges of offsets, and
 * draws which of them to read. A draw needs nothing but a range's first offset, so a range that is
 * shed need never be fetched.
 *
 * <p>Each range is read with exactly its keep probability, yet the number read never strays by a
 * whole range from the number owed, so the sample is spread evenly over time and costs what was
 * budgeted. This is Chromy's sequential method (1979).
 *
 * <p>This is the state of the draw at some offset. It carries over from one partial to the next,
 * because readers end partials at moments that depend on what was drawn.
 *
 * @param owed the fractional part of the sum of keep probabilities so far
 * @param ahead whether that fraction has been paid already, which is so with probability {@code
 *     owed}
 * @param open whether the latest range is to be read
 * @param left how many of that range's offsets are still to come
 */
public record RangeDraw(double owed, boolean ahead, boolean open, long left) {

  /** At the start of a window. */
  static final RangeDraw FIRST = new RangeDraw(0, false, false, 0);

  /** Draws the next range, given a uniform random number on (0, 1]. */
  RangeDraw next(double keep, double rank, long offsets) {
    double sum = owed + keep;
    if (sum < 1) {
      boolean opens = !ahead && rank <= keep / (1 - owed);
      return new RangeDraw(sum, ahead || opens, opens, offsets);
    }
    boolean staysAhead = ahead && rank <= (sum - 1) / owed;
    return new RangeDraw(sum - 1, staysAhead, !ahead || staysAhead, offsets);
  }

  RangeDraw after(long offsets) {
    return new RangeDraw(owed, ahead, open, left - offsets);
  }

  void write(Out out) {
    out.real(owed).flag(ahead).flag(open).number(left);
  }

  static RangeDraw read(In in) {
    return new RangeDraw(in.real(), in.flag(), in.flag(), in.number());
  }
}

package dev.weir.core.estimate;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * What the offsets that one block skipped are estimated to add to one {@link Tally}, in the form in
 * which it travels.
 *
 * <p>Each event that was read stands for a skipped ones, where a is the odds that it had of being
 * skipped. Over those events, G = Σa·g is the weighted size. Over the ones that were decoded, with
 * probability p, X = Σa·x/p and Ĝ = Σa·g/p. The block is worth X + r·(G − Ĝ), but the ratio r of
 * value to size is not known until the merge. So X and G − Ĝ are both sent.
 *
 * <p>Sending each block's worth, and not its moments, lets the merger add a group's strata block by
 * block, which keeps the correlation between them. An instance is a view of the last one read.
 */
public final class BlockWorth {

  /** G − Ĝ is sent as the upper half of a float. It matters only as far as r is not 1. */
  private static final int DROPPED_BITS = 16;

  private double worthAtRatioOne;
  private double undecodedSize;

  /** Writes X and G − Ĝ. */
  public static void write(Out out, double value, double undecodedSize) {
    int bits = Float.floatToRawIntBits((float) undecodedSize) + (1 << (DROPPED_BITS - 1));
    out.shortReal((float) (value + undecodedSize)).number(bits >>> DROPPED_BITS);
  }

  public void read(In in) {
    worthAtRatioOne = in.shortReal();
    undecodedSize = Float.intBitsToFloat((int) in.number() << DROPPED_BITS);
  }

  /** The estimate, given the ratio of value to size among shed events. */
  public double at(double ratio) {
    return worthAtRatioOne - (1 - ratio) * undecodedSize;
  }
}

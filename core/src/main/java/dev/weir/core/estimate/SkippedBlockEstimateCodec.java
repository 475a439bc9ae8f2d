package dev.weir.core.estimate;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * What the offsets that one block skipped are estimated to add to one {@link RatioEstimator}, in
 * the form in which a partial carries it.
 *
 * <p>Each event that was read stands for a skipped ones, where a is the odds that it had of being
 * skipped. Over those events, G = Σa·g is the weighted size. Over the ones that were decoded, with
 * probability p, X = Σa·x/p and Ĝ = Σa·g/p. The block is worth X + r·(G − Ĝ), but the ratio r of
 * value to size is not known until the merge. So X and G − Ĝ are both sent.
 *
 * <p>Sending each block's worth, and not its moments, lets the merger add a group's strata block by
 * block, which keeps the correlation between them. An instance is a view of the last one read.
 */
public final class SkippedBlockEstimateCodec {

  // The block's estimate is sent as a float without its last nine bits, plus one bit that says
  // whether G − Ĝ follows. G − Ĝ is sent as only the upper half of a float, since it matters only
  // as far as r differs from 1.
  private static final int DROPPED_OF_WORTH = 9;
  private static final int DROPPED_OF_UNDECODED = 16;

  private double worthAtRatioOne;
  private double undecodedSize;

  /** Writes X and G − Ĝ. */
  public static void write(WireWriter out, double value, double undecodedSize) {
    int follows = undecodedSize == 0 ? 0 : 1;
    out.triple(rounded(value + undecodedSize, DROPPED_OF_WORTH) << 1 | follows);
    if (follows == 1) {
      out.pair(rounded(undecodedSize, DROPPED_OF_UNDECODED));
    }
  }

  private static int rounded(double value, int dropped) {
    return (Float.floatToRawIntBits((float) value) + (1 << (dropped - 1))) >>> dropped;
  }

  public void read(WireReader in) {
    int head = in.triple();
    worthAtRatioOne = Float.intBitsToFloat(head >>> 1 << DROPPED_OF_WORTH);
    undecodedSize = (head & 1) == 0 ? 0 : Float.intBitsToFloat(in.pair() << DROPPED_OF_UNDECODED);
  }

  /** The estimate, given the ratio of value to size among shed events. */
  public double at(double ratio) {
    return worthAtRatioOne - (1 - ratio) * undecodedSize;
  }
}

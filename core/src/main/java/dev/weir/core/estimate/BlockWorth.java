package dev.weir.core.estimate;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * What one block added to one {@link Tally}, in the form in which it travels. That is the total
 * size G of its events and, over those that were decoded with probability p, X = Σx/p and Ĝ = Σg/p.
 * The block is worth X + r·(G − Ĝ), but the ratio r of value to size is not known until the merge.
 *
 * <p>A reader opens a few blocks for each partial, so these take less room than their moments
 * would: one to three bytes for a count, and up to eleven for a sampled sum. They also let the
 * merger add a group's strata block by block, which keeps the correlation between them.
 *
 * <p>An instance is a view of the last one read.
 */
public final class BlockWorth {

  // The forms, in the two lowest bits of the size.
  private static final int WHOLE = 0; // X = Ĝ = G
  private static final int UNDECODED = 1; // X = Ĝ = 0
  private static final int SMOOTH = 2; // X = Ĝ
  private static final int ROUGH = 3;

  /** Stands in for a size that leaves no room for the form. Three floats follow. */
  private static final long HUGE = -1;

  private double value;
  private double sizeLeft;

  static void write(Out out, double size, double weightedSize, double weightedValue) {
    float g = (float) weightedSize;
    float x = (float) weightedValue;
    int form = x != g ? ROUGH : g == (float) size ? WHOLE : g == 0 ? UNDECODED : SMOOTH;
    if (size >= 0x1p61) {
      out.number(HUGE).shortReal((float) size).shortReal(g).shortReal(x);
      return;
    }
    out.number(Math.round(size) << 2 | form);
    if (form >= SMOOTH) {
      out.shortReal(g);
    }
    if (form == ROUGH) {
      out.shortReal(x);
    }
  }

  public void read(In in) {
    long head = in.number();
    long form = head & 3;
    double size = head == HUGE ? in.shortReal() : (double) (head >>> 2);
    double weightedSize = form >= SMOOTH ? in.shortReal() : form == WHOLE ? size : 0;
    value = form == ROUGH ? in.shortReal() : weightedSize;
    sizeLeft = size - weightedSize;
  }

  /** The block's estimated value, given the ratio of value to size among shed events. */
  public double at(double ratio) {
    return value + ratio * sizeLeft;
  }
}

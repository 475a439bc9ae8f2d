package dev.weir.core.estimate;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * A block that might have been skipped, and was opened.
 *
 * @param length its offsets, including those that hold no event
 * @param keep the probability with which it was opened; below 1
 * @param skippedBefore how many offsets its partial skipped before it
 */
public record OpenedBlock(long length, double keep, long skippedBefore) {

  /** The odds that it had of being skipped. */
  double odds() {
    return (1 - keep) / keep;
  }

  public void write(Out out) {
    out.number(length).real(keep).number(skippedBefore);
  }

  public static OpenedBlock read(In in) {
    return new OpenedBlock(in.number(), in.real(), in.number());
  }
}

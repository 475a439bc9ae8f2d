package dev.weir.core.estimate;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * The offsets that readers skipped without fetching them. Only their number is known, so each might
 * hold an event of any group, worth up to the cap.
 *
 * @param reach the largest {@link RatioEstimator#reach} of a shed block, in events
 * @param leastKeep the lowest keep probability that any block had, shed or not
 */
public record SkippedEvents(long events, double reach, double leastKeep) {

  public static final SkippedEvents NONE = new SkippedEvents(0, 0, 1);

  /** What one sampled range skipped. */
  public static SkippedEvents of(long read, long skipped) {
    double keep = (double) read / (double) (read + skipped);
    return new SkippedEvents(skipped, RatioEstimator.reach((double) read, keep), keep);
  }

  public SkippedEvents plus(SkippedEvents other) {
    return new SkippedEvents(
        events + other.events, Math.max(reach, other.reach), Math.min(leastKeep, other.leastKeep));
  }

  public void write(WireWriter out) {
    out.number(events).real(reach).real(leastKeep);
  }

  public static SkippedEvents read(WireReader in) {
    return new SkippedEvents(in.number(), in.real(), in.real());
  }
}

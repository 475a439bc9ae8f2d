package dev.weir.core.estimate;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * The blocks that intake shed. Only their lengths are known, so any of their events might belong to
 * any group and be worth the cap.
 *
 * @param reach the largest {@link Tally#reach} of a shed block, in events
 * @param leastKeep the lowest keep probability that any block had, shed or not
 */
public record Unopened(long events, double reach, double leastKeep) {

  public static final Unopened NONE = new Unopened(0, 0, 1);

  /** What one sampled range skipped. */
  public static Unopened of(long read, long skipped) {
    double keep = (double) read / (double) (read + skipped);
    return new Unopened(skipped, Tally.reach((double) read, keep), keep);
  }

  public Unopened plus(Unopened other) {
    return new Unopened(
        events + other.events, Math.max(reach, other.reach), Math.min(leastKeep, other.leastKeep));
  }

  public void write(Out out) {
    out.number(events).real(reach).real(leastKeep);
  }

  public static Unopened read(In in) {
    return new Unopened(in.number(), in.real(), in.real());
  }
}

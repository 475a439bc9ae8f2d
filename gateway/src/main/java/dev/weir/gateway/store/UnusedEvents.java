package dev.weir.gateway.store;

import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The events that a query could not use, in all of its groups together. Counts are estimates where
 * input was sampled.
 *
 * @param all the events of which they are a share
 * @param late in event time, those that came after their window had closed
 * @param wild in event time, those with no time or one too far ahead
 * @param lateError how far {@code late} and {@code wild} together may be from the truth
 */
public record UnusedEvents(long all, long invalid, long late, long wild, long lateError) {

  public static final UnusedEvents NONE = new UnusedEvents(0, 0, 0, 0, 0);

  /** What one shard counted for a window, whichever windows lack them. */
  public static UnusedEvents of(ShardWindowRecord window) {
    return new UnusedEvents(
        window.events(),
        Math.max(window.eventsInvalid(), window.eventsInvalidEstimate()),
        window.eventsLate(),
        window.eventsWild(),
        window.eventsLateError());
  }

  public UnusedEvents plus(UnusedEvents more) {
    return new UnusedEvents(
        all + more.all,
        invalid + more.invalid,
        late + more.late,
        wild + more.wild,
        lateError + more.lateError);
  }

  public long count() {
    return invalid + late + wild;
  }

  public double share() {
    return count() / Math.max(1.0, (double) Math.max(all, count()));
  }

  /** Why a total that lacks these is degraded. Empty if they are within the tolerance. */
  public List<ShortfallCause> causes(double tolerance) {
    if (share() <= tolerance) {
      return List.of();
    }
    List<ShortfallCause> causes = new ArrayList<>();
    if (invalid > 0) {
      causes.add(ShortfallCause.INVALID_INPUT);
    }
    if (late > 0 || wild > invalid) { // An invalid event has no time, and so may be wild too.
      causes.add(ShortfallCause.LATE_INPUT);
    }
    return List.copyOf(causes);
  }

  /** For a reader who may not know how many events other groups have. */
  public UnusedEvents roundedUp() {
    return new UnusedEvents(0, roundUp(invalid), roundUp(late), roundUp(wild), roundUp(lateError));
  }

  private static long roundUp(long events) {
    return (long) PowerOfTen.aboveUnlessZero((double) events);
  }
}

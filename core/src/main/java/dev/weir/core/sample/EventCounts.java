package dev.weir.core.sample;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * What became of the events in some offsets, in all shards together.
 *
 * @param isUnconfirmed whether some were read by a copy of their schema while the registry was
 *     silent, which may have given that id to another
 */
public record EventCounts(
    long events,
    long decoded,
    InvalidEvents invalid,
    SkippedEvents unopened,
    boolean isUnconfirmed) {

  public static final EventCounts NONE =
      new EventCounts(0, 0, InvalidEvents.NONE, SkippedEvents.NONE, false);

  /** No count is negative, so this can come before the first. */
  private static final long UNCONFIRMED = -1;

  public long eventsRead() {
    return events - unopened.events();
  }

  public EventCounts plus(EventCounts other) {
    return new EventCounts(
        events + other.events,
        decoded + other.decoded,
        invalid.plus(other.invalid),
        unopened.plus(other.unopened),
        isUnconfirmed || other.isUnconfirmed);
  }

  void write(WireWriter out) {
    if (isUnconfirmed) {
      out.number(UNCONFIRMED);
    }
    unopened.write(invalid.write(out.number(events).number(decoded)));
  }

  static EventCounts read(WireReader in) {
    long first = in.number();
    boolean isUnconfirmed = first == UNCONFIRMED;
    return new EventCounts(
        isUnconfirmed ? in.number() : first,
        in.number(),
        InvalidEvents.read(in),
        SkippedEvents.read(in),
        isUnconfirmed);
  }
}

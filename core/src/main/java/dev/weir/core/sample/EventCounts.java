package dev.weir.core.sample;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/** What became of the events in some offsets, in all shards together. */
public record EventCounts(
    long events, long decoded, InvalidEvents invalid, SkippedEvents unopened) {

  public static final EventCounts NONE =
      new EventCounts(0, 0, InvalidEvents.NONE, SkippedEvents.NONE);

  public long eventsRead() {
    return events - unopened.events();
  }

  public EventCounts plus(EventCounts other) {
    return new EventCounts(
        events + other.events,
        decoded + other.decoded,
        invalid.plus(other.invalid),
        unopened.plus(other.unopened));
  }

  void write(WireWriter out) {
    unopened.write(invalid.write(out.number(events).number(decoded)));
  }

  static EventCounts read(WireReader in) {
    return new EventCounts(
        in.number(), in.number(), InvalidEvents.read(in), SkippedEvents.read(in));
  }
}

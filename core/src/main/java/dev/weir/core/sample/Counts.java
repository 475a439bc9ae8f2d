package dev.weir.core.sample;

import dev.weir.core.estimate.Unopened;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/** What became of the events in some offsets, in all shards together. */
public record Counts(long events, long decoded, long invalid, Unopened unopened) {

  public static final Counts NONE = new Counts(0, 0, 0, Unopened.NONE);

  public long eventsRead() {
    return events - unopened.events();
  }

  public Counts plus(Counts other) {
    return new Counts(
        events + other.events,
        decoded + other.decoded,
        invalid + other.invalid,
        unopened.plus(other.unopened));
  }

  void write(Out out) {
    unopened.write(out.number(events).number(decoded).number(invalid));
  }

  static Counts read(In in) {
    return new Counts(in.number(), in.number(), in.number(), Unopened.read(in));
  }
}

package dev.weir.core.merge;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.job.Sources;
import dev.weir.core.sample.EventCounts;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.Partial;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * What became of the offsets of some of a job's sources, in one window.
 *
 * @param events those known to be in the window, read or not
 * @param missing empty if even their number is unknown
 * @param unread those of the missing that are safe in the log
 * @param covered those that partials read or skipped
 * @param unreadable the events that lacked a usable schema
 * @param invalid unlike the other counts, of one shard. Empty if an earlier build wrote the pane
 */
public record InputCounts(
    long events,
    long decoded,
    SkippedEvents skipped,
    OptionalLong missing,
    long unread,
    long covered,
    long unreadable,
    Optional<InvalidEvents> invalid) {
  /** Written where the number of events is expected. */
  private static final long INVALID_FOLLOW = -1;

  static final InputCounts NONE =
      new InputCounts(0, 0, SkippedEvents.NONE, OptionalLong.of(0), 0, 0, 0);

  /** Of offsets among which no event was seen to be invalid. */
  InputCounts(
      long events,
      long decoded,
      SkippedEvents skipped,
      OptionalLong missing,
      long unread,
      long covered,
      long unreadable) {
    this(
        events,
        decoded,
        skipped,
        missing,
        unread,
        covered,
        unreadable,
        Optional.of(InvalidEvents.NONE));
  }

  /** Of the offsets that one partial counted, but for {@code covered}. */
  static InputCounts of(Partial partial) {
    EventCounts counts = partial.counts();
    return new InputCounts(
        counts.events(),
        counts.decoded(),
        counts.unopened(),
        OptionalLong.of(0),
        0,
        0,
        counts.invalid().unreadable(),
        Optional.of(partial.invalidHere()));
  }

  /** The total over a set of sources. */
  static InputCounts total(List<InputCounts> bySource, long sources) {
    InputCounts all = NONE;
    for (int source = 0; source < bySource.size(); source++) {
      all = Sources.has(sources, source) ? all.plus(bySource.get(source)) : all;
    }
    return all;
  }

  InputCounts plus(InputCounts other) {
    return new InputCounts(
        events + other.events,
        decoded + other.decoded,
        skipped.plus(other.skipped),
        missing.isPresent() && other.missing.isPresent()
            ? OptionalLong.of(missing.getAsLong() + other.missing.getAsLong())
            : OptionalLong.empty(),
        unread + other.unread,
        covered + other.covered,
        unreadable + other.unreadable,
        invalid.flatMap(own -> other.invalid.map(own::plus)));
  }

  public boolean skipsAny() {
    return skipped.events() > 0;
  }

  public boolean missesAny() {
    return missing.orElse(1) > 0;
  }

  /** The offsets that were read. */
  long read() {
    return covered - skipped.events();
  }

  public void write(WireWriter out) {
    invalid.ifPresent(known -> known.write(out.number(INVALID_FOLLOW)));
    skipped.write(out.number(events).number(decoded));
    out.number(missing.orElse(-1)).number(unread).number(covered).number(unreadable);
  }

  public static InputCounts read(WireReader in) {
    long first = in.number();
    Optional<InvalidEvents> invalid =
        first == INVALID_FOLLOW ? Optional.of(InvalidEvents.read(in)) : Optional.empty();
    return new InputCounts(
        invalid.isPresent() ? in.number() : first,
        in.number(),
        SkippedEvents.read(in),
        LongStream.of(in.number()).filter(known -> known >= 0).findAny(),
        in.number(),
        in.number(),
        in.number(),
        invalid);
  }
}

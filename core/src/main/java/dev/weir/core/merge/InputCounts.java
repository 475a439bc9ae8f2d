package dev.weir.core.merge;

import dev.weir.core.estimate.SkippedEvents;
import dev.weir.core.job.Sources;
import dev.weir.core.sample.EventCounts;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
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
 */
public record InputCounts(
    long events,
    long decoded,
    SkippedEvents skipped,
    OptionalLong missing,
    long unread,
    long covered,
    long unreadable) {
  static final InputCounts NONE =
      new InputCounts(0, 0, SkippedEvents.NONE, OptionalLong.of(0), 0, 0, 0);

  /** Of the offsets that one partial counted, but for {@code covered}. */
  static InputCounts of(EventCounts counts) {
    return new InputCounts(
        counts.events(),
        counts.decoded(),
        counts.unopened(),
        OptionalLong.of(0),
        0,
        0,
        counts.invalid().unreadable());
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
        unreadable + other.unreadable);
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
    skipped.write(out.number(events).number(decoded));
    out.number(missing.orElse(-1)).number(unread).number(covered).number(unreadable);
  }

  public static InputCounts read(WireReader in) {
    return new InputCounts(
        in.number(),
        in.number(),
        SkippedEvents.read(in),
        LongStream.of(in.number()).filter(known -> known >= 0).findAny(),
        in.number(),
        in.number(),
        in.number());
  }
}

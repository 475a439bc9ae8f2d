package dev.weir.core.arrival.edge;

import dev.weir.core.job.Sources;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * How a window, or a run of windows, was cut. Doubt about a cut inside a run only moves events
 * between its windows, so a run has that of its two ends alone.
 *
 * @param byTimestamps whether producers' timestamps placed any of its cuts
 * @param sources the set of the job's sources whose cuts the doubt may be about
 * @param copies for a query with {@code unique}, the events that unsound cuts may have wrongly made
 *     copies, or not copies. Unlike the rest, this adds up over a run.
 */
public record WindowEdges(
    boolean byTimestamps, CutDoubt start, CutDoubt end, long sources, long copies) {
  public WindowEdges {
    boolean hasSoundCuts = start.equals(CutDoubt.NONE) && end.equals(CutDoubt.NONE);
    sources = hasSoundCuts || copies > 0 ? Sources.ALL : sources;
  }

  public WindowEdges(boolean byTimestamps, CutDoubt start, CutDoubt end, long sources) {
    this(byTimestamps, start, end, sources, 0);
  }

  public WindowEdges(boolean byTimestamps, CutDoubt start, CutDoubt end) {
    this(byTimestamps, start, end, Sources.ALL);
  }

  public static final WindowEdges SOUND = new WindowEdges(false, CutDoubt.NONE, CutDoubt.NONE);

  /** For a window that lacks a cut. It may share offsets with its neighbour. */
  public static final WindowEdges UNKNOWN =
      new WindowEdges(true, CutDoubt.UNKNOWN, CutDoubt.UNKNOWN);

  private static final int BY_TIMESTAMPS = 1;
  private static final int DOUBT_FOLLOWS = 2;
  private static final int SOURCES_FOLLOW = 4;
  private static final int DOUBT_IS_BY_SOURCE = 8;
  private static final int COPIES_FOLLOW = 16;

  public boolean isSound() {
    return start.equals(CutDoubt.NONE) && end.equals(CutDoubt.NONE) && copies == 0;
  }

  public WindowEdges withCopies(long inDoubt) {
    return new WindowEdges(byTimestamps, start, end, sources, inDoubt);
  }

  /**
   * For a query with {@code unique}. An event after its last cut that came before the boundary may
   * also make a copy of one before that cut.
   */
  public WindowEdges droppingCopies(long inDoubt) {
    CutDoubt wider = isKnown() ? end.plus(new CutDoubt(end.after(), 0)) : end;
    return new WindowEdges(
        byTimestamps,
        start,
        new CutDoubt(wider.before(), wider.after(), end.bySource()),
        sources,
        inDoubt);
  }

  public boolean isKnown() {
    return !start.equals(CutDoubt.UNKNOWN) && !end.equals(CutDoubt.UNKNOWN);
  }

  /** The most events that arrived in this time, and lie outside its cuts. */
  public double mayLack() {
    return isKnown()
        ? (double) start.before() + (double) end.after() + (double) copies
        : Double.POSITIVE_INFINITY;
  }

  /** The most events that lie between its cuts, and arrived at another time. */
  public double mayHoldExtra() {
    return isKnown()
        ? (double) start.after() + (double) end.before() + (double) copies
        : Double.POSITIVE_INFINITY;
  }

  /** The edges of this run together with the one that follows it. */
  public WindowEdges then(WindowEdges next) {
    return isKnown() && next.isKnown()
        ? new WindowEdges(
            byTimestamps || next.byTimestamps,
            start,
            next.end,
            doubted() | next.doubted(),
            copies + next.copies)
        : new WindowEdges(true, CutDoubt.UNKNOWN, CutDoubt.UNKNOWN, doubted() | next.doubted());
  }

  private long doubted() {
    return isSound() ? 0 : sources;
  }

  /** These edges as those of one of several sources. */
  public WindowEdges ofSource(int source) {
    return new WindowEdges(
        byTimestamps, start.ofSource(source), end.ofSource(source), 1L << source);
  }

  /** The edges of one window, in this source and another together. */
  public WindowEdges beside(WindowEdges other) {
    return new WindowEdges(
        byTimestamps || other.byTimestamps,
        start.plus(other.start),
        end.plus(other.end),
        doubted() | other.doubted());
  }

  /** As they are for what only a set of sources feeds. */
  public WindowEdges seenBy(long feeding) {
    return (sources & feeding) == 0 ? withoutDoubt() : this;
  }

  /** The edges of an earlier run, which may have no windows, together with this one. */
  public Optional<WindowEdges> following(Optional<WindowEdges> earlier) {
    return Optional.of(earlier.orElse(withCopies(0)).then(this));
  }

  /**
   * For a window in event time that draws on this run. It takes only its own events, so the cuts
   * can keep some from it, but add none. Those before its first cut seem too far ahead.
   */
  public WindowEdges inEventTime() {
    return isKnown()
        ? new WindowEdges(
            byTimestamps,
            new CutDoubt(start.before(), 0, start.bySource()),
            new CutDoubt(0, end.after(), end.bySource()),
            sources)
        : this;
  }

  public WindowEdges withoutDoubt() {
    return new WindowEdges(byTimestamps, CutDoubt.NONE, CutDoubt.NONE);
  }

  /** Sound edges are written as the one flag that formats before 4 have. */
  public void write(WireWriter out) {
    boolean isBySource = !start.bySource().isEmpty() || !end.bySource().isEmpty();
    out.number(
        (byTimestamps ? BY_TIMESTAMPS : 0)
            | (isSound() ? 0 : DOUBT_FOLLOWS)
            | (copies == 0 ? 0 : COPIES_FOLLOW)
            | (isBySource ? DOUBT_IS_BY_SOURCE : 0)
            | (sources == Sources.ALL ? 0 : SOURCES_FOLLOW));
    if (!isSound()) {
      for (CutDoubt doubt : List.of(start, end)) {
        out.number(doubt.before()).number(doubt.after());
        if (isBySource) {
          out.list(doubt.bySource(), (offsets, to) -> to.number(offsets));
        }
      }
    }
    if (sources != Sources.ALL) {
      out.number(sources);
    }
    if (copies > 0) {
      out.number(copies);
    }
  }

  private static CutDoubt readDoubt(WireReader in, int bits) {
    return new CutDoubt(
        in.number(),
        in.number(),
        (bits & DOUBT_IS_BY_SOURCE) == 0 ? List.of() : in.list(WireReader::number));
  }

  public static WindowEdges read(WireReader in) {
    int bits = in.integer();
    boolean byTimestamps = (bits & BY_TIMESTAMPS) != 0;
    return (bits & DOUBT_FOLLOWS) == 0
        ? new WindowEdges(byTimestamps, CutDoubt.NONE, CutDoubt.NONE)
        : new WindowEdges(
            byTimestamps,
            readDoubt(in, bits),
            readDoubt(in, bits),
            (bits & SOURCES_FOLLOW) == 0 ? Sources.ALL : in.number(),
            (bits & COPIES_FOLLOW) == 0 ? 0 : in.number());
  }
}

package dev.weir.core.merge;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;

/**
 * What live reading found out about where a window lies in one partition.
 *
 * @param from its first offset, or {@link #UNKNOWN_START}
 * @param to an offset that it is known to reach
 * @param closed whether it is proven to end there
 */
public record Extent(long from, long to, boolean closed) {

  public static final long UNKNOWN_START = -1;
  public static final Extent UNKNOWN = new Extent(UNKNOWN_START, 0, false);

  /** That of every window before a partition was added. */
  public static final Extent BEFORE_FIRST_OFFSET = new Extent(0, 0, true);

  public boolean hasStart() {
    return from != UNKNOWN_START;
  }

  /** Whether both of its ends are known. */
  public boolean isBounded() {
    return hasStart() && closed;
  }

  /** False if the next window is known to begin elsewhere than where this one ends. */
  public boolean adjoins(Extent next) {
    return next.from == UNKNOWN_START || (closed ? next.from == to : next.from >= to);
  }

  /** What two mergers know of the same window between them. */
  public Extent with(Extent other) {
    return new Extent(Math.max(from, other.from), Math.max(to, other.to), closed || other.closed);
  }

  public void write(Out out) {
    out.number(from + 1).number(to).flag(closed);
  }

  public static Extent read(In in) {
    return new Extent(in.number() - 1, in.number(), in.flag());
  }
}

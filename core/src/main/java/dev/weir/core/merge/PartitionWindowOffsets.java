package dev.weir.core.merge;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;

/**
 * What live reading found out about where a window lies in one partition.
 *
 * @param from its first offset, or {@link #UNKNOWN_START}
 * @param to an offset that it is known to reach
 * @param closed whether it is proven to end there
 */
public record PartitionWindowOffsets(long from, long to, boolean closed) {

  public static final long UNKNOWN_START = -1;
  public static final PartitionWindowOffsets UNKNOWN =
      new PartitionWindowOffsets(UNKNOWN_START, 0, false);

  /** The extent of a window in a partition that had not yet been added. */
  public static final PartitionWindowOffsets BEFORE_FIRST_OFFSET =
      new PartitionWindowOffsets(0, 0, true);

  public boolean hasStart() {
    return from != UNKNOWN_START;
  }

  /** Whether both of its ends are known. */
  public boolean isBounded() {
    return hasStart() && closed;
  }

  /** False if the next window is known to begin elsewhere than where this one ends. */
  public boolean adjoins(PartitionWindowOffsets next) {
    return next.from == UNKNOWN_START || (closed ? next.from == to : next.from >= to);
  }

  /** The same offsets, with the window's end in doubt. */
  PartitionWindowOffsets unclosed() {
    return new PartitionWindowOffsets(from, to, false);
  }

  /** Combines what two mergers know of the same window. */
  public PartitionWindowOffsets with(PartitionWindowOffsets other) {
    return new PartitionWindowOffsets(
        Math.max(from, other.from), Math.max(to, other.to), closed || other.closed);
  }

  public void write(WireWriter out) {
    out.number(from + 1).number(to).flag(closed);
  }

  public static PartitionWindowOffsets read(WireReader in) {
    return new PartitionWindowOffsets(in.number() - 1, in.number(), in.flag());
  }
}

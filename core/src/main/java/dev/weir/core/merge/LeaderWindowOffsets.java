package dev.weir.core.merge;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Set;

/**
 * Where a window lies in one partition, as the partition's leader told a merger.
 *
 * @param from its first offset, or {@link PartitionWindowOffsets#UNKNOWN_START} if that was not
 *     asked for
 * @param to the offset after its last
 * @param logStart the first offset that the log still holds
 * @param isStable whether no transaction that began before {@code to} is still open
 * @param mayReach 0 once {@code to} is confirmed, and until then the log's end
 */
public record LeaderWindowOffsets(
    long from, long to, long logStart, boolean isStable, long mayReach) {

  /** Replaces an answer that has proved false. It agrees with nothing, so it is never used. */
  public static final LeaderWindowOffsets WITHDRAWN =
      new LeaderWindowOffsets(PartitionWindowOffsets.UNKNOWN_START, -1, 0, false);

  /** One whose end is confirmed. */
  public LeaderWindowOffsets(long from, long to, long logStart, boolean isStable) {
    this(from, to, logStart, isStable, 0);
  }

  public boolean isConfirmed() {
    return mayReach == 0;
  }

  /** It must be confirmed. */
  public void write(WireWriter out) {
    out.number(from + 1).number(to).number(logStart).flag(isStable);
  }

  public static LeaderWindowOffsets read(WireReader in) {
    return new LeaderWindowOffsets(in.number() - 1, in.number(), in.number(), in.flag());
  }

  /**
   * What a merger needs to know of a window that its readers have not finished.
   *
   * @param lackingStart those of the partitions whose first offset is not known either
   */
  public record Request(long windowMs, Set<Integer> partitions, Set<Integer> lackingStart) {}
}

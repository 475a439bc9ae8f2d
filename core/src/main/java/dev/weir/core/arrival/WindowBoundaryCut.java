package dev.weir.core.arrival;

import dev.weir.core.arrival.edge.CutDoubt;
import java.util.List;

/**
 * One node's proposal of where some partitions stood at a window boundary. For each partition, the
 * first proposal in the cuts topic holds.
 *
 * @param afterMs the boundary before. The offsets hold for every boundary after it, up to and
 *     including {@code boundaryMs}, so one cut can span a stretch in which nothing arrived.
 * @param takenAtMs the time by which the offsets had been read
 * @param byTimestamps true if no node read the ends near the boundary, so that the offsets were
 *     found later from the producers' timestamps
 * @param partitionCount how many partitions the topic had. Any that is added later was empty.
 */
public record WindowBoundaryCut(
    long afterMs,
    long boundaryMs,
    long takenAtMs,
    boolean byTimestamps,
    String node,
    String topicId,
    int partitionCount,
    List<End> ends) {

  /**
   * Where one partition stood.
   *
   * @param offset its last stable offset, so an open transaction belongs to a later window
   * @param leaderEpoch no record before the offset is of a later epoch; negative if it is unknown
   * @param truncated whether the log has lost records that lay before its last cut
   * @param doubt how far the log's end at the boundary may have been from the offset
   */
  public record End(
      int partition, long offset, int leaderEpoch, boolean truncated, CutDoubt doubt) {

    /** A sound one. */
    public End(int partition, long offset, int leaderEpoch, boolean truncated) {
      this(partition, offset, leaderEpoch, truncated, CutDoubt.NONE);
    }

    public End withDoubt(CutDoubt found) {
      return new End(partition, offset, leaderEpoch, truncated, found);
    }
  }

  /** If the time itself is in doubt, any event so far, or to come, may be on the wrong side. */
  public WindowBoundaryCut byClock(boolean isDisputed) {
    return isDisputed
        ? withEnds(
            ends.stream()
                .map(end -> end.withDoubt(new CutDoubt(end.offset, Integer.MAX_VALUE)))
                .toList())
        : this;
  }

  public WindowBoundaryCut withEnds(List<End> others) {
    return new WindowBoundaryCut(
        afterMs, boundaryMs, takenAtMs, byTimestamps, node, topicId, partitionCount, others);
  }
}

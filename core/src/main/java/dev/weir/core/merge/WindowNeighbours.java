package dev.weir.core.merge;

import dev.weir.core.merge.MergeDecision.Used;
import java.util.function.IntFunction;

/**
 * Checks that a window begins where its predecessor ended, and ends where its successor began.
 * Windows may be published in any order, and a result is final, so whichever of two neighbours is
 * published second is the one that is flagged.
 *
 * @param before by partition, the predecessor's extent
 * @param isBeforeFinal whether the predecessor is published
 * @param after by partition, the successor's extent if that is published
 */
record WindowNeighbours(
    IntFunction<PartitionWindowOffsets> before,
    boolean isBeforeFinal,
    IntFunction<PartitionWindowOffsets> after) {

  /** What may be published about a partition. */
  Used check(Used used) {
    return checkEnd(checkStart(used));
  }

  private Used checkStart(Used used) {
    PartitionWindowOffsets last = before.apply(used.partition());
    if (last.adjoins(used.extent())) {
      return used;
    }
    long between = used.extent().from() - last.to();
    if (between < 0 || used.lossy()) {
      return used.asLossy();
    }
    return isBeforeFinal ? used.afterStragglers(between) : used;
  }

  /**
   * An end that the successor contradicts is only in doubt, so it is left for a recount to find.
   */
  private Used checkEnd(Used used) {
    PartitionWindowOffsets own = used.extent();
    if (own.adjoins(after.apply(used.partition()))) {
      return used;
    }
    return new Used(used.partition(), used.lossy(), own.unclosed(), false, used.stragglers());
  }
}

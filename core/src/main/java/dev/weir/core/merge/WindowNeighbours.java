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
    if (used.lossy() || (between < 0 && last.closed())) {
      return used.asLossy();
    } else if (between < 0) {
      // A loss does that, and so does a cut that raced with the last result. A recount tells which,
      // so it is given the start that it must hold the log to.
      var doubted = new PartitionWindowOffsets(last.to(), used.extent().to(), false);
      return new Used(used.partition(), false, doubted, false);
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
    return new Used(used.partition(), used.lossy(), own.unclosed(), false, used.stragglers(), 0);
  }
}

package dev.weir.core.merge;

import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reasons to flag a result that come from earlier windows, and so must be recorded for replay.
 *
 * @param recentInvalid whether invalid events were seen lately
 * @param plannedTooSmall for each query, the rows, by their places in its answer, whose sample
 *     could meet the target only by luck
 */
public record Doubts(boolean recentInvalid, List<BitSet> plannedTooSmall) {

  void write(Out out) {
    out.flag(recentInvalid).number(plannedTooSmall.size());
    plannedTooSmall.forEach(groups -> out.bytes(groups.toByteArray()));
  }

  static Doubts read(In in) {
    boolean recentInvalid = in.flag();
    List<BitSet> groups = new ArrayList<>();
    for (int left = in.integer(); left > 0; left--) {
      groups.add(BitSet.valueOf(in.bytes()));
    }
    return new Doubts(recentInvalid, groups);
  }
}

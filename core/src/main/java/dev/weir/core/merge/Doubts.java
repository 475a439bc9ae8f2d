package dev.weir.core.merge;

import dev.weir.core.job.Layout;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Reasons to flag or widen a result that come from earlier windows, and so must be recorded for
 * replay.
 *
 * @param recentInvalid whether invalid events were seen lately
 * @param plannedTooSmall for each query, the rows, by their places in its answer, whose sample
 *     could meet the target only by luck
 * @param histories for each query; empty if the window was read in full
 */
public record Doubts(boolean recentInvalid, List<BitSet> plannedTooSmall, List<History> histories) {

  /** What a merger has that knows of no earlier window. */
  public static Doubts none(Layout layout) {
    int queries = layout.outputs().size();
    History blank = History.none();
    return new Doubts(
        false, Collections.nCopies(queries, new BitSet()), Collections.nCopies(queries, blank));
  }

  void write(Out out) {
    out.flag(recentInvalid).number(plannedTooSmall.size());
    plannedTooSmall.forEach(groups -> out.bytes(groups.toByteArray()));
    out.number(histories.size());
    histories.forEach(history -> history.write(out));
  }

  static Doubts read(In in) {
    boolean recentInvalid = in.flag();
    List<BitSet> groups = new ArrayList<>();
    for (int left = in.integer(); left > 0; left--) {
      groups.add(BitSet.valueOf(in.bytes()));
    }
    List<History> histories = new ArrayList<>();
    for (int left = in.integer(); left > 0; left--) {
      histories.add(History.read(in));
    }
    return new Doubts(recentInvalid, groups, histories);
  }
}

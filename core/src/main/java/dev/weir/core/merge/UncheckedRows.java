package dev.weir.core.merge;

import dev.weir.core.job.CompiledJob;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the rows whose bounds are narrow only by an assumption that nothing has checked yet. No
 * useful bound could allow for what they may hide, so they are flagged.
 */
final class UncheckedRows {

  private UncheckedRows() {}

  /**
   * Their indexes in a query's answer, for a window that skipped offsets.
   *
   * @param reading with that window in it
   * @param mayHideAborts whether the input may have had its first transaction, unknown to anyone
   */
  static BitSet of(
      CompiledJob.Output output, WindowSums sums, ReadingHistory reading, boolean mayHideAborts) {
    List<GroupSums> groups = sums.groups(output);
    boolean mayHideStrays =
        reading.newWithTheBurst(sums) > (1 - output.query().confidence()) * groups.size();
    List<GroupSums> ofRows =
        output.breakdown()
            ? sums.breakdown(output).parts().stream().map(BreakdownEstimator.Part::group).toList()
            : groups;
    BitSet rows = new BitSet();
    for (int row = 0; (mayHideStrays || mayHideAborts) && row < ofRows.size(); row++) {
      GroupSums group = ofRows.get(row);
      for (int source : output.measuredSources()) {
        if (!sums.input(output.sources().get(source)).skipsAny()) {
          continue; // It rests on topics that were read in full.
        }
        var skipped = group.extrapolation(source);
        if ((mayHideStrays && sums.samples().isFarAbove(skipped.exposure()))
            || (mayHideAborts && skipped.amount() > 0)) {
          rows.set(row);
        }
      }
    }
    return rows;
  }
}

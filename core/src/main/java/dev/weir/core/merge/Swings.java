package dev.weir.core.merge;

import dev.weir.core.estimate.SkippedSumEstimate;
import java.util.List;
import java.util.Map;

/**
 * Learns and recalls how far batches of unusual events move a group's blocks. A <i>dip</i> is a
 * swing down, and a <i>rise</i> one up. Each sum and each average has both. A window that has
 * skipped all such batches shows too little variance, so its arms allow for the remembered swings
 * of which its own blocks give no hint.
 */
final class Swings {

  /** A smaller group's own variance covers what such a batch does to its sums. */
  private static final double LEAST_SHARE_IF_LARGE = 1.0 / 256;

  /** No fewer events are a batch. Single large ones have an allowance of their own. */
  private static final double FEWEST_IN_A_BATCH = 4;

  /** By chance alone, the extreme of many windows is about this many times that of one. */
  private static final double EXTREME_OF_MANY = 1.5;

  private interface Visitor {
    /**
     * Takes one swing of one group.
     *
     * @param slot in place of a source, for {@link GroupHistory#place}
     * @param seen in this window; 0 if it is not worth remembering
     * @param shown the swing for which this window's own variance allows
     */
    void visit(int slot, double seen, double shown, SkippedSumEstimate sum);
  }

  private Swings() {}

  static boolean isLarge(GroupSums group, int source, WindowSums sums) {
    return group.events(source) >= LEAST_SHARE_IF_LARGE * (double) sums.counts().eventsRead();
  }

  /**
   * Adds a group's window to the {@link OutlierMemory#residuals}.
   *
   * @param firstToGo gets the keys that must give way if there are too many: all but sums' dips
   */
  static void learn(
      int query,
      GroupSums group,
      WindowSums sums,
      Map<Integer, Float> residuals,
      List<Integer> firstToGo) {
    visit(
        group,
        sums,
        (slot, seen, shown, sum) -> {
          int key = LargestEventsReport.key(query, slot, group);
          Float old = residuals.remove(key);
          double faded = old == null ? 0 : old * OutlierMemory.keptOfAnOutlier(sum.exposure());
          if (Math.max(faded, seen) > sum.eventWorth()) {
            residuals.put(key, (float) Math.max(faded, seen));
            if (slot < GroupHistory.dipsOf(0) || slot >= GroupHistory.dipsOf(group.sources())) {
              firstToGo.add(key);
            }
          }
        });
  }

  /** Adds what a group must allow for to the {@link GroupHistory#outliers}. */
  static void recall(
      int query,
      GroupSums group,
      WindowSums sums,
      Map<Integer, Float> residuals,
      Map<Long, Float> outliers) {
    visit(
        group,
        sums,
        (slot, seen, shown, sum) -> {
          Float old = residuals.get(LargestEventsReport.key(query, slot, group));
          if (old != null && old > shown) {
            outliers.put(GroupHistory.place(group.number(), slot), (float) (old - shown));
          }
        });
  }

  private static void visit(GroupSums group, WindowSums sums, Visitor visitor) {
    for (int source = 0; source < group.sources(); source++) {
      SkippedSumEstimate sum = group.extrapolation(source);
      if (sum.exposure() > 0) {
        boolean matters = sum.isOverdispersed() && isLarge(group, source, sums);
        double dip = matters ? sum.lowest() : 0;
        double rise = matters ? ofABatch(sum.highest(), group.estimator(source).largest()) : 0;
        double shown = Math.max(sum.highest(), sum.lowest());
        visitor.visit(GroupHistory.dipsOf(source), dip, shown, sum);
        visitor.visit(GroupHistory.risesOf(source), rise, shown, sum);
      }
    }
    for (AverageOfBlocks average : group.averages()) {
      SkippedSumEstimate sum = group.extrapolation(average.top());
      if (sum.exposure() > 0) {
        int slot = GroupHistory.ofAverage(average.measure());
        double dip = ofABatch(average.lowest(), sum.eventWorth());
        double rise = ofABatch(average.highest(), group.estimator(average.top()).largest());
        double shown = EXTREME_OF_MANY * Math.max(average.highest(), average.lowest());
        visitor.visit(GroupHistory.dipsOf(slot), dip, shown, sum);
        visitor.visit(GroupHistory.risesOf(slot), rise, shown, sum);
      }
    }
  }

  static double ofABatch(double residual, double event) {
    return residual > FEWEST_IN_A_BATCH * event ? residual : 0;
  }
}

package dev.weir.gateway.store;

import java.util.ArrayList;
import java.util.List;

/**
 * The pieces that together cover a range of windows, each window at most once. They are gathered
 * under the store's lock, and added up outside it. Once handed out it never changes.
 */
public final class RangeAddends {

  private final TotalsRules totalling;

  /** Each list has the shards of one window or period. */
  private final List<List<ShardAddend>> stretches = new ArrayList<>();

  private WindowCounts counts = WindowCounts.NONE;

  private long edition;

  RangeAddends(TotalsRules totalling) {
    this.totalling = totalling;
  }

  /** Adds the shards of one window or period. */
  void add(List<? extends ShardAddend> shards) {
    if (!shards.isEmpty()) {
      stretches.add(List.copyOf(shards));
    }
  }

  void addAll(RangeAddends other) {
    stretches.addAll(other.stretches);
    count(other.counts);
  }

  void drawsOn(QuarterHourSums period) {
    edition = Math.max(edition, period.edition());
  }

  /** Two spans of one range and store have the same sums if they have the same edition. */
  long edition() {
    return edition;
  }

  void count(WindowCounts more) {
    counts = counts.plus(more);
  }

  void countRestAsMissing(int windows) {
    counts = counts.outOf(windows);
  }

  public WindowCounts counts() {
    return counts;
  }

  List<List<ShardAddend>> stretches() {
    return stretches;
  }

  /**
   * Totals over the groups that pass a filter, in no order.
   *
   * @param by the positions of the group fields to keep apart; with none there is exactly one total
   */
  public List<Total> totals(GroupFilter filter, int... by) {
    return running(filter, by).totals();
  }

  /** The same, in a form to which later spans can be added. */
  public RunningTotals running(GroupFilter filter, int... by) {
    RunningTotals running = new RunningTotals(totalling, filter, by);
    running.add(this);
    return running;
  }
}

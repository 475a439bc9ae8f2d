package dev.weir.gateway.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rollups and results that together cover a range of windows, each window at most once. They
 * are gathered under the store's lock, and added up outside it.
 */
public final class Span {

  /** The totals of one group, with a bound for each of {@link Totalling#measures}. */
  public record Total(Group group, List<Bound> bounds, List<String> reasons) {}

  final List<Rollup> rollups = new ArrayList<>();
  final List<Result> results = new ArrayList<>();
  int missingWindows;
  int lateWindows;

  private final Totalling totalling;

  Span(Totalling totalling) {
    this.totalling = totalling;
  }

  /** The windows for which some shard has published nothing. Any one opens every total. */
  public int missingWindows() {
    return missingWindows;
  }

  public int lateWindows() {
    return lateWindows;
  }

  /**
   * Totals over the groups that pass a filter, in no order.
   *
   * @param by the positions of the group fields to keep apart; with none there is exactly one total
   */
  public List<Total> totals(Filter filter, int... by) {
    Map<Group, double[]> byGroup = new HashMap<>();
    if (by.length == 0) {
      byGroup.put(new Group(), totalling.zero());
    }
    // Nothing says which groups went unlisted, so any total may be owed all that they had.
    double[] unlisted = totalling.zero();
    for (Rollup rollup : rollups) {
      for (int row : rollup.sums.select(filter)) {
        Sums.addAll(sumsOf(byGroup, rollup.sums.group(row).project(by)), rollup.sums.cells(row));
      }
      Sums.addAll(unlisted, rollup.unlisted);
    }
    for (Result result : results) {
      for (int row : result.rows().select(filter)) {
        totalling.addRow(sumsOf(byGroup, result.rows().group(row).project(by)), result, row);
      }
      totalling.addUnlisted(unlisted, result.summary());
    }
    if (missingWindows > 0) {
      totalling.addUnknown(unlisted);
    }
    List<Total> totals = new ArrayList<>();
    byGroup.forEach(
        (group, sums) -> {
          Sums.addAll(sums, unlisted);
          List<Bound> bounds = totalling.bounds(sums);
          totals.add(new Total(group, bounds, totalling.reasons(sums, bounds)));
        });
    return totals;
  }

  private double[] sumsOf(Map<Group, double[]> byGroup, Group group) {
    return byGroup.computeIfAbsent(group, g -> totalling.zero());
  }
}

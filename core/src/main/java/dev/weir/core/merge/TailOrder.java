package dev.weir.core.merge;

import dev.weir.core.aggregate.GroupNames;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Orders a tail's rows so that each differs little from the one before, and so costs little to
 * write and to send. They go by their last two counts, then by the length of their names, and then
 * by their last sum, with the largest first. So neighbours mostly end alike, are equally long, and
 * share that sum's first digits. See journal/decisions/rows-like-their-neighbours.md.
 */
final class TailOrder {
  private static final int COUNTS_IN_THE_ORDER = 2;

  private static final int RANK_BITS = 11;

  /** Counts from this on are seldom equal, and share a rank. */
  private static final int LAST_RANK = (1 << RANK_BITS) - 1;

  /** A sum is told from others by two ranks: six bits of its exponent, and its first sixteen. */
  private static final int IGNORED_BITS = 36;

  private static final long BITS_OF_ONE = Double.doubleToLongBits(1);

  /** By group, for the pass in hand. */
  private final short[] ranks;

  private int[] groups;
  private int[] spare;

  private TailOrder(int[] groups, int allGroups) {
    this.groups = groups;
    spare = new int[groups.length];
    ranks = new short[allGroups];
  }

  /**
   * Takes the groups' array over. The figures are by source and group.
   *
   * @param skipped null if nothing was, and so are its {@code deviations}
   */
  static int[] of(
      int[] groups,
      double[][] values,
      double[][] skipped,
      double[][] deviations,
      IntPredicate isCount,
      GroupNames names) {
    int[] counts = IntStream.range(0, values.length).filter(isCount).toArray();
    int sum = IntStream.range(0, values.length).filter(isCount.negate()).max().orElse(-1);
    TailOrder order = new TailOrder(groups, values[0].length);
    if (sum >= 0) {
      double[] sums = skipped == null ? values[sum] : plus(values[sum], skipped[sum]);
      order.bySum(sums, 0);
      order.bySum(sums, RANK_BITS);
    }
    order.byLength(names);
    for (int i = Math.max(0, counts.length - COUNTS_IN_THE_ORDER); i < counts.length; i++) {
      if (skipped != null) {
        order.byRounded(skipped[counts[i]]);
        order.byRounded(deviations[counts[i]]);
      }
      order.byCount(values[counts[i]]);
    }
    return order.groups;
  }

  private static double[] plus(double[] some, double[] others) {
    double[] sums = some.clone();
    for (int group = 0; group < sums.length; group++) {
      sums[group] += others[group];
    }
    return sums;
  }

  /** Brings equal figures together, if they have few bits: four of the exponent, and seven more. */
  private void byRounded(double[] figures) {
    for (int group = 0; group < ranks.length; group++) {
      ranks[group] = (short) ((Double.doubleToRawLongBits(figures[group]) >>> 45) & LAST_RANK);
    }
    sort();
  }

  private void bySum(double[] sums, int shift) {
    for (int group = 0; group < ranks.length; group++) {
      long bits = Double.doubleToRawLongBits(Math.abs(sums[group]) + 1) - BITS_OF_ONE;
      ranks[group] = (short) ((bits >>> (IGNORED_BITS + shift)) & LAST_RANK);
    }
    sort();
  }

  private void byLength(GroupNames names) {
    for (int group = 0; group < ranks.length; group++) {
      ranks[group] = (short) Math.min(LAST_RANK, names.length(group));
    }
    sort();
  }

  private void byCount(double[] counts) {
    for (int group = 0; group < ranks.length; group++) {
      ranks[group] = (short) Math.min(LAST_RANK, (int) counts[group]);
    }
    sort();
  }

  /** A stable counting sort, with the highest rank first. */
  private void sort() {
    int[] places = new int[LAST_RANK + 1];
    for (int group : groups) {
      places[ranks[group]]++;
    }
    for (int rank = LAST_RANK, place = 0; rank >= 0; rank--) {
      int count = places[rank];
      places[rank] = place;
      place += count;
    }
    int[] sorted = spare;
    for (int group : groups) {
      sorted[places[ranks[group]]++] = group;
    }
    spare = groups;
    groups = sorted;
  }
}

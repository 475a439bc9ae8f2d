package dev.weir.core.aggregate;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.BoundAccumulator;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;

/**
 * Totals of sums, by the rule of {@link BoundAccumulator}. All sums total alike, so one column can
 * hold several measures side by side: measure m of n is then at {@code group * n + m}.
 */
public final class SumTotals implements TotalColumn {
  /** Doubles hold every whole number below this. */
  public static final double EXACT_BELOW = 0x1p53;

  private static final int WIDTH = BoundAccumulator.zero(1).length;

  private double[] rows = {};

  @Override
  public void reserve(int groups) {
    rows = FlatArrays.reserve(rows, Math.multiplyExact(groups, WIDTH));
  }

  @Override
  public void add(int group, Bound window, BoundAccumulator.Kind error, double ofVariance) {
    BoundAccumulator.add(
        rows, group, window, window.isExact() ? BoundAccumulator.Kind.EXACT : error, ofVariance);
  }

  /** Adds the measures of a {@link BoundAccumulator} to consecutive places. */
  public void addAll(int first, double[] sums) {
    for (int i = 0; i < sums.length; i++) {
      rows[first * WIDTH + i] += sums[i];
    }
  }

  /** Consecutive places, as the measures of a new {@link BoundAccumulator}. */
  public double[] copyOf(int first, int count) {
    return Arrays.copyOfRange(rows, first * WIDTH, (first + count) * WIDTH);
  }

  /** Adds one place to a measure of a {@link BoundAccumulator}. */
  public void addTo(double[] sums, int measure, int place) {
    BoundAccumulator.addMeasure(sums, measure, rows, place);
  }

  @Override
  public void allowForUnseen(int group, double most) {
    BoundAccumulator.addCeiling(rows, group, most);
  }

  @Override
  public void merge(int group, TotalColumn other, int itsGroup) {
    BoundAccumulator.addMeasure(rows, group, ((SumTotals) other).rows, itsGroup);
  }

  @Override
  public void mergeGroup(int group, TotalColumn other, int itsGroup) {
    double[] sums = copyOf(group, 1);
    BoundAccumulator.addGroup(sums, ((SumTotals) other).copyOf(itsGroup, 1));
    System.arraycopy(sums, 0, rows, group * WIDTH, WIDTH);
  }

  /** Lengthens every arm by a factor. */
  public void widen(double factor) {
    BoundAccumulator.widen(rows, factor);
  }

  @Override
  public Bound bound(int group) {
    return BoundAccumulator.bound(rows, group, EXACT_BELOW);
  }

  @Override
  public void write(int group, WireWriter out) {
    for (int at = group * WIDTH; at < (group + 1) * WIDTH; at++) {
      out.sparseReal(rows[at]);
    }
  }

  @Override
  public void read(int group, WireReader in) {
    for (int at = group * WIDTH; at < (group + 1) * WIDTH; at++) {
      rows[at] = in.sparseReal();
    }
  }

  @Override
  public void retain(int[] kept) {
    FlatArrays.retain(rows, WIDTH, kept);
  }

  @Override
  public long bytes() {
    return (long) Double.BYTES * rows.length;
  }
}

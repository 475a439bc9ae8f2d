package dev.weir.core.estimate;

import java.util.Arrays;

/** A growing list of numbers that are not boxed, for taking quantiles over a window's groups. */
public final class DoubleList {

  private double[] values = new double[16];
  private int size;

  public void add(double value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
    }
    values[size++] = value;
  }

  void addAll(DoubleList other) {
    values = Arrays.copyOf(values, values.length + other.size);
    System.arraycopy(other.values, 0, values, size, other.size);
    size += other.size;
  }

  /** A copy in ascending order. */
  public double[] sorted() {
    double[] sorted = Arrays.copyOf(values, size);
    Arrays.sort(sorted);
    return sorted;
  }
}

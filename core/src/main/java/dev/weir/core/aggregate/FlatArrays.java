package dev.weir.core.aggregate;

import java.util.Arrays;

/** Grows and compacts the arrays behind {@link GroupColumn}s. An empty place holds zeros. */
public final class FlatArrays {
  private FlatArrays() {}

  /** The array itself if it is long enough, and otherwise a longer copy. */
  public static int[] reserve(int[] values, int length) {
    return length <= values.length
        ? values
        : Arrays.copyOf(values, GroupColumn.grown(values.length, length));
  }

  public static long[] reserve(long[] values, int length) {
    return length <= values.length
        ? values
        : Arrays.copyOf(values, GroupColumn.grown(values.length, length));
  }

  public static double[] reserve(double[] values, int length) {
    return length <= values.length
        ? values
        : Arrays.copyOf(values, GroupColumn.grown(values.length, length));
  }

  public static <T> T[] reserve(T[] values, int length) {
    return length <= values.length
        ? values
        : Arrays.copyOf(values, GroupColumn.grown(values.length, length));
  }

  /** See {@link GroupColumn#retain}. */
  public static void retain(long[] values, int[] kept) {
    retain(values, 1, kept);
  }

  public static void retain(Object[] values, int[] kept) {
    move(values, 1, kept);
    Arrays.fill(values, kept.length, values.length, null);
  }

  /** The same where each group has a row of some width. */
  public static void retain(long[] rows, int width, int[] kept) {
    move(rows, width, kept);
    Arrays.fill(rows, kept.length * width, rows.length, 0);
  }

  public static void retain(int[] rows, int width, int[] kept) {
    move(rows, width, kept);
    Arrays.fill(rows, kept.length * width, rows.length, 0);
  }

  public static void retain(double[] rows, int width, int[] kept) {
    move(rows, width, kept);
    Arrays.fill(rows, kept.length * width, rows.length, 0);
  }

  private static void move(Object rows, int width, int[] kept) {
    for (int group = 0; group < kept.length; group++) {
      System.arraycopy(rows, kept[group] * width, rows, group * width, width);
    }
  }
}

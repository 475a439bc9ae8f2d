package dev.weir.gateway.store;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Numbers by group: immutable, sorted by group, stored by column and without loss.
 *
 * <p>A result row is some 400 bytes of JSON, but most of its numbers repeat: an exact measure is
 * one number three times, and a count is a small integer. So equal columns are stored once, a
 * constant column is not stored at all, and a column of small integers takes two or four bytes a
 * row.
 */
final class Table {

  static final Table EMPTY = new Table(new Group[0], new IntToDoubleFunction[0], 0);

  private final Group[] groups;
  private final IntToDoubleFunction[] columns;
  private final long bytes;

  private Table(Group[] groups, IntToDoubleFunction[] columns, long bytes) {
    this.groups = groups;
    this.columns = columns;
    this.bytes = bytes;
  }

  /** Packs rows that are all of one width. */
  static Table of(SortedMap<Group, double[]> rows) {
    if (rows.isEmpty()) {
      return EMPTY;
    }
    double[][] values = new double[rows.get(rows.firstKey()).length][rows.size()];
    int row = 0;
    for (double[] cells : rows.values()) {
      for (int column = 0; column < values.length; column++) {
        values[column][row] = cells[column];
      }
      row++;
    }
    IntToDoubleFunction[] columns = new IntToDoubleFunction[values.length];
    long bytes = 32L * columns.length + 4L * rows.size();
    Map<Integer, Integer> firstWithHash = new HashMap<>();
    for (int column = 0; column < columns.length; column++) {
      Integer twin = firstWithHash.putIfAbsent(Arrays.hashCode(values[column]), column);
      if (twin != null && Arrays.equals(values[twin], values[column])) {
        columns[column] = columns[twin];
      } else {
        int width = bytesPerValue(values[column]);
        columns[column] = pack(values[column], width);
        bytes += (long) width * rows.size();
      }
    }
    return new Table(rows.keySet().toArray(Group[]::new), columns, bytes);
  }

  private static int bytesPerValue(double[] values) {
    boolean constant = true;
    int width = Short.BYTES;
    for (double value : values) {
      constant &= Double.compare(value, values[0]) == 0;
      if (value != (short) value) {
        width = Math.max(width, value == (int) value ? Integer.BYTES : Double.BYTES);
      }
    }
    return constant ? 0 : width;
  }

  private static IntToDoubleFunction pack(double[] values, int width) {
    if (width == 0) {
      double constant = values[0];
      return row -> constant;
    }
    if (width == Short.BYTES) {
      short[] shorts = new short[values.length];
      for (int row = 0; row < shorts.length; row++) {
        shorts[row] = (short) values[row];
      }
      return row -> shorts[row];
    }
    if (width == Integer.BYTES) {
      int[] ints = new int[values.length];
      Arrays.setAll(ints, row -> (int) values[row]);
      return row -> ints[row];
    }
    return row -> values[row];
  }

  int size() {
    return groups.length;
  }

  long bytes() {
    return bytes;
  }

  Group group(int row) {
    return groups[row];
  }

  double get(int row, int column) {
    return columns[column].applyAsDouble(row);
  }

  double[] cells(int row) {
    double[] cells = new double[columns.length];
    Arrays.setAll(cells, column -> get(row, column));
    return cells;
  }

  /** The rows that pass, in order. A filter on the first group field is a search, not a scan. */
  int[] select(Filter filter) {
    IntStream.Builder rows = IntStream.builder();
    var leading = filter.allowedAt(0);
    if (leading.isEmpty()) {
      for (int row = 0; row < groups.length; row++) {
        collect(row, filter, rows);
      }
    } else {
      for (String value : leading.get()) {
        int row = search(value);
        for (; row < groups.length && Objects.equals(groups[row].value(0), value); row++) {
          collect(row, filter, rows);
        }
      }
    }
    return rows.build().toArray();
  }

  private void collect(int row, Filter filter, IntStream.Builder rows) {
    if (filter.test(groups[row])) {
      rows.add(row);
    }
  }

  /** The first row whose leading value is at least a value. */
  private int search(String value) {
    int low = 0;
    int high = groups.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Group.compareValues(groups[middle].value(0), value) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

package dev.weir.gateway.store;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Numbers by group: immutable, sorted by group, stored by column and without loss.
 *
 * <p>A result row is some 400 bytes of JSON, but most of its numbers repeat: an exact measure is
 * one number three times, and a count is a small integer. So equal columns are stored once, a
 * constant column is not stored at all, and a column of small integers takes two or four bytes a
 * row.
 */
final class ColumnarTable {

  static final ColumnarTable EMPTY = new ColumnarTable(new GroupKeyValues[0], new double[0][]);

  // How a column is written: as one of these, or as FIRST_TWIN plus the number of an equal column.
  private static final int CONSTANT = 0;
  private static final int WHOLE = 1;
  private static final int REAL = 2;
  private static final int FIRST_TWIN = 3;

  private final GroupKeyValues[] groups;
  private final IntToDoubleFunction[] columns;

  /** True of most columns of exact sums. */
  private final boolean[] allZero;

  private final long bytes;

  /** Packs rows that are all of one width, and in the order of their groups. */
  static ColumnarTable of(List<GroupKeyValues> groups, Iterator<double[]> rows) {
    if (groups.isEmpty()) {
      return EMPTY;
    }
    double[][] values = null;
    for (int row = 0; row < groups.size(); row++) {
      double[] cells = rows.next();
      values = row == 0 ? new double[cells.length][groups.size()] : values;
      for (int column = 0; column < values.length; column++) {
        values[column][row] = cells[column];
      }
    }
    return new ColumnarTable(groups.toArray(GroupKeyValues[]::new), values);
  }

  private ColumnarTable(GroupKeyValues[] groups, double[][] values) {
    this.groups = groups;
    columns = new IntToDoubleFunction[values.length];
    allZero = new boolean[values.length];
    long size = 32L * columns.length + 4L * groups.length;
    Map<Integer, Integer> firstWithHash = new HashMap<>();
    for (int column = 0; column < columns.length; column++) {
      int width = bytesPerValue(values[column]);
      allZero[column] = width == 0 && values[column][0] == 0;
      Integer twin =
          width == 0 ? null : firstWithHash.putIfAbsent(Arrays.hashCode(values[column]), column);
      if (twin != null && Arrays.equals(values[twin], values[column])) {
        columns[column] = columns[twin];
      } else {
        columns[column] = pack(values[column], width);
        size += (long) width * groups.length;
      }
    }
    bytes = size;
  }

  private static boolean isConstant(double[] values) {
    for (double value : values) {
      if (Double.doubleToRawLongBits(value) != Double.doubleToRawLongBits(values[0])) {
        return false;
      }
    }
    return true;
  }

  private static int bytesPerValue(double[] values) {
    if (isConstant(values)) {
      return 0;
    }
    int width = Short.BYTES;
    for (double value : values) {
      if (value != (short) value) {
        width = Math.max(width, value == (int) value ? Integer.BYTES : Double.BYTES);
      }
    }
    return width;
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

  /** This, or the empty table if it has nothing but zeros. */
  ColumnarTable unlessAllZero() {
    return IntStream.range(0, allZero.length).allMatch(column -> allZero[column]) ? EMPTY : this;
  }

  int size() {
    return groups.length;
  }

  long bytes() {
    return bytes;
  }

  /** What it takes while it is being built or written. */
  long unpackedBytes() {
    return (long) Double.BYTES * columns.length * groups.length
        + 2L * Arrays.stream(groups).mapToLong(GroupKeyValues::characters).sum();
  }

  GroupKeyValues group(int row) {
    return groups[row];
  }

  double get(int row, int column) {
    return columns[column].applyAsDouble(row);
  }

  int width() {
    return columns.length;
  }

  /** Adds a row's first columns to an array of sums, one column for each sum. */
  void addTo(double[] sums, int row) {
    for (int column = 0; column < sums.length; column++) {
      if (!allZero[column]) {
        sums[column] += get(row, column);
      }
    }
  }

  void write(WireWriter out) {
    out.number(groups.length);
    Arrays.stream(groups).forEach(group -> group.write(out));
    for (int column = 0; column < columns.length; column++) {
      int twin = Arrays.asList(columns).indexOf(columns[column]);
      if (twin < column) {
        out.number(FIRST_TWIN + twin);
        continue;
      }
      double[] values = IntStream.range(0, groups.length).mapToDouble(columns[column]).toArray();
      if (isConstant(values)) {
        out.number(CONSTANT).real(values[0]);
      } else if (Arrays.stream(values).allMatch(value -> value == (double) (long) value)) {
        out.number(WHOLE);
        Arrays.stream(values).forEach(value -> out.number((long) value));
      } else {
        out.number(REAL);
        Arrays.stream(values).forEach(out::real);
      }
    }
  }

  static ColumnarTable read(
      WireReader in, int fields, int width, UnaryOperator<GroupKeyValues> sharing) {
    int size = in.integer();
    if (size == 0) {
      return EMPTY;
    }
    GroupKeyValues[] groups = new GroupKeyValues[Objects.checkIndex(size, in.remaining())];
    Arrays.setAll(groups, row -> sharing.apply(GroupKeyValues.read(in, fields)));
    double[][] values = new double[width][];
    for (int column = 0; column < width; column++) {
      int form = in.integer();
      values[column] = form >= FIRST_TWIN ? values[form - FIRST_TWIN] : new double[size];
      switch (form) {
        case CONSTANT -> Arrays.fill(values[column], in.real());
        case WHOLE -> Arrays.setAll(values[column], row -> (double) in.number());
        case REAL -> Arrays.setAll(values[column], row -> in.real());
        default -> {}
      }
    }
    return new ColumnarTable(groups, values);
  }

  /** The rows that pass, in order. A filter on the first group field is a search, not a scan. */
  int[] select(GroupFilter filter) {
    var leading = filter.allowedAt(0);
    if (leading.isEmpty()) {
      return IntStream.range(0, groups.length).filter(row -> filter.test(groups[row])).toArray();
    }
    // This is a hot path: a day's total searches some 400 tables, and finds a row or two in each.
    boolean onlyLeading = filter.restrictedPositions() == 1;
    int[] rows = new int[8];
    int count = 0;
    for (String value : leading.get()) {
      int row = search(value);
      for (; row < groups.length && Objects.equals(groups[row].value(0), value); row++) {
        if (onlyLeading || filter.test(groups[row])) {
          rows = count < rows.length ? rows : Arrays.copyOf(rows, 2 * count);
          rows[count++] = row;
        }
      }
    }
    return Arrays.copyOf(rows, count);
  }

  /** The first row whose leading value is at least a value. */
  private int search(String value) {
    int low = 0;
    int high = groups.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (GroupKeyValues.compareValues(groups[middle].value(0), value) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

package dev.weir.gateway.table;

import dev.weir.core.aggregate.GroupNames;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Up to {@value #ROWS} rows of a table, in bytes that are used as they lie. Immutable.
 *
 * <pre>
 * int rows; for each column a byte for its form and an int for its place;
 * an int for the place of each name, and one for their end; the names; the columns; padding
 * </pre>
 *
 * A column's form is the bytes that a value takes: 1, 2 or 4 for whole numbers, 8 for doubles, and
 * 0 for one double that all rows share. Equal columns have the same place.
 */
final class Page {

  static final int ROWS = 8192;

  /** A page ends early once its names take this much, which only names of kilobytes do. */
  static final int NAME_BYTES = 16 << 20;

  private static final int BYTES_PER_COLUMN = 1 + Integer.BYTES;

  /** So that a word can be read at any place in a name. */
  private static final int PADDING = Long.BYTES;

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private static final VarHandle SHORTS = viewOf(short[].class);
  private static final VarHandle INTS = viewOf(int[].class);
  private static final VarHandle LONGS = viewOf(long[].class);

  private final ByteBuffer bytes;
  private final int rows;
  private final byte[] forms;
  private final int[] places;

  /** The columns that are not all 0. Most of those of exact sums are. */
  private final int[] occupied;

  private final int namePlaces;

  Page(ByteBuffer bytes, int width) {
    this.bytes = bytes;
    rows = bytes.getInt(0);
    forms = new byte[width];
    places = new int[width];
    for (int column = 0; column < width; column++) {
      forms[column] = bytes.get(placeOfForm(column));
      places[column] = bytes.getInt(placeOfForm(column) + 1);
    }
    occupied = IntStream.range(0, width).filter(column -> !isZero(column)).toArray();
    namePlaces = placeOfForm(width);
  }

  int width() {
    return forms.length;
  }

  private static VarHandle viewOf(Class<?> array) {
    return MethodHandles.byteArrayViewVarHandle(array, ByteOrder.BIG_ENDIAN);
  }

  private static int placeOfForm(int column) {
    return Integer.BYTES + BYTES_PER_COLUMN * column;
  }

  /**
   * The bytes of a page with a row for each name.
   *
   * @param all null where a column is all 0
   */
  static byte[] pack(GroupNames names, double[][] all) {
    int rows = names.size();
    double[][] columns = new double[all.length][];
    Arrays.setAll(columns, c -> all[c] == null || isConstant(all[c], rows) ? null : all[c]);
    int firstName = placeOfForm(columns.length) + Integer.BYTES * (rows + 1);
    byte[] forms = new byte[columns.length];
    int[] places = new int[columns.length];
    int end = firstName + names.start(rows);
    for (int column = 0; column < columns.length; column++) {
      int twin = firstEqualTo(column, columns, rows);
      forms[column] = twin < column ? forms[twin] : formOf(columns[column], rows);
      places[column] = twin < column ? places[twin] : end;
      end += twin < column ? 0 : Math.max(Double.BYTES, forms[column] * rows);
    }
    ByteBuffer out = ByteBuffer.allocate(end + PADDING).putInt(rows);
    for (int column = 0; column < columns.length; column++) {
      out.put(forms[column]).putInt(places[column]);
    }
    for (int row = 0; row <= rows; row++) {
      out.putInt(firstName + names.start(row));
    }
    out.put(names.buffer(), 0, names.start(rows));
    for (int column = 0; column < columns.length; column++) {
      if (columns[column] == null) {
        out.position(places[column]).putDouble(all[column] == null ? 0 : all[column][0]);
      } else if (places[column] >= out.position()) {
        put(out.position(places[column]), columns[column], rows, forms[column]);
      }
    }
    return out.array();
  }

  private static boolean isConstant(double[] values, int rows) {
    return Arrays.equals(values, 0, rows - 1, values, 1, rows);
  }

  private static int firstEqualTo(int column, double[][] columns, int rows) {
    for (int other = 0; other < column && columns[column] != null; other++) {
      if (columns[other] != null
          && Arrays.equals(columns[other], 0, rows, columns[column], 0, rows)) {
        return other;
      }
    }
    return column;
  }

  private static byte formOf(double[] values, int rows) {
    if (values == null) {
      return 0;
    }
    int bits = 0;
    for (int row = 0; row < rows; row++) {
      int whole = (int) values[row];
      if (whole != values[row]) {
        return Double.BYTES;
      }
      bits |= whole ^ (whole >> 31);
    }
    return (byte) (bits <= Byte.MAX_VALUE ? 1 : bits <= Short.MAX_VALUE ? 2 : 4);
  }

  private static void put(ByteBuffer out, double[] values, int rows, int form) {
    int first = out.position();
    for (int row = 0; row < rows; row++) {
      switch (form) {
        case Byte.BYTES -> out.put(first + row, (byte) values[row]);
        case Short.BYTES -> out.putShort(first + Short.BYTES * row, (short) values[row]);
        case Integer.BYTES -> out.putInt(first + Integer.BYTES * row, (int) values[row]);
        default -> out.putDouble(first + Double.BYTES * row, values[row]);
      }
    }
    out.position(first + form * rows);
  }

  /** Throws unless every place is inside the page, as it may not be in one that was saved. */
  Page checked() {
    Objects.checkIndex(rows - 1, ROWS);
    for (int column = 0; column < forms.length; column++) {
      if (Integer.bitCount(forms[column]) > 1 || forms[column] > Double.BYTES) {
        throw new IllegalArgumentException("A column has no known form");
      }
      get(0, column);
      get(rows - 1, column);
    }
    for (int row = 0; row < rows; row++) {
      Objects.checkFromToIndex(nameStart(row), nameStart(row + 1), bytes.capacity() - PADDING);
    }
    return this;
  }

  int rows() {
    return rows;
  }

  int size() {
    return bytes.capacity();
  }

  byte[] toBytes() {
    byte[] copy = new byte[size()];
    bytes.get(0, copy);
    return copy;
  }

  double get(int row, int column) {
    int at = places[column] + forms[column] * row;
    return switch (forms[column]) {
      case Byte.BYTES -> bytes.get(at);
      case Short.BYTES -> bytes.getShort(at);
      case Integer.BYTES -> bytes.getInt(at);
      default -> bytes.getDouble(at);
    };
  }

  boolean isZero(int column) {
    return forms[column] == 0 && get(0, column) == 0;
  }

  /**
   * Reads a column of some rows that adjoin. It copies them in bulk first, since each call of a
   * buffer that may or may not be mapped takes over 10 ns.
   */
  void read(int column, int firstRow, int count, double[] values, Scratch scratch) {
    int form = forms[column];
    if (form == 0) {
      Arrays.fill(values, 0, count, get(0, column));
      return;
    }
    byte[] raw = scratch.copy(bytes, places[column] + form * firstRow, form * count);
    for (int at = 0; at < count; at++) {
      values[at] =
          switch (form) {
            case Byte.BYTES -> raw[at];
            case Short.BYTES -> (short) SHORTS.get(raw, Short.BYTES * at);
            case Integer.BYTES -> (int) INTS.get(raw, Integer.BYTES * at);
            default -> Double.longBitsToDouble((long) LONGS.get(raw, Long.BYTES * at));
          };
    }
  }

  /** Likewise the lengths and first two words of their names, into a list from a place on. */
  void readNames(int firstRow, int count, NameWords into, int place, Scratch scratch) {
    int[] starts = scratch.ints(count + 1);
    byte[] raw =
        scratch.copy(bytes, namePlaces + Integer.BYTES * firstRow, Integer.BYTES * (count + 1));
    for (int at = 0; at <= count; at++) {
      starts[at] = (int) INTS.get(raw, Integer.BYTES * at);
    }
    raw = scratch.copy(bytes, starts[0], starts[count] - starts[0]);
    for (int at = 0; at < count; at++) {
      int start = starts[at] - starts[0];
      int length = starts[at + 1] - starts[at];
      into.set(
          place + at,
          length,
          (long) LONGS.get(raw, start) & maskOf(length),
          (long) LONGS.get(raw, start + Long.BYTES) & maskOf(length - Long.BYTES));
    }
  }

  /** Keeps so many of a word's first bytes. */
  static long maskOf(int count) {
    return count <= 0 ? 0 : -1L << (Byte.SIZE * Math.max(0, Long.BYTES - count));
  }

  /** Room for bulk reads, which one thread uses again and again. */
  static final class Scratch {
    private byte[] raw = {};
    private int[] ints = {};

    /** Two words can be read at any place in the copy. */
    private byte[] copy(ByteBuffer from, int start, int length) {
      raw = raw.length < length + 2 * Long.BYTES ? new byte[length + 2 * Long.BYTES] : raw;
      from.get(start, raw, 0, length);
      return raw;
    }

    private int[] ints(int count) {
      ints = ints.length < count ? new int[count] : ints;
      return ints;
    }
  }

  void addTo(double[] sums, int row) {
    for (int i = 0; i < occupied.length && occupied[i] < sums.length; i++) {
      sums[occupied[i]] += get(row, occupied[i]);
    }
  }

  private int nameStart(int row) {
    return bytes.getInt(namePlaces + Integer.BYTES * row);
  }

  byte[] name(int row) {
    int start = nameStart(row);
    byte[] name = new byte[nameStart(row + 1) - start];
    bytes.get(start, name);
    return name;
  }

  /** The first row from one on whose name may not be ASCII, or else the number of rows. */
  int nextNotAscii(int row) {
    int end = nameStart(rows);
    int at = nameStart(row);
    while (at < end && (bytes.getLong(at) & HIGH_BITS) == 0) {
      at += Long.BYTES;
    }
    if (at >= end) {
      return rows;
    }
    int found = row;
    while (nameStart(found + 1) <= at) {
      found++;
    }
    return found;
  }

  /** Eight bytes of a name as a number that sorts as they do, unsigned. Past its end they are 0. */
  long wordAt(int row, int place) {
    int at = nameStart(row) + place;
    int left = nameStart(row + 1) - at;
    return left <= 0 ? 0 : bytes.getLong(at) & maskOf(left);
  }

  /** Compares a name's beginning with some bytes. It is 0 if the name begins with them. */
  int compareStart(int row, byte[] prefix) {
    int start = nameStart(row);
    int length = Math.min(prefix.length, nameStart(row + 1) - start);
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      int order = Long.compareUnsigned(bytes.getLong(start + i), (long) LONGS.get(prefix, i));
      if (order != 0) {
        return order;
      }
    }
    for (; i < length; i++) {
      int order = Byte.compareUnsigned(bytes.get(start + i), prefix[i]);
      if (order != 0) {
        return order;
      }
    }
    return length - prefix.length;
  }
}

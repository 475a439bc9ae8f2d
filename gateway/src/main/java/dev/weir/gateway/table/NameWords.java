package dev.weir.gateway.table;

import java.util.Arrays;
import java.util.PrimitiveIterator;

/** Some rows of tables, with the first two words of their names, which nearly always decide. */
final class NameWords {

  private ColumnarTable[] tables = {};
  private int[] rows = {};
  private int[] lengths = {};
  private long[] firsts = {};
  private long[] seconds = {};
  private int size;

  int size() {
    return size;
  }

  /** It may be longer than the size. */
  int[] rows() {
    return rows;
  }

  byte[] name(int at) {
    return tables[at].name(rows[at]);
  }

  /** Adds rows of a table until it has so many, or there are no more. */
  void fill(ColumnarTable table, PrimitiveIterator.OfInt more, int most, Page.Scratch scratch) {
    int first = size;
    for (; size < most && more.hasNext(); size++) {
      reserve();
      rows[size] = more.nextInt();
    }
    Arrays.fill(tables, first, size, table);
    for (int from = first, to; from < size; from = to) {
      to = endOfRun(from, size);
      table
          .pageOf(rows[from])
          .readNames(table.placeInPage(rows[from]), to - from, this, from, scratch);
    }
  }

  /** Where the rows from some place on cease to adjoin in one page. */
  int endOfRun(int from, int limit) {
    int most = Math.min(limit, from + tables[from].rowsLeftInPage(rows[from]));
    if (rows[most - 1] - rows[from] == most - 1 - from) {
      return most;
    }
    int to = from + 1;
    while (rows[to] == rows[to - 1] + 1) {
      to++;
    }
    return to;
  }

  void set(int at, int length, long first, long second) {
    lengths[at] = length;
    firsts[at] = first;
    seconds[at] = second;
  }

  /** Gives its place here. */
  int add(NameWords from, int at) {
    reserve();
    tables[size] = from.tables[at];
    rows[size] = from.rows[at];
    set(size, from.lengths[at], from.firsts[at], from.seconds[at]);
    return size++;
  }

  private void reserve() {
    if (size == rows.length) {
      tables = Arrays.copyOf(tables, 2 * size + 8);
      rows = Arrays.copyOf(rows, tables.length);
      lengths = Arrays.copyOf(lengths, tables.length);
      firsts = Arrays.copyOf(firsts, tables.length);
      seconds = Arrays.copyOf(seconds, tables.length);
    }
  }

  int compare(int at, NameWords other, int otherAt) {
    int order = Long.compareUnsigned(firsts[at], other.firsts[otherAt]);
    order = order != 0 ? order : Long.compareUnsigned(seconds[at], other.seconds[otherAt]);
    for (int i = 2;
        order == 0 && Long.BYTES * i < Math.max(lengths[at], other.lengths[otherAt]);
        i++) {
      order = Long.compareUnsigned(word(at, i), other.word(otherAt, i));
    }
    return order;
  }

  private long word(int at, int index) {
    return tables[at].pageOf(rows[at]).wordAt(tables[at].placeInPage(rows[at]), Long.BYTES * index);
  }

  void dropFirst(int count) {
    size -= count;
    for (Object array : new Object[] {tables, rows, lengths, firsts, seconds}) {
      System.arraycopy(array, count, array, 0, size);
    }
  }
}

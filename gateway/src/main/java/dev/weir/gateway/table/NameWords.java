package dev.weir.gateway.table;

import java.util.Arrays;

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

  void add(ColumnarTable table, int row) {
    Page page = table.pageOf(row);
    int own = row % Page.ROWS;
    add(table, row, page.nameLength(own), page.nameWord(own, 0), page.nameWord(own, 1));
  }

  /** Gives its place here. */
  int add(NameWords from, int at) {
    add(from.tables[at], from.rows[at], from.lengths[at], from.firsts[at], from.seconds[at]);
    return size - 1;
  }

  private void add(ColumnarTable table, int row, int length, long first, long second) {
    if (size == rows.length) {
      tables = Arrays.copyOf(tables, 2 * size + 8);
      rows = Arrays.copyOf(rows, tables.length);
      lengths = Arrays.copyOf(lengths, tables.length);
      firsts = Arrays.copyOf(firsts, tables.length);
      seconds = Arrays.copyOf(seconds, tables.length);
    }
    if (tables[size] != table) { // Storing a reference costs more than all the rest.
      tables[size] = table;
    }
    rows[size] = row;
    lengths[size] = length;
    firsts[size] = first;
    seconds[size++] = second;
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
    return tables[at].pageOf(rows[at]).nameWord(rows[at] % Page.ROWS, index);
  }

  void dropFirst(int count) {
    size -= count;
    for (Object array : new Object[] {tables, rows, lengths, firsts, seconds}) {
      System.arraycopy(array, count, array, 0, size);
    }
  }
}

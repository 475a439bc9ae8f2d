package dev.weir.gateway.table;

import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/**
 * Walks through the names of several tables in order, and says which row of each has the name. It
 * looks at every table for every name, which beats a heap when most tables have most names.
 */
public final class TableMerge {

  public static final int ABSENT = -1;

  /** Its name's first two words are at hand, since they nearly always decide. */
  private static final class Cursor {
    final ColumnarTable table;
    final PrimitiveIterator.OfInt rows;
    int row;
    long first;
    long second;
    int length;

    /** The last round in which it was found to have the least name so far. */
    long round = -1;

    Cursor(ColumnarTable table, PrimitiveIterator.OfInt rows) {
      this.table = table;
      this.rows = rows;
      advance();
    }

    void advance() {
      row = rows.hasNext() ? rows.nextInt() : ABSENT;
      if (row != ABSENT) {
        first = word(0);
        second = word(1);
        length = table.pageOf(row).nameLength(row % Page.ROWS);
      }
    }

    long word(int index) {
      return table.pageOf(row).nameWord(row % Page.ROWS, index);
    }

    int compareWith(Cursor other) {
      int order = Long.compareUnsigned(first, other.first);
      order = order != 0 ? order : Long.compareUnsigned(second, other.second);
      for (int i = 2; order == 0 && Long.BYTES * i < Math.max(length, other.length); i++) {
        order = Long.compareUnsigned(word(i), other.word(i));
      }
      return order;
    }
  }

  private Cursor[] cursors = {};
  private Cursor least;
  private long round;

  /** Adds some rows of a table, in rising order, as the next source. */
  public void add(ColumnarTable table, IntStream rows) {
    cursors = Arrays.copyOf(cursors, cursors.length + 1);
    cursors[cursors.length - 1] = new Cursor(table, rows.iterator());
  }

  /** Moves to the next name, and says whether there is one. */
  public boolean next() {
    long last = round;
    least = null;
    for (Cursor cursor : cursors) {
      if (cursor.round == last) {
        cursor.advance();
      }
      int order = cursor.row == ABSENT ? 1 : least == null ? -1 : cursor.compareWith(least);
      if (order < 0) {
        least = cursor;
        round++;
      }
      cursor.round = order <= 0 ? round : -1;
    }
    return least != null;
  }

  public byte[] name() {
    return least.table.name(least.row);
  }

  /** The row of a source that has the name, or {@link #ABSENT}. */
  public int rowIn(int source) {
    return cursors[source].round == round ? cursors[source].row : ABSENT;
  }
}

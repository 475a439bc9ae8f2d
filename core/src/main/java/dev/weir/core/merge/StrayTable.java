package dev.weir.core.merge;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * For each stratum that has had strays lately, the window in which it had most. A stratum is a row
 * of one flat array, found by the hash of its name, and one without strays has no row. A table is
 * filled, then {@linkplain #sorted sorted}, and never changed after that.
 */
final class StrayTable {

  static final StrayTable EMPTY = new StrayTable(0);
  static final int NO_ROW = -1;

  // The columns. The first three are that window's StratumSplit.
  static final int PARTITION = 0;
  static final int INSIDE = 1;
  static final int OUTSIDE = 2;

  /** The windows since such strays last came, each counted by its chance of showing them. */
  static final int QUIET = 3;

  /** After so many quiet windows they are taken to have stopped. */
  static final int PATIENCE = 4;

  /** If they were a surprise in the last window, how many each one that was read stood for. */
  static final int SURPRISES = 5;

  /** A full table keeps the rows with the lowest ranks. */
  static final int RANK = 6;

  private static final int FIRST_OF_TERMS = 7;

  /** This keeps a saved table under 150 kB. A job with one sum has about 3,000 rows. */
  private static final int MOST_VALUES = 1 << 15;

  private final int terms;
  private final int width;
  private int[] keys = {};
  private float[] values = {};
  private int size;

  StrayTable(int terms) {
    this.terms = terms;
    width = mean(terms);
  }

  /** The column of the stratum's mean event in a term, strays and others together. */
  static int mean(int term) {
    return FIRST_OF_TERMS + 2 * term;
  }

  /** The column of its largest event. A partial does not say whether that was a stray. */
  static int largest(int term) {
    return mean(term) + 1;
  }

  int terms() {
    return terms;
  }

  int size() {
    return size;
  }

  /** For a sorted table. Two strata that share a key only widen each other's bounds. */
  int find(int key) {
    return Math.max(NO_ROW, Arrays.binarySearch(keys, 0, size, key));
  }

  double get(int row, int column) {
    return values[row * width + column];
  }

  void set(int row, int column, double value) {
    values[row * width + column] = (float) value;
  }

  /** Adds a row of zeros, and gives its number. */
  int add(int key) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size + 1);
      values = Arrays.copyOf(values, keys.length * width);
    }
    keys[size] = key;
    return size++;
  }

  /** Adds a copy of another table's row, and gives its number. */
  int copy(StrayTable from, int row) {
    int added = add(from.keys[row]);
    System.arraycopy(from.values, row * width, values, added * width, width);
    return added;
  }

  /** The lowest rank for which there is no room; infinite if every row fits. */
  float firstRankOut() {
    int room = MOST_VALUES / width;
    return size <= room
        ? Float.POSITIVE_INFINITY
        : (float) IntStream.range(0, size).mapToDouble(r -> get(r, RANK)).sorted().toArray()[room];
  }

  /** The rows under a rank, in the order of their keys. */
  StrayTable sorted(float underRank) {
    StrayTable sorted = new StrayTable(terms);
    IntStream.range(0, size)
        .filter(row -> get(row, RANK) < underRank)
        .mapToLong(row -> (long) keys[row] << Integer.SIZE | row)
        .sorted()
        .forEachOrdered(keyAndRow -> sorted.copy(this, (int) keyAndRow));
    return sorted;
  }

  void write(WireWriter out) {
    out.number(terms).number(size);
    for (int row = 0; row < size; row++) {
      out.number(Integer.toUnsignedLong(keys[row]));
      for (int column = 0; column < width; column++) {
        out.shortReal((float) get(row, column));
      }
    }
  }

  static StrayTable read(WireReader in) {
    StrayTable table = new StrayTable(in.integer());
    for (int left = in.count(); left > 0; left--) {
      int row = table.add((int) in.number());
      for (int column = 0; column < table.width; column++) {
        table.set(row, column, in.shortReal());
      }
    }
    return table;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StrayTable that
        && Arrays.equals(keys, that.keys)
        && Arrays.equals(values, that.values);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(keys);
  }
}

package dev.weir.gateway.table;

import java.util.Arrays;

/**
 * Narrows a search of a table to a few rows that lie together, and so saves most of its cache
 * misses. For every so many rows it has one word of the name, from where the table's names begin to
 * differ. Immutable.
 */
final class NameGuide {
  static final int ROWS_PER_WORD = 64;

  private final int size;
  private final byte[] shared;
  private final long[] words;

  NameGuide(ColumnarTable table) {
    size = table.size();
    byte[] first = table.name(0);
    shared = Arrays.copyOf(first, Math.max(0, Arrays.mismatch(first, table.name(size - 1))));
    words = new long[1 + (size - 1) / ROWS_PER_WORD];
    Arrays.setAll(words, at -> wordOf(table.name(ROWS_PER_WORD * at)));
  }

  /** It sorts as the name does, signed. */
  private long wordOf(byte[] name) {
    return SortableName.wordAt(name, shared.length) ^ Long.MIN_VALUE;
  }

  /** See {@link ColumnarTable#firstFrom(byte[])}. */
  int firstFrom(byte[] name, ColumnarTable table) {
    int order =
        Arrays.compareUnsigned(
            name, 0, Math.min(name.length, shared.length), shared, 0, shared.length);
    if (order != 0) {
      return order < 0 ? 0 : size;
    }
    long word = wordOf(name);
    int below = countBelow(word);
    int notAbove = below;
    if (below < words.length && words[below] == word) {
      notAbove = word == Long.MAX_VALUE ? words.length : countBelow(word + 1);
    }
    return table.firstFrom(
        name, Math.max(0, ROWS_PER_WORD * (below - 1)), Math.min(size, ROWS_PER_WORD * notAbove));
  }

  private int countBelow(long word) {
    int low = 0;
    for (int left = words.length; left > 1; left -= left / 2) {
      low += words[low + left / 2 - 1] < word ? left / 2 : 0;
    }
    return low + (words[low] < word ? 1 : 0);
  }
}

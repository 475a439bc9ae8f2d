package dev.weir.gateway.table;

import java.util.Arrays;
import java.util.List;

/**
 * Some values of the first group fields, as {@link SortableName}s in order, to be found in many
 * tables. Immutable.
 */
public final class Prefixes {
  /** Passing so many rows costs about what one search does. */
  private static final int ROWS_PER_SEARCH = 16;

  /** Takes a row, and the number of the prefix that its name begins with. */
  public interface Receiver {
    void take(int number, int row);
  }

  private final List<byte[]> all;

  /** The bytes that all begin with. */
  private final int shared;

  // The next eight bytes of each, and which of those it has.
  private final long[] words;
  private final long[] masks;

  /** Of their first values. */
  private final int[] hashes;

  public Prefixes(List<byte[]> all) {
    this.all = all;
    shared = all.size() < 2 ? 0 : Math.max(0, Arrays.mismatch(all.get(0), all.get(all.size() - 1)));
    words = new long[all.size()];
    masks = new long[all.size()];
    hashes = new int[all.size()];
    Arrays.setAll(hashes, number -> FirstValues.hashOf(all.get(number), 0, all.get(number).length));
    Arrays.setAll(words, number -> SortableName.wordAt(all.get(number), shared));
    Arrays.setAll(masks, number -> Page.maskOf(all.get(number).length - shared));
  }

  public int size() {
    return words.length;
  }

  /** Among the rows between two numbers, in their order. */
  public void findIn(ColumnarTable table, int from, int to, Receiver receiver) {
    if (size() > ROWS_PER_SEARCH) {
      int first = Math.max(from, table.firstFrom(all.get(0)));
      if ((Math.min(to, table.firstFrom(all.get(size() - 1))) - first) / ROWS_PER_SEARCH < size()) {
        walk(table, first, to, receiver);
        return;
      }
    }
    for (int number = 0, row = from; number < size() && row < to; number++) {
      // A prefix of no fields has no first value.
      if (!table.firstValues().mayHave(hashes[number]) && all.get(number).length > 0) {
        continue;
      }
      row = table.nextFrom(all.get(number), row, size());
      for (; row < to && table.nameBeginsWith(row, all.get(number)); row++) {
        receiver.take(number, row);
      }
    }
  }

  /** A row that lacks the shared bytes comes after every prefix, and never matches a whole one. */
  private void walk(ColumnarTable table, int first, int to, Receiver receiver) {
    for (int number = 0, row = first; number < size() && row < to; row++) {
      Page page = table.pageOf(row);
      int place = table.placeInPage(row);
      long word = page.wordAt(place, shared);
      int order = 1;
      for (; number < size(); number++) {
        order = Long.compareUnsigned(word & masks[number], words[number]);
        order = order != 0 ? order : page.compareStart(place, all.get(number));
        if (order <= 0) {
          break;
        }
      }
      if (order == 0) {
        receiver.take(number, row);
      }
    }
  }
}

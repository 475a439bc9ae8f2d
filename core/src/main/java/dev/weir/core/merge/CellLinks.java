package dev.weir.core.merge;

import dev.weir.core.aggregate.FlatArrays;
import java.util.Arrays;

/**
 * Where the blocks of each of a tail's cells are in their partial. A cell links to its stratum's
 * one before, and takes eight bytes. There are millions, so they are in pages, which are never
 * copied and which the next window uses again.
 */
final class CellLinks {
  static final int NONE = 0;

  private static final int PAGE_BITS = 14;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  /** By cell, its start and then the earlier cell. */
  private long[][] pages = {};

  private int pagesMade;
  private int last = NONE;

  /** By a partial's place in the window, the last cell of those before it. */
  private int[] lastBefore = {};

  private int places;

  /** Makes room for some cells of a partial, which is the last so far. */
  void reserve(int place, int cells) {
    lastBefore = FlatArrays.reserve(lastBefore, place + 1);
    while (places <= place) {
      lastBefore[places++] = last;
    }
    while (pagesMade <= (last + cells) >> PAGE_BITS) {
      pages = FlatArrays.reserve(pages, pagesMade + 1);
      pages[pagesMade++] = new long[1 << PAGE_BITS];
    }
  }

  /** Gives the new cell. */
  int add(int start, int earlier) {
    int cell = ++last;
    pages[cell >> PAGE_BITS][cell & PAGE_MASK] = (long) start << Integer.SIZE | earlier;
    return cell;
  }

  /** Hands over a cell, and all that it links to. */
  void addTo(int lastCell, StratumSums head) {
    int place = places - 1;
    for (int cell = lastCell; cell != NONE; ) {
      while (cell <= lastBefore[place]) {
        place--;
      }
      long link = pages[cell >> PAGE_BITS][cell & PAGE_MASK];
      head.keep(place, (int) (link >> Integer.SIZE));
      cell = (int) link;
    }
  }

  /** It keeps most of its unused pages, so what a burst took is given up in time. */
  void clear() {
    int unused = pagesMade - Math.min(pagesMade, (last + PAGE_MASK) >> PAGE_BITS);
    pagesMade -= (unused + 7) / 8;
    Arrays.fill(pages, pagesMade, pages.length, null);
    last = NONE;
    places = 0;
  }

  long bytes() {
    return ((long) Long.BYTES * pagesMade) << PAGE_BITS;
  }
}

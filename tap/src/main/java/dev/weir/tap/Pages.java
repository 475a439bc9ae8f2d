package dev.weir.tap;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory in which events wait for their acknowledgement. It is reused, since an array kept on
 * the heap for so long is often caught by a young collection, and cost the collector more than the
 * copy does. For any thread; the lock is taken once for some hundreds of events, and held briefly.
 */
final class Pages {

  static final int LARGEST_PAGE_BYTES = 256 << 10;

  /** So that most pages are full ones, however many threads are filling theirs. */
  private static final int FEWEST_PAGES = 64;

  private final int pageBytes;
  private final Page[] all;
  private final ArrayDeque<Page> free = new ArrayDeque<>();

  /** Oldest first. */
  private final List<Page> inUse = new ArrayList<>();

  /** Starts with no pages. */
  Pages(long roomBytes, int summed) {
    pageBytes = (int) Math.min(LARGEST_PAGE_BYTES, roomBytes / FEWEST_PAGES);
    long rowsBytes = (1L + pageBytes / Page.LEAST_EVENT_BYTES) * Sheet.rowBytes(summed);
    all = new Page[Math.toIntExact(roomBytes / (pageBytes + rowsBytes))];
  }

  int pageBytes() {
    return pageBytes;
  }

  /** Null if all are in use. */
  synchronized Page open() {
    int made = inUse.size() + free.size();
    if (free.isEmpty() && made < all.length) {
      all[made] = new Page(made, pageBytes);
      free.push(all[made]);
    }
    Page page = free.poll();
    if (page != null) {
      page.empty();
      inUse.add(page);
    }
    return page;
  }

  /** One that a sheet refers to. */
  Page get(int number) {
    return all[number];
  }

  /**
   * Frees the pages that are spent. If that leaves less than half of the room, the oldest become
   * overdue, or one broker that did not answer would soon hold them all.
   */
  synchronized void reclaim() {
    inUse.removeIf(page -> page.isSpent() && free.offerFirst(page));
    for (int i = 0; i < inUse.size(); i++) {
      inUse.get(i).overdue = inUse.size() - i > all.length / 2;
    }
  }
}

package dev.weir.tap;

import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The memory in which events are kept until they are acknowledged. Pages are reused, since a copy
 * on the heap outlives a young collection and cost the collector 400 ns. For any thread.
 *
 * <p>Nothing is ever given back, so nothing can leak and an acknowledgement writes nothing here. A
 * page is simply taken again when it is old, or when there is no room for another, and whoever
 * still wanted an event from it finds that out.
 */
public final class Pages {

  private static final int LARGEST_PAGE_BYTES = 256 << 10;

  /** So that most pages are full ones, however many threads are filling theirs. */
  private static final int FEWEST_PAGES = 32;

  /** One use of a buffer. One thread at a time fills it, and any may read it. */
  static final class Page {
    final byte[] bytes;
    private volatile boolean reused;

    private Page(byte[] bytes) {
      this.bytes = bytes;
    }

    /** Null if they have been written over, even while they were being read. */
    byte[] read(int start, int length) {
      byte[] read = Arrays.copyOfRange(bytes, start, start + length);
      VarHandle.acquireFence();
      return reused ? null : read;
    }

    private Page reuse() {
      reused = true;
      VarHandle.storeStoreFence();
      return new Page(bytes);
    }
  }

  private record Full(Page page, long sinceMs) {}

  private final int pageBytes;
  private final long keepMs;
  private final LongSupplier clockMs;
  private final ArrayDeque<Full> full = new ArrayDeque<>();
  private long roomBytes;

  /**
   * Starts with no pages.
   *
   * @param keepMs how long an event is kept, room permitting
   */
  public Pages(long roomBytes, long keepMs, LongSupplier clockMs) {
    this.roomBytes = roomBytes;
    this.keepMs = keepMs;
    this.clockMs = clockMs;
    pageBytes = (int) Math.min(LARGEST_PAGE_BYTES, roomBytes / FEWEST_PAGES);
  }

  int pageBytes() {
    return pageBytes;
  }

  /** Gives a page to fill, in exchange for the last one, if there was one. */
  synchronized Page after(Page filled) {
    long nowMs = clockMs.getAsLong();
    if (filled != null) {
      full.add(new Full(filled, nowMs));
    }
    Full oldest = full.peek();
    if (oldest != null && (roomBytes < pageBytes || nowMs - oldest.sinceMs() > keepMs)) {
      return full.remove().page().reuse();
    }
    roomBytes -= pageBytes;
    return new Page(new byte[pageBytes]);
  }
}

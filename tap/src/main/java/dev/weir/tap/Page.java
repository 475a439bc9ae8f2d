package dev.weir.tap;

/**
 * The bytes of some events between their send and their acknowledgement. They are copied because an
 * application may reuse its arrays as soon as {@code send} returns, and are read again only for the
 * few events that are given whole. One thread at a time fills a page, and one other settles it.
 */
final class Page {

  /** An event takes a row of a {@link Sheet} too, so small ones are charged as if this long. */
  static final int LEAST_EVENT_BYTES = 320;

  private static final int CACHE_LINE = 64;
  private static final int WARMED_AT_ONCE = 8 << 10;

  final int number;
  final byte[] bytes;

  // The filling thread's, until it is closed.
  private int filled;
  private int warmed;
  private int events;
  private volatile boolean closed;

  /** Written only so that the compiler cannot drop the loads of {@link #warm}. */
  @SuppressWarnings("unused")
  private int touched;

  // The settling thread's.
  private int settled;
  boolean overdue;

  Page(int number, int length) {
    this.number = number;
    bytes = new byte[length];
  }

  void empty() {
    filled = warmed = events = settled = 0;
    closed = overdue = false;
  }

  boolean hasRoom(long eventBytes) {
    return filled + eventBytes <= bytes.length && events * LEAST_EVENT_BYTES < bytes.length;
  }

  /** Says where it has put the key, which the value follows. */
  int add(Copy copy) {
    int start = filled;
    filled += copy.keyLength + copy.valueLength;
    if (filled > warmed) {
      warm();
    }
    System.arraycopy(copy.bytes, 0, bytes, start, filled - start);
    events++;
    return start;
  }

  /**
   * Brings the next stretch into the cache. In a loop this short the processor waits for many lines
   * at once, where a copy into cold memory holds up every later store for each in turn.
   */
  private void warm() {
    int end = Math.min(bytes.length, filled + WARMED_AT_ONCE);
    int sum = 0;
    for (int at = warmed; at < end; at += CACHE_LINE) {
      sum += bytes[at];
    }
    touched = sum;
    warmed = end;
  }

  /** Says that no more will be added. */
  void close() {
    closed = true;
  }

  void settleOne() {
    settled++;
  }

  boolean isSpent() {
    return closed && settled == events;
  }
}

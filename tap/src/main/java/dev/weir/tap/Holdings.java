package dev.weir.tap;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Accounts for the events that wait for their acknowledgement. For any thread.
 *
 * <p>An event is held as the very arrays that were sent, with a checksum, since a copy of each into
 * cold memory cost a fortieth of a send and few are read again. Once an application is found to
 * reuse its arrays, events are copied after all.
 */
final class Holdings {

  private final long roomBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private volatile boolean arraysAreReused;

  Holdings(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  /** Holds nothing more unless there is room for it all. */
  boolean hold(long bytes) {
    boolean fits = heldBytes.addAndGet(bytes) <= roomBytes;
    if (!fits) {
      release(bytes);
    }
    return fits;
  }

  void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }

  /** Whether to give up the oldest, or one broker that did not answer would soon have all room. */
  boolean areCrowded() {
    return heldBytes.get() > roomBytes / 2;
  }

  boolean arraysAreReused() {
    return arraysAreReused;
  }

  void noteReuse() {
    arraysAreReused = true;
  }
}

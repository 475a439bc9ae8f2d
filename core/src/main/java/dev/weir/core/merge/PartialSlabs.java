package dev.weir.core.merge;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory in which a merger holds the partials of large windows, used again by each. A window
 * outlives the young generation, so the collector would otherwise copy every byte of it, with all
 * of the node's threads stopped. See journal/forty-readers.md.
 */
final class PartialSlabs {
  private static final int SLAB_BYTES = 4 << 20;

  /** A window's first bytes are held as they are, so that a small one takes no slab. */
  static final int WORTHWHILE_BYTES = 2 * SLAB_BYTES;

  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private final Map<Long, Deque<ByteBuffer>> byWindow = new HashMap<>();

  /** The same bytes, until their window is released. */
  ByteBuffer hold(long windowMs, ByteBuffer bytes) {
    int length = bytes.remaining();
    if (length > SLAB_BYTES / 3) {
      return bytes;
    }
    Deque<ByteBuffer> slabs = byWindow.computeIfAbsent(windowMs, any -> new ArrayDeque<>());
    if (slabs.isEmpty() || slabs.getLast().remaining() < length) {
      slabs.add(free.isEmpty() ? ByteBuffer.allocate(SLAB_BYTES) : free.remove().clear());
    }
    ByteBuffer slab = slabs.getLast().put(bytes.duplicate());
    return slab.slice(slab.position() - length, length);
  }

  /** What a window held stays as it is until the next {@link #hold}. */
  void release(long windowMs) {
    free.poll(); // So what a burst took is given up in time.
    Deque<ByteBuffer> slabs = byWindow.remove(windowMs);
    if (slabs != null) {
      free.addAll(slabs);
    }
  }
}

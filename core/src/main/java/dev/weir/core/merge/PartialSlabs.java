package dev.weir.core.merge;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The memory in which a merger holds the partials of large windows, used again by each. A window
 * outlives the young generation, so the collector would otherwise copy every byte of it, with all
 * of the node's threads stopped. See journal/experiments/reading/forty-readers.md.
 */
final class PartialSlabs {
  /** With its header, a slab fills whole regions of the G1 collector. */
  private static final int SLAB_BYTES = (8 << 20) - 64;

  /** A window's first bytes are held as they are, so that a small one takes no slab. */
  static final int WORTHWHILE_BYTES = SLAB_BYTES;

  private final Deque<ByteBuffer> free = new ArrayDeque<>();
  private final Map<Long, Deque<ByteBuffer>> byWindow = new HashMap<>();

  /** Room for so many bytes, until a window is released. Empty if they would waste a slab. */
  Optional<ByteBuffer> take(long windowMs, int length) {
    if (length > SLAB_BYTES / 2) {
      return Optional.empty();
    }
    Deque<ByteBuffer> slabs = byWindow.computeIfAbsent(windowMs, any -> new ArrayDeque<>());
    if (slabs.isEmpty() || slabs.getLast().remaining() < length) {
      slabs.add(free.isEmpty() ? ByteBuffer.allocate(SLAB_BYTES) : free.remove().clear());
    }
    ByteBuffer slab = slabs.getLast();
    slab.position(slab.position() + length);
    return Optional.of(slab.slice(slab.position() - length, length));
  }

  /** Leaves the slabs that no window holds to the collector. */
  void dropFree() {
    free.clear();
  }

  /** What a window held stays as it is until the next {@link #take}. */
  void release(long windowMs) {
    free.poll(); // So what a burst took is given up in time.
    Deque<ByteBuffer> slabs = byWindow.remove(windowMs);
    if (slabs != null) {
      free.addAll(slabs);
    }
  }
}

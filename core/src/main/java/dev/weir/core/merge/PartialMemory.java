package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Where a {@link Merger} puts its partials, and how many it may hold. With its oldest window it may
 * take half as much again as its limit, so that this one can always be published.
 */
final class PartialMemory {

  private final long maxBytes;
  private final boolean waitsForAll;
  private final PartialSlabs slabs = new PartialSlabs();
  private final Map<Long, Long> bytesByWindow = new HashMap<>();
  private SumsSpool spool = SumsSpool.NONE;
  private long oldestMs;
  private long bytes;
  private boolean hasSpilled;

  PartialMemory(Merger.Settings settings, long oldestMs) {
    maxBytes = settings.maxBytes();
    waitsForAll = settings.waitsForAll();
    this.oldestMs = oldestMs;
  }

  void spillsTo(SumsSpool sumsSpool) {
    spool = sumsSpool;
  }

  /**
   * Whether a window's next partial must be dropped. Only a merger that waits for all reads it
   * again, so any other does not let a large window crowd out the next.
   */
  boolean hasNoRoomFor(long windowMs) {
    long besideIt = waitsForAll ? bytes : laterBytes();
    return bytes - maxBytes > maxBytes / 2 || (windowMs != oldestMs && besideIt > maxBytes);
  }

  /**
   * Whether partials would soon be dropped, unless the oldest window is published. A large window
   * does not fill it alone, or it would be given up while its own partials were still coming.
   */
  boolean isFull() {
    long mostBytes = maxBytes - maxBytes / 4;
    return waitsForAll
        ? bytes > mostBytes
        : laterBytes() > mostBytes || bytes - maxBytes > maxBytes / (laterBytes() > 0 ? 4 : 2);
  }

  private long laterBytes() {
    return bytes - bytesOf(oldestMs);
  }

  private long bytesOf(long windowMs) {
    return bytesByWindow.getOrDefault(windowMs, 0L);
  }

  /**
   * The partial in the form in which it should be kept, which it counts from now on.
   *
   * @param beforeReuse is run before anything that a released window held is overwritten
   */
  Partial hold(Partial partial, long offset, Runnable beforeReuse) {
    Partial held = partial;
    if (spills(partial)) {
      long id = partial.header().id();
      held = partial.withSumsIn(sums -> spool.add(sums).or(() -> leaveInTopic(id, offset)));
      hasSpilled = true;
    } else if (bytesOf(partial.windowMs()) >= PartialSlabs.WORTHWHILE_BYTES) {
      beforeReuse.run();
      held = partial.withSumsMovedTo(length -> slabs.take(partial.windowMs(), length));
    }
    count(held.windowMs(), held.bytes());
    return held;
  }

  /** One that has gone from there has no sums, and so is discarded as unreadable. */
  private Optional<Supplier<byte[]>> leaveInTopic(long id, long offset) {
    return spool.leaveInTopic(offset).map(again -> () -> sumsOf(again.get(), id));
  }

  private static byte[] sumsOf(Optional<Partial> found, long id) {
    return found.filter(it -> it.header().id() == id).map(Partial::sumsAsBytes).orElse(new byte[0]);
  }

  /** Half of the oldest window's extra memory is kept for the offsets of spilled partials. */
  private boolean spills(Partial partial) {
    return waitsForAll
        && partial.windowMs() == oldestMs
        && bytes + partial.bytes() - maxBytes > maxBytes / 4;
  }

  void discard(Partial held) {
    count(held.windowMs(), -held.bytes());
  }

  private void count(long windowMs, long more) {
    bytesByWindow.merge(windowMs, more, Long::sum);
    bytes += more;
  }

  void release(long windowMs) {
    bytes -= bytesOf(windowMs);
    bytesByWindow.remove(windowMs);
    slabs.release(windowMs);
  }

  /** Tells it that all windows before this one have been released. */
  void oldestIs(long windowMs) {
    if (windowMs > oldestMs) {
      spool.clear();
      hasSpilled = false;
    }
    oldestMs = windowMs;
  }

  /** Whether some partials cannot be read once the oldest window is released. */
  boolean hasSpilled() {
    return hasSpilled;
  }

  long bytes() {
    return bytes;
  }
}

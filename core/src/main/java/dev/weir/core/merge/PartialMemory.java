package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Where a {@link Merger} puts its partials, and how many it may hold.
 *
 * <p>Each partial repeats its groups, so a window's partials grow with its events. Their sums stay
 * in the heap up to a limit, and the rest are <i>spilled</i> to a {@link SumsSpool}. What spilled
 * partials say of offsets stays in the heap too, and may take half as much again.
 */
final class PartialMemory {

  private final boolean waitsForAll;
  private final PartialSlabs slabs = new PartialSlabs();
  private final Map<Long, Long> bytesByWindow = new HashMap<>();
  private final Set<Long> spilledWindows = new HashSet<>();
  private SumsSpool spool = SumsSpool.NONE;
  private long wantedMaxBytes;

  /** Above what is wanted only while it holds more than that, from before the limit fell. */
  private long maxBytes;

  private long oldestMs;
  private long bytes;

  PartialMemory(Merger.Settings settings, long oldestMs) {
    maxBytes = wantedMaxBytes = settings.maxBytes();
    waitsForAll = settings.waitsForAll();
    this.oldestMs = oldestMs;
  }

  /** A lower limit costs no partial. It is reached as windows are released. */
  void limitTo(long newMaxBytes) {
    if (newMaxBytes < wantedMaxBytes) {
      slabs.dropFree();
    }
    wantedMaxBytes = newMaxBytes;
    approachWantedLimit();
  }

  private void approachWantedLimit() {
    maxBytes = Math.max(wantedMaxBytes, Math.min(maxBytes, bytes));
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
    long windowMs = partial.windowMs();
    Partial held = partial;
    if (spills(partial)) {
      long id = partial.header().id();
      held =
          partial.withSumsIn(sums -> spool.add(windowMs, sums).or(() -> leaveInTopic(id, offset)));
    }
    if (held.isSpilled()) {
      spilledWindows.add(windowMs);
    } else if (bytesOf(windowMs) >= PartialSlabs.WORTHWHILE_BYTES) {
      beforeReuse.run();
      held = partial.withSumsMovedTo(length -> slabs.take(windowMs, length));
    }
    count(windowMs, held.bytes());
    return held;
  }

  /** One that has gone from there has no sums, and so is discarded as unreadable. */
  private Optional<Supplier<byte[]>> leaveInTopic(long id, long offset) {
    return spool.leaveInTopic(offset).map(again -> () -> sumsOf(again.get(), id));
  }

  private static byte[] sumsOf(Optional<Partial> found, long id) {
    return found.filter(it -> it.header().id() == id).map(Partial::sumsAsBytes).orElse(new byte[0]);
  }

  /**
   * A later window spills at half the limit, so that it alone never makes the merger {@link
   * #isFull}. A merger that waits for all reads such a window again instead.
   */
  private boolean spills(Partial partial) {
    boolean isOverLimit = partial.bytes() > maxBytes - bytes;
    return partial.windowMs() == oldestMs
        ? isOverLimit
        : !waitsForAll
            && (isOverLimit || bytesOf(partial.windowMs()) + partial.bytes() > maxBytes / 2);
  }

  /** An unreadable partial, and if it was spilled, the others that the spool is seen to lack. */
  static List<Partial> lostWith(Partial unreadable, List<Partial> held) {
    List<Partial> lost = new ArrayList<>(List.of(unreadable));
    for (Partial other : unreadable.isSpilled() ? held : List.<Partial>of()) {
      try {
        if (other.isSpilled() && !other.equals(unreadable) && other.sums().remaining() == 0) {
          lost.add(other);
        }
      } catch (SpoolUnavailableException leftToTheNextPass) {
        break;
      }
    }
    return lost;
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
    if (maxBytes > wantedMaxBytes) {
      slabs.dropFree();
    }
    if (spilledWindows.remove(windowMs)) {
      spool.release(windowMs);
    }
    approachWantedLimit();
  }

  /** Tells it that all windows before this one have been released. */
  void oldestIs(long windowMs) {
    oldestMs = windowMs;
  }

  /** Whether some of a window's partials cannot be read once it is released. */
  boolean hasSpilled(long windowMs) {
    return spilledWindows.contains(windowMs);
  }

  long bytes() {
    return bytes;
  }
}

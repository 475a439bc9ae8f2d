package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * What a merger that waits for all its input knows of the partials that it does not hold. Those
 * that it had no memory for are still in their topic. Others may come for as long as some
 * partition's reader has not got past the window.
 */
final class AwaitedPartials {

  /** For each window, the offset of the first partial that was dropped. */
  private final Map<Long, Long> droppedFrom = new HashMap<>();

  /** For each partition, the newest window that a reader has reached the end of, or got past. */
  private final Map<Integer, Long> passedMs = new HashMap<>();

  private long readAgainForMs = -1;
  private long readAgainTo;

  void saw(Partial partial) {
    for (var span : partial.spans()) {
      passedMs.merge(span.partition(), partial.windowMs() - (span.closes() ? 0 : 1), Math::max);
    }
  }

  void dropped(long windowMs, long offset) {
    droppedFrom.merge(windowMs, offset, Math::min);
  }

  /**
   * Where to read the topic again from, for the oldest unpublished window. It gets one such try,
   * since it then has all the memory that it ever will.
   */
  OptionalLong rewindFor(long windowMs, long nextOffset) {
    Long from = droppedFrom.get(windowMs);
    if (from == null || windowMs == readAgainForMs) {
      return OptionalLong.empty();
    }
    readAgainForMs = windowMs;
    readAgainTo = Math.max(readAgainTo, nextOffset);
    droppedFrom.values().removeIf(offset -> offset >= from);
    return OptionalLong.of(from);
  }

  boolean isReadAgain(long offset) {
    return offset < readAgainTo;
  }

  /** Whether partials of a window may be in the topic, and not held. */
  boolean hasYetToRead(long windowMs, long nextOffset) {
    return droppedFrom.containsKey(windowMs) || isReadAgain(nextOffset);
  }

  boolean haveReadersPassed(long windowMs, int partitions) {
    return IntStream.range(0, partitions).allMatch(p -> passedMs.getOrDefault(p, -1L) >= windowMs);
  }

  /** Whether any reader has read a window as late as this to its end. */
  boolean hasAnyReaderPassed(long windowMs) {
    return passedMs.values().stream().anyMatch(passed -> passed >= windowMs);
  }

  /** Whether some of a window's partials did not fit, even with all the memory that it can have. */
  boolean isTooLarge(long windowMs) {
    return windowMs == readAgainForMs && droppedFrom.containsKey(windowMs);
  }

  /** No dropped partial of an unpublished window is before this offset. */
  long firstDropped() {
    return droppedFrom.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  void settle(PublicationLedger ledger) {
    droppedFrom.keySet().removeIf(ledger::has);
  }
}

package dev.weir.gateway.health;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One look at a source's log, which says when it had events. That is all in Kafka, so a process
 * that starts during a silence finds the same as one that saw it begin. Any method may throw.
 */
interface SourceActivity {

  /** By partition, where its committed records end. */
  Map<Integer, Long> ends();

  /** The same at a boundary. Empty if that is not recorded yet, or no longer. */
  Optional<Map<Integer, Long>> offsetsAt(long boundaryMs);

  /** See {@link EventFinder#anyBetween}. */
  boolean hasEventsBetween(Map<Integer, Long> from, Map<Integer, Long> to);

  /** Whether Kafka may have deleted what would date some events from a boundary on. */
  boolean hasExpiredSince(long boundaryMs);

  /**
   * The start of the last window that had an event, among those that start from {@code firstMs} to
   * {@code latestMs}. It searches back in doubling steps, since most silences are short.
   */
  default OptionalLong lastWindowMs(long firstMs, long latestMs, long windowMs) {
    if (latestMs < firstMs) {
      return OptionalLong.empty();
    }
    long quietMs = latestMs + windowMs;
    long activeMs = latestMs;
    for (long stepMs = windowMs; !hasEventsIn(activeMs, quietMs); stepMs *= 2) {
      if (activeMs <= firstMs) {
        return OptionalLong.empty();
      }
      quietMs = activeMs;
      activeMs = Math.max(firstMs, activeMs - stepMs);
    }
    while (quietMs - activeMs > windowMs) {
      long middleMs = activeMs + (quietMs - activeMs) / windowMs / 2 * windowMs;
      if (hasEventsIn(middleMs, quietMs)) {
        activeMs = middleMs;
      } else {
        quietMs = middleMs;
      }
    }
    return OptionalLong.of(activeMs);
  }

  private boolean hasEventsIn(long fromMs, long toMs) {
    return offsetsAt(fromMs)
        .filter(from -> hasEventsBetween(from, offsetsAt(toMs).orElse(ends())))
        .isPresent();
  }
}

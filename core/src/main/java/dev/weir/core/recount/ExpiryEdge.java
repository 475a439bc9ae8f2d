package dev.weir.core.recount;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Keeps recounts away from windows whose input would expire before they were finished. Nodes that
 * cannot keep up would otherwise always be at work on the oldest, and finish none.
 *
 * <p>It goes by the age at which input was seen to be gone, since Kafka deletes later than its
 * settings say. Windows well past that age get their turn again, and are settled at no cost. One
 * thread owns an instance.
 */
public final class ExpiryEdge {

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Map<Long, Long> inHandSinceMs = new HashMap<>();
  private long goneAtAgeMs = UNKNOWN;
  private long recountTakesMs;

  /** As {@link RecountBacklog#next}, except that windows near the edge come last. */
  public List<Long> next(RecountBacklog backlog, int count, LongPredicate isReady, long nowMs) {
    List<Long> safe = backlog.next(count, isReady.and(windowMs -> !isNear(windowMs, nowMs)));
    List<Long> next =
        Stream.concat(safe.stream(), backlog.next(count, isReady).stream())
            .distinct()
            .limit(count)
            .toList();
    inHandSinceMs.keySet().retainAll(next);
    next.forEach(windowMs -> inHandSinceMs.putIfAbsent(windowMs, nowMs));
    return backlog.next(count, next::contains); // Requests must be in the order of their urgency.
  }

  private boolean isNear(long windowMs, long nowMs) {
    long marginMs = Math.min(2 * recountTakesMs, goneAtAgeMs / 4 * 3);
    return goneAtAgeMs != UNKNOWN
        && !inHandSinceMs.containsKey(windowMs)
        && Math.abs(nowMs - windowMs - goneAtAgeMs) < marginMs;
  }

  public void recounted(long windowMs, long nowMs) {
    recountTakesMs = Math.max(recountTakesMs / 2, inHandMs(windowMs, nowMs));
    if (nowMs - windowMs > goneAtAgeMs) {
      goneAtAgeMs = UNKNOWN;
    }
  }

  public void foundDeleted(long windowMs, long nowMs) {
    recountTakesMs = Math.max(recountTakesMs, inHandMs(windowMs, nowMs));
    goneAtAgeMs = Math.min(goneAtAgeMs, nowMs - windowMs);
  }

  private long inHandMs(long windowMs, long nowMs) {
    return nowMs - inHandSinceMs.getOrDefault(windowMs, nowMs);
  }
}

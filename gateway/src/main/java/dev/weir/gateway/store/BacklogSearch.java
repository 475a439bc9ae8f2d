package dev.weir.gateway.store;

import java.util.OptionalLong;

/**
 * Guesses when a window's result was committed. That is soon after the window, unless the job began
 * in the past or fell behind. A backlog is published nearly in order, so it can be searched by
 * halves.
 */
public record BacklogSearch(PastResults past, String query) {

  private static final long NEAR_MS = 3_600_000;
  private static final long PRECISION_MS = 500;

  /** A time a little before that. Empty if it is near the window's own, as it usually is. */
  public OptionalLong commitBefore(long positionMs, long newestCommitMs) {
    if (!isFarBefore(positionMs, positionMs)) {
      return OptionalLong.empty();
    }
    long beforeMs = positionMs;
    for (long afterMs = newestCommitMs; afterMs - beforeMs > PRECISION_MS; ) {
      long middleMs = beforeMs + (afterMs - beforeMs) / 2;
      if (isFarBefore(middleMs, positionMs)) {
        beforeMs = middleMs;
      } else {
        afterMs = middleMs;
      }
    }
    return OptionalLong.of(beforeMs);
  }

  private boolean isFarBefore(long commitMs, long positionMs) {
    return past.first(commitMs, each -> each.query().equals(query))
        .filter(next -> next.summary().endMs() < positionMs - NEAR_MS)
        .isPresent();
  }
}

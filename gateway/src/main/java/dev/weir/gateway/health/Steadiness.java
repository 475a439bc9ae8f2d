package dev.weir.gateway.health;

import dev.weir.core.job.WindowArithmetic;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Tells a steady source, whose pause is a fault, from a rare one. It is steady if six of its last
 * 24 windows with events came in a row. So a source stays steady if it falters before it dies, or
 * sends some stray events afterwards. For one thread.
 */
final class Steadiness {

  static final int IN_A_ROW = 6;
  private static final int AMONG_LAST = 24;

  private final long windowMs;

  /** The starts of the last windows that had events. Any before a run of six may be absent. */
  private final NavigableSet<Long> windows = new TreeSet<>();

  /** The start of the first window that has not been searched for good. */
  private long unsearchedMs;

  private boolean knowsStart;

  /**
   * @param firstMs when the job began to read the source, whose first window may end a run
   */
  Steadiness(long windowMs, long firstMs) {
    this.windowMs = windowMs;
    unsearchedMs = WindowArithmetic.floor(firstMs, windowMs) - (IN_A_ROW - 1) * windowMs;
  }

  /** Notes that the job is so new that any deleted records came before it. */
  void sawStart() {
    knowsStart = true;
  }

  /** Searches the windows since the last call. If that throws, it has changed nothing. */
  boolean isSteady(SourceActivity activity, long nowMs) {
    NavigableSet<Long> found = new TreeSet<>();
    long latestMs = WindowArithmetic.floor(nowMs, windowMs);
    while (found.size() < AMONG_LAST && !hasRun(found)) {
      OptionalLong window = activity.lastWindowMs(unsearchedMs, latestMs, windowMs);
      if (window.isEmpty()) {
        // What was deleted unseen may have been a run, which another gateway would remember.
        if (!knowsStart && activity.hasExpiredSince(unsearchedMs)) {
          LongStream.rangeClosed(1, IN_A_ROW)
              .forEach(back -> found.add(unsearchedMs - back * windowMs));
        }
        break;
      }
      found.add(window.getAsLong());
      latestMs = window.getAsLong() - windowMs;
    }
    knowsStart = true;
    windows.addAll(found);
    unsearchedMs =
        Math.max(unsearchedMs, windows.isEmpty() ? unsearchedMs : windows.last() + windowMs);
    while (windows.size() > AMONG_LAST) {
      windows.pollFirst();
    }
    return hasRun(windows);
  }

  private boolean hasRun(NavigableSet<Long> starts) {
    return starts.stream()
        .anyMatch(
            startMs -> starts.subSet(startMs, startMs + IN_A_ROW * windowMs).size() == IN_A_ROW);
  }
}

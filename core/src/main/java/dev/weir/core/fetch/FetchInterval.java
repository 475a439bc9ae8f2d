package dev.weir.core.fetch;

import dev.weir.core.read.PartitionCursor;
import java.util.List;

/**
 * How long a connection that has caught up waits before its next fetch. A fetch costs as much as
 * hundreds of events, so the wait is longer with many connections, and with little input.
 */
final class FetchInterval {

  private static final long SHORTEST_PAUSE_MS = 60;
  private static final long LONGEST_PAUSE_MS = 180;
  private static final long PAUSE_FOR_EACH_CONNECTION_MS = 6;
  private static final double EVENTS_WORTH_A_FETCH = 10_000;

  /**
   * The longest pause between fetches. A burst is not noticed until the next fetch, and at 180 ms
   * that delay made a reader sample a burst that it could have read in full.
   */
  private static final long LONGEST_GATHERING_MS = 120;

  /** From this long before a close, it no longer waits for events to gather. */
  private static final long CLOSE_IS_NEAR_MS = 1000;

  private boolean unhurried;

  /**
   * The pause for each of the connections that serve these cursors.
   *
   * @param decodesAll false if the reader is shedding, and so must watch its lag closely
   */
  long pauseMs(List<PartitionCursor> cursors, int connections, boolean decodesAll, long nowMs) {
    double eventsPerSecond = 0;
    long backlog = 0;
    boolean isCalm = decodesAll;
    for (PartitionCursor cursor : cursors) {
      eventsPerSecond += cursor.eventsPerSecond();
      backlog += cursor.backlog();
      isCalm &= cursor.isLocated() && cursor.windowEndMs() - nowMs > CLOSE_IS_NEAR_MS;
    }
    double worthwhile = EVENTS_WORTH_A_FETCH * connections;
    long gatherMs = isCalm ? (long) (1e3 * worthwhile / Math.max(1, eventsPerSecond)) : 0;
    unhurried = gatherMs > LONGEST_GATHERING_MS && backlog < 2 * worthwhile;
    long pauseMs =
        Math.max(
            PAUSE_FOR_EACH_CONNECTION_MS * connections, Math.min(LONGEST_GATHERING_MS, gatherMs));
    return Math.max(SHORTEST_PAUSE_MS, Math.min(LONGEST_PAUSE_MS, pauseMs));
  }

  /** Whether, when last asked, the cursors had little to read and plenty of time. */
  boolean isUnhurried() {
    return unhurried;
  }
}

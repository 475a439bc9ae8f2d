package dev.weir.engine;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * When brokers took none of a {@link LogClock}'s writes, and so probably none of the producers'. It
 * knows only the time during which this node ran. Times are the log's. For any thread.
 */
public final class BrokerStalls {

  /** A write that waits less is merely slow. */
  private static final long SHORTEST_WAIT_MS = 1000;

  /**
   * A stall began after the last write that was taken, and is dated back by this much at most. A
   * longer gap may have been this node's own pause.
   */
  private static final long MOST_UNSEEN_MS = 2500;

  /** Producers back off, and so go on a little after a broker does. */
  private static final long RETRY_MS = 1000;

  private static final int MOST_KEPT = 64;

  private record Wait(long fromMs, long askedMs, long toMs) {

    Wait until(long timeMs) {
      return new Wait(fromMs, askedMs, timeMs);
    }

    boolean isStall() {
      return toMs - askedMs >= SHORTEST_WAIT_MS;
    }
  }

  private final Map<Integer, Long> answeredMs = new HashMap<>();
  private final Map<Integer, Wait> waiting = new HashMap<>();
  private final ArrayDeque<Wait> past = new ArrayDeque<>();

  /** A broker's first write does not count, since it also connects and sets the clock. */
  public synchronized void asked(int broker, long nowMs) {
    if (answeredMs.containsKey(broker)) {
      long fromMs = Math.max(answeredMs.get(broker), nowMs - MOST_UNSEEN_MS);
      waiting.putIfAbsent(broker, new Wait(fromMs, nowMs, nowMs));
    }
  }

  public synchronized void answered(int broker, long timeMs) {
    answeredMs.put(broker, timeMs);
    Wait wait = waiting.remove(broker);
    if (wait != null && wait.until(timeMs).isStall()) {
      past.add(wait.until(timeMs));
    }
    if (past.size() > MOST_KEPT) {
      past.remove();
    }
  }

  /** Producers no longer wait for a broker once others lead its partitions. */
  public synchronized void onlyTheseLead(Set<Integer> leaders, long nowMs) {
    for (int broker : List.copyOf(waiting.keySet())) {
      if (!leaders.contains(broker)) {
        answered(broker, nowMs);
      }
    }
  }

  public synchronized boolean anyGoesOn(long nowMs) {
    return current(nowMs).findAny().isPresent();
  }

  /** Whether an event that was sent before one time may have been kept waiting until another. */
  public synchronized boolean mayHaveHeldUp(long sentBeforeMs, long untilMs, long nowMs) {
    return Stream.concat(past.stream(), current(nowMs))
        .anyMatch(stall -> stall.fromMs < sentBeforeMs && stall.toMs + RETRY_MS >= untilMs);
  }

  private Stream<Wait> current(long nowMs) {
    return waiting.values().stream().map(wait -> wait.until(nowMs)).filter(Wait::isStall);
  }
}

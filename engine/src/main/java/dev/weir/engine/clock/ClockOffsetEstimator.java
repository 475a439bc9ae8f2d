package dev.weir.engine.clock;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Estimates the log's time from the brokers' stamps, as an offset from this node's monotonic clock.
 * For any thread.
 *
 * <p>Each broker votes for the offset nearest to the present one that its stamp allows, and the
 * median wins. So a slow round trip cannot spoil a good offset, and a minority cannot move it.
 */
final class ClockOffsetEstimator {

  /**
   * A reading older than this votes for no change, since that broker's clock may have been
   * corrected since.
   */
  private static final long FRESH_MS = 2000;

  /** A broker's stamp, and the monotonic times between which it must have been made. */
  private record Reading(long stampMs, long sentAtMs, long doneAtMs) {
    long vote(long offsetMs, long atMs) {
      return atMs - doneAtMs > FRESH_MS
          ? offsetMs
          : Math.max(stampMs - doneAtMs, Math.min(stampMs - sentAtMs, offsetMs));
    }
  }

  private final Map<Integer, Reading> readings = new HashMap<>();
  private volatile long offsetMs;

  /** It breaks a tie. One broker alone does not move it, or the first to answer would win. */
  private long agreedMs;

  ClockOffsetEstimator(long firstGuessMs) {
    agreedMs = firstGuessMs;
    offsetMs = firstGuessMs;
  }

  /** This node's monotonic clock, by which requests for a stamp are timed. */
  static long monotonicMs() {
    return System.nanoTime() / 1_000_000;
  }

  /** The log's time now. */
  long nowMs() {
    return monotonicMs() + offsetMs;
  }

  long offsetMs() {
    return offsetMs;
  }

  /** Takes a broker's stamp, with the monotonic times of asking for it and of getting it. */
  synchronized void heard(int broker, long stampMs, long sentAtMs, long doneAtMs) {
    readings.put(broker, new Reading(stampMs, sentAtMs, doneAtMs));
    LongStream votes = readings.values().stream().mapToLong(r -> r.vote(offsetMs, doneAtMs));
    LongStream tieBreaker = readings.size() % 2 == 0 ? LongStream.of(agreedMs) : LongStream.empty();
    long[] sorted = LongStream.concat(votes, tieBreaker).sorted().toArray();
    offsetMs = sorted[sorted.length / 2];
    agreedMs = readings.size() > 1 ? offsetMs : agreedMs;
  }

  /** A broker that does not answer has no vote. */
  synchronized void failed(int broker) {
    readings.remove(broker);
  }
}

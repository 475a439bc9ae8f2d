package dev.weir.core.digest;

import dev.weir.core.job.Job;
import dev.weir.core.job.Schedule;

/**
 * When taps publish, and when readers fetch. They keep step by the clock, so that one fetch finds
 * all of a round, and a window's end also ends a round. Being out of step costs only time.
 */
public record Rounds(long windowMs, long lengthMs) {

  /** Requests and batches cost taps a third of their work when rounds were half as long. */
  private static final long LONGEST_MS = 200;

  private static final long SHORTEST_MS = 20;

  private static final long ROUNDS_TO_A_RESULT = 8;

  public static Rounds of(Job job) {
    long affordableMs = new Schedule(job).readerLagMs() / 4;
    return new Rounds(job.windowMs(), Math.max(SHORTEST_MS, Math.min(LONGEST_MS, affordableMs)));
  }

  /** When a tap next publishes: once the round's last events have been acknowledged. */
  public long nextPublishMs(long nowMs) {
    return next(nowMs, lengthMs / 10);
  }

  /** When a reader next fetches: once the round's digests are in their topic. */
  public long nextFetchMs(long nowMs) {
    return next(nowMs, 3 * lengthMs / 10);
  }

  /** Whether a reader's time to fetch lies between two times. */
  public boolean isFetchDue(long lastMs, long nowMs) {
    return nextFetchMs(lastMs) != nextFetchMs(nowMs);
  }

  /**
   * Whether a tap should look for plans in this round. They follow a window's results, and looking
   * in every round cost a busy tap 12 ns an event.
   */
  public boolean isPlanDue(long nowMs) {
    long round = Math.floorMod(nowMs, windowMs) / lengthMs;
    return round < ROUNDS_TO_A_RESULT || round % ROUNDS_TO_A_RESULT == 0;
  }

  private long next(long nowMs, long delayMs) {
    long intoWindowMs = Math.floorMod(nowMs - delayMs, windowMs);
    return nowMs + Math.min(lengthMs - intoWindowMs % lengthMs, windowMs - intoWindowMs);
  }
}

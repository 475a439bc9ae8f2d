package dev.weir.lab.bench;

import dev.weir.core.job.WindowArithmetic;

/**
 * When everything happens in a trial, in epoch milliseconds.
 *
 * <pre>
 *  start   rehearsal   warm         burstStart       burstEnd  end
 *    |________|‾|_______|_______________|‾‾‾‾‾‾‾‾‾‾‾‾‾‾‾‾|_______|
 * </pre>
 *
 * The rehearsal is a short burst that gets the code for overload compiled. The real burst ends on a
 * window's close, which leaves no quiet time in which to work off a backlog before the deadline.
 *
 * @param latenessMs how long after its end a window closes
 */
record TrialSchedule(
    long startMs, long warmMs, long burstStartMs, long burstEndMs, long latenessMs) {

  static final long WINDOW_MS = 10_000;
  static final long DEADLINE_MS = 2_000;

  /** What a generator is given to start in. */
  static final long BOOT_MS = 8000;

  /** At least this much normal load comes between the warm-up and the burst. */
  private static final long NORMAL_MS = 15_000;

  static TrialSchedule startingAfter(long readyMs, long warmUpMs, long burstMs, long latenessMs) {
    long warmMs = nextClose(readyMs + warmUpMs);
    long burstEndMs = nextClose(warmMs + NORMAL_MS + burstMs);
    return new TrialSchedule(readyMs, warmMs, burstEndMs - burstMs, burstEndMs, latenessMs);
  }

  /** The start of the first window that is full of traffic. */
  long firstWindowMs() {
    return nextClose(startMs);
  }

  /** The start of the window in which the burst starts. */
  long firstBurstWindowMs() {
    return WindowArithmetic.floor(burstStartMs, WINDOW_MS);
  }

  /**
   * Traffic outlasts the last deadline, since some engines close a window only on a later event.
   */
  long endMs() {
    return burstEndMs + latenessMs + DEADLINE_MS + 1000;
  }

  /** When to stop waiting for a contender that is behind. */
  long giveUpMs() {
    return burstEndMs + 2 * WINDOW_MS;
  }

  private static long nextClose(long timeMs) {
    return WindowArithmetic.ceiling(timeMs, WINDOW_MS);
  }
}

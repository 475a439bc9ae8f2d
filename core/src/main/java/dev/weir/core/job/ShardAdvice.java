package dev.weir.core.job;

import java.util.Locale;
import java.util.Optional;

/**
 * How many shards a window's rows need, since one thread closes a shard and one consumer reads it.
 */
public final class ShardAdvice {
  /** With so many rows for each millisecond of the deadline, a close takes about a fifth of it. */
  private static final long ROWS_PER_DEADLINE_MS = 40;

  private static final int FEWEST_OF_A_LARGE_JOB = 4;

  private ShardAdvice() {}

  /** Whether a job gets so many shards by default only for a large input or for many groups. */
  public static boolean showsLargeJob(int shards) {
    return shards >= FEWEST_OF_A_LARGE_JOB;
  }

  /** At least 1. */
  public static int shardsFor(long rows, long deadlineMs) {
    long fitting = ROWS_PER_DEADLINE_MS * deadlineMs;
    return (int) Math.min(Integer.MAX_VALUE, Math.max(1, (rows + fitting - 1) / fitting));
  }

  /** Empty unless the shards of a window with so many rows in all are clearly too few. */
  public static Optional<String> forLateWindow(long rows, int shards, long deadlineMs) {
    long fitting = ROWS_PER_DEADLINE_MS * deadlineMs;
    if (rows / shards <= fitting + fitting / 2) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "A shard has about %,d rows, and one core closes it. Put `shards: %d` in the job file"
                + " and apply it, and give the mergers at least half as many cores.",
            rows / shards,
            shardsFor(rows, deadlineMs)));
  }
}

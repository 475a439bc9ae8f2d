package dev.weir.core.job;

import java.util.Locale;
import java.util.Optional;

/** What to tell an operator whose results are late because one thread closes too many rows. */
public final class ShardAdvice {
  /** With so many rows for each millisecond of the deadline, a close takes about a fifth of it. */
  private static final long ROWS_PER_DEADLINE_MS = 40;

  private ShardAdvice() {}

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
            (rows + fitting - 1) / fitting));
  }
}

package dev.weir.core.read;

import dev.weir.core.sample.Scanner;

/**
 * When a cursor sends a partial before its window is over. A partial is a checkpoint too, so more
 * of them mean less to read again after a crash. But each costs about as much as a few events for
 * every stratum in it, and as some hundreds for every shard that must be sent one, so a cursor
 * waits for enough.
 */
final class Flushes {

  private static final long SHORTEST_PERIOD_MS = 1000;
  private static final int MOST_PER_WINDOW = 60; // A merger holds them all until the close.
  private static final int ANYWAY_AFTER_PERIODS = 5;
  private static final int EVENTS_PER_STRATUM = 200;
  private static final int EVENTS_PER_FURTHER_SHARD = 1000;
  private static final long MOST_ROW_BYTES = 2 << 20;

  private final long periodMs;
  private final long eventsForShards;

  Flushes(long windowMs, int shards) {
    eventsForShards = (long) EVENTS_PER_FURTHER_SHARD * (shards - 1);
    periodMs = Math.max(SHORTEST_PERIOD_MS, windowMs / MOST_PER_WINDOW);
  }

  /** Whether the partial must go now, whatever the time. */
  static boolean isFull(Scanner scanner) {
    return scanner.rowBytes() > MOST_ROW_BYTES;
  }

  /**
   * True only at the first tick of a period, so that partials go together and share requests. A
   * range that is being read is left whole, since it is one unit of the sample.
   */
  boolean isDue(Cursor cursor, long lastTickMs, long nowMs) {
    return nowMs / periodMs != lastTickMs / periodMs && isOlder(cursor, 0, nowMs);
  }

  /**
   * Whether a cursor has missed its tick. One that sheds ranges is in the middle of a range at
   * nearly every tick, and would leave a whole window to be rescued.
   */
  boolean isOverdue(Cursor cursor, long nowMs) {
    Scanner scanner = cursor.scanner();
    return scanner.eventsOpened() < scanner.events() && isOlder(cursor, periodMs, nowMs);
  }

  /**
   * Whether a cursor's leader has fallen silent. It may come back without some of what was read,
   * and only a partial can tell a later recount that the window had reached so far.
   */
  static boolean isCutOff(Cursor cursor, long nowMs) {
    return cursor.heardMs() > 0 && nowMs - cursor.heardMs() > LoadMeter.SILENT_MS;
  }

  private boolean isOlder(Cursor cursor, long extraMs, long nowMs) {
    Scanner scanner = cursor.scanner();
    long worthwhile =
        eventsForShards + (long) EVENTS_PER_STRATUM * scanner.strata() + scanner.rowBytes();
    long dueAgeMs =
        scanner.eventsOpened() >= worthwhile ? periodMs / 2 : ANYWAY_AFTER_PERIODS * periodMs;
    return cursor.spanAgeMs(nowMs) >= dueAgeMs + extraMs && !scanner.isReadingRange();
  }
}

package dev.weir.engine.recount;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Paces the adding up of one recount. That takes a moment, and is then not held back, unless the
 * window has a flood of groups. Its time grows as the square of the rows, and its partials are kept
 * only for an hour, so both the work and the waiting for spare CPU have a limit.
 */
final class AddingTime {

  private static final long UNTHROTTLED_MS = 2000;
  private static final long LONGEST_ADDING_MS = 20 * 60_000;
  private static final long LONGEST_WAITING_MS = 25 * 60_000;

  private final LongSupplier nowMs;
  private final LongSupplier waitMs;
  private final LongConsumer rest;
  private final long beganMs;
  private long waitedMs;

  /** {@code waitMs} says how long to rest before it is asked again, or 0 to go on. */
  AddingTime(LongSupplier nowMs, LongSupplier waitMs, LongConsumer rest) {
    this.nowMs = nowMs;
    this.waitMs = waitMs;
    this.rest = rest;
    beganMs = nowMs.getAsLong();
  }

  /** Call between partials. */
  void awaitTurn() {
    while (addedMs() > UNTHROTTLED_MS
        && waitedMs < LONGEST_WAITING_MS
        && !Thread.currentThread().isInterrupted()) {
      long restMs = waitMs.getAsLong();
      if (restMs == 0) {
        return;
      }
      long beforeMs = nowMs.getAsLong();
      rest.accept(restMs);
      waitedMs += nowMs.getAsLong() - beforeMs;
    }
  }

  boolean isUp() {
    return addedMs() >= LONGEST_ADDING_MS;
  }

  private long addedMs() {
    return nowMs.getAsLong() - beganMs - waitedMs;
  }
}

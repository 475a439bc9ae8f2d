package dev.weir.cli.author;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Judges from a sample whether windows over one of its times would take nearly every event. A time
 * that is often absent, far behind (a birth date, or old data being loaded) or far ahead would give
 * a job that runs well and counts nothing.
 */
final class EventTimeSuitability {

  /** Each of these divides a window of 10 s or is a multiple of it, so panes stay long. */
  private static final long[] LATENESS_MS = {5000, 10_000, 30_000, 60_000};

  private static final long MOST_AHEAD_MS = 5000;
  private static final long MOST_AGE_MS = 120_000;
  private static final double LEAST_SHARE = 0.99;
  private static final int FEWEST_EVENTS = 10;

  private final List<Long> delaysMs = new ArrayList<>();
  private long newestMs = Long.MIN_VALUE;

  /** Notes an event's time, and the timestamp of its record. */
  void add(long timeMs, long recordMs) {
    delaysMs.add(recordMs - timeMs);
    newestMs = Math.max(newestMs, recordMs);
  }

  /**
   * A lateness of twice the delay that nearly all the events had, or empty if none is safe.
   *
   * @param nowMs a producer may stamp a record with its event's time, so delays say something only
   *     if the records are recent
   */
  Optional<Long> latenessMs(int events, long nowMs) {
    if (events < FEWEST_EVENTS || Math.abs(nowMs - newestMs) > MOST_AGE_MS) {
      return Optional.empty();
    }
    return LongStream.of(LATENESS_MS)
        .filter(lateness -> arrivedWithin(lateness / 2) >= LEAST_SHARE * events)
        .boxed()
        .findFirst();
  }

  private long arrivedWithin(long mostMs) {
    return delaysMs.stream().filter(delay -> delay >= -MOST_AHEAD_MS && delay <= mostMs).count();
  }
}

package dev.weir.gateway.store;

import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** How fast recounts have lately been committed, to forecast when a total will be exact. */
final class RecountRate {

  private static final int REMEMBERED = 8;

  /** After a gap this long, recounts are waiting for CPU and their earlier pace says nothing. */
  private static final long STALLED_MS = 120_000;

  private final NavigableSet<Long> commitsMs = new TreeSet<>();

  /** Notes the recount of one window. */
  void add(long committedMs) {
    if (!commitsMs.isEmpty() && committedMs - commitsMs.last() > STALLED_MS) {
      commitsMs.clear();
    }
    commitsMs.add(committedMs);
    if (commitsMs.size() > REMEMBERED) {
      commitsMs.pollFirst();
    }
  }

  /** When so many more will have been done, if some are being done now. */
  Optional<Long> doneByMs(int windows, long nowMs) {
    if (windows == 0 || commitsMs.size() < 2 || nowMs - commitsMs.last() > STALLED_MS) {
      return Optional.empty();
    }
    long fromMs = Math.max(nowMs, commitsMs.last());
    return Optional.of(fromMs + windows * (fromMs - commitsMs.first()) / (commitsMs.size() - 1));
  }
}

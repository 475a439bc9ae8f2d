package dev.weir.core.fetch;

import dev.weir.core.fetch.InputFeed.Loss;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Leader;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.core.read.PartitionCursor;
import dev.weir.core.read.SeenLogEnd;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/** Asks each new leader whether it has all the offsets that a cursor has heard of and not read. */
final class SeenEndChecker {

  private static final long RETRY_MS = 40;

  /** By then the partition may have another leader. */
  private static final long GIVE_UP_MS = 400;

  private final InputLog log;
  private final InputFeed.LossListener losses;
  private final Map<PartitionCursor, Long> nextAttemptMs = new WeakHashMap<>();

  SeenEndChecker(InputLog log, InputFeed.LossListener losses) {
    this.log = log;
    this.losses = losses;
  }

  /** Whether a cursor may read from this leader. If not, it asks when that is due. */
  boolean allows(PartitionCursor cursor, Leader leader, long nowMs) {
    Optional<SeenLogEnd.Sighting> seen = cursor.seenEnd().unconfirmed();
    if (seen.isPresent() && nowMs >= nextAttemptMs.getOrDefault(cursor, 0L)) {
      if (nextAttemptMs.put(cursor, nowMs + GIVE_UP_MS) != null) {
        log.doubt(leader.broker());
      }
      int partition = cursor.partition();
      log.probe(
          leader.broker(),
          List.of(new Want(partition, leader.epoch(), seen.get().offset(), seen.get().epoch())),
          answers -> hear(cursor, seen.get(), answers.get(partition)));
    }
    return seen.isEmpty();
  }

  private void hear(PartitionCursor cursor, SeenLogEnd.Sighting seen, Fetched<?> answer) {
    if (!cursor.seenEnd().unconfirmed().equals(Optional.of(seen))) {
      return;
    } else if (answer == null || answer.outcome() == Outcome.RETRY) {
      nextAttemptMs.put(cursor, log.nowMs() + RETRY_MS);
      return;
    }
    nextAttemptMs.remove(cursor);
    // A broker also says that the log has diverged if nothing was written in that epoch.
    long keptTo = answer.outcome() == Outcome.DIVERGED ? answer.visibleEnd() : seen.offset();
    if (keptTo < seen.offset()) {
      losses.lost(cursor.partition(), keptTo, seen.offset(), Loss.TRUNCATED);
    }
    cursor.seenEnd().confirmedTo(keptTo, log.nowMs());
  }
}

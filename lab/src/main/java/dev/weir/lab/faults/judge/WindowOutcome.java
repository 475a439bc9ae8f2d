package dev.weir.lab.faults.judge;

import java.util.List;

/**
 * A window that was owed a result, and what came of it.
 *
 * @param events the log's count
 * @param committedMs from its end to its last shard's commit, by the log's clock; null if absent
 * @param spendArm the median over groups of the relative bound on spend; null if that is open
 * @param recordsOwed the {@code window} records in a complete result
 */
public record WindowOutcome(
    long endMs,
    long events,
    long eventsDecoded,
    Long committedMs,
    Double spendArm,
    int recordsOwed,
    List<WindowArrival> arrivals,
    WindowReplayOutcome replayed) {

  long startMs() {
    return endMs - FaultRunObservations.WINDOW_MS;
  }

  boolean cameExactlyOnce() {
    long distinct = arrivals.stream().map(a -> a.query() + "/" + a.shard()).distinct().count();
    return distinct == recordsOwed && arrivals.size() == recordsOwed;
  }

  long delayMs() {
    return arrivals.stream().mapToLong(WindowArrival::delayMs).max().orElse(0);
  }

  /** Marked late, or late at the client whatever it says. */
  boolean wasLate() {
    return arrivals.size() < recordsOwed
        || delayMs() > FaultRunObservations.DEADLINE_MS
        || arrivals.stream().anyMatch(WindowArrival::late);
  }

  boolean wasLateUnmarked() {
    return arrivals.stream()
        .anyMatch(a -> !a.late() && a.delayMs() > FaultRunObservations.DEADLINE_MS);
  }

  boolean missesInput() {
    return arrivals.stream().anyMatch(arrival -> arrival.reasons().contains("missing_input"));
  }

  boolean wasOpen() {
    return arrivals.stream().anyMatch(WindowArrival::open);
  }

  boolean wasDegraded() {
    return arrivals.stream().anyMatch(arrival -> !arrival.reasons().isEmpty());
  }

  String toText() {
    return "the window ending %tT (%d ms%s%s)"
        .formatted(
            endMs,
            delayMs(),
            wasLateUnmarked() ? ", late and unmarked" : wasLate() ? ", late" : "",
            wasOpen()
                ? ", open"
                : missesInput() ? ", missing input" : wasDegraded() ? ", degraded" : "");
  }
}

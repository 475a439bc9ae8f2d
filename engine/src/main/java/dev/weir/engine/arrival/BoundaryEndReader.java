package dev.weir.engine.arrival;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;

/**
 * Reads the partitions' last stable offsets at one boundary, and finds out whether an open
 * transaction holds any of them back. An offset is not held back if it has reached an end that the
 * log had shortly before the boundary, or later. So short transactions cost nothing, and the usual
 * cut takes one round trip. One thread owns an instance.
 */
final class BoundaryEndReader {

  /** Asks for one kind of offset in some partitions. */
  interface Lookup
      extends Function<
          Collection<Integer>, Map<Integer, CompletableFuture<ListOffsetsResultInfo>>> {}

  /**
   * Where a partition can be cut.
   *
   * @param logEnd the log's end if a transaction holds the cut back, and otherwise the cut itself
   */
  record Reading(ListOffsetsResultInfo stable, long logEnd) {}

  private final Lookup stableEnds;
  private final Lookup logEnds;
  private final Map<Integer, CompletableFuture<ListOffsetsResultInfo>> early = new HashMap<>();
  private final Map<Integer, CompletableFuture<ListOffsetsResultInfo>> stable = new HashMap<>();
  private final Map<Integer, CompletableFuture<ListOffsetsResultInfo>> suspect = new HashMap<>();
  private final Map<Integer, Long> lateEnds = new HashMap<>();

  BoundaryEndReader(Lookup stableEnds, Lookup logEnds) {
    this.stableEnds = stableEnds;
    this.logEnds = logEnds;
  }

  /** Call it shortly before the boundary. Only the first call counts. */
  void lookAhead(Collection<Integer> partitions) {
    if (early.isEmpty()) {
      early.putAll(logEnds.apply(partitions));
    }
  }

  /** Call it once the boundary has passed. */
  void begin(Collection<Integer> partitions) {
    stable.putAll(stableEnds.apply(partitions));
  }

  boolean isDone() {
    return stable.isEmpty() && suspect.isEmpty();
  }

  /** The readings since the last call. A partition whose lookup fails gets none. */
  Map<Integer, Reading> poll() {
    Map<Integer, Reading> readings = new HashMap<>();
    Map<Integer, ListOffsetsResultInfo> answers = takeAnswers(stable);
    answers.forEach((p, end) -> judge(p, end).ifPresent(reading -> readings.put(p, reading)));
    answers.keySet().removeAll(readings.keySet());
    if (!answers.isEmpty()) {
      suspect.putAll(logEnds.apply(answers.keySet()));
    }
    // The log grows between two questions, so only a stable offset that is read later says
    // anything.
    Map<Integer, ListOffsetsResultInfo> ends = takeAnswers(suspect);
    ends.forEach((partition, end) -> lateEnds.put(partition, end.offset()));
    if (!ends.isEmpty()) {
      begin(ends.keySet());
    }
    return readings;
  }

  private Optional<Reading> judge(int partition, ListOffsetsResultInfo end) {
    // The early look may have gone to a leader that the proof then showed to be deposed.
    if (answerOf(early.get(partition))
        .filter(was -> was.leaderEpoch().equals(end.leaderEpoch()) && was.offset() <= end.offset())
        .isPresent()) {
      return Optional.of(new Reading(end, end.offset()));
    }
    return Optional.ofNullable(lateEnds.get(partition))
        .map(logEnd -> new Reading(end, Math.max(logEnd, end.offset())));
  }

  private static Map<Integer, ListOffsetsResultInfo> takeAnswers(
      Map<Integer, CompletableFuture<ListOffsetsResultInfo>> asked) {
    Map<Integer, ListOffsetsResultInfo> answers = new HashMap<>();
    for (int partition : List.copyOf(asked.keySet())) {
      if (asked.get(partition).isDone()) {
        answerOf(asked.remove(partition)).ifPresent(answer -> answers.put(partition, answer));
      }
    }
    return answers;
  }

  private static Optional<ListOffsetsResultInfo> answerOf(
      CompletableFuture<ListOffsetsResultInfo> asked) {
    return Optional.ofNullable(asked)
        .filter(future -> future.isDone() && !future.isCompletedExceptionally())
        .map(CompletableFuture::join);
  }
}

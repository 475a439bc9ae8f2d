package dev.weir.core.compose;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.Stragglers;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.UnusedByGroup;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A composed query's final result for one window.
 *
 * @param result of all shards together. Its one answer has a bound for each column.
 * @param uncertain the rows that may or may not pass {@code HAVING}, or be in the top N
 * @param leastUnlisted by signed sum, the least that the groups without a row can add up to
 * @param eventsLate the events since the previous close that came too late for one of their windows
 * @param eventsWild the events since that close whose own time is absent, or too far in the future
 * @param eventsLateError how far either of those may be from the truth; 0 if they are counts
 * @param lateTimes holds the late events' own times
 * @param bySource these counts for each subset of the sources on which a column rests
 * @param lateByGroup whose the late and wild events were
 * @param limits the loosest of the versions whose panes it draws on
 * @param obstacle why one of its panes could not be recounted
 */
public record ComposedWindow(
    ComposedQuery composition,
    long endMs,
    Result result,
    BitSet uncertain,
    Map<String, Double> leastUnlisted,
    long eventsLate,
    long eventsWild,
    long eventsLateError,
    Optional<LateAge.Times> lateTimes,
    Map<String, SubsetCounts> bySource,
    UnusedByGroup lateByGroup,
    InvalidNearby invalidNearby,
    RecordLimits limits,
    Optional<UnrecountableReason> obstacle) {

  public Result.Answer answer() {
    return result.answers().get(0);
  }

  public String query() {
    return composition.stated().name();
  }

  /** Whether it is a {@link LateCounter}'s, and so no query's result. */
  public boolean isLateCount() {
    return LateCounter.isName(query());
  }

  public long closeMs() {
    return composition.closeMs(endMs);
  }

  public long dueMs() {
    return closeMs() + composition.stated().deadlineMs();
  }

  /** Whether a commit requested now is late. */
  public boolean isLate(long nowMs) {
    return nowMs > dueMs() - DeadlineSchedule.LATE_MARGIN_MS;
  }

  /** Whether one of its panes follows stragglers, so that the window before it may be short. */
  public boolean followsStragglers() {
    return obstacle.equals(Optional.of(UnrecountableReason.AFTER_STRAGGLERS));
  }

  /** The same, flagged because events that were sent in time may have reached the log too late. */
  public ComposedWindow withLateInput() {
    Result.Answer answer = answer();
    List<Result.Row> rows =
        answer.rows().stream()
            .map(
                row ->
                    new Result.Row(row.group(), row.measures(), row.basis(), late(row.reasons())))
            .toList();
    var flagged =
        new Result.Answer(
            answer.query(), rows, answer.unlisted(), late(answer.reasons()), answer.absentParts());
    return with(result.withAnswers(List.of(flagged)));
  }

  private static Set<Result.Reason> late(Set<Result.Reason> others) {
    Set<Result.Reason> reasons = EnumSet.of(Result.Reason.LATE_INPUT);
    reasons.addAll(others);
    return reasons;
  }

  ComposedWindow withStragglers(Stragglers found) {
    return with(result.withStragglers(found));
  }

  private ComposedWindow with(Result other) {
    return new ComposedWindow(
        composition,
        endMs,
        other,
        uncertain,
        leastUnlisted,
        eventsLate,
        eventsWild,
        eventsLateError,
        lateTimes,
        bySource,
        lateByGroup,
        invalidNearby,
        limits,
        obstacle);
  }

  /** For a window of exact and recounted panes, why it is not exact after all. */
  public Optional<UnrecountableReason> unrecountable() {
    if (obstacle.isPresent() || RecountResultBuilder.isWhole(answer())) {
      return obstacle;
    }
    boolean isCounted = result.eventsMissing().isPresent();
    return Optional.of(isCounted ? UnrecountableReason.TOO_LARGE : UnrecountableReason.NO_DECISION);
  }
}

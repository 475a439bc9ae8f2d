package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.clock;
import static dev.weir.gateway.health.TroubleFigureFormatter.duration;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds a query whose next window should have come. Mergers publish all plain queries together, so
 * one stands for those. Each composed query has a schedule of its own, and may stall by itself.
 */
final class OverdueResults {

  /** How long a gateway may take to see a result that was on time. */
  private static final long DELIVERY_MS = 1000;

  private OverdueResults() {}

  /** A sentence about the first such query, if there is one. */
  static Optional<String> describe(Job job, HealthEvidence evidence) {
    Stream<Query> composed =
        job.queries().stream().filter(query -> query.composition().isPresent());
    return Stream.concat(Stream.of(job.mostFrequentQuery()), composed)
        .flatMap(query -> describe(job, query, evidence).stream())
        .findFirst();
  }

  private static Optional<String> describe(Job job, Query query, HealthEvidence evidence) {
    boolean composed = query.composition().isPresent();
    Optional<Long> lastEndMs =
        composed
            ? Optional.ofNullable(evidence.composedEndsMs().get(query.name()))
            : evidence.windows().stream().map(WindowHealth::windowEnd).max(Long::compare);
    ResultSchedule schedule = ResultSchedule.of(job, query);
    long dueMs =
        schedule.dueMs(
            lastEndMs
                .map(endMs -> endMs + schedule.slideMs())
                .orElse(schedule.firstEndMs(evidence.firstWindowMs())));
    if (evidence.nowMs() <= dueMs + DELIVERY_MS) {
      return Optional.empty();
    }
    String which = composed ? " of " + query.name() : "";
    return Optional.of(
        lastEndMs.isEmpty()
            ? "No recent window%s has been published.".formatted(which)
            : "The next window%s was due at %s, %s ago."
                .formatted(which, clock(dueMs), duration(evidence.nowMs() - dueMs)));
  }
}

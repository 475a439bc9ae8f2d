package dev.weir.gateway.health;

import static dev.weir.gateway.health.TroubleFigureFormatter.clock;
import static dev.weir.gateway.health.TroubleFigureFormatter.duration;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds a query whose next window should have come. Mergers publish all plain queries together, so
 * one stands for those. Each query that is composed or has low priority has a schedule of its own,
 * and may stall by itself.
 */
final class OverdueResults {

  /** How long a gateway may take to see a result that was on time. */
  private static final long DELIVERY_MS = 1000;

  /** A query of low priority waits for spare CPU, and is often a few seconds late. */
  private static final long SPARE_CPU_MS = 15_000;

  private OverdueResults() {}

  /** A sentence about each query of low priority that has stopped, or is far behind. */
  static List<String> describeDeferred(Job job, HealthEvidence evidence) {
    return job.deferredQueries().stream()
        .flatMap(query -> describe(job, query, evidence, SPARE_CPU_MS).stream())
        .toList();
  }

  /** A sentence about the first such query, if there is one. */
  static Optional<String> describe(Job job, HealthEvidence evidence) {
    Stream<Query> composed =
        job.queries().stream().filter(query -> query.composition().isPresent());
    return Stream.concat(Stream.of(job.mostFrequentQuery()), composed)
        .flatMap(query -> describe(job, query, evidence, DELIVERY_MS).stream())
        .findFirst();
  }

  private static Optional<String> describe(
      Job job, Query query, HealthEvidence evidence, long graceMs) {
    boolean hasOwnWriter = !query.isOfMergers();
    Optional<Long> lastEndMs =
        hasOwnWriter
            ? Optional.ofNullable(evidence.ownEndsMs().get(query.name()))
            : evidence.windows().stream().map(WindowHealth::windowEnd).max(Long::compare);
    ResultSchedule schedule = ResultSchedule.of(job, query);
    long dueMs =
        schedule.dueMs(
            lastEndMs
                .map(endMs -> endMs + schedule.slideMs())
                .orElse(schedule.firstEndMs(evidence.firstWindowMs())));
    if (evidence.nowMs() <= dueMs + graceMs) {
      return Optional.empty();
    }
    String which = hasOwnWriter ? " of " + query.name() : "";
    return Optional.of(
        lastEndMs.isEmpty()
            ? "No recent window%s has been published.".formatted(which)
            : "The next window%s was due at %s, %s ago."
                .formatted(which, clock(dueMs), duration(evidence.nowMs() - dueMs)));
  }
}

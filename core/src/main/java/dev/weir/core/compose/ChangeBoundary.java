package dev.weir.core.compose;

import dev.weir.core.job.Job;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.core.job.WindowSpec;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Chooses when a change of a job takes effect: where panes of both versions begin, and no window is
 * cut. A window is cut if it is open when its query is removed, or gets other windows or sums,
 * since what it has gathered is then thrown away.
 */
public final class ChangeBoundary {

  /** A change cannot be withdrawn and holds up all later ones, so it must not be far off. */
  private static final long LONGEST_WAIT_MS = 3_600_000;

  /** Over eleven days, with panes of a second. */
  private static final int MOST_CANDIDATES = 1_000_000;

  /**
   * A query that does not carry its open windows over, and what takes its place.
   *
   * @param startedMs its windows that end by this time were left to earlier versions
   */
  private record Replaced(QueryVersion old, long startedMs, Optional<QueryVersion> next) {}

  private final Job nextJob;
  private final long stepMs;
  private final List<Replaced> replaced;

  /** For the change from the latest of a job's versions to another. */
  public ChangeBoundary(JobVersions versions, Job nextJob) {
    Job job = versions.at(Long.MAX_VALUE).compiled().job();
    this.nextJob = nextJob;
    long lengthMs = job.windowLengthMs();
    long nextLengthMs = nextJob.windowLengthMs();
    long common = BigInteger.valueOf(lengthMs).gcd(BigInteger.valueOf(nextLengthMs)).longValue();
    stepMs = lengthMs / common * nextLengthMs;
    replaced =
        job.queries().stream()
            .map(
                q ->
                    new Replaced(
                        new QueryVersion(job, q),
                        startedMs(versions, q.name()),
                        QueryVersion.in(nextJob, q.name())))
            .filter(query -> query.next().filter(next -> carriesOver(query.old(), next)).isEmpty())
            .toList();
  }

  private static long startedMs(JobVersions versions, String name) {
    long startedMs = 0;
    for (var each = versions.at(0);
        each.endMs() != Long.MAX_VALUE;
        each = versions.at(each.endMs())) {
      Optional<QueryVersion> query = QueryVersion.in(each.compiled().job(), name);
      if (query.isPresent()) {
        Job next = versions.at(each.endMs()).compiled().job();
        startedMs = Math.max(startedMs, query.get().handoverMs(each.endMs(), next));
      }
    }
    return startedMs;
  }

  private static boolean carriesOver(QueryVersion old, QueryVersion next) {
    return old.query().composition().isPresent()
        && next.query().composition().isPresent()
        && QueryMeaning.ofPanes(old.job(), old.query())
            .equals(QueryMeaning.ofPanes(next.job(), next.query()));
  }

  /** The first time, from one on, at which panes of both versions begin. It may cut windows. */
  public long firstOfPanesMs(long earliestMs) {
    return WindowArithmetic.ceiling(earliestMs, stepMs);
  }

  /**
   * The first time, from one on, that cuts no window. If the old and the new windows never meet, it
   * is the first that leaves no event outside them all.
   *
   * @throws SetupException if that is not soon
   */
  public long firstMs(long earliestMs) {
    LongPredicate losesNothing = ms -> replaced.stream().allMatch(each -> losesNothing(each, ms));
    LongPredicate isSeamless = ms -> replaced.stream().allMatch(each -> isSeamless(each, ms));
    OptionalLong seamless = first(earliestMs, losesNothing.and(isSeamless));
    OptionalLong found = seamless.isPresent() ? seamless : first(earliestMs, losesNothing);
    long soonestMs = firstOfPanesMs(earliestMs);
    if (found.isPresent() && found.getAsLong() <= soonestMs + LONGEST_WAIT_MS) {
      return found.getAsLong();
    }
    String when =
        found.isPresent()
            ? "in the hour before " + Instant.ofEpochMilli(found.getAsLong())
            : "in the last hour of that window";
    throw new SetupException(
        ("This change would cut short a window of one of the queries %s. Make it %s; or give the"
                + " changed query a new name, and keep the old one until then; or accept the cut with"
                + " 'weir apply --cut-windows'.")
            .formatted(longWindowed(), when));
  }

  /**
   * The same, but a tumbling query's rows must go on adding up to its events.
   *
   * @throws SetupException also if its first new window would overlap its last old one
   */
  public long firstWithoutOverlapMs(long earliestMs) {
    long boundaryMs = firstMs(earliestMs);
    List<String> overlapping =
        replaced.stream()
            .filter(query -> query.old().windows().kind() == WindowSpec.Kind.TUMBLE)
            .filter(query -> !isSeamless(query, boundaryMs))
            .map(query -> query.old().query().name())
            .toList();
    if (!overlapping.isEmpty()) {
      throw new SetupException(
          ("The new windows of the queries %s cannot begin where the old ones end, so some events"
                  + " would be in two rows. If lateness changes too, change it in a second step."
                  + " Or give the changed query a new name, or accept the overlap"
                  + " with 'weir apply --overlap-windows'.")
              .formatted(overlapping));
    }
    return boundaryMs;
  }

  private List<String> longWindowed() {
    return replaced.stream()
        .filter(
            query ->
                query.old().windows().slideMs() > stepMs
                    || query.next().filter(next -> next.windows().slideMs() > stepMs).isPresent())
        .map(query -> query.old().query().name())
        .toList();
  }

  private OptionalLong first(long earliestMs, LongPredicate fits) {
    return LongStream.iterate(firstOfPanesMs(earliestMs), ms -> ms + stepMs)
        .limit(MOST_CANDIDATES)
        .filter(fits)
        .findFirst();
  }

  /** Whether all the time before the boundary is in some window that is published. */
  private boolean losesNothing(Replaced query, long boundaryMs) {
    long handoverMs = query.old().handoverMs(boundaryMs, nextJob);
    if (handoverMs < query.startedMs()) {
      return false; // Its lateness has just been raised, and it has yet to close a window.
    }
    long lastEndMs = query.old().windows().endAtOrBefore(handoverMs);
    // Windows in event time always span the boundary, so it can only be asked that none is absent.
    return handoverMs < boundaryMs
        ? firstStartMs(query.next().orElseThrow(), handoverMs) <= lastEndMs
        : lastEndMs == boundaryMs;
  }

  /** Whether new tumbling windows begin just where the old ones end. */
  private boolean isSeamless(Replaced query, long boundaryMs) {
    long handoverMs = query.old().handoverMs(boundaryMs, nextJob);
    return query
        .next()
        .filter(next -> next.windows().kind() == WindowSpec.Kind.TUMBLE)
        .map(next -> firstStartMs(next, handoverMs))
        .map(startMs -> startMs == query.old().windows().endAtOrBefore(handoverMs))
        .orElse(true);
  }

  private static long firstStartMs(QueryVersion next, long handoverMs) {
    return next.windows().startOf(next.windows().endAfter(handoverMs));
  }
}

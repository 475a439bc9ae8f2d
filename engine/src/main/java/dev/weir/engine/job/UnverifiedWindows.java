package dev.weir.engine.job;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.format.Migrations;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The windows whose results an earlier release could have got wrong. That is judged from each
 * version's file and manifest alone, so every process finds the same ones without reading anything.
 * They keep their estimates and have no bounds, in totals and exports, and bills read their input
 * instead. An operator's {@link Acceptance} ends that.
 */
public record UnverifiedWindows(List<Span> spans, Set<Acceptance> accepted) {
  public static final UnverifiedWindows NONE = new UnverifiedWindows(List.of(), Set.of());

  /** Knows the mistakes of earlier releases. See {@link Migrations}. */
  public interface Judge {
    /** Why the release that ran a version could have given wrong results. */
    List<Suspicion> suspicions(JobHistory history, JobManifest version);
  }

  /** A query's events that came in [fromMs, toMs) may have been misread. */
  public record Suspicion(Query query, Misreading cause, long fromMs, long toMs) {}

  /** The windows of a query that start in [fromMs, toMs) may have events that one version read. */
  public record Span(int version, String query, long fromMs, long toMs, Misreading cause) {}

  /**
   * A record of the job topic: the results of a query's windows that start in [fromMs, toMs) are to
   * be taken as they are.
   */
  public record Acceptance(
      int format,
      @JsonProperty("accepted_query") String acceptedQuery,
      @JsonProperty("from") long fromMs,
      @JsonProperty("to") long toMs) {
    /** In place of a query's name, which cannot have a colon. */
    private static final String LATE_INPUT = "late:";

    /** Says that what came in [fromMs, toMs) had no late events but those that are counted. */
    public static Acceptance ofLateInput(long fromMs, long toMs) {
      return new Acceptance(JobManifest.FORMAT, LATE_INPUT, fromMs, toMs);
    }

    /** The same, but it vouches for no input that came from a time on. */
    Acceptance until(long endMs) {
      return LATE_INPUT.equals(acceptedQuery)
          ? ofLateInput(Math.min(fromMs, endMs), Math.min(toMs, endMs))
          : this;
    }

    public ProducerRecord<byte[], byte[]> toRecord(TopicNames topics) {
      return new ProducerRecord<>(topics.job(), 0, null, JsonRecords.write(this));
    }
  }

  static UnverifiedWindows of(JobHistory history, Set<Acceptance> accepted) {
    List<Span> spans = new ArrayList<>();
    for (Judge judge : Migrations.of(Judge.class).stream().toList()) {
      for (JobManifest version : history.versions()) {
        judge.suspicions(history, version).forEach(each -> spans.add(spanOf(version, each)));
      }
    }
    return new UnverifiedWindows(List.copyOf(spans), accepted);
  }

  /** A composed window takes events from well after its start, and in event time from before it. */
  private static Span spanOf(JobManifest version, Suspicion events) {
    Query query = events.query;
    long openForMs = query.composition().map(its -> its.closeMs(its.windows().sizeMs())).orElse(0L);
    long earlinessMs =
        query
            .composition()
            .flatMap(ComposedQuery::eventTime)
            .map(EventTime::earlinessMs)
            .orElse(0L);
    return new Span(
        version.jobVersion(),
        query.name(),
        events.fromMs - openForMs,
        Math.min(events.toMs, JobHistory.OPEN_END - earlinessMs) + earlinessMs,
        events.cause);
  }

  /** The spans that are not accepted, of those with a query's windows that start in a range. */
  public List<Span> in(String query, long fromMs, long toMs) {
    return spans.stream()
        .filter(span -> span.query.equals(query))
        .filter(
            span -> !isAccepted(query, Math.max(fromMs, span.fromMs), Math.min(toMs, span.toMs)))
        .toList();
  }

  /** Whether any window is unverified that starts in a range, and that a version published. */
  public boolean anyIn(String query, int publisher, long fromMs, long toMs) {
    return !spans.isEmpty()
        && in(query, fromMs, toMs).stream().anyMatch(span -> span.version <= publisher);
  }

  /** Whether a version had a cause, in any query that is not accepted at a time. */
  public boolean has(Misreading cause, int version, long timeMs) {
    return spans.stream()
        .filter(span -> span.version == version && span.cause == cause)
        .anyMatch(span -> !isAccepted(span.query, timeMs, timeMs + 1));
  }

  /** The times whose input is taken to have no uncounted late events, by their starts. */
  public List<Acceptance> lateInput() {
    return acceptancesOf(Acceptance.LATE_INPUT);
  }

  /** Whether that holds for all of [fromMs, toMs). */
  public boolean acceptsLateInput(long fromMs, long toMs) {
    return isAccepted(Acceptance.LATE_INPUT, fromMs, toMs);
  }

  private List<Acceptance> acceptancesOf(String query) {
    return accepted.stream()
        .filter(each -> query.equals(each.acceptedQuery))
        .sorted(Comparator.comparingLong(Acceptance::fromMs))
        .toList();
  }

  /** What was misread in some spans, in words. */
  public static String causesOf(List<Span> spans) {
    return String.join(
        ", and ", spans.stream().map(span -> span.cause.toString()).distinct().toList());
  }

  /** True of an empty range. */
  private boolean isAccepted(String query, long fromMs, long toMs) {
    long reachedMs = fromMs;
    for (Acceptance each : acceptancesOf(query)) {
      if (each.fromMs <= reachedMs) {
        reachedMs = Math.max(reachedMs, each.toMs);
      }
    }
    return reachedMs >= toMs;
  }
}

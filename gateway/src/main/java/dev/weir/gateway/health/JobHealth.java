package dev.weir.gateway.health;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The health of a job, as a gateway reports it. It needs nothing from Kafka at the time of asking,
 * since it is wanted most when Kafka is in trouble. Thread safe.
 */
public final class JobHealth {

  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /**
   * The windows of the last day whose totals are not exact yet.
   *
   * @param open those that lack input
   * @param exactBy when they will all be recounted at the present pace; null if there is none
   */
  public record Backlog(int estimated, int open, int recounted, Long exactBy) {}

  private final ResultStore store;
  private final ClusterState cluster;
  private final BooleanSupplier current;
  private final LongSupplier clock;

  public JobHealth(
      ResultStore store, ClusterState cluster, BooleanSupplier current, LongSupplier clock) {
    this.store = store;
    this.cluster = cluster;
    this.current = current;
    this.clock = clock;
  }

  public HealthEvidence evidence() {
    long nowMs = clock.getAsLong();
    ResultSchedule schedule = store.versions().schedule(leadQuery());
    long lagMs =
        schedule.latenessMs() + 2 * Math.max(0, schedule.slideMs() - store.job().windowLengthMs());
    return new HealthEvidence(
        nowMs,
        store.versions().changedMs(),
        current.getAsBoolean(),
        cluster.kafka(),
        cluster.silentSources(),
        cluster.members(nowMs),
        store.held(leadQuery(), nowMs - ClusterState.TIMELINE_MS - lagMs).stream()
            .map(this::of)
            .toList(),
        ownEndsMs(nowMs),
        cluster.deadLetters().recent(nowMs),
        unused(),
        store.job().queries().stream().anyMatch(this::auditAlarm));
  }

  private Map<String, Long> ownEndsMs(long nowMs) {
    Map<String, Long> ends = new HashMap<>();
    for (Query query : store.job().queries()) {
      try {
        if (!query.isOfMergers()) {
          store.latest(query).ifPresent(window -> ends.put(query.name(), window.endMs()));
        }
      } catch (UnanswerableException stillReading) {
        ends.put(query.name(), nowMs); // It cannot be called overdue yet.
      }
    }
    return ends;
  }

  private Map<String, RecentUnusedEvents> unused() {
    Map<String, RecentUnusedEvents> byQuery = new TreeMap<>();
    for (Query query : store.job().queries()) {
      long spanMs =
          Math.max(RecentUnusedEvents.SPAN_MS, store.versions().schedule(query).slideMs());
      latestEndMs(query).stream()
          .flatMap(endMs -> store.held(query, endMs - spanMs).stream())
          .flatMap(window -> window.shards().stream())
          .map(result -> RecentUnusedEvents.of(result.summary()))
          .forEach(each -> byQuery.merge(query.name(), each, RecentUnusedEvents::plus));
    }
    return byQuery;
  }

  public List<Trouble> troubles(HealthEvidence evidence) {
    return Stream.concat(
            TroubleDetector.of(store.job(), evidence).stream(),
            store.archive().retentionFinding().map(Trouble::of).stream())
        .toList();
  }

  /** That of the query which has most. Empty until the gateway has the day's totals. */
  public Optional<Backlog> backlog() {
    Job job = store.job();
    return job.queries().stream()
        .filter(
            query -> query.equals(leadQuery()) || !new TotalsRules(job, query).names().isEmpty())
        .flatMap(query -> latestEndMs(query).map(toMs -> backlog(query, toMs)).stream())
        .max(Comparator.comparingInt(backlog -> backlog.estimated + backlog.open));
  }

  private Backlog backlog(Query query, long toMs) {
    long fromMs = Math.max(store.versions().firstPositionMs(query), toMs - DAY_MS);
    WindowCountsByCertainty counts = store.totals().counts(query, fromMs, toMs);
    return new Backlog(
        counts.estimated(),
        counts.open(),
        counts.recounted(),
        store.exactByMs(counts, toMs).orElse(null));
  }

  /** All queries are made from the same panes, so one stands for them all. */
  private Query leadQuery() {
    return store.job().mostFrequentQuery();
  }

  /** Over the same ranges as the metrics. */
  private boolean auditAlarm(Query query) {
    return latestEndMs(query).stream()
        .flatMap(
            toMs ->
                Stream.of(DAY_MS / 24, DAY_MS)
                    .map(ms -> store.totals().audit(query, toMs - ms, toMs)))
        .anyMatch(audit -> audit.overall().alarm());
  }

  private Optional<Long> latestEndMs(Query query) {
    try {
      return store.ready() ? store.latest(query).map(WindowResult::endMs) : Optional.empty();
    } catch (UnanswerableException stillReading) {
      return Optional.empty();
    }
  }

  private WindowHealth of(WindowResult window) {
    return new WindowHealth(
        window.endMs(),
        window.committedMs()
            - window.endMs()
            - store.versions().schedule(window.query()).latenessMs(),
        window.late(),
        window.sum(result -> result.summary().events()),
        window.sum(result -> result.rows().size()),
        window.sum(result -> result.rows().size() - result.rows().offTarget()),
        window.reasons());
  }
}

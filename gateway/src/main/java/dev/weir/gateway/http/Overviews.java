package dev.weir.gateway.http;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.Access;
import dev.weir.gateway.store.Cluster;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Totalling;
import dev.weir.gateway.store.Window;
import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the job is and how its cluster is doing, as records that are sent as they stand. */
final class Overviews {

  private Overviews() {}

  record JobView(
      String namespace,
      long windowMs,
      long firstWindow,
      int shards,
      boolean operator,
      boolean demo,
      String currency,
      List<QueryView> queries) {}

  record QueryView(
      String name,
      List<String> groupBy,
      List<MeasureView> measures,
      List<String> breakdowns,
      double target,
      double confidence,
      long deadlineMs) {}

  /** {@code field} is the one that is summed, or null. */
  record MeasureView(String name, String kind, String field, double scale, boolean hasTotal) {}

  record ClusterView(
      long now,
      long deadlineMs,
      boolean auditAlarm,
      List<Cluster.Member> nodes,
      List<Cluster.Sample> timeline,
      List<WindowHealth> windows) {}

  record WindowHealth(
      long windowEnd,
      long delayMs,
      boolean late,
      long events,
      long rows,
      long rowsOnTarget,
      List<String> reasons) {}

  static JobView job(Store store, Access access, boolean demo, Optional<Currency> currency) {
    Job job = store.job();
    return new JobView(
        job.namespace(),
        job.windowMs(),
        store.firstWindowMs(),
        store.shards(),
        access.operator(),
        demo && access.operator(),
        currency.map(Currency::getCurrencyCode).orElse(null),
        job.queries().stream()
            .filter(query -> Selection.mayRead(job, query, access))
            .map(query -> query(job, query, access))
            .toList());
  }

  private static QueryView query(Job job, Query query, Access access) {
    List<String> groupBy = Selection.names(job, query);
    List<Measure> totalled = new Totalling(job, query).measures();
    return new QueryView(
        query.name(),
        groupBy,
        query.measures().stream().map(m -> measure(job, m, totalled.contains(m))).toList(),
        ResultsApi.breakdowns(job, query, access).stream()
            .flatMap(other -> Selection.names(job, other).stream())
            .filter(name -> !groupBy.contains(name))
            .distinct()
            .toList(),
        query.target(),
        query.confidence(),
        query.deadlineMs());
  }

  private static MeasureView measure(Job job, Measure measure, boolean hasTotal) {
    int field = measure.numerator().field();
    boolean counts = field == Aggregate.COUNT;
    return new MeasureView(
        measure.name(),
        measure.denominator().isPresent() ? "ratio" : counts ? "count" : "sum",
        counts ? null : job.fields().get(field).name(),
        measure.scale(),
        hasTotal);
  }

  /** Windows are those of the job's first query; all queries are published together. */
  static ClusterView cluster(Store store, Cluster cluster, long nowMs) {
    Job job = store.job();
    return new ClusterView(
        nowMs,
        job.deadlineMs(),
        store.ready() && job.queries().stream().anyMatch(query -> auditAlarm(store, query, nowMs)),
        cluster.members(nowMs),
        cluster.timeline(),
        store.held(job.queries().get(0), nowMs - Cluster.TIMELINE_MS).stream()
            .map(Overviews::health)
            .toList());
  }

  /** Over the same ranges as the metrics. */
  private static boolean auditAlarm(Store store, Query query, long nowMs) {
    long toMs = store.latest(query).map(Window::endMs).orElse(nowMs);
    return Stream.of(Duration.ofHours(1), Duration.ofDays(1))
        .anyMatch(range -> store.audit(query, toMs - range.toMillis(), toMs).overall().alarm());
  }

  private static WindowHealth health(Window window) {
    return new WindowHealth(
        window.endMs(),
        window.committedMs() - window.endMs(),
        window.late(),
        window.sum(result -> result.summary().events()),
        window.sum(result -> result.rows().size()),
        window.sum(result -> result.rows().size() - result.rows().degraded()),
        window.reasons());
  }
}

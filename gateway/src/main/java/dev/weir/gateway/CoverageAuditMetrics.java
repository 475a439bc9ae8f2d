package dev.weir.gateway;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result.Basis;
import dev.weir.engine.Metric;
import dev.weir.gateway.row.UnanswerableException;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.CoverageAudit.Score;
import dev.weir.gateway.store.CoverageAudit.Slice;
import dev.weir.gateway.store.ResultStore;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Exports the coverage audit as metrics, over the last few recounts, the last hour and the last
 * day. All three are needed: a day of good bounds would hide a new fault for hours, and an hour may
 * be too short to show a slight one. They are gauges, read from the day's sums, so a restart does
 * not reset them and all gateways agree.
 */
final class CoverageAuditMetrics {

  private static final Map<String, Long> RANGES_MS = Map.of("1h", 3_600_000L, "24h", 86_400_000L);

  private record Figure(Metric byBasis, Metric byMeasure, Function<Score, Double> value) {}

  private static final List<Figure> FIGURES =
      List.of(
          new Figure(Metric.AUDIT_CHECKED, Metric.AUDIT_MEASURE_CHECKED, Score::checked),
          new Figure(Metric.AUDIT_HELD, Metric.AUDIT_MEASURE_HELD, Score::held),
          new Figure(Metric.AUDIT_ALARM, Metric.AUDIT_MEASURE_ALARM, s -> s.alarm() ? 1.0 : 0.0));

  private record Scope(String query, long rangeMs) {}

  private final ResultStore store;
  private final MeterRegistry meters;

  // The gauges of one version of the job. The set is the lock for both.
  private final Set<Meter.Id> wanted = new HashSet<>();
  private int boundJobVersion;

  // Cached, since one scrape reads each audit many times.
  private final Map<Scope, Optional<CoverageAudit>> audits = new HashMap<>();
  private long version = -1;

  CoverageAuditMetrics(ResultStore store, MeterRegistry meters) {
    this.meters = meters;
    this.store = store;
  }

  /**
   * Registers gauges for the job's queries as they are now, unless it has already. Those that are
   * still wanted stay, since a scrape fails if it meets a gauge and then its replacement.
   */
  void followJob() {
    synchronized (wanted) {
      int jobVersion = store.versions().current();
      if (boundJobVersion != jobVersion) {
        boundJobVersion = jobVersion;
        Set<Meter.Id> unwanted = new HashSet<>(wanted);
        wanted.clear();
        bindQueries();
        unwanted.removeAll(wanted);
        unwanted.forEach(meters::remove);
      }
    }
  }

  private void bindQueries() {
    for (Query query : store.job().queries()) {
      RANGES_MS.forEach(
          (range, ms) -> {
            Scope scope = new Scope(query.name(), ms);
            bindBases(scope, range);
            bindMeasures(query, scope, range, CoverageAudit::byMeasure);
          });
      bindMeasures(
          query, new Scope(query.name(), RANGES_MS.get("24h")), "recent", CoverageAudit::recent);
    }
  }

  private void bindBases(Scope scope, String range) {
    for (Basis basis : CoverageAudit.BASES) {
      bind(
          Figure::byBasis,
          List.of(scope.query, range, tag(basis)),
          () -> audit(scope).map(a -> a.byBasis().get(basis)));
    }
  }

  private void bindMeasures(
      Query query,
      Scope scope,
      String range,
      Function<CoverageAudit, Map<String, Map<Slice, Score>>> part) {
    for (ResultColumn measure : query.columns()) {
      for (Slice slice : Slice.values()) {
        bind(
            Figure::byMeasure,
            List.of(scope.query, range, measure.name(), tag(slice)),
            () ->
                audit(scope)
                    .map(part)
                    .map(all -> all.get(measure.name()))
                    .map(bySlice -> exported(bySlice, slice)));
      }
    }
  }

  /** Whoever reads metrics may read no results, and amounts are what all groups add up to. */
  private static Score exported(Map<Slice, Score> scores, Slice slice) {
    return slice == Slice.AMOUNT ? scores.get(slice).outOfOne() : scores.get(slice);
  }

  private static String tag(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private void bind(
      Function<Figure, Metric> metric, List<String> labels, Supplier<Optional<Score>> score) {
    for (Figure figure : FIGURES) {
      Supplier<Number> value = () -> score.get().map(figure.value).orElse(Double.NaN);
      Metric named = metric.apply(figure);
      String[] values = labels.toArray(String[]::new);
      Meter.Id id = named.id().withTags(named.tags(values));
      wanted.add(id);
      // Micrometer warns of a gauge that is registered again.
      if (meters.find(id.getName()).tags(id.getTags()).meter() == null) {
        named.gauge(meters, value, values);
      }
    }
  }

  /** Empty while the gateway is starting. */
  private synchronized Optional<CoverageAudit> audit(Scope scope) {
    if (!store.ready()) {
      return Optional.empty();
    }
    if (version != store.revision()) {
      version = store.revision();
      audits.clear();
    }
    return audits.computeIfAbsent(scope, this::workOut);
  }

  private Optional<CoverageAudit> workOut(Scope scope) {
    try {
      return store.job().queries().stream()
          .filter(query -> query.name().equals(scope.query))
          .findAny()
          .map(
              query -> {
                long toMs = store.latest(query).map(WindowResult::endMs).orElse(0L);
                return store.totals().audit(query, toMs - scope.rangeMs, toMs);
              });
    } catch (UnanswerableException e) {
      return Optional.empty();
    }
  }
}

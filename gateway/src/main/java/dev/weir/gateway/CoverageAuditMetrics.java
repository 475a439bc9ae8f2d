package dev.weir.gateway;

import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.store.CoverageAudit;
import dev.weir.gateway.store.CoverageAudit.Score;
import dev.weir.gateway.store.CoverageAudit.Slice;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.UnanswerableException;
import dev.weir.gateway.store.WindowResult;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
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

  private record Figure(String name, String help, Function<Score, Double> value) {}

  private static final List<Figure> FIGURES =
      List.of(
          new Figure("checked", "Bounds compared with a recount", Score::checked),
          new Figure("held", "Those that held", Score::held),
          new Figure("alarm", "1 if more missed than chance allows", s -> s.alarm() ? 1.0 : 0.0));

  private record Scope(Query query, long rangeMs) {}

  private final ResultStore store;
  private final MeterRegistry meters;
  private final AtomicInteger boundJobVersion = new AtomicInteger();

  // Cached, since one scrape reads each audit many times.
  private final Map<Scope, Optional<CoverageAudit>> audits = new HashMap<>();
  private long version = -1;

  CoverageAuditMetrics(ResultStore store, MeterRegistry meters) {
    this.meters = meters;
    this.store = store;
  }

  /** Registers gauges for the job's queries as they are now, unless it has already. */
  void followJob() {
    int jobVersion = store.jobVersion();
    if (boundJobVersion.getAndSet(jobVersion) == jobVersion) {
      return;
    }
    meters.getMeters().stream()
        .filter(meter -> meter.getId().getName().startsWith("weir.audit."))
        .forEach(meters::remove);
    for (Query query : store.job().queries()) {
      RANGES_MS.forEach(
          (range, ms) -> {
            Scope scope = new Scope(query, ms);
            bindBases(meters, scope, range);
            bindMeasures(meters, scope, range, CoverageAudit::byMeasure);
          });
      bindMeasures(meters, new Scope(query, RANGES_MS.get("24h")), "recent", CoverageAudit::recent);
    }
  }

  private void bindBases(MeterRegistry meters, Scope scope, String range) {
    for (Basis basis : Basis.values()) {
      Tags tags = Tags.of("query", scope.query.name(), "range", range, "basis", tag(basis));
      bind(meters, "weir.audit.", tags, () -> audit(scope).map(a -> a.byBasis().get(basis)));
    }
  }

  private void bindMeasures(
      MeterRegistry meters,
      Scope scope,
      String range,
      Function<CoverageAudit, Map<String, Map<Slice, Score>>> part) {
    for (ResultColumn measure : scope.query.columns()) {
      for (Slice slice : Slice.values()) {
        bind(
            meters,
            "weir.audit.measure.",
            Tags.of("query", scope.query.name(), "range", range)
                .and("measure", measure.name(), "slice", tag(slice)),
            () -> audit(scope).map(part).map(all -> all.get(measure.name()).get(slice)));
      }
    }
  }

  private static String tag(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static void bind(
      MeterRegistry meters, String prefix, Tags tags, Supplier<Optional<Score>> score) {
    for (Figure figure : FIGURES) {
      Gauge.builder(prefix + figure.name, () -> score.get().map(figure.value).orElse(Double.NaN))
          .description(figure.help)
          .tags(tags)
          .register(meters);
    }
  }

  /** Empty while the gateway is starting. */
  private synchronized Optional<CoverageAudit> audit(Scope scope) {
    if (!store.ready()) {
      return Optional.empty();
    }
    if (version != store.version()) {
      version = store.version();
      audits.clear();
    }
    return audits.computeIfAbsent(scope, this::workOut);
  }

  private Optional<CoverageAudit> workOut(Scope scope) {
    try {
      long toMs = store.latest(scope.query).map(WindowResult::endMs).orElse(0L);
      return Optional.of(store.audit(scope.query, toMs - scope.rangeMs, toMs));
    } catch (UnanswerableException e) {
      return Optional.empty();
    }
  }
}

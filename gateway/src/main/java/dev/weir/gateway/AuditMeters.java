package dev.weir.gateway;

import dev.weir.core.job.Query;
import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.store.Audit;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Unanswerable;
import dev.weir.gateway.store.Window;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * The audit as metrics, over the last hour and the last day. A day of good bounds would hide a new
 * fault for hours, and an hour may be too short to show a slight one. They are gauges, read from
 * the day's sums, so a restart does not reset them and every gateway has the same.
 */
final class AuditMeters implements MeterBinder {

  private static final Map<String, Long> RANGES_MS = Map.of("1h", 3_600_000L, "24h", 86_400_000L);

  private record Scope(Query query, long rangeMs) {}

  private final Store store;

  // One scrape reads each audit a dozen times.
  private final Map<Scope, Optional<Audit>> audits = new HashMap<>();
  private long version = -1;

  AuditMeters(Store store) {
    this.store = store;
  }

  @Override
  public void bindTo(MeterRegistry meters) {
    for (Query query : store.job().queries()) {
      RANGES_MS.forEach((range, ms) -> bind(meters, new Scope(query, ms), range));
    }
  }

  private void bind(MeterRegistry meters, Scope scope, String range) {
    for (Basis basis : Basis.values()) {
      String name = basis.name().toLowerCase(Locale.ROOT);
      Tags tags = Tags.of("query", scope.query.name(), "range", range, "basis", name);
      gauge("checked", "Bounds compared with a recount", scope, basis, s -> (double) s.checked())
          .tags(tags)
          .register(meters);
      gauge("held", "Those that held", scope, basis, s -> (double) s.held())
          .tags(tags)
          .register(meters);
      gauge("alarm", "1 if more missed than chance allows", scope, basis, s -> s.alarm() ? 1 : 0)
          .tags(tags)
          .register(meters);
    }
  }

  private Gauge.Builder<?> gauge(
      String name, String help, Scope scope, Basis basis, ToDoubleFunction<Audit.Score> value) {
    return Gauge.builder(
            "weir.audit." + name,
            () ->
                audit(scope)
                    .map(a -> value.applyAsDouble(a.byBasis().get(basis)))
                    .orElse(Double.NaN))
        .description(help);
  }

  /** Empty while the gateway is starting. */
  private synchronized Optional<Audit> audit(Scope scope) {
    if (!store.ready()) {
      return Optional.empty();
    }
    if (version != store.version()) {
      version = store.version();
      audits.clear();
    }
    return audits.computeIfAbsent(scope, this::workOut);
  }

  private Optional<Audit> workOut(Scope scope) {
    try {
      long toMs = store.latest(scope.query).map(Window::endMs).orElse(0L);
      return Optional.of(store.audit(scope.query, toMs - scope.rangeMs, toMs));
    } catch (Unanswerable e) {
      return Optional.empty();
    }
  }
}

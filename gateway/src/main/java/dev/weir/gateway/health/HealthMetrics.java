package dev.weir.gateway.health;

import dev.weir.engine.Metric;
import dev.weir.gateway.totals.UnusedEvents;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The troubles, the brokers and the input's silence as metrics, worked out for each scrape. */
public final class HealthMetrics {

  private final JobHealth health;
  private final MultiGauge troubles;
  private final MultiGauge brokers;
  private final MultiGauge unusedEvents;
  private final MultiGauge unusedShares;
  private volatile double idleSeconds = Double.NaN;

  public HealthMetrics(JobHealth health, MeterRegistry meters) {
    this.health = health;
    troubles = Metric.TROUBLE.gauges(meters);
    brokers = Metric.KAFKA_BROKER_UP.gauges(meters);
    unusedEvents = Metric.QUERY_UNUSED_EVENTS.gauges(meters);
    unusedShares = Metric.QUERY_UNUSED_SHARE.gauges(meters);
    Metric.INPUT_IDLE_SECONDS.gauge(meters, () -> idleSeconds);
  }

  public synchronized void update() {
    HealthEvidence evidence = health.evidence();
    Set<Tags> present = new LinkedHashSet<>();
    for (Trouble trouble : health.troubles(evidence)) {
      present.add(tags(trouble.cause(), trouble.severity().label(), trouble.subject()));
    }
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    present.forEach(tags -> rows.add(MultiGauge.Row.of(tags, () -> 1)));
    // So that each cause has a series when all is well.
    for (Trouble.Cause cause : Trouble.Cause.values()) {
      rows.add(MultiGauge.Row.of(tags(cause, "none", ""), () -> 0));
    }
    troubles.register(rows);
    List<MultiGauge.Row<?>> up = new ArrayList<>();
    for (KafkaHealthReport.Broker broker : evidence.kafka().brokers()) {
      Tags id = Metric.KAFKA_BROKER_UP.tags(Integer.toString(broker.id()));
      up.add(MultiGauge.Row.of(id, () -> broker.up() ? 1 : 0));
    }
    brokers.register(up, true);
    updateUnused(evidence);
    long lastMs = evidence.kafka().input().lastEventMs();
    idleSeconds = lastMs <= 0 ? Double.NaN : (double) Math.max(0, evidence.nowMs() - lastMs) / 1000;
  }

  private void updateUnused(HealthEvidence evidence) {
    List<MultiGauge.Row<?>> events = new ArrayList<>();
    List<MultiGauge.Row<?>> shares = new ArrayList<>();
    evidence
        .unused()
        .forEach(
            (query, lately) -> {
              Function<String, Tags> ofKind = kind -> Metric.QUERY_UNUSED_EVENTS.tags(query, kind);
              UnusedEvents counts = lately.counts();
              events.add(MultiGauge.Row.of(ofKind.apply("invalid"), counts::invalid));
              events.add(MultiGauge.Row.of(ofKind.apply("late"), counts::late));
              events.add(MultiGauge.Row.of(ofKind.apply("wild"), counts::wild));
              shares.add(MultiGauge.Row.of(Metric.QUERY_UNUSED_SHARE.tags(query), counts::share));
            });
    unusedEvents.register(events, true);
    unusedShares.register(shares, true);
  }

  private static Tags tags(Trouble.Cause cause, String severity, String subject) {
    return Metric.TROUBLE.tags(cause.label(), severity, subject);
  }
}

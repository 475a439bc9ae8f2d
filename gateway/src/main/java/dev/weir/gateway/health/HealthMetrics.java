package dev.weir.gateway.health;

import dev.weir.gateway.store.UnusedEvents;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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
    troubles =
        MultiGauge.builder("weir.trouble")
            .description("1 for each trouble that the dashboard shows")
            .register(meters);
    brokers =
        MultiGauge.builder("weir.kafka.broker.up")
            .description("1 if the broker is in the cluster and answers this gateway")
            .register(meters);
    unusedEvents =
        MultiGauge.builder("weir.query.unused.events")
            .description("The events that a query could not use in its last minute of windows")
            .register(meters);
    unusedShares =
        MultiGauge.builder("weir.query.unused.share")
            .description("Their share of all events, to compare with the job's tolerance")
            .register(meters);
    Gauge.builder("weir.input.idle.seconds", () -> idleSeconds)
        .description("Time since the input topic last grew")
        .register(meters);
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
      Tags id = Tags.of("broker", Integer.toString(broker.id()));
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
              Tags tags = Tags.of("query", query);
              UnusedEvents counts = lately.counts();
              events.add(MultiGauge.Row.of(tags.and("kind", "invalid"), counts::invalid));
              events.add(MultiGauge.Row.of(tags.and("kind", "late"), counts::late));
              events.add(MultiGauge.Row.of(tags.and("kind", "wild"), counts::wild));
              shares.add(MultiGauge.Row.of(tags, counts::share));
            });
    unusedEvents.register(events, true);
    unusedShares.register(shares, true);
  }

  private static Tags tags(Trouble.Cause cause, String severity, String subject) {
    return Tags.of("cause", cause.label(), "severity", severity, "subject", subject);
  }
}

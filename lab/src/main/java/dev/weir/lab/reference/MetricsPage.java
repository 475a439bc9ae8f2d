package dev.weir.lab.reference;

import dev.weir.engine.Metric;
import io.micrometer.core.instrument.Meter;
import io.micrometer.prometheusmetrics.PrometheusNamingConvention;
import java.util.List;
import java.util.stream.Stream;

/** Lists each {@link Metric} under its name in Prometheus. */
final class MetricsPage {

  private MetricsPage() {}

  static String text() {
    var page = new MarkdownPage("Metrics", "Metric.java");
    page.paragraph(
        "A node serves those of its roles and its job at `/metrics`. See [monitoring](../how-to/monitor.md).");
    page.table(
        List.of("Metric", "Meaning"), Stream.of(Metric.values()).map(MetricsPage::row).toList());
    return page.toString();
  }

  private static List<String> row(Metric metric) {
    Meter.Id id = metric.id();
    String name = id.getConventionName(new PrometheusNamingConvention());
    String suffix = id.getType() == Meter.Type.COUNTER ? "_total" : "";
    String labels = metric.labels().isEmpty() ? "" : "{" + String.join(",", metric.labels()) + "}";
    return List.of(MarkdownPage.code(name + suffix + labels), id.getDescription());
  }
}

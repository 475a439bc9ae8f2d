package dev.weir.lab.common;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads a local node's metrics. */
public final class MetricsScraper {

  private static final Pattern METRIC = Pattern.compile("(?m)^weir_(\\w+)(?:\\{.*})? (\\S+)$");

  private MetricsScraper() {}

  /** By their names after {@code weir_}. Empty while the node is starting. */
  public static Map<String, Double> scrape(int port) {
    try (InputStream in =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return parse(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      return Map.of();
    }
  }

  /** The same from a page that has been fetched. */
  public static Map<String, Double> parse(String page) {
    Map<String, Double> metrics = new HashMap<>();
    METRIC
        .matcher(page)
        .results()
        .filter(line -> !line.group(2).endsWith("Inf"))
        .forEach(line -> metrics.put(line.group(1), Double.parseDouble(line.group(2))));
    return metrics;
  }
}

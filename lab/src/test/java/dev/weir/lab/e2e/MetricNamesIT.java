package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricNamesIT {

  private static final Pattern METRIC = Pattern.compile("\\bweir_\\w+");

  @TempDir private Path folder;

  @Test
  void aNodeServesEveryMetricThatTheAlertsTheDashboardAndTheGuideName() throws Exception {
    try (Site site = new Site(folder)) {
      site.createInput(1, "LogAppendTime");
      int port = FreePorts.free();
      site.startNodeOn(port);
      site.awaitWindows(windows -> !windows.isEmpty());
      var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"));
      HttpClient client = HttpClient.newHttpClient();
      // A series for each broker can appear only once the gateway has learned of the brokers.
      String served =
          await()
              .atMost(Site.PATIENCE)
              .until(
                  () -> client.send(request.build(), BodyHandlers.ofString()).body(),
                  text -> text.contains("weir_kafka_broker_up"));

      List<String> listed =
          metrics(Files.readString(InstallDirectory.path().resolve("docs/reference/metrics.md")));
      assertThat(metrics(served.replaceAll("_seconds_(bucket|count|sum|max)", "_seconds")))
          .isSubsetOf(listed);

      for (String file :
          List.of(
              "deploy/prometheus/alerts.yaml",
              "deploy/grafana/weir.json",
              "docs/how-to/deploy.md")) {
        List<String> named = metrics(Files.readString(InstallDirectory.path().resolve(file)));
        assertThat(named).as(file).isNotEmpty().isSubsetOf(metrics(served));
      }
    }
  }

  private static List<String> metrics(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).distinct().toList();
  }
}

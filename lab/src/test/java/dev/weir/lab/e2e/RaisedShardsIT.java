package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.job.JobManifest;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaisedShardsIT {
  /** With room for two labels the breakdown is sampled on any machine, and so is recounted. */
  private static final String MORE =
      """
      shards: 2
      labels_per_stratum: 2
      rows_per_stratum: 16
      queries:
        devices:
          deadline: 2s
          sql: SELECT device, COUNT(*) AS events FROM impressions GROUP BY TUMBLE(INTERVAL '10' SECOND), device
        recent:
          deadline: 2s
          sql: >
            SELECT campaign_id, SUM(cost_micros) AS spend FROM impressions
            GROUP BY HOP(log_time, INTERVAL '2' SECOND, INTERVAL '6' SECOND), campaign_id
      """;

  private static final String JOB =
      JobFile.defaultText()
          .replace("fields:\n", "fields:\n  device: {type: text, optional: true}\n")
          .replace("queries:\n", MORE);

  @TempDir private Path folder;

  @Test
  @Tag("real-deadline")
  void resultsRecountsTotalsAndExportsGoOnThroughIt() throws Exception {
    try (Site site = new Site(folder, "30s", JOB)) {
      site.createInput(2, "LogAppendTime");
      int port = FreePorts.free();
      ChildProcess node = site.startNodeOn(port);
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowEnd();
      ExportIT.export(site, "--query", "pacing");
      ChildProcess load =
          site.start(
              "generate",
              "--topic=" + site.input(),
              "--scenario=steady",
              "--rate=2000",
              "--duration=0",
              "--max-lag=60");

      ChildProcess tail =
          site.start(
              "tail", "--namespace", site.topics().namespace(), "--query", "pacing", "--json");
      await().atMost(Site.PATIENCE).until(() -> tail.output().contains("\"shard\":1"));
      Path raised = site.write("raised.yaml", site.jobText().replace("shards: 2", "shards: 3"));
      Site.succeed(site.start("apply", "--job", raised));
      long boundaryMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      long toMs = boundaryMs + 2 * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);
      load.kill();
      await().atMost(Site.PATIENCE).until(() -> tail.output().contains("\"shard\":2"));
      tail.kill();

      assertTotal(site, port, fromMs, toMs);
      node.stop(Duration.ofSeconds(30));
      node = site.startNodeOn(port); // With the old file.
      site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(site.verify("--wait-for-recounts", 100)).containsPattern("Recounts: [1-9]");
      assertTotal(site, port, fromMs, toMs);
      node.stop(Duration.ofSeconds(30));

      List<JsonNode> pacing = pacing(site);
      assertThat(pacing)
          .filteredOn(record -> record.has("shards"))
          .allMatch(
              window ->
                  window.get("shards").asInt()
                      == (window.get("window_start").asLong() < boundaryMs ? 2 : 3));
      assertThat(pacing)
          .anyMatch(record -> record.has("group") && record.get("shard").asInt() == 2);
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(ExportIT.rows(site))
                      .filteredOn(row -> row.get("source").asText().equals("result"))
                      .hasSameSizeAs(pacing));
      site.run("replay", "--into", site.input() + "_again", "--to", toMs);
      assertThat(texts(site, site.input() + "_again", toMs))
          .isEqualTo(texts(site, site.topics().results(), toMs));
    }
  }

  @Test
  void theTopicsOfPanesGrowEvenOnceNoQueryIsComposed() throws Exception {
    try (Site site = new Site(folder, "30s", JOB);
        var consumer = site.kafka().consumer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      String raised =
          site.jobText()
              .replace("shards: 2", "shards: 3")
              .replaceFirst("(?s)  devices:.*?SECOND\\), campaign_id\n", "");

      Site.succeed(site.start("apply", "--job", site.write("raised.yaml", raised)));

      assertThat(JobFile.parse(raised).composes()).isFalse();
      for (String topic : List.of(site.topics().panes(), site.topics().paneRecounts())) {
        assertThat(consumer.partitionsFor(topic)).hasSize(3);
      }
    }
  }

  @Test
  void anEarlierVersionComesBackOnTheRaisedShardsThoughItsFileWouldBeRefused() throws Exception {
    try (Site site = new Site(folder, "30s", JobFile.defaultText() + "\nshards: 2\n")) {
      site.createInput(2, "LogAppendTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      String raised = site.jobText().replace("shards: 2", "shards: 3").replace("1%\n", "2%\n");
      Site.succeed(site.start("apply", "--job", site.write("raised.yaml", raised)));
      MistakesIT.assertExplained(
          site.start("apply", "--job", site.write("first.yaml", site.jobText())), "shards");

      site.run("apply", "--back-to", 1);

      JobManifest latest = JobManifest.read(site.kafka(), site.topics()).orElseThrow();
      assertThat(latest.jobFile()).isEqualTo(site.jobText());
      assertThat(latest.shards()).isEqualTo(3);
      site.awaitWindowsPast(latest.firstWindowMs() + Site.WINDOW_MS);
    }
  }

  private static void assertTotal(Site site, int port, long fromMs, long toMs) {
    long impressions =
        BillsIT.recountAndBill(site, "--query", "pacing", "--from", fromMs, "--to", toMs)
            .lines()
            .skip(1)
            .filter(line -> line.split(",", -1).length == 8)
            .mapToLong(line -> Long.parseLong(line.split(",", -1)[5]))
            .sum();
    assertThat(impressions).isPositive();
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(
                        GatewayIT.ask(port, "totals?from=%d&to=%d".formatted(fromMs, toMs))
                            .at("/rows/0/measures/impressions"))
                    .map(JsonNode::asLong)
                    .containsOnly(impressions));
  }

  private static List<JsonNode> pacing(Site site) {
    return site.results(site.topics().results()).stream()
        .filter(record -> record.query().equals("pacing"))
        .map(RawResultRecord::json)
        .toList();
  }

  private static List<String> texts(Site site, String topic, long toMs) {
    return site.results(topic).stream()
        .filter(record -> record.windowEnd() <= toMs)
        .map(RawResultRecord::text)
        .sorted()
        .toList();
  }
}

package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportIT {

  private static final String CORRECTION =
      """
      {"kind":"window","query":"pacing","window_start":10000,"window_end":20000,"shard":0,
       "shards":2,"rows":0}""";

  private static final String CORRECTED_ROW =
      """
      {"kind":"row","query":"pacing","window_start":10000,"window_end":20000,"shard":0,
       "group":{"campaign_id":"dropped"}}""";

  @TempDir private Path folder;

  @Test
  void everyRecordIsExportedOnceThoughExportersAreKilledAndOverlap() throws Exception {
    try (Site site = new Site(folder, "30s", JobFile.defaultText() + "\nshards: 2\n");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(2, "LogAppendTime");
      ChildProcess node = site.startNode("--exact");
      site.awaitWindows(windows -> !windows.isEmpty());
      Impressions events = new Impressions(site.input());

      ChildProcess killed = export(site);
      events.send(producer, 500, 2);
      await().atMost(Site.PATIENCE).until(() -> spend(rows(site)) == events.spend());
      killed.kill();
      events.send(producer, 500, 2);
      ChildProcess overtaken = export(site);
      export(site);
      events.send(producer, 500, 2);

      assertThat(overtaken.awaitExit(Site.PATIENCE)).isOne();
      assertThat(overtaken.output()).contains("has taken over");
      site.awaitWindowsPast(System.currentTimeMillis());
      node.stop(Duration.ofSeconds(30));
      int records = site.resultsAndMarks(site.topics().results()).size();
      List<JsonNode> rows =
          await().atMost(Site.PATIENCE).until(() -> rows(site), all -> all.size() >= records);
      assertThat(rows).extracting(row -> row.get("id")).doesNotHaveDuplicates().hasSize(records);
      assertThat(spend(rows)).isEqualTo(events.spend());

      producer.send(new ProducerRecord<>(site.topics().corrections(), 0, null, CORRECTION)).get();
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(rows(site))
                      .extracting(row -> row.get("id").asText())
                      .containsOnlyOnce("10000-correction-0-window"));

      for (String record : List.of(CORRECTED_ROW, CORRECTION, CORRECTION)) {
        producer.send(new ProducerRecord<>(site.topics().corrections(), 0, null, record)).get();
      }
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(rows(site))
                      .filteredOn(row -> row.get("campaign_id").asText().equals("dropped"))
                      .extracting(row -> row.get("source").asText())
                      .containsExactly("correction", "superseded"));
    }
  }

  static ChildProcess export(Site site, Object... options) {
    List<Object> all = new ArrayList<>(List.of("--namespace", site.topics().namespace()));
    all.addAll(List.of(options));
    ChildProcess exporter = site.start("export", all.toArray());
    await().atMost(Site.PATIENCE).until(() -> exporter.output().contains("Exporting to"));
    return exporter;
  }

  static List<JsonNode> rows(Site site) {
    List<JsonNode> rows = new ArrayList<>();
    String topic = site.topics().namespace() + ".rows.pacing";
    try (CommittedRecordReader<JsonNode> feed =
        new CommittedRecordReader<>(
            site.kafka(), topic, 0, (value, stamp) -> JsonRecords.parse(value, JsonNode.class))) {
      while (!feed.isCaughtUp()) {
        rows.addAll(feed.poll());
      }
    }
    return rows;
  }

  private static long spend(List<JsonNode> rows) {
    return rows.stream().mapToLong(row -> row.get("spend").asLong()).sum();
  }
}

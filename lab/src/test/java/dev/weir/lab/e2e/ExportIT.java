package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.batch.TopicCodecs;
import dev.weir.query.JobFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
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

  private static final String BY_CAMPAIGN =
      """
      topic: impressions
      shards: 2
      fields:
        campaign_id: {type: text}
        cost_micros: {type: integer, min: -1, max: 10000}
      queries:
        pacing:
          deadline: 2s
          sql: >
            SELECT campaign_id, SUM(cost_micros) AS spend
            FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), campaign_id
      """;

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

  @Test
  void aClientWithoutLz4CanReadTheExportOfAJobInGzipWhateverTheBrokersCodec() throws Exception {
    String job = JobFile.defaultText() + "\nresults_codec: gzip\n";
    try (LocalKafka kafka =
            LocalKafka.in(folder.resolve("kafka"))
                .heap("256m")
                .configure((address, settings) -> settings.put("compression.type", "zstd"))
                .start();
        Site site = new Site(folder, "30s", job, kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      site.startNode("--roles=reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      export(site);
      await().atMost(Site.PATIENCE).until(() -> !rows(site).isEmpty());

      assertThat(TopicCodecs.of(site.kafka(), site.topics().namespace() + ".rows.pacing"))
          .isSubsetOf("gzip", "none");
      assertThat(TopicCodecs.of(site.kafka(), site.topics().results())).isSubsetOf("gzip", "none");
    }
  }

  @Test
  void totalsByStepEndAsTheTruthThoughTheirExportIsKilledInAStep() throws Exception {
    try (Site site = new Site(folder, "30s", BY_CAMPAIGN);
        Beacons beacons = new Beacons(site.input(), 2);
        var producer = Impressions.producer(Map.of())) {
      String topic = site.topics().namespace() + ".rows.pacing.6s";
      site.createInput(2, "LogAppendTime");
      site.startNode("--roles=reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      ChildProcess killed = export(site, "--step", "6s");
      await()
          .atMost(Site.PATIENCE)
          .pollInSameThread()
          .until(
              () -> {
                beacons.send(20);
                return spendByStep(site, topic).size() > 10;
              });
      killed.kill();

      // It is as if that export had begun to write a step again, with a group that had no events.
      ObjectNode stray = (ObjectNode) rows(site, topic).get(0);
      String key = stray.get("id").asText().replaceAll("total-.*", "total-stray");
      stray.put("id", key).put("kind", "row").put("campaign_id", "stray");
      producer.send(new ProducerRecord<>(topic, 0, key, stray.toString())).get();
      beacons.send(200);
      export(site, "--step", "6s");
      beacons.send(200);

      Map<String, Long> truth = new TreeMap<>();
      for (Beacons.Beacon each : beacons.all()) {
        truth.merge(each.timeMs() / 6000 * 6000 + " " + each.campaign(), each.cost(), Long::sum);
      }
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(() -> assertThat(spendByStep(site, topic)).isEqualTo(truth));
      MistakesIT.assertExplained(
          site.start(
              "export", "--namespace", site.topics().namespace(), "--step=1h", "--into", topic),
          "has records other than");
    }
  }

  @Test
  void anExportByStepRefusesTheTopicOfAnotherJob() throws Exception {
    try (Site site = new Site(folder, "30s", BY_CAMPAIGN);
        Site other = new Site(Files.createDirectory(folder.resolve("other")), "30s", BY_CAMPAIGN)) {
      String topic = site.topics().namespace() + ".rows.pacing.6s";
      for (Site each : List.of(site, other)) {
        each.createInput(1, "LogAppendTime");
        each.startNode("--roles=reader,merger");
      }
      site.awaitWindows(windows -> !windows.isEmpty());
      ChildProcess first = export(site, "--step", "6s");
      await().atMost(Site.PATIENCE).until(() -> first.output().contains("Wrote"));
      first.kill();
      other.awaitWindows(windows -> !windows.isEmpty());

      MistakesIT.assertExplained(
          other.start(
              "export", "--namespace", other.topics().namespace(), "--step=6s", "--into", topic),
          "has the totals of another job");
    }
  }

  /** As a table that upserts would have it. A row that is not complete and exact gives -1. */
  private static Map<String, Long> spendByStep(Site site, String topic) {
    Map<String, JsonNode> table = new HashMap<>();
    rows(site, topic).forEach(row -> table.put(row.get("id").asText(), row));
    return table.values().stream()
        .filter(
            row ->
                row.get("kind").asText().equals("row")
                    && row.get("source").asText().equals("total"))
        .collect(
            Collectors.toMap(
                row -> row.get("step_start") + " " + row.get("campaign_id").asText(),
                row ->
                    row.get("complete").asBoolean()
                            && row.get("spend_low").equals(row.get("spend_high"))
                        ? row.get("spend").asLong()
                        : -1));
  }

  static ChildProcess export(Site site, Object... options) {
    List<Object> all = new ArrayList<>(List.of("--namespace", site.topics().namespace()));
    all.addAll(List.of(options));
    ChildProcess exporter = site.start("export", all.toArray());
    await().atMost(Site.PATIENCE).until(() -> exporter.output().contains("Exporting to"));
    return exporter;
  }

  static List<JsonNode> rows(Site site) {
    return rows(site, site.topics().namespace() + ".rows.pacing");
  }

  static List<JsonNode> rows(Site site, String topic) {
    List<JsonNode> rows = new ArrayList<>();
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

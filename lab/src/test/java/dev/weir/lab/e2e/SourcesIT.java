package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JsonRecords;
import dev.weir.lab.faults.rig.Wait;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that read several topics, on real processes. */
class SourcesIT {
  private static final String SPEND =
      """
        spend:
          deadline: 2s
          sql: >
            SELECT campaign_id, SUM(cost_micros) AS spent FROM wins
            GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id
      """;

  private static final String CLICK = "{\"campaign_id\":\"c%d\",\"region\":\"eu\"}";

  @TempDir private Path folder;
  private final String clicks = "clicks-" + UUID.randomUUID();
  private final Admin admin = SharedKafka.get().settings().admin();
  private final KafkaProducer<String, String> producer =
      Impressions.producer(Map.of("metadata.max.age.ms", 500));
  private long spent;
  private long clicked;

  @AfterEach
  void close() {
    producer.close();
    admin.close();
  }

  @Test
  void topicsOfTwoKindsGrowAndAreReplayedRecountedAndBilled() throws Exception {
    try (Site site = new Site(folder, "10s", example())) {
      site.createInput(2, "LogAppendTime");
      createClicks(1, "CreateTime");
      site.startNode();
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      send(site, 2, 1);
      admin
          .createPartitions(
              Map.of(
                  clicks, NewPartitions.increaseTo(3), site.input(), NewPartitions.increaseTo(3)))
          .all()
          .get();
      send(site, 3, 3);
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);

      List<RawResultRecord> results = site.results(site.topics().results());
      assertThat(results)
          .extracting(SourcesIT::asCut)
          .allMatch(record -> record.get("reasons").isEmpty());
      assertThat(Impressions.total(results, "spend")).isEqualTo(spent);
      assertThat(Impressions.total(results, "spent")).isEqualTo(spent);
      assertThat(Impressions.total(results, "clicks")).isEqualTo(clicked);
      site.verify();
      site.run("replay", "--into", clicks + "-again", "--to", toMs);
      assertThat(before(toMs, site.results(clicks + "-again"))).isEqualTo(before(toMs, results));
      for (String command : List.of("recount", "bill")) {
        assertThat(site.run(command, "--query", "pacing", "--from", fromMs, "--to", toMs))
            .contains("\"c0\",\"eu\",%d,120,120,1".formatted(120 * 7));
      }
      assertThat(site.run("doctor")).contains(clicks + ": ", site.input() + ": ");
      assertThat(site.run("status")).contains(clicks);
      assertThat(Site.succeed(site.start("check", "--job", folder.resolve("job.yaml"))))
          .contains("events of " + clicks, "It rests on clicks.");
    }
  }

  @Test
  void aSourceThatIsAddedWhileNoNodeRunsIsNotCutAtItsProducersWord() throws Exception {
    String alone = example().replaceFirst("(?s)  clicks:\n.*", "queries:\n" + SPEND);
    try (Site site = new Site(folder, "4s", alone)) {
      site.createInput(1, "CreateTime");
      createClicks(1, "CreateTime");
      var node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      node.kill();
      addClicks(site);
      long heldMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      Wait.untilTime(heldMs);
      producer
          .send(new ProducerRecord<>(clicks, 0, heldMs - 60_000, null, CLICK.formatted(0)))
          .get();
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      Wait.untilTime(toMs);
      site.startNode();
      site.awaitWindowsPast(toMs);

      assertThat(site.results(site.topics().results()))
          .filteredOn(result -> result.query().equals("pacing"))
          .anyMatch(result -> result.text().contains("uncertain_cut"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatIsGoneStopsOnlyItsOwnQueriesRecounts(boolean isReplaced) throws Exception {
    assertOnlyClicksLackRecounts(isReplaced, "");
  }

  @Test
  void soItDoesIfTheQueriesAreComposed() throws Exception {
    assertOnlyClicksLackRecounts(false, " HAVING COUNT(*) > 0");
  }

  private void assertOnlyClicksLackRecounts(boolean isReplaced, String having) throws Exception {
    String plain =
        "\n"
            .concat(
                SPEND
                    .replace("spend:", "clicked:")
                    .replace("SUM(cost_micros) AS spent FROM wins", "COUNT(*) AS n FROM clicks"));
    try (Site site =
        new Site(
            folder,
            "2s",
            example()
                .replaceFirst(
                    "(?s)\nqueries:.*",
                    "\nqueries:"
                        + (plain + SPEND).replace("), campaign_id", "), campaign_id" + having)))) {
      site.createInput(1, "LogAppendTime");
      createClicks(1, "LogAppendTime");
      site.startNode("--roles", "merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      send(site, 1, 1);
      site.awaitWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS);
      if (isReplaced) {
        admin.deleteTopics(List.of(clicks)).all().get();
        createClicks(1, "LogAppendTime");
      } else {
        site.expire(clicks);
      }

      site.startNode("--roles", "reader");

      await()
          .atMost(Site.PATIENCE)
          .until(() -> Impressions.total(site.results(site.topics().recounts()), "spent") == spent);
      assertThat(site.results(site.topics().recounts()))
          .extracting(RawResultRecord::json)
          .filteredOn(json -> json.has("unrecountable"))
          .isNotEmpty()
          .allMatch(json -> json.get("query").asText().equals("clicked"));
    }
  }

  @Test
  void aLightSourceIsRecountedOnceDecisionsHaveExpired() throws Exception {
    try (Site site = new Site(folder, "30s", example())) {
      site.createInput(1, "LogAppendTime");
      createClicks(1, "LogAppendTime");
      site.startNode();
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      long clickMs =
          producer.send(new ProducerRecord<>(clicks, CLICK.formatted(0))).get().timestamp();
      long toMs = (clickMs / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);
      site.expire(site.topics().decisions());

      assertThat(site.run("recount", "--query", "spend", "--from", fromMs, "--to", toMs))
          .doesNotContain("c0");
    }
  }

  /** Its bill needs a node to see the source's first cut within half a second. */
  @ParameterizedTest
  @ValueSource(strings = {"LogAppendTime", "CreateTime"})
  @Tag("real-deadline")
  void aSourceIsAddedToARunningJobAndItsLossFlagsOnlyWhatItFeeds(String stamps) throws Exception {
    String alone = example().replaceFirst("(?s)  clicks:\n.*", "queries:\n" + SPEND);
    try (Site site = new Site(folder, "4s", alone)) {
      site.createInput(2, stamps);
      createClicks(2, "CreateTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      send(site, 2, 2); // These clicks come before the job reads their topic.

      addClicks(site);
      long addedMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      site.awaitWindowsPast(addedMs);
      send(site, 2, 2);
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);
      // A slow machine may have left some to the recount.
      assertThat(site.run("recount", "--query", "pacing", "--from", addedMs, "--to", toMs))
          .contains("\"c0\",\"eu\",%d,60,60,1".formatted(60 * 7));
      site.verify();

      admin.deleteTopics(List.of(clicks)).all().get();
      long lostMs = System.currentTimeMillis();
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofMillis(500))
          .until(
              () -> {
                send(site, 2, 0);
                return site.results(site.topics().results()).stream()
                    .filter(row -> row.isRow() && row.json().get("window_start").asLong() > lostMs)
                    .collect(Collectors.groupingBy(row -> row.json().get("window_start")))
                    .values()
                    .stream()
                    .anyMatch(SourcesIT::lacksOnlyClicks);
              });
      assertThat(site.run("recount", "--query", "spend", "--from", addedMs, "--to", toMs))
          .contains("\"c0\",%d".formatted(60 * 7));
      assertThat(site.run("accept")).contains("No time is in doubt");
    }
  }

  @Test
  void aLightSourcesJunkDegradesTotalsAndRefusesBillsThoughAHeavyOnesDoesNot() throws Exception {
    try (Site site = new Site(folder, "30s", example() + "tolerance: 1%\n")) {
      site.createInput(2, "LogAppendTime");
      createClicks(1, "LogAppendTime");
      int port = FreePorts.free();
      ChildProcess node = site.startNodeOn(port);
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      send(site, 2, 0);
      producer.send(new ProducerRecord<>(site.input(), "junk")).get();
      long soundMs = (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      site.awaitWindowsPast(soundMs);
      producer.send(new ProducerRecord<>(clicks, "junk")).get();
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      assertThat(awaitTotal(port, fromMs, toMs, 2).get("past_tolerance").asBoolean()).isTrue();
      node.kill();
      site.startNodeOn(port);

      assertThat(awaitTotal(port, fromMs, soundMs, 1).get("past_tolerance").asBoolean()).isFalse();
      JsonNode row = awaitTotal(port, fromMs, toMs, 2).at("/rows/0");
      assertThat(row.get("reasons").toString()).contains("invalid_input");
      assertThat(row.at("/pace/clicks").asInt(Integer.MAX_VALUE)).isPositive();
      assertThat(site.run("bill", "--from", fromMs, "--to", soundMs)).doesNotContain("overstate");
      ChildProcess bill =
          site.start(
              "bill", "--namespace", site.topics().namespace(), "--from", fromMs, "--to", toMs);
      assertThat(bill.awaitExit(Site.PATIENCE)).isEqualTo(1);
      assertThat(bill.output()).contains("1 of them are of " + clicks);
    }
  }

  @Test
  void aNodeStartsAndReadsOneSourceThoughAnotherWasMadeAgainUnfitAndSmaller() throws Exception {
    try (Site site = new Site(folder, "4s", example())) {
      site.createInput(1, "LogAppendTime");
      createClicks(2, "LogAppendTime");
      ChildProcess first = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      first.stop(Site.PATIENCE);
      admin.deleteTopics(List.of(clicks)).all().get();
      createClicks(1, "CreateTime");

      site.startNode();
      site.awaitWindowsPast(System.currentTimeMillis());
      send(site, 1, 0);

      awaitExactSpend(site);
    }
  }

  @Test
  void aPartitionThatIsAddedWhileANewSourceIsDueCostsNoWindow() throws Exception {
    String alone = example().replaceFirst("(?s)  clicks:\n.*", "queries:\n" + SPEND);
    try (Site site = new Site(folder, "4s", alone)) {
      site.createInput(1, "LogAppendTime");
      createClicks(1, "CreateTime");
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      send(site, 1, 1);

      String source =
          "  clicks: {topic: %s, fields: {campaign_id: {type: text}}}\n".formatted(clicks);
      String query =
          SPEND
              .replace("spend:", "clicked:")
              .replace("SUM(cost_micros) AS spent FROM wins", "COUNT(*) AS n FROM clicks");
      String both = site.jobText().replace("queries:\n", source + "queries:\n" + query);
      Site.succeed(site.start("apply", "--job", site.write("both.yaml", both)));
      admin.createPartitions(Map.of(site.input(), NewPartitions.increaseTo(2))).all().get();
      send(site, 2, 0);

      awaitExactSpend(site);
    }
  }

  @Test
  void resultsGoOnWhileTheJobTopicRefusesToNumberANewPartition() throws Exception {
    try (Site site = new Site(folder, "2s", example())) {
      site.createInput(1, "LogAppendTime");
      createClicks(1, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, site.topics().job());
      var tiny =
          new AlterConfigOp(new ConfigEntry("max.message.bytes", "10"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(tiny))).all().get();
      admin.createPartitions(Map.of(clicks, NewPartitions.increaseTo(2))).all().get();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> node.output().contains("The input's new partitions"));
      long startMs = System.currentTimeMillis() + 3 * Site.WINDOW_MS;
      await()
          .atMost(Site.PATIENCE)
          .until(() -> System.currentTimeMillis() > startMs + 5 * Site.WINDOW_MS);

      assertThat(site.results(site.topics().results()))
          .anyMatch(record -> record.json().get("window_start").asLong() >= startMs);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LogAppendTime", "CreateTime"})
  void aPartitionWithoutANumberIsMissingUntilItHasOneAndIsThenRecounted(String stamps)
      throws Exception {
    try (Site site = new Site(folder, "2s", example())) {
      site.createInput(1, stamps);
      createClicks(1, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      limitJobTopicTo(site, 10);
      admin.createPartitions(Map.of(site.input(), NewPartitions.increaseTo(2))).all().get();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> node.output().contains("The input's new partitions"));
      for (int turn = 0; turn < 2; turn++) {
        send(site, 2, 1);
        long sentMs = System.currentTimeMillis();
        await()
            .atMost(Site.PATIENCE)
            .untilAsserted(
                () ->
                    assertThat(site.results(site.topics().results()))
                        .map(record -> record.json())
                        .filteredOn(
                            json ->
                                json.get("window_start").asLong() > sentMs
                                    && json.path("kind").asText().equals("window"))
                        .isNotEmpty()
                        .allMatch(
                            json -> json.path("reasons").toString().contains("missing_input")));
      }

      limitJobTopicTo(site, 1 << 20);
      awaitExactSpend(site);
    }
  }

  private void limitJobTopicTo(Site site, int bytes) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, site.topics().job());
    var limit = new ConfigEntry("max.message.bytes", Integer.toString(bytes));
    admin
        .incrementalAlterConfigs(
            Map.of(topic, List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  /** Waits until the exact results and recounts of the query of wins have all that was sent. */
  private void awaitExactSpend(Site site) {
    await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () -> {
              Map<String, Long> byRow = new HashMap<>();
              Stream.of(site.topics().results(), site.topics().recounts())
                  .flatMap(topic -> site.results(topic).stream())
                  .map(SourcesIT::asCut)
                  .filter(
                      row ->
                          row.path("basis").asText().equals("exact")
                              && row.at("/measures/spent").isObject())
                  .forEach(
                      row ->
                          byRow.put(
                              row.get("window_start") + " " + row.get("group"),
                              row.at("/measures/spent/high").asLong()));
              assertThat(byRow.values().stream().mapToLong(each -> each).sum()).isEqualTo(spent);
            });
  }

  private static JsonNode awaitTotal(int port, long fromMs, long toMs, int invalid) {
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/api/queries/pacing/totals?from=%d&to=%d"
                .formatted(port, fromMs, toMs));
    return await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .until(
            () -> {
              try (var in = uri.toURL().openStream()) {
                return JsonRecords.read(in.readAllBytes(), JsonNode.class);
              }
            },
            total -> total.get("events_invalid").asInt() == invalid);
  }

  private static boolean lacksOnlyClicks(List<RawResultRecord> rows) {
    return rows.stream()
        .map(RawResultRecord::json)
        .allMatch(
            row ->
                row.get("query").asText().equals("spend")
                    ? !row.get("degraded").asBoolean()
                    : row.get("reasons").toString().contains("missing_input")
                        && row.at("/measures/clicks/high").isNull()
                        && row.at("/measures/spend/high").equals(row.at("/measures/spend/low")));
  }

  private static JsonNode asCut(RawResultRecord record) {
    return record.json().has("as_cut") ? record.json().get("as_cut") : record.json();
  }

  private static Set<JsonNode> before(long timeMs, List<RawResultRecord> records) {
    return records.stream()
        .map(RawResultRecord::json)
        .filter(json -> json.get("window_end").asLong() <= timeMs)
        .collect(Collectors.toSet());
  }

  private String example() throws IOException {
    return Files.readString(InstallDirectory.path().resolve("examples/pacing-sources.yaml"))
            .replace("topic: clicks", "topic: " + clicks)
        + SPEND;
  }

  private void addClicks(Site site) throws Exception {
    String both =
        example()
            .replace("topic: impressions", "topic: " + site.input())
            .replace("'10' SECOND", "'2' SECOND")
            .replace("deadline: 2s", "deadline: 4s")
            .concat("namespace: " + site.topics().namespace());
    Site.succeed(site.start("apply", "--job", site.write("both.yaml", both)));
  }

  private void createClicks(int partitions, String stamps) throws Exception {
    var topic =
        new NewTopic(clicks, partitions, (short) 1)
            .configs(Map.of("message.timestamp.type", stamps));
    admin.createTopics(List.of(topic)).all().get();
  }

  /** Sixty events of each of five campaigns to each topic. Half of the impressions have keys. */
  private void send(Site site, int winPartitions, int clickPartitions) {
    for (int i = 0; i < 300; i++) {
      String win = CLICK.formatted(i % 5).replace("}", ",\"cost_micros\":7}");
      String key = i % 2 == 0 ? "c" + i % 5 + "|eu" : null;
      var unused = producer.send(new ProducerRecord<>(site.input(), i % winPartitions, key, win));
      spent += 7;
      if (clickPartitions > 0) {
        unused =
            producer.send(
                new ProducerRecord<>(clicks, i % clickPartitions, key, CLICK.formatted(i % 5)));
        clicked++;
      }
    }
    producer.flush();
  }
}

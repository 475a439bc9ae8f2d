package dev.weir.lab.e2e;

import static dev.weir.lab.e2e.LogDamage.damage;
import static dev.weir.lab.e2e.LogDamage.damageBatches;
import static dev.weir.lab.e2e.LogDamage.damageLargestBatch;
import static dev.weir.lab.e2e.LogDamage.logOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.result.LateMark;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.JobFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export makes again what no replica has. */
class ExportOfDamageIT {
  private static final String EMPTY_WINDOW =
      "{\"kind\":\"window\",\"query\":\"pacing\",\"window_start\":%d,\"window_end\":%d,\"shard\":0,\"rows\":0}";

  @TempDir private Path folder;

  @Test
  void resultsThatNoReplicaHasAreReplayedForTheExport() throws Exception {
    String text = JobFile.defaultText();
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "30s", text, kafka.settings());
        var producer = Impressions.producer(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      site.createInput(1, "LogAppendTime");
      site.startNode("--roles", "reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      new Impressions(site.input()).send(producer, 500, 1);
      long untilMs = System.currentTimeMillis() + Site.WINDOW_MS;
      site.awaitWindowsPast(untilMs + Site.WINDOW_MS);
      List<JsonNode> whole = exportedBefore(site, "whole", untilMs);

      damageLargestBatch(kafka, site.topics().results());

      assertThat(whole).anyMatch(row -> row.get("kind").asText().equals("row"));
      assertThat(exportedBefore(site, "mended", untilMs))
          .containsExactlyInAnyOrderElementsOf(whole);
    }
  }

  /** A transaction that is open at their close leaves windows that need recounts. */
  @ParameterizedTest
  @ValueSource(strings = {"AS spend,", "AS spend, SUM(cost_micros) + COUNT(*) AS composed,"})
  void recountsAndCorrectionsThatNoReplicaHasAreMadeAgain(String columns) throws Exception {
    String text = JobFile.defaultText().replace("AS spend,", columns) + "\nshards: 1\n";
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "2s", text, kafka.settings());
        var producer =
            Impressions.producer(
                Map.of("bootstrap.servers", kafka.bootstrap(), "transactional.id", "open"))) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode("--roles", "reader,merger");
      // A new node waits for its readers for ten seconds, however late that makes it.
      site.awaitWindows(windows -> windows.size() > 6);
      Impressions events = new Impressions(site.input());
      producer.initTransactions();
      producer.beginTransaction();
      events.send(producer, 500, 1);
      site.awaitWindowsPast(System.currentTimeMillis());
      producer.commitTransaction();
      String recounts = site.topics().recounts();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> Impressions.total(site.results(recounts), "spend") == events.spend());
      node.kill();
      haveAWindowCorrected(site);
      String corrections = site.topics().corrections();
      int count = site.results(recounts).size() + site.results(corrections).size();
      List<JsonNode> whole = exportedRecounts(site, "whole", count);

      for (String topic : List.of(recounts, corrections)) {
        damageLargestBatch(kafka, topic);
      }
      assertThat(exportedRecounts(site, "torn", count)).containsExactlyInAnyOrderElementsOf(whole);

      for (String topic : List.of(recounts, corrections)) {
        damageBatches(logOf(kafka, 0, topic), batch -> batch.isValid() && !batch.isControlBatch());
      }
      assertThat(exportedRecounts(site, "lost", count)).containsExactlyInAnyOrderElementsOf(whole);
    }
  }

  /** The change closes them early, while an open transaction makes them need recounts. */
  @Test
  void theRecountsOfARemovedQuerysLastWindowsAreMadeAgain() throws Exception {
    String text =
        """
        topic: impressions
        shards: 1
        lateness: 12s
        fields: {sold: {type: timestamp}}
        queries:
          timed: {sql: "SELECT COUNT(*) AS n FROM impressions GROUP BY TUMBLE(sold, INTERVAL '4' SECOND)"}
          plain: {sql: "SELECT COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND)"}
        """;
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "2s", text, kafka.settings());
        var producer =
            Impressions.producer(
                Map.of(
                    "bootstrap.servers",
                    kafka.bootstrap(),
                    "transactional.id",
                    "open",
                    "transaction.timeout.ms",
                    600_000))) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode("--roles", "reader,merger");
      site.awaitWindows(windows -> windows.size() > 6);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(site.input(), "{}")).get();
      Path without = site.write("without.yaml", site.jobText().replaceAll("  timed:.*\n", ""));
      Site.succeed(site.start("apply", "--force", "--job", without));
      long changeMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      long endMs = changeMs - changeMs % 4000;
      producer.send(new ProducerRecord<>(site.input(), "{\"sold\":%d}".formatted(endMs - 1))).get();
      site.awaitWindows(all -> all.stream().anyMatch(each -> each.windowStart() >= changeMs));
      producer.commitTransaction();
      String recounts = site.topics().recounts();
      await()
          .atMost(Site.PATIENCE)
          .until(
              () ->
                  site.results(recounts).stream()
                      .anyMatch(
                          each -> each.text().contains("timed") && each.windowEnd() == endMs));
      node.stop(Site.PATIENCE);
      List<JsonNode> whole = exportedRecountEnding(site, "whole", endMs);

      damageBatches(logOf(kafka, 0, recounts), batch -> !batch.isControlBatch());

      assertThat(exportedRecountEnding(site, "lost", endMs)).isEqualTo(whole);
    }
  }

  private static List<JsonNode> exportedRecountEnding(Site site, String into, long endMs) {
    return exportUntil(
        site,
        "timed",
        into,
        rows -> {
          rows.removeIf(
              row ->
                  row.get("source").asText().equals("result")
                      || row.get("window_end").asLong() != endMs);
          return rows.stream().anyMatch(row -> row.get("kind").asText().equals("window"));
        });
  }

  private static void haveAWindowCorrected(Site site) throws Exception {
    long endMs =
        site.results(site.topics().recounts()).stream()
            .filter(RawResultRecord::isRow)
            .findFirst()
            .orElseThrow()
            .windowEnd();
    byte[] notice = new StragglerNotice(endMs, 0).withLateSchema(false).toBytes();
    try (var producer = site.kafka().producer(Map.of())) {
      producer
          .send(
              new ProducerRecord<>(
                  site.topics().inputEnds(), TopicNames.INPUT_LOSSES, notice, notice))
          .get();
    }
    ChildProcess node = site.startNode("--roles", "reader,merger");
    var isDone = new AtomicBoolean();
    var sink =
        RecordSink.of(
            record ->
                StragglerNotice.parse(record.value())
                    .ifPresent(now -> isDone.set(now.isAnswered() && now.isCorrected())));
    try (var reader = new TopicReader(site.kafka())) {
      await()
          .atMost(Site.PATIENCE)
          .pollInSameThread()
          .until(
              () -> {
                reader.readAll(site.topics().inputEnds(), sink);
                return isDone.get();
              });
    }
    node.kill();
  }

  @Test
  void aLateMarkThatNoReplicaHasFollowsFromTheLackOfAReceipt() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "2s", JobFile.defaultText(), kafka.settings());
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of("transactional.id", "merger"))) {
      TopicNames topics = site.topics();
      for (String topic : List.of(topics.job(), topics.results(), topics.recounts())) {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      }
      var job = new JobManifest(site.jobText(), 0, 7, 1, "id");
      Function<byte[], ProducerRecord<byte[], byte[]>> result =
          json -> new ProducerRecord<>(topics.results(), json);
      producer.initTransactions();
      for (var record :
          List.of(
              job.toRecord(job.job()),
              RecordKind.WINDOW.mark(
                  result.apply(EMPTY_WINDOW.formatted(2000, 4000).getBytes(UTF_8)), 6000),
              RecordKind.LATE.mark(
                  result.apply(new LateMark("pacing", 2000, 4000, 0).toBytes()), 0),
              result.apply(EMPTY_WINDOW.formatted(4000, 6000).getBytes(UTF_8)))) {
        producer.beginTransaction();
        producer.send(record).get();
        producer.commitTransaction();
      }

      damage(kafka, topics.results(), "late", 0);

      assertThat(exportUntil(site, "rows", rows -> rows.size() >= 3))
          .map(row -> row.get("window_start") + " " + row.get("kind").asText())
          .containsExactly("2000 window", "2000 late", "4000 window");
    }
  }

  @Test
  void resultsThatNoReplicaHasAndThatCannotBeReplayedHaveNoUpperBound() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "2s", JobFile.defaultText(), kafka.settings());
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      TopicNames topics = site.topics();
      for (String topic : List.of(topics.job(), topics.results(), topics.recounts())) {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      }
      var job = new JobManifest(site.jobText(), 0, 7, 1, "id");
      producer.send(job.toRecord(job.job())).get();
      for (long startMs = 2000; startMs <= 10_000; startMs += 2000) {
        String window = EMPTY_WINDOW.formatted(startMs, startMs + 2000);
        // The rows of the fourth were in the damaged batch before it.
        String json = startMs == 8000 ? window.replace("\"rows\":0", "\"rows\":3") : window;
        producer.send(new ProducerRecord<>(topics.results(), json.getBytes(UTF_8))).get();
      }
      damageBatches(
          logOf(kafka, 0, topics.results()),
          batch -> batch.baseOffset() == 1 || batch.baseOffset() == 2);

      List<JsonNode> rows =
          exportUntil(site, "rows", all -> all.toString().contains("\"window_end\":12000"));
      assertThat(rows)
          .map(row -> row.get("window_start").asInt())
          .containsExactly(2000, 4000, 6000, 8000, 10_000);
      assertThat(rows.subList(1, 4))
          .allMatch(row -> row.get("degraded").asBoolean() && row.get("spend_high").isNull());
    }
  }

  @Test
  void anExportStopsAtADamagedCorrectionIfItMayNotFindOutWhoseThatWas() throws Exception {
    try (LocalKafka kafka =
            LocalKafka.in(folder.resolve("kafka"))
                .set(
                    "authorizer.class.name",
                    "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                .set("allow.everyone.if.no.acl.found", true)
                .start();
        Site site = new Site(folder, "2s", JobFile.defaultText(), kafka.settings());
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      TopicNames topics = site.topics();
      for (String topic :
          List.of(
              topics.job(),
              topics.results(),
              topics.recounts(),
              topics.corrections(),
              topics.recountLedger())) {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      }
      var ledger =
          new ResourcePattern(ResourceType.TOPIC, topics.recountLedger(), PatternType.LITERAL);
      var denial = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY);
      admin.createAcls(List.of(new AclBinding(ledger, denial))).all().get();
      var job = new JobManifest(site.jobText(), 0, 7, 1, "id");
      producer.send(job.toRecord(job.job())).get();
      for (long startMs = 2000; startMs <= 4000; startMs += 2000) {
        byte[] window = EMPTY_WINDOW.formatted(startMs, startMs + 2000).getBytes(UTF_8);
        producer.send(new ProducerRecord<>(topics.corrections(), window)).get();
      }
      damageBatches(logOf(kafka, 0, topics.corrections()), batch -> batch.baseOffset() == 0);

      MistakesIT.assertExplained(
          site.start("export", "--namespace", topics.namespace()), topics.recountLedger());
    }
  }

  private static List<JsonNode> exportedRecounts(Site site, String into, int count) {
    return exportUntil(
        site,
        into,
        rows -> {
          rows.removeIf(row -> row.get("source").asText().equals("result"));
          return rows.size() >= count;
        });
  }

  private static List<JsonNode> exportedBefore(Site site, String into, long untilMs) {
    return exportUntil(
        site, into, rows -> rows.removeIf(row -> row.get("window_start").asLong() >= untilMs));
  }

  private static List<JsonNode> exportUntil(
      Site site, String into, Predicate<List<JsonNode>> areEnough) {
    return exportUntil(site, "pacing", into, areEnough);
  }

  private static List<JsonNode> exportUntil(
      Site site, String query, String into, Predicate<List<JsonNode>> areEnough) {
    List<JsonNode> rows = new ArrayList<>();
    try (var export =
        site.start(
            "export", "--namespace", site.topics().namespace(), "--query", query, "--into", into)) {
      await().atMost(Site.PATIENCE).until(() -> export.output().contains("Exporting to"));
      try (var feed =
          new CommittedRecordReader<>(
              site.kafka(), into, 0, (value, stamp) -> JsonRecords.parse(value, JsonNode.class))) {
        await()
            .atMost(Site.PATIENCE)
            .pollInSameThread()
            .until(() -> rows.addAll(feed.poll()) && areEnough.test(rows));
      }
    }
    return rows;
  }
}

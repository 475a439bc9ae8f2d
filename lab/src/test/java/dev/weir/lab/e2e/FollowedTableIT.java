package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.formats.LocalRegistry;
import dev.weir.query.JobFile;
import dev.weir.query.table.FollowedTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lookup table that follows a compacted topic, on real processes. */
class FollowedTableIT {

  private static final String JOB =
      """
      topic: impressions
      fields:
        campaign_id: {type: text}
        cost_micros: {type: integer, min: 0, max: 1000000}
      tables:
        campaigns:
          topic: impressions_campaigns
          columns: {campaign_id: {type: text}, advertiser: {type: text}}
      queries:
        spend:
          sql: >
            SELECT e.campaign_id, advertiser, SUM(cost_micros) AS spend FROM impressions AS e
            JOIN campaigns AS c ON e.campaign_id = c.campaign_id
            GROUP BY TUMBLE(INTERVAL '2' SECOND), e.campaign_id, advertiser
          deadline: 2s
      """;

  @TempDir private Path folder;

  @Test
  void aCampaignThatMovesInABurstHasTheSameSpendEverywhereAfterCompaction() throws Exception {
    try (Site site = new Site(folder, "2s", JOB);
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(2, "CreateTime");
      createTable(
          site,
          Map.of(
              "segment.ms",
              "100",
              "min.cleanable.dirty.ratio",
              "0",
              "message.timestamp.type",
              "LogAppendTime"));
      put(site, producer, "moving", "old");
      put(site, producer, "staying", "old");
      ChildProcess slow = site.startNode("--cpus", 0.05);
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();

      AtomicLong sent = new AtomicLong();
      long movedMs = Long.MAX_VALUE;
      while (System.currentTimeMillis() - movedMs < 3 * Site.WINDOW_MS) {
        for (int i = 0; i < 20_000; i++) {
          var unused = producer.send(event(site, i % 2 == 0 ? "moving" : "staying"));
        }
        producer.flush();
        if (sent.addAndGet(20_000) == 400_000) {
          put(site, producer, "moving", "new");
          movedMs = System.currentTimeMillis();
        }
        if (movedMs != Long.MAX_VALUE) {
          put(site, producer, "moving", "new"); // Its segment rolls, so the cleaner can begin.
        }
        Thread.sleep(100); // It paces the load.
      }
      ChildProcess fresh = site.startNode();
      await().atMost(Site.PATIENCE).until(() -> fresh.output().contains("is running"));
      slow.stop(Site.PATIENCE);
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofMillis(500))
          .until(
              () -> {
                KafkaFutures.await(producer.send(event(site, "moving")));
                sent.incrementAndGet();
                return exactSpend(site).containsKey("moving,new");
              });
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      awaitCompaction(site, producer);
      site.awaitWindowsPast(toMs);

      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> exactSpend(site).values().stream().mapToLong(n -> n).sum(),
              spendOf(sent.get()));
      Map<String, Long> exact = exactSpend(site);
      fresh.stop(Site.PATIENCE);

      assertThat(site.results(site.topics().recounts())).isNotEmpty();
      assertThat(exact).containsOnlyKeys("moving,old", "moving,new", "staying,old");
      for (String command : List.of("recount", "bill")) {
        String csv = site.run(command, "--from", fromMs, "--to", toMs).replace("\"", "");
        exact.forEach(
            (group, spend) ->
                assertThat(csv.lines()).anyMatch(line -> line.endsWith(group + "," + spend)));
      }
      site.run("replay", "--into", site.input() + "_again");
      assertThat(texts(site, site.input() + "_again"))
          .isEqualTo(texts(site, site.topics().results()));
    }
  }

  @Test
  void aQueryJoinsTheRowsThatTheJobRecordedAtTheTime() throws Exception {
    try (Site site = new Site(folder, "30s", JOB);
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of());
      put(site, producer, "a", "old");
      long fromMs = System.currentTimeMillis();
      site.startNode("--roles", "reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      awaitGroups(site, producer, "a,old");
      put(site, producer, "a", "new");
      awaitGroups(site, producer, "a,new");
      long toMs = System.currentTimeMillis() + 1;
      site.awaitWindowsPast(toMs);
      String sql =
          "SELECT advertiser, SUM(cost_micros) FROM %s AS e JOIN campaigns AS c ON e.campaign_id = c.campaign_id GROUP BY advertiser";

      String answer =
          Site.succeed(
              site.start(
                  "query",
                  "--job",
                  folder.resolve("job.yaml"),
                  "--from",
                  fromMs - 10_000, // Before the job began, and before any event.
                  "--to",
                  toMs,
                  sql.formatted(site.input())));

      assertThat(BillsIT.rowsOf(site.run("recount", "--from", fromMs, "--to", toMs)))
          .hasSize(2)
          .allSatisfy(row -> assertThat(answer).contains(row.split(",", 4)[3] + ","));
      assertThat(answer).doesNotContain("has now");
    }
  }

  @Test
  void windowsSeeTheRowsThatTheTopicHasThroughAllThatHappensToIt() throws Exception {
    try (Site site = new Site(folder, "30s", JOB);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0));
        var writer = site.kafka().patient().producer(Map.of("transactional.id", site.input()))) {
      site.createInput(1, "LogAppendTime");
      ChildProcess first = site.startNode();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> first.output().contains("Waiting for the rows of table campaigns"));

      createTable(site, Map.of());
      writer.initTransactions();
      writer.beginTransaction();
      List.of("a", "b", "c").forEach(campaign -> put(site, writer, campaign, "first"));
      writer.commitTransaction();
      writer.beginTransaction();
      put(site, writer, "a", "aborted");
      writer.abortTransaction();
      awaitGroups(site, producer, "a,first", "b,first", "c,first");

      send(producer, tableOf(site), "b", null);
      send(producer, tableOf(site), "c", "not JSON");
      JsonNode window = awaitGroups(site, producer, "a,first");
      assertThat(window.path("reasons").toString()).contains("invalid_input");
      await()
          .atMost(Site.PATIENCE)
          .until(() -> site.status().troubles().toString().contains("campaigns has bad rows"));
      assertThat(first.output()).contains("has a bad row, that of key 'c'");
      assertThat(site.status().troubles().toString())
          .containsPattern("weir check --bootstrap \\S+ --job FILE");

      first.stop(Site.PATIENCE);
      put(site, producer, "c", "mended");
      site.startNode();
      awaitGroups(site, producer, "a,first", "c,mended");

      admin.deleteTopics(List.of(tableOf(site))).all().get();
      awaitGroups(site, producer, "a,first", "c,mended");
      createTable(site, Map.of());
      try (var another = site.kafka().patient().producer(Map.of())) {
        put(site, another, "b", "again");
      }
      awaitGroups(site, producer, "b,again");

      String wider =
          site.jobText()
              .replace("advertiser: {", "tier: {type: text, optional: true}, advertiser: {");
      Path file = site.write("wider.yaml", wider);
      assertThat(Site.succeed(site.start("check", "--job", file))).contains("has 1 rows in topic");
      Site.succeed(site.start("apply", "--job", file));
      site.awaitWindowsPast(
          JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs());
      awaitGroups(site, producer, "b,again");
      assertThat(texts(site, site.topics().results())).noneMatch(text -> text.contains("aborted"));
      site.verify();
    }
  }

  @Test
  void newColumnsThatAreFirstCopiedLateGiveEachWindowTheRowsOfItsTime() throws Exception {
    try (Site site = new Site(folder, "4s", JOB);
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of("message.timestamp.type", "LogAppendTime"));
      put(site, producer, "a", "old");
      ChildProcess node = site.startNode();
      awaitGroups(site, producer, "a,old");
      node.stop(Site.PATIENCE);

      String wider =
          site.jobText()
              .replace("advertiser: {", "tier: {type: text, optional: true}, advertiser: {");
      Site.succeed(site.start("apply", "--job", site.write("wider.yaml", wider)));
      long firstMs = JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs();
      long eventMs =
          await()
              .atMost(Site.PATIENCE)
              .until(
                  () -> KafkaFutures.await(producer.send(event(site, "a"))).timestamp(),
                  stampMs -> stampMs > firstMs + Site.WINDOW_MS && stampMs % Site.WINDOW_MS > 0);
      put(site, producer, "a", "new");
      site.startNode();

      awaitGroups(site, producer, "a,new");
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> !rowsOf(site, eventMs).isEmpty());
      assertThat(rowsOf(site, eventMs)).containsOnly("a,old");
    }
  }

  /** The groups of an event's window, in its result and its recount. */
  private static Set<String> rowsOf(Site site, long eventMs) {
    long windowMs = eventMs - eventMs % Site.WINDOW_MS;
    return spendIn(
            Stream.of(site.topics().results(), site.topics().recounts())
                .flatMap(topic -> byWindow(site, topic).getOrDefault(windowMs, List.of()).stream())
                .toList())
        .keySet();
  }

  @Test
  void aHistoryThatIsLostAfterTheJobTopicGivesThePastNoRowsAndIsPassedOverByReplay()
      throws Exception {
    try (Site site = new Site(folder, "4s", JOB);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of());
      put(site, producer, "a", "alice");
      ChildProcess node = site.startNode();
      long oldMs = awaitGroups(site, producer, "a,alice").get("window_start").asLong();
      put(site, producer, "a", "bob");

      admin.deleteTopics(List.of(site.topics().job())).all().get();
      await().atMost(Site.PATIENCE).until(() -> node.output().contains("writes it again"));
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .until(() -> JobManifest.read(site.kafka(), site.topics()).isPresent());
      node.stop(Site.PATIENCE);
      String history =
          site.topics().table(FollowedTable.of(JobFile.parse(site.jobText())).get(0).id());
      admin.deleteTopics(List.of(history)).all().get();
      site.startNode();
      long newMs = awaitGroups(site, producer, "a,bob").get("window_start").asLong();

      String namespace = site.topics().namespace();
      ChildProcess recount =
          site.start(
              "recount", "--namespace", namespace, "--from", oldMs, "--to", oldMs + Site.WINDOW_MS);
      assertThat(recount.awaitExit(Site.PATIENCE)).isNotZero();
      assertThat(recount.output()).contains("no longer has the rows").doesNotContain("bob");
      ChildProcess replay =
          site.start("replay", "--namespace", namespace, "--into", site.input() + "_again");
      replay.awaitExit(Site.PATIENCE);
      assertThat(replay.output()).contains("the rows that a table had then");
      assertThat(byWindow(site, site.input() + "_again")).containsKey(newMs);
    }
  }

  @Test
  void aRegistryThatIsDownStallsOnlyNewSchemasAndDroppingTheJoinLeavesThatTimeItsRecount()
      throws Exception {
    String plain =
        """
          plain:
            sql: >
              SELECT campaign_id, SUM(cost_micros) AS spend FROM impressions
              GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign_id
            deadline: 2s
        """;
    String schema =
        "{'type':'record','name':'C','fields':[{'name':'advertiser','type':'string'}]}"
            .replace('\'', '"');
    try (LocalRegistry registry = new LocalRegistry();
        Site site =
            new Site(
                folder,
                "4s",
                JOB.replace(
                        "    columns:",
                        "    format: avro\n    registry: " + registry.address() + "\n    columns:")
                    + plain);
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      registry.register(1, "AVRO", schema);
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of("message.timestamp.type", "LogAppendTime"));
      send(producer, tableOf(site), "a", "\0\0\0\0\1\2x");
      ChildProcess node = site.startNode();
      awaitGroups(site, producer, "a,x", "a,", "b,", "c,");
      node.stop(Site.PATIENCE);

      registry.failWith(503);
      send(producer, tableOf(site), "a", "\0\0\0\0\1\2y");
      node = site.startNode();
      awaitGroups(site, producer, "a,y", "a,", "b,", "c,");

      registry.register(2, "AVRO", schema);
      send(producer, tableOf(site), "a", "\0\0\0\0\2\2z");
      site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
      long stalledMs = KafkaFutures.await(producer.send(event(site, "a"))).timestamp();
      String unjoined = site.jobText().replaceFirst("(?s)tables:.*  plain:", "queries:\n  plain:");
      Site.succeed(site.start("apply", "--job", site.write("unjoined.yaml", unjoined)));
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () ->
                  JobHistory.read(site.kafka(), site.topics()).orElseThrow().unfinished().size()
                      == 1);
      node.stop(Site.PATIENCE);
      registry.failWith(0);
      site.startNode();

      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofSeconds(1))
          .until(() -> exactSpend(site).containsKey("a,z"));
      assertThat(byWindow(site, site.topics().recounts()))
          .containsKey(stalledMs - stalledMs % Site.WINDOW_MS);
    }
  }

  @Test
  void aRunningNodeReadsNewRowsByTheRegistryThatAChangeNames() throws Exception {
    String schema =
        "{'type':'record','name':'C','fields':[{'name':'%s','type':'string'},{'name':'%s','type':'string'}]}"
            .replace('\'', '"');
    try (LocalRegistry old = new LocalRegistry();
        LocalRegistry next = new LocalRegistry();
        Site site =
            new Site(
                folder,
                "4s",
                JOB.replace(
                    "    columns:",
                    "    format: avro\n    registry: " + old.address() + "\n    columns:"));
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      old.register(1, "AVRO", schema.formatted("advertiser", "agency"));
      next.register(1, "AVRO", schema.formatted("agency", "advertiser"));
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of("message.timestamp.type", "LogAppendTime"));
      String row = "\0\0\0\0\1\2x\2y";
      send(producer, tableOf(site), "a", row);
      site.startNode();
      awaitGroups(site, producer, "a,x");

      String changed = site.jobText().replace(old.address(), next.address());
      Site.succeed(site.start("apply", "--job", site.write("changed.yaml", changed)));
      site.awaitWindowsPast(
          JobManifest.read(site.kafka(), site.topics()).orElseThrow().firstWindowMs());
      send(producer, tableOf(site), "b", row);

      awaitGroups(site, producer, "a,x", "b,y");
    }
  }

  @Test
  void aQueryOfThePastJoinsTheRowsOfThatTimeFromTheHistoryOrTheTopicOrIsRefused() throws Exception {
    try (Site site = new Site(folder, "4s", JOB);
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of("segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
      put(site, producer, "moving", "old");
      ChildProcess node = site.startNode();
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      site.awaitWindowsPast(KafkaFutures.await(producer.send(event(site, "moving"))).timestamp());
      put(site, producer, "moving", "new");
      site.awaitWindowsPast(System.currentTimeMillis() + 2 * Site.WINDOW_MS);
      long toMs = KafkaFutures.await(producer.send(event(site, "moving"))).timestamp() + 1;
      site.awaitWindowsPast(toMs);
      node.stop(Site.PATIENCE);
      Path own = site.write("own.yaml", site.jobText());
      Path jobless =
          site.write("jobless.yaml", site.jobText().replaceFirst("namespace: ", "namespace: no"));
      String sql =
          "SELECT advertiser, COUNT(*) AS n FROM %s AS e JOIN campaigns AS c ON e.campaign_id = c.campaign_id GROUP BY advertiser"
              .formatted(site.input());
      Function<Path, ChildProcess> query =
          file -> site.start("query", "--job", file, "--from", fromMs, "--to", toMs, sql);

      MistakesIT.assertExplained(query.apply(jobless), "--trust-table-timestamps");
      ChildProcess trusting =
          site.start(
              "query",
              "--trust-table-timestamps",
              "--job",
              jobless,
              "--from",
              fromMs,
              "--to",
              toMs,
              sql);
      assertThat(Site.succeed(trusting)).contains("\"old\",1,", "\"new\",1,");
      awaitCompaction(site, producer);
      assertThat(Site.succeed(query.apply(own))).contains("\"old\",1,", "\"new\",1,");
      Path wider =
          site.write(
              "wider.yaml", site.jobText().replace("columns: {", "columns: {tier: {type: text}, "));
      assertThat(Site.succeed(query.apply(wider))).contains("\"old\",1,", "\"new\",1,");
      ChildProcess refused = query.apply(jobless);
      assertThat(refused.awaitExit(Site.PATIENCE)).isNotZero();
      assertThat(refused.output()).contains("invalid_input", "--present-rows");
      assertThat(
              Site.succeed(
                  site.start(
                      "query",
                      "--present-rows",
                      "--job",
                      jobless,
                      "--from",
                      fromMs,
                      "--to",
                      toMs,
                      sql)))
          .contains("\"new\",2,");
    }
  }

  @Test
  void aQueryJoinsATableThatTheJobDoesNotAtEachEventsOwnTime() throws Exception {
    String withAgencies =
        JOB.replace(
            "queries:",
            """
              agencies:
                topic: impressions_agencies
                columns: {campaign_id: {type: text}, agency: {type: text}}
            queries:""");
    try (Site site = new Site(folder, "4s", withAgencies);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      site.createInput(1, "CreateTime");
      createTable(site, Map.of());
      String agencies = site.input() + "_agencies";
      KafkaFutures.await(admin.createTopics(List.of(new NewTopic(agencies, 1, (short) 1))).all());
      put(site, producer, "a", "x");
      site.startNode("--roles", "reader,merger");
      long fromMs = site.awaitWindows(windows -> windows.size() > 1).get(1).windowStart();
      for (int atMs : List.of(0, 500)) {
        byte[] row =
            "{\"campaign_id\":\"a\",\"agency\":\"from %d\"}".formatted(atMs).getBytes(UTF_8);
        KafkaFutures.await(
            producer.send(
                new ProducerRecord<>(agencies, 0, fromMs + atMs, "a".getBytes(UTF_8), row)));
      }
      KafkaFutures.await(
          producer.send(
              new ProducerRecord<>(
                  site.input(), 0, fromMs + 1000, null, event(site, "a").value())));
      String sql =
          ("SELECT agency, advertiser, COUNT(*) FROM %s AS e JOIN campaigns AS c ON e.campaign_id = c.campaign_id"
                  + " JOIN agencies AS a ON e.campaign_id = a.campaign_id GROUP BY agency, advertiser")
              .formatted(site.input());
      Path own = site.write("own.yaml", site.jobText());

      assertThat(
              Site.succeed(
                  site.start(
                      "query",
                      "--trust-table-timestamps",
                      "--job",
                      own,
                      "--from",
                      fromMs,
                      "--to",
                      fromMs + 2000,
                      sql)))
          .contains("\"from 500\",\"x\",1,");
    }
  }

  private static Predicate<Long> spendOf(long events) {
    return spend -> spend == 7 * events;
  }

  /** Sends events of a, b and c until a window that begins after now has just these groups. */
  private static JsonNode awaitGroups(
      Site site, Producer<byte[], byte[]> producer, String... groups) {
    long nowMs = System.currentTimeMillis();
    return await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofMillis(300))
        .until(
            () -> {
              List.of("a", "b", "c")
                  .forEach(campaign -> KafkaFutures.await(producer.send(event(site, campaign))));
              return byWindow(site, site.topics().results()).tailMap(nowMs).values().stream()
                  .filter(records -> spendIn(records).keySet().equals(Set.of(groups)))
                  .flatMap(List::stream)
                  .filter(record -> record.has("rows") && record.get("events").asInt() >= 6)
                  .findAny();
            },
            found -> found.isPresent())
        .orElseThrow();
  }

  /** The sum of each window's recount, or else of its result if that is exact. */
  private static Map<String, Long> exactSpend(Site site) {
    Map<Long, List<JsonNode>> windows = byWindow(site, site.topics().results());
    windows.putAll(byWindow(site, site.topics().recounts()));
    return spendIn(
        windows.values().stream()
            .flatMap(List::stream)
            .map(record -> record.has("as_cut") ? record.get("as_cut") : record)
            .filter(record -> record.path("basis").asText().equals("exact"))
            .toList());
  }

  private static Map<String, Long> spendIn(List<JsonNode> records) {
    return records.stream()
        .filter(record -> record.has("group"))
        .collect(
            Collectors.toMap(
                row ->
                    row.at("/group/campaign_id").asText()
                        + ","
                        + row.at("/group/advertiser").asText(),
                row -> row.at("/measures/spend/low").asLong(),
                Long::sum));
  }

  private static NavigableMap<Long, List<JsonNode>> byWindow(Site site, String topic) {
    return texts(site, topic).stream()
        .map(text -> JsonRecords.parse(text.getBytes(UTF_8), JsonNode.class).orElseThrow())
        .collect(
            Collectors.groupingBy(
                record -> record.path("window_start").asLong(), TreeMap::new, Collectors.toList()));
  }

  private static List<String> texts(Site site, String topic) {
    return site.results(topic).stream().map(RawResultRecord::text).sorted().toList();
  }

  /** Writes to each partition, so that its segment rolls, until the old value is gone. */
  @Test
  void aChangeThatNarrowsATableIsAppliedThoughTheOldOneOutgrowsTheCommandsHeap() throws Exception {
    String notes = ", notes: {type: text}";
    String wide =
        JOB.replace("advertiser: {type: text}", "advertiser: {type: text}" + notes)
            .replace("AS spend FROM", "AS spend, COUNT(notes) AS noted FROM");
    try (Site site = new Site(folder, "2s", wide);
        var producer = Impressions.producer(Map.of("compression.type", "lz4"))) {
      site.createInput(1, "LogAppendTime");
      createTable(site, Map.of("message.timestamp.type", "LogAppendTime"));
      ChildProcess node = site.startNode("--roles=reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      node.stop(Site.PATIENCE);
      for (int row = 0; row < 40_000; row++) {
        String value = "{\"advertiser\":\"a\",\"notes\":\"%s\"}".formatted("n".repeat(4000));
        var unused = producer.send(new ProducerRecord<>(tableOf(site), "c" + row, value));
      }
      producer
          .send(new ProducerRecord<>(site.input(), "{\"campaign_id\":\"c1\",\"cost_micros\":7}"))
          .get();
      producer.flush();
      String narrow = site.jobText().replace(notes, "").replace(", COUNT(notes) AS noted", "");

      site.limitHeap("256m");
      String output = Site.succeed(site.start("apply", "--job", site.write("narrow.yaml", narrow)));

      assertThat(output).contains("not compared with the one that runs", "needs a larger heap");
    }
  }

  private static void awaitCompaction(Site site, Producer<byte[], byte[]> producer) {
    await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              put(site, producer, "moving", "new");
              List<String> rows = new ArrayList<>();
              try (TopicReader reader = new TopicReader(site.kafka())) {
                reader.readAll(
                    tableOf(site),
                    RecordSink.of(
                        row ->
                            rows.add(
                                new String(row.key(), UTF_8) + new String(row.value(), UTF_8))));
              }
              return rows.stream()
                  .noneMatch(row -> row.startsWith("moving") && row.contains("old"));
            });
  }

  private static String tableOf(Site site) {
    return site.input() + "_campaigns";
  }

  private static void createTable(Site site, Map<String, String> settings) {
    Map<String, String> all = new TreeMap<>(settings);
    all.put("cleanup.policy", "compact");
    try (Admin admin = site.kafka().admin()) {
      var topic = new NewTopic(tableOf(site), 2, (short) 1).configs(all);
      await()
          .atMost(Site.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(() -> admin.createTopics(List.of(topic)).all().get());
    }
  }

  private static void put(
      Site site, Producer<byte[], byte[]> producer, String campaign, String advertiser) {
    send(producer, tableOf(site), campaign, "{\"advertiser\":\"" + advertiser + "\"}");
  }

  private static void send(
      Producer<byte[], byte[]> producer, String topic, String key, String value) {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    KafkaFutures.await(producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), bytes)));
  }

  private static ProducerRecord<byte[], byte[]> event(Site site, String campaign) {
    String value = "{\"campaign_id\":\"" + campaign + "\",\"cost_micros\":7}";
    return new ProducerRecord<>(site.input(), value.getBytes(UTF_8));
  }
}

package dev.weir.lab.e2e;

import static dev.weir.lab.e2e.LogDamage.damage;
import static dev.weir.lab.e2e.LogDamage.damageBatches;
import static dev.weir.lab.e2e.LogDamage.invertByte;
import static dev.weir.lab.e2e.LogDamage.logOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.local.LocalKafka;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.core.job.WindowArithmetic;
import dev.weir.engine.job.InputNumbering;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SpareManifests;
import dev.weir.engine.result.LateMark;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.JobFile;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches of the job topic and of the results are damaged on some of three replicas, or on all. */
class DamagedBatchIT {
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final JobManifest JOB = new JobManifest(JobFile.defaultText(), 0, 7, 1, "id");
  private static final String ROWS = "weir.rows.pacing";
  private static final int MARKER_BYTES = 78;
  private static final String ROW =
      "{\"kind\":\"row\",\"query\":\"pacing\",\"window_start\":%d,\"window_end\":%d,\"shard\":0,\"group\":{\"region\":\"%s\"}}";
  private static final String WINDOW =
      "{\"kind\":\"window\",\"query\":\"pacing\",\"window_start\":%d,\"window_end\":%d,\"shard\":0,\"rows\":2}";

  @TempDir private Path folder;

  @Test
  void aSoundReplicaIsReadAndWhatNoneHasIsNeverTakenForWhole() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).brokers(3).heap("400m").start();
        Admin admin = kafka.settings().admin()) {
      for (String topic : List.of(TOPICS.job(), TOPICS.results(), TOPICS.recounts())) {
        admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(0, 1, 2))))).all().get();
      }
      write(kafka.settings());
      damage(kafka, TOPICS.job(), "job_file", 0, 1);
      damage(kafka, TOPICS.results(), "first-10000", 0);
      damage(kafka, TOPICS.results(), "first-20000", 0, 1, 2);

      assertThat(JobManifest.read(kafka.settings(), TOPICS)).contains(JOB);
      assertThat(exported(kafka, "30000 window"))
          .containsExactly(
              "10000 row",
              "10000 row",
              "10000 window",
              "20000 row",
              "10000 late",
              "20000 window, degraded",
              "30000 row",
              "30000 row",
              "30000 window");

      assertThat(tailedOffsets(kafka))
          .as("what a gateway or a late marker reads")
          .containsExactly(0L, 1L, 2L, 4L, 5L, 6L, 7L, 8L, 9L);

      // As a power cut might, this leaves the group's offsets behind the damaged rows.
      for (var group : admin.listGroups().all().get()) {
        admin.deleteConsumerGroups(List.of(group.groupId())).all().get();
      }
      damageLastRowsOnTheirLeader(kafka, admin);
      try (var producer = kafka.settings().producer(Map.of())) {
        byte[] next = ROW.formatted(40_000, 50_000, "next").getBytes(UTF_8);
        producer.send(new ProducerRecord<>(TOPICS.results(), next)).get();
      }
      assertThat(exported(kafka, "40000 row")).containsOnlyOnce("30000 window").hasSize(10);

      damage(kafka, TOPICS.job(), "job_file", 2);
      assertThatThrownBy(() -> JobManifest.read(kafka.settings(), TOPICS))
          .hasMessageContaining("damaged on every replica");

      kafka.broker(2).kill();
      try (var reader = new TopicReader(kafka.settings())) {
        var sink = RecordSink.of(record -> {}).onDamage(RecordSink.Damage.MEND_OR_PASS_OVER);
        assertThatThrownBy(() -> reader.readAll(TOPICS.job(), sink))
            .hasMessageContaining("a replica that may have it does not answer");
      }
    }
  }

  @Test
  void aProposalThatLostNeverStandsInForTheJob() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).start();
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      for (String topic : List.of(TOPICS.job(), TOPICS.ledger())) {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
      }
      producer.send(JOB.toRecord(JOB.job())).get();
      producer.send(new JobManifest(JOB.jobFile(), 0, 8, 1, "id").toRecord(JOB.job())).get();
      producer
          .send(JobIdHeader.mark(new ProducerRecord<>(TOPICS.ledger(), new byte[1]), JOB.id()))
          .get();
      var spares = SpareManifests.lacking(kafka.settings(), TOPICS, JobHistory.of(JOB, JOB.job()));

      damageBatches(logOf(kafka, 0, TOPICS.job()), batch -> batch.baseOffset() == 0);

      assertThatThrownBy(() -> JobManifest.read(kafka.settings(), TOPICS))
          .hasMessageContaining("version 1");
      assertThat(spares).hasSize(1);
      producer.send(spares.get(0)).get();
      assertThat(JobManifest.read(kafka.settings(), TOPICS)).contains(JOB);
    }
  }

  @Test
  void aLaterCopyOfTheJobStandsInForADamagedOne() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).start();
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      admin.createTopics(List.of(new NewTopic(TOPICS.job(), 1, (short) 1))).all().get();
      producer.send(JOB.toRecord(JOB.job())).get();
      producer.send(JOB.toRecord(JOB.job())).get();

      damage(kafka, TOPICS.job(), "job_file", 0);

      assertThatCode(() -> JobManifest.read(kafka.settings(), TOPICS).orElseThrow())
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Known issue (a limit): J-45, no node starts if both copies of a version are damaged",
      withExceptions = AssertionError.class)
  void aJobIsReadThoughItsSpareIsDamagedToo() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).start();
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      admin.createTopics(List.of(new NewTopic(TOPICS.job(), 1, (short) 1))).all().get();
      producer.send(JOB.toRecord(JOB.job())).get();
      var spares = SpareManifests.lacking(kafka.settings(), TOPICS, JobHistory.of(JOB, JOB.job()));
      producer.send(spares.get(0)).get();

      damageBatches(logOf(kafka, 0, TOPICS.job()), any -> true);

      assertThatCode(() -> JobManifest.read(kafka.settings(), TOPICS).orElseThrow())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aLaterCopyOfTheirNumbersSaysWhichSourceGrewFirst() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).start();
        Admin admin = kafka.settings().admin();
        var producer = kafka.settings().producer(Map.of())) {
      admin
          .createTopics(
              List.of(
                  new NewTopic(TOPICS.job(), 1, (short) 1),
                  new NewTopic("a", 2, (short) 1),
                  new NewTopic("b", 2, (short) 1)))
          .all()
          .get();
      var first = InputPartitions.of("a").covering(Map.of("a", 1, "b", 1));
      var grown = first.covering(Map.of("b", 2)).covering(Map.of("a", 2));
      producer.send(JOB.withInputs(first).toRecord(JOB.job())).get();
      producer.send(InputNumbering.record(TOPICS, grown)).get();
      var loser = first.covering(Map.of("a", 2, "b", 2));
      producer.send(InputNumbering.record(TOPICS, loser)).get();
      JobHistory sound = JobHistory.read(kafka.settings(), TOPICS).orElseThrow();
      var spares = SpareManifests.lacking(kafka.settings(), TOPICS, sound);

      damageBatches(logOf(kafka, 0, TOPICS.job()), batch -> batch.baseOffset() == 1);

      assertThatThrownBy(() -> JobHistory.read(kafka.settings(), TOPICS))
          .hasMessageContaining("the order in which the sources gained partitions");
      for (var spare : spares) {
        producer.send(spare).get();
      }
      JobHistory mended = JobHistory.read(kafka.settings(), TOPICS).orElseThrow();
      assertThat(mended.partitions()).isEqualTo(grown).isNotEqualTo(loser);
      assertThat(SpareManifests.lacking(kafka.settings(), TOPICS, mended)).isEmpty();
    }
  }

  @Test
  void aJobResumesThoughItsDefinitionAndItsCutsAreDamaged() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings());
        var producer = Impressions.producer(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      site.createInput(1, "CreateTime");
      ChildProcess node = site.startNode("--roles", "reader,merger");
      long fromMs = site.awaitWindows(windows -> !windows.isEmpty()).get(0).windowStart();
      new Impressions(site.input()).send(producer, 500, 1);
      long toMs =
          WindowArithmetic.ceiling(System.currentTimeMillis(), Site.WINDOW_MS) + 2 * Site.WINDOW_MS;
      site.awaitWindowsPast(toMs);
      List<String> bill = bill(site, fromMs, toMs);
      await()
          .atMost(Site.PATIENCE)
          .until(
              () ->
                  Files.readString(logOf(kafka, 0, site.topics().job()), ISO_8859_1)
                      .contains("spare"));
      node.kill();

      damage(kafka, site.topics().job(), "job_file", 0);
      damageBatches(logOf(kafka, 0, site.topics().cuts()), any -> true);
      site.startNode("--roles", "reader,merger");

      site.awaitWindowsPast(System.currentTimeMillis());
      assertThat(bill(site, fromMs, toMs)).isNotEmpty().isEqualTo(bill);
    }
  }

  @Test
  void aJobIsNotTakenBackToTheVersionBeforeADamagedOne() throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).start();
        Site site = new Site(folder, "30s", JobFile.defaultText(), kafka.settings())) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode("--roles", "reader,merger");
      site.awaitWindows(windows -> !windows.isEmpty());
      node.kill();
      String changed = site.jobText().replace("deadline: 30s", "deadline: 31s");
      Site.succeed(site.start("apply", "--job", site.write("changed.yaml", changed)));

      damage(kafka, site.topics().job(), "deadline: 31s", 0);

      assertThatThrownBy(() -> JobManifest.read(kafka.settings(), site.topics()))
          .hasMessageContaining("version 2");
    }
  }

  private static List<String> bill(Site site, long fromMs, long toMs) {
    return site.run(
            "recount", "--from", Instant.ofEpochMilli(fromMs), "--to", Instant.ofEpochMilli(toMs))
        .lines()
        .filter(line -> line.matches("\\S+,\\S+"))
        .toList();
  }

  private static void write(KafkaSettings kafka) {
    try (var producer = kafka.producer(Map.of("acks", "all", "linger.ms", 0))) {
      KafkaFutures.await(producer.send(JOB.toRecord(JOB.job())));
      for (long start = 10_000; start <= 30_000; start += 10_000) {
        long end = start + 10_000;
        List<String> records = new ArrayList<>();
        records.add(ROW.formatted(start, end, "first-" + start));
        records.add(ROW.formatted(start, end, "second"));
        if (start == 20_000) {
          records.add(new String(new LateMark("pacing", 10_000, 20_000, 0).toBytes(), UTF_8));
        }
        records.add(WINDOW.formatted(start, end));
        for (String record : records) {
          KafkaFutures.await(
              producer.send(new ProducerRecord<>(TOPICS.results(), record.getBytes(UTF_8))));
        }
      }
    }
  }

  private static void damageLastRowsOnTheirLeader(LocalKafka kafka, Admin admin) throws Exception {
    var rows = admin.describeTopics(List.of(ROWS)).allTopicNames().get().get(ROWS);
    Path logs = kafka.broker(rows.partitions().get(0).leader().id()).dataDir();
    try (var file =
        new RandomAccessFile(logs.resolve(ROWS + "-0/" + "0".repeat(20) + ".log").toFile(), "rw")) {
      invertByte(file, file.length() - MARKER_BYTES - 1);
    }
  }

  private static List<Long> tailedOffsets(LocalKafka kafka) {
    List<Long> offsets = new ArrayList<>();
    try (var log =
        new BatchFollower(
            kafka.settings(),
            TOPICS.results(),
            new long[1],
            (batch, any) -> offsets.add(batch.baseOffset()))) {
      log.read(0, 0, 10, Site.PATIENCE);
    }
    return offsets;
  }

  private List<String> exported(LocalKafka kafka, String last) {
    List<String> command = InstallDirectory.weir("export", "--bootstrap", kafka.bootstrap());
    List<String> rows = new ArrayList<>();
    try (ChildProcess export = ChildProcess.start(command, folder.resolve(last + ".log"))) {
      await().atMost(Site.PATIENCE).until(() -> export.output().contains("Exporting to"));
      try (var feed =
          new CommittedRecordReader<>(
              kafka.settings(),
              ROWS,
              0,
              (value, stamp) -> JsonRecords.parse(value, JsonNode.class))) {
        await()
            .atMost(Site.PATIENCE)
            .pollInSameThread()
            .until(
                () -> {
                  feed.poll().forEach(row -> rows.add(labelOf(row)));
                  return rows.contains(last);
                });
      }
    }
    return rows;
  }

  private static String labelOf(JsonNode row) {
    String flag = row.path("degraded").asBoolean() ? ", degraded" : "";
    return row.get("window_start") + " " + row.get("kind").asText() + flag;
  }
}

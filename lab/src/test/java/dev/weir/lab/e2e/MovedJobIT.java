package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.BrokerProcess;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.FreePorts;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.loss.InputLoss;
import dev.weir.engine.arrival.CutAfterRestore;
import dev.weir.engine.arrival.CutAtMove;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SavedJob;
import dev.weir.engine.node.JobArrival;
import dev.weir.gateway.backup.TotalsFolder;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.formats.LocalRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job is saved on one cluster and goes on at another, judged by what the producers sent. */
class MovedJobIT {

  private static final String JOB =
      """
      topic: impressions
      max_silence: off
      shards: 2
      fields: {c: {type: text}, cost: {type: integer, min: 0, max: 1000}}
      queries:
        q:
          deadline: 2s
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), c
      tables:
        limits: {topic: %s, columns: {c: {type: text}, most: {type: integer}, starts: {type: timestamp, optional: true}}}
      budgets: {all: {query: q, measure: spend, table: limits, by: c, limit: most, since: starts, notify_at: [100%%]}}
      """;

  private static final String WITH_IDS =
      """
      topic: impressions
      max_silence: off
      fields: {id: {type: text}, c: {type: text}, cost: {type: integer, min: 0, max: 1000}}
      queries:
        q:
          deadline: 2s
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), c
        once:
          deadline: 2s
          unique: {field: id, within: 10m}
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), c
      """;

  private static final String TWO_LONGS =
      """
      {"type": "record", "name": "E", "fields": [{"name": "c", "type": "string"},
        {"name": "%s", "type": "long"}, {"name": "%s", "type": "long"}]}
      """;

  private static final String WITH_REGISTRY =
      """
      topic: impressions
      max_silence: off
      format: avro
      registry: %s
      fields: {c: {type: text}, cost: {type: integer, min: 0, max: 1000}}
      queries:
        q:
          deadline: 2s
          sql: SELECT c, SUM(cost) AS spend FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), c
      """;

  private record Event(long stampMs, String campaign, long cost) {}

  @TempDir private Path folder;
  private final HttpClient http = HttpClient.newHttpClient();
  private final String limits = "limits-" + UUID.randomUUID();
  private final Random random = new Random(81);
  private final List<Event> sent = new ArrayList<>();

  @Test
  void totalsBillsAndAlertsGoOnAtAnotherClusterAndTheGapIsInDoubt() throws Exception {
    Path copy = folder.resolve("copy");
    try (LocalKafka other = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site old = new Site(folder, "20s", JOB.formatted(limits));
        Site moved = old.on(other.settings(), Files.createDirectory(folder.resolve("new")))) {
      prepare(old, 3);
      ChildProcess oldNode = old.startNode();
      old.awaitWindows(windows -> !windows.isEmpty());
      old.awaitBacklogAndWindowsPast(send(old));
      await().atMost(Site.PATIENCE).until(() -> alerts(old).contains("c0"));
      assertThat(old.run("totals save", "--to", copy)).doesNotContain("weir:");
      oldNode.kill();
      var contents = new TotalsFolder(copy).read();
      long firstMs = contents.job().versions().get(0).firstWindowMs();
      long savedMs = contents.job().untilMs();
      assertThat(refusal(old, "totals load", "--from", copy)).contains("already has a job");

      prepare(moved, 2);
      for (UnaryOperator<Admin> fate :
          List.<UnaryOperator<Admin>>of(MovedJobIT::dyingAfterOneTopic, admin -> admin)) {
        try (Admin admin = moved.kafka().admin()) {
          new JobArrival(moved.kafka(), fate.apply(admin), contents.job())
              .load(id -> dieWhileWriting(), warning -> {});
        } catch (CancellationException killed) {
          assertThat(JobHistory.read(moved.kafka(), moved.topics())).isEmpty();
        }
        assertThat(refusal(moved.startNode())).contains("has not finished");
      }
      try (var producer = moved.kafka().patient().producer(Map.of())) {
        producer.send(new ProducerRecord<>(moved.input(), new byte[] {0}, null)).get(); // No event.
      }
      assertThat(Site.succeed(moved.start("totals load", "--from", copy)))
          .contains("Loaded", "If it is a mirror");
      assertThat(Site.succeed(moved.start("totals load", "--from", copy))).contains("already has");
      assertThat(bill(moved, firstMs, savedMs)).isEqualTo(truth(savedMs));

      assertThat(moved.run("accept", "--to", firstMs)).contains("None of that time");
      assertThat(moved.run("accept")).contains("Accepted", "No node has run since the load");
      send(moved); // In the gap, after all that was accepted.
      int port = FreePorts.free();
      ChildProcess newNode = moved.startNodeOn(port);
      moved.awaitWindows(windows -> !windows.isEmpty());
      long endMs = (send(moved) / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
      moved.awaitBacklogAndWindowsPast(endMs);
      assertThat(totals(port, firstMs, endMs).findValues("high"))
          .isNotEmpty()
          .allMatch(JsonNode::isNull);
      await()
          .atMost(Site.PATIENCE)
          .until(() -> get(port, "/api/budgets/all").toString().contains("uncounted_input"));
      assertThat(refusal(moved, "bill", range(moved, firstMs, endMs))).contains("in doubt");
      assertThat(newNode.output()).doesNotContain("Kafka restarted");

      moved.run("accept", "--from", firstMs, "--to", System.currentTimeMillis());
      await()
          .atMost(Site.PATIENCE)
          .untilAsserted(
              () -> assertThat(exact(totals(port, firstMs, endMs))).isEqualTo(truth(endMs)));
      assertThat(bill(moved, firstMs, endMs)).isEqualTo(truth(endMs));
      assertThat(refusal(moved, "bill", range(moved, firstMs - 900_000, endMs)))
          .contains("The job began at " + Instant.ofEpochMilli(firstMs));
      assertThat(refusal(moved, "recount", range(moved, firstMs, endMs)))
          .contains("another cluster");
      put(moved, limits, "c1", "{\"most\":1}");
      await().atMost(Site.PATIENCE).until(() -> alerts(moved).contains("c1"));
      assertThat(alerts(moved)).containsExactly("c1");
    }
  }

  /** A broker whose clock steps back writes such a record. Here the topic lets a producer do it. */
  @Test
  void anEventThatIsStampedIntoTheLastSavedWindowKeepsItFromBeingBilled() throws Exception {
    try (Site site = new Site(folder, "20s", WITH_IDS);
        Admin admin = site.kafka().admin()) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      sendStamped(site, "seen", 0);
      long firstMs =
          JobHistory.read(site.kafka(), site.topics()).orElseThrow().first().firstWindowMs();
      awaitBill(site, firstMs, Map.of("cseen", 7L));
      node.stop(Site.PATIENCE);
      assertThat(site.run("totals save", "--to", folder.resolve("whole")))
          .doesNotContain("await a correction");
      long untilMs = new TotalsFolder(folder.resolve("whole")).read().job().untilMs();
      var input = new ConfigResource(ConfigResource.Type.TOPIC, site.input());
      var stamps =
          new AlterConfigOp(
              new ConfigEntry("message.timestamp.type", "CreateTime"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(input, List.of(stamps))).all().get();
      try (var producer = site.kafka().patient().producer(Map.of())) {
        var straggler =
            new ProducerRecord<byte[], byte[]>(
                site.input(), 0, untilMs - 1, null, "{}".getBytes(UTF_8));
        await()
            .atMost(Site.PATIENCE)
            .until(
                () ->
                    admin
                        .describeConfigs(List.of(input))
                        .all()
                        .get()
                        .get(input)
                        .get("message.timestamp.type")
                        .value()
                        .equals("CreateTime"));
        assertThat(producer.send(straggler).get().timestamp()).isLessThan(untilMs);
      }

      assertThat(site.run("totals save", "--to", folder.resolve("short")))
          .contains("1 windows await a correction");
      await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
      assertThat(Site.succeed(site.start("totals load", "--from", folder.resolve("short"))))
          .contains("Loaded");

      assertThat(refusal(site, "bill --query q", range(site, firstMs, untilMs)))
          .contains("another cluster");
    }
  }

  private enum NewInput {
    SAME,
    EMPTY,
    MIRROR
  }

  @ParameterizedTest
  @EnumSource
  void aMoveGoesByNoProducersStampAndBillsNoRetryTwice(NewInput input) throws Exception {
    boolean keepsItsInput = input == NewInput.SAME;
    Path copy = folder.resolve("copy");
    try (LocalKafka other = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site old = new Site(folder, "20s", WITH_IDS, other.settings());
        Site moved =
            old.on(
                keepsItsInput ? other.settings() : SharedKafka.get().settings(),
                Files.createDirectory(folder.resolve("new")))) {
      old.createInput(1, "CreateTime");
      ChildProcess oldNode = old.startNode();
      old.awaitWindows(windows -> !windows.isEmpty());
      sendStamped(old, "ahead", 600_000);
      long firstMs =
          JobHistory.read(old.kafka(), old.topics()).orElseThrow().first().firstWindowMs();
      awaitBill(old, firstMs, Map.of("cahead", 7L));
      old.run("totals save", "--to", copy);
      oldNode.kill();
      if (keepsItsInput) {
        await().atMost(Site.PATIENCE).untilAsserted(() -> old.run("remove", "--yes"));
      } else {
        moved.createInput(1, "CreateTime");
      }
      if (input == NewInput.MIRROR) {
        mirrorAtOtherOffsets(old, moved);
      }
      assertThat(Site.succeed(moved.start("totals load", "--from", copy))).doesNotContain("weir:");

      sendStamped(moved, "behind", -600_000);
      moved.startNode();
      moved.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> moved.run("accept").contains("Accepted"));
      long fromMs = System.currentTimeMillis() / Site.WINDOW_MS * Site.WINDOW_MS;
      sendStamped(moved, "ahead", 0);

      long endMs = awaitBill(moved, firstMs, Map.of("cahead", 14L, "cbehind", 7L));
      assertThat(refusal(moved, "recount --query once", range(moved, fromMs, endMs)))
          .contains("drops copies of earlier events", "weir totals load");
    }
  }

  @Test
  void anEventThatAMirrorStampsAfterTheSaveIsBilledOnce() throws Exception {
    Path copy = folder.resolve("copy");
    try (LocalKafka other = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site old = new Site(folder, "20s", WITH_IDS);
        Site moved = old.on(other.settings(), Files.createDirectory(folder.resolve("new")))) {
      old.createInput(1, "LogAppendTime");
      ChildProcess oldNode = old.startNode();
      old.awaitWindows(windows -> !windows.isEmpty());
      long firstMs =
          JobHistory.read(old.kafka(), old.topics()).orElseThrow().first().firstWindowMs();
      sendStamped(old, "once", 0);
      awaitBill(old, firstMs, Map.of("conce", 7L));
      old.run("totals save", "--to", copy);
      oldNode.kill();
      moved.createInput(1, "LogAppendTime");
      sendStamped(moved, "once", 0); // The mirror's copy.
      sendStamped(moved, "after", 0);
      assertThat(Site.succeed(moved.start("totals load", "--from", copy))).doesNotContain("weir:");
      moved.startNode();
      moved.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> moved.run("accept").contains("Accepted"));

      awaitBill(moved, firstMs, Map.of("conce", 7L, "cafter", 7L));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: MOVE-EMPTY, saved events count twice if a mirror begins after the load",
      withExceptions = AssertionError.class)
  void soIsOneThatAMirrorCopiesOnlyAfterTheLoad() throws Exception {
    Path copy = folder.resolve("copy");
    try (LocalKafka other = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site old = new Site(folder, "20s", WITH_IDS);
        Site moved = old.on(other.settings(), Files.createDirectory(folder.resolve("new")))) {
      old.createInput(1, "CreateTime");
      ChildProcess oldNode = old.startNode();
      old.awaitWindows(windows -> !windows.isEmpty());
      long firstMs =
          JobHistory.read(old.kafka(), old.topics()).orElseThrow().first().firstWindowMs();
      sendStamped(old, "once", 0);
      awaitBill(old, firstMs, Map.of("conce", 7L));
      old.run("totals save", "--to", copy);
      oldNode.kill();
      moved.createInput(1, "CreateTime");
      Site.succeed(moved.start("totals load", "--from", copy));
      mirror(old, moved, 1, 0, 1);
      moved.startNode();
      moved.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> moved.run("accept").contains("Accepted"));

      assertThat(awaitAnyBill(moved, firstMs)).isEqualTo(Map.of("conce", 7L));
    }
  }

  private static Map<String, Long> awaitAnyBill(Site site, long fromMs) {
    return await()
        .atMost(Site.PATIENCE)
        .ignoreExceptionsInstanceOf(AssertionError.class)
        .until(
            () -> {
              long endMs = (System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS;
              site.awaitBacklogAndWindowsPast(endMs);
              return bill(site, fromMs, endMs);
            },
            bill -> !bill.isEmpty());
  }

  /** It copies some offsets of one partition, and deals them to its own in turn. */
  private static void mirror(Site from, Site to, int partitions, long start, long end) {
    try (var reader = new TopicReader(from.kafka());
        var producer = to.kafka().patient().producer(Map.of())) {
      reader.readRange(
          new TopicPartition(from.input(), 0),
          start,
          end,
          RecordSink.of(
              its ->
                  KafkaFutures.await(
                      producer.send(
                          new ProducerRecord<>(
                              to.input(),
                              (int) (its.offset() % partitions),
                              its.timestamp(),
                              its.key(),
                              its.value())))));
    }
  }

  private static void replaceInput(Site site, int partitions, String stamps) throws Exception {
    try (Admin admin = site.kafka().admin()) {
      admin.deleteTopics(List.of(site.input())).all().get();
      await()
          .atMost(Site.PATIENCE)
          .until(() -> !admin.listTopics().names().get().contains(site.input()));
    }
    site.createInput(partitions, stamps);
  }

  @Test
  void aLoadIsRefusedUnlessItCanTellWhichOfAMirrorsRecordsAreSaved() throws Exception {
    Path copy = folder.resolve("copy");
    try (LocalKafka other = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site old = new Site(folder, "20s", WITH_IDS);
        Site moved = old.on(other.settings(), Files.createDirectory(folder.resolve("new")))) {
      old.createInput(1, "CreateTime");
      ChildProcess oldNode = old.startNode();
      old.awaitWindows(windows -> !windows.isEmpty());
      long firstMs =
          JobHistory.read(old.kafka(), old.topics()).orElseThrow().first().firstWindowMs();
      for (String id : List.of("a", "b", "c")) {
        sendStamped(old, id, 0);
      }
      awaitBill(old, firstMs, Map.of("ca", 7L, "cb", 7L, "cc", 7L));
      old.run("totals save", "--to", copy);
      oldNode.kill();
      sendStamped(old, "flying", -600_000);
      SavedJob saved = new TotalsFolder(copy).read().job();

      moved.createInput(1, "CreateTime");
      mirror(old, moved, 1, 0, 2);
      assertThat(refusal(moved, "totals load", "--from", copy)).contains("let it catch up");
      for (String stamps : List.of("CreateTime", "LogAppendTime")) {
        replaceInput(moved, 2, stamps);
        mirror(old, moved, 2, 0, 4);
        assertThatThrownBy(() -> load(moved, saved)).hasMessageContaining("was not found");
      }

      replaceInput(moved, 2, "CreateTime");
      mirror(old, moved, 2, 0, 3);
      assertThat(Site.succeed(moved.start("totals load", "--from", copy))).doesNotContain("weir:");
      mirror(old, moved, 2, 3, 4);
      moved.startNode();
      moved.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> moved.run("accept").contains("Accepted"));
      awaitBill(moved, firstMs, Map.of("ca", 7L, "cb", 7L, "cc", 7L, "cflying", 7L));
    }
  }

  @Test
  void aLoadOntoARestoredKafkaBillsAllNewEventsAndItsResultsReplayOnceAccepted() throws Exception {
    Path copy = folder.resolve("copy");
    Path backup = folder.resolve("backup");
    try (LocalKafka kafka = LocalKafka.in(folder.resolve("kafka")).heap("512m").start();
        Site site = new Site(folder, "20s", WITH_IDS, kafka.settings())) {
      BrokerProcess broker = kafka.brokers().get(0);
      site.createInput(1, "CreateTime");
      sendStamped(site, "early", -600_000);
      broker.kill();
      copyTree(broker.dataDir(), backup);
      broker.start();
      kafka.awaitReady();
      ChildProcess oldNode = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      long firstMs =
          JobHistory.read(site.kafka(), site.topics()).orElseThrow().first().firstWindowMs();
      sendStamped(site, "a", 0);
      sendStamped(site, "b", 0);
      awaitBill(site, firstMs, Map.of("ca", 7L, "cb", 7L));
      site.run("totals save", "--to", copy);
      oldNode.kill();

      broker.kill();
      Files.move(broker.dataDir(), folder.resolve("lost"));
      Files.move(backup, broker.dataDir());
      broker.start();
      kafka.awaitReady();
      for (String id : List.of("c", "d", "e")) {
        sendStamped(site, id, 0);
      }
      SavedJob bare = withoutLandmarks(new TotalsFolder(copy).read().job());
      assertThatThrownBy(() -> load(site, bare)).hasMessageContaining("as if they were restored");
      assertThat(Site.succeed(site.start("totals load", "--from", copy)))
          .contains("as after a restore");
      site.startNode();
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis() + Site.WINDOW_MS);
      sendStamped(site, "c", 0); // Its first copy is in doubt, so it is not known for one.
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      awaitUniqueWindowFrom(site, toMs);
      await().atMost(Site.PATIENCE).until(() -> site.run("accept").contains("Accepted"));

      awaitBill(site, firstMs, Map.of("ca", 7L, "cb", 7L, "cc", 14L, "cd", 7L, "ce", 7L));
      assertThat(site.run("replay", "--into", site.input() + "_again", "--to", toMs))
          .doesNotContain("cannot");
    }
  }

  /** As 0.3.0 saved it. */
  private static SavedJob withoutLandmarks(SavedJob job) {
    return new SavedJob(
        job.namespace(),
        job.untilMs(),
        job.versions(),
        job.accepted(),
        job.notes(),
        null,
        null,
        null);
  }

  @Test
  void aCopyWithoutLandmarksDoubtsOnlyALogThatLooksRestored() throws Exception {
    assertThat(doubtedAfter(0, 0, 0)).containsExactly(0);
    assertThat(doubtedAfter(-600_000, -600_000, 0)).isEmpty();
    assertThat(doubtedAfter(-600_000, 0, 0)).as("a fast clock, with no new leader").isEmpty();
  }

  /** The backup had no record, and the first new ones come from a slow clock. */
  @Test
  @ExpectedToFail(
      value =
          "Known issue (a limit): MOVE-OLD-COPY, old stamps hide a restore from a copy of 0.3.0",
      withExceptions = AssertionError.class)
  void itNoticesARestoreWhateverTheNewEventsStamps() throws Exception {
    assertThat(doubtedAfter(-600_000, -600_000, 0)).containsExactly(0);
  }

  /** A save ended at offset 2 a minute ago, and the log's records are stamped so far from now. */
  private List<Integer> doubtedAfter(long... skewsMs) throws Exception {
    try (Site site = new Site(Files.createTempDirectory(folder, "site"), "20s", WITH_IDS);
        var reader = new TopicReader(site.kafka())) {
      site.createInput(1, "CreateTime");
      long savedMs = System.currentTimeMillis() - 60_000;
      for (long skewMs : skewsMs) {
        sendStamped(site, "a", skewMs);
      }
      var closing = new SavedJob.Closing(site.input(), "same", 0, 2);
      byte[] cut = CutAtMove.ofClosings(List.of(closing), site.input(), savedMs).orElseThrow();
      return new CutAfterRestore(reader, site.input(), cut, List.of()).partitionsInDoubt();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: REPLAY-ACCEPTS, replay declines a window from between two acceptances",
      withExceptions = AssertionError.class)
  void aResultReplaysThoughOnlyPartOfADoubtHadBeenAccepted() throws Exception {
    Path copy = folder.resolve("copy");
    try (Site site = new Site(folder, "20s", WITH_IDS)) {
      site.createInput(1, "LogAppendTime");
      ChildProcess oldNode = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      awaitUniqueWindowFrom(site, System.currentTimeMillis());
      site.run("totals save", "--to", copy);
      oldNode.stop(Site.PATIENCE);
      await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
      Site.succeed(site.start("totals load", "--from", copy));

      sendStamped(site, "accepted", 0);
      awaitTwoWindowsTime();
      site.run("accept");
      awaitTwoWindowsTime();
      sendStamped(site, "doubted", 0);
      site.startNode();
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());
      awaitTwoWindowsTime();
      sendInOneBatch(site, "accepted", "doubted"); // So they are in one window.
      long toMs = (System.currentTimeMillis() / Site.WINDOW_MS + 2) * Site.WINDOW_MS;
      awaitUniqueWindowFrom(site, toMs);
      await().atMost(Site.PATIENCE).until(() -> site.run("accept").contains("Accepted"));

      assertThat(site.run("replay", "--into", site.input() + "_again", "--to", toMs))
          .doesNotContain("cannot");
    }
  }

  private static void awaitTwoWindowsTime() {
    long untilMs = System.currentTimeMillis() + 2 * Site.WINDOW_MS;
    await().atMost(Site.PATIENCE).until(() -> System.currentTimeMillis() > untilMs);
  }

  private static void awaitUniqueWindowFrom(Site site, long fromMs) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                site.results(site.topics().results()).stream()
                    .anyMatch(its -> its.windowStart() >= fromMs && its.text().contains("once")));
  }

  private static void copyTree(Path from, Path to) throws Exception {
    try (var paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  @Test
  void aRegistryWithOtherIdsIsRefusedUnlessTheLoadNamesIt() throws Exception {
    Path copy = folder.resolve("copy");
    try (var old = new LocalRegistry();
        var next = new LocalRegistry();
        Site site = new Site(folder, "20s", WITH_REGISTRY.formatted(old.address()))) {
      long firstMs = saveAndSendByOtherIds(site, old, next, copy);
      site.write("job.yaml", site.jobText().replace(old.address(), next.address()));

      Site.succeed(site.start("totals load", "--from", copy));
      String remedy = old.address() + "=" + next.address();
      assertThat(refusal(site.startNode())).contains("--registry " + remedy);

      await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
      Site.succeed(site.start("totals load", "--from", copy, "--registry", remedy));
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> site.run("accept").contains("Accepted"));
      awaitBill(site, firstMs, Map.of("ca", 14L));
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "Known issue (a limit): MOVE-REGISTRY, the old file reads new ids by the old registry",
      withExceptions = AssertionError.class)
  void itsEventsAreNotMisreadIfNothingNamesIt() throws Exception {
    Path copy = folder.resolve("copy");
    try (var old = new LocalRegistry();
        var next = new LocalRegistry();
        Site site = new Site(folder, "20s", WITH_REGISTRY.formatted(old.address()))) {
      long firstMs = saveAndSendByOtherIds(site, old, next, copy);

      Site.succeed(site.start("totals load", "--from", copy));
      site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      await().atMost(Site.PATIENCE).until(() -> site.run("accept").contains("Accepted"));

      assertThat(awaitAnyBill(site, firstMs)).isEqualTo(Map.of("ca", 14L));
    }
  }

  /** One event that costs 7 is saved, and another comes after. Gives the job's first window. */
  private static long saveAndSendByOtherIds(
      Site site, LocalRegistry old, LocalRegistry next, Path copy) throws Exception {
    try (var producer = site.kafka().patient().producer(Map.of())) {
      old.register(1, "AVRO", TWO_LONGS.formatted("bid", "cost"));
      old.register(2, "AVRO", TWO_LONGS.formatted("cost", "bid"));
      next.register(1, "AVRO", TWO_LONGS.formatted("cost", "bid"));
      byte[] event = {4, 'c', 'a', 2 * 7, 2 * 50};
      site.createInput(1, "LogAppendTime");
      ChildProcess oldNode = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      long firstMs =
          JobHistory.read(site.kafka(), site.topics()).orElseThrow().first().firstWindowMs();
      producer.send(new ProducerRecord<>(site.input(), LocalRegistry.framed(2, event))).get();
      awaitBill(site, firstMs, Map.of("ca", 7L));
      site.run("totals save", "--to", copy);
      oldNode.stop(Site.PATIENCE);
      await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
      producer.send(new ProducerRecord<>(site.input(), LocalRegistry.framed(1, event))).get();
      return firstMs;
    }
  }

  private static void load(Site site, SavedJob saved) {
    try (Admin admin = site.kafka().admin()) {
      new JobArrival(site.kafka(), admin, saved).load(id -> {}, warning -> {});
    }
  }

  /** The record stands for a load that was killed just before its commit. */
  @Test
  void anOlderCopyIsRefusedAfterAnUnfinishedLoadOfALaterOne() throws Exception {
    Path copy = folder.resolve("copy");
    try (Site site = new Site(folder, "20s", WITH_IDS);
        Admin admin = site.kafka().admin();
        var producer = site.kafka().patient().producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      ChildProcess node = site.startNode();
      site.awaitWindows(windows -> !windows.isEmpty());
      node.stop(Site.PATIENCE);
      site.run("totals save", "--to", copy);
      SavedJob saved = new TotalsFolder(copy).read().job();
      await().atMost(Site.PATIENCE).untilAsserted(() -> site.run("remove", "--yes"));
      // The controller confirms a deletion before the broker has applied it.
      String prefix = site.topics().namespace() + ".";
      await()
          .atMost(Site.PATIENCE)
          .until(
              () ->
                  admin.listTopics().names().get().stream()
                      .noneMatch(its -> its.startsWith(prefix)));
      assertThatThrownBy(
              () ->
                  new JobArrival(site.kafka(), admin, saved)
                      .load(id -> dieWhileWriting(), warning -> {}))
          .isInstanceOf(CancellationException.class);
      byte[] loss = new InputLoss(0, 0, saved.untilMs() + Site.WINDOW_MS - 1).toBytes();
      producer
          .send(
              new ProducerRecord<>(site.topics().inputEnds(), TopicNames.INPUT_LOSSES, loss, loss))
          .get();

      assertThatThrownBy(() -> load(site, saved)).hasMessageContaining("A load of a later copy");
    }
  }

  /** The topic stands in for its own mirror. Its records have no stamps to tell repeats apart. */
  @Test
  void aCutIsFoundWithoutStampsUnlessItsRecordsRepeat() throws Exception {
    try (Site site = new Site(folder, "20s", WITH_IDS);
        var reader = new TopicReader(site.kafka());
        var producer = site.kafka().patient().producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      Runnable send =
          () ->
              IntStream.range(0, 300)
                  .mapToObj(i -> Integer.toString(i).getBytes(UTF_8))
                  .map(value -> producer.send(new ProducerRecord<>(site.input(), 0, null, value)))
                  .toList()
                  .forEach(KafkaFutures::await);
      send.run();
      var closing = new SavedJob.Closing(site.input(), "old", 0, 200);
      byte[] cut = CutAtMove.ofClosings(List.of(closing), site.input(), 1000).orElseThrow();
      var landmarks = CutAtMove.landmarksOf(reader, site.input(), cut, true);

      byte[] found = CutAtMove.inMirror(reader, cut, landmarks, "new").orElseThrow();
      assertThat(new String(found, UTF_8)).contains("\"offsets\":[200]");
      assertThat(CutAtMove.agreesWithStamps(reader, site.input(), found)).isFalse();

      send.run();
      assertThat(CutAtMove.inMirror(reader, cut, landmarks, "new")).isEmpty();
    }
  }

  @Test
  void aCutAfterRecordsThatRepeatIsNotFoundTooEarly() throws Exception {
    try (Site site = new Site(folder, "20s", WITH_IDS);
        var reader = new TopicReader(site.kafka())) {
      site.createInput(1, "CreateTime");
      long stampMs = System.currentTimeMillis();
      var empty =
          new String(CutAtMove.ifUnused(reader, site.input(), "old", stampMs).orElseThrow(), UTF_8);
      try (var producer = site.kafka().patient().producer(Map.of())) {
        IntStream.range(0, 700)
            .mapToObj(i -> Integer.toString(i < 500 ? i : i % 2).getBytes(UTF_8))
            .map(
                value -> producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, value)))
            .toList()
            .forEach(KafkaFutures::await);
      }
      byte[] cut = empty.replace("\"offsets\":[0]", "\"offsets\":[700]").getBytes(UTF_8);

      var landmarks = CutAtMove.landmarksOf(reader, site.input(), cut, false);
      byte[] found = CutAtMove.inMirror(reader, cut, landmarks, "new").orElseThrow();

      assertThat(new String(found, UTF_8)).contains("\"offsets\":[700]");
    }
  }

  /** Gives the bill's end. A slow node may leave the cut at any one end uncertain. */
  private static long awaitBill(Site site, long fromMs, Map<String, Long> wanted) {
    var endMs = new AtomicLong();
    await()
        .atMost(Site.PATIENCE)
        .untilAsserted(
            () -> {
              endMs.set((System.currentTimeMillis() / Site.WINDOW_MS + 1) * Site.WINDOW_MS);
              site.awaitBacklogAndWindowsPast(endMs.get());
              assertThat(bill(site, fromMs, endMs.get())).isEqualTo(wanted);
            });
    return endMs.get();
  }

  private static void sendStamped(Site site, String id, long skewMs) throws Exception {
    try (var producer = site.kafka().patient().producer(Map.of())) {
      long stampMs = System.currentTimeMillis() + skewMs;
      producer.send(new ProducerRecord<>(site.input(), 0, stampMs, null, eventOf(id))).get();
    }
  }

  private static void sendInOneBatch(Site site, String... ids) {
    try (var producer = site.kafka().patient().producer(Map.of("linger.ms", 10_000))) {
      var sends =
          Stream.of(ids)
              .map(id -> producer.send(new ProducerRecord<>(site.input(), 0, null, eventOf(id))))
              .toList();
      producer.flush();
      sends.forEach(KafkaFutures::await);
    }
  }

  private static byte[] eventOf(String id) {
    return "{\"id\":\"%s\",\"c\":\"c%s\",\"cost\":7}".formatted(id, id).getBytes(UTF_8);
  }

  private static void mirrorAtOtherOffsets(Site from, Site to) throws Exception {
    sendStamped(to, "older", -900_000);
    try (var reader = new TopicReader(from.kafka());
        var producer = to.kafka().patient().producer(Map.of())) {
      reader.readAll(
          from.input(),
          RecordSink.of(
              its ->
                  KafkaFutures.await(
                      producer.send(
                          new ProducerRecord<>(
                              to.input(), 0, its.timestamp(), its.key(), its.value())))));
    }
  }

  /** Its user dies as soon as Kafka has made the first topic that it asks for. */
  private static Admin dyingAfterOneTopic(Admin admin) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Object result = method.invoke(admin, arguments);
          if (result instanceof CreateTopicsResult created && arguments.length == 1) {
            created.all().get();
            throw new CancellationException();
          }
          return result;
        };
    return (Admin)
        Proxy.newProxyInstance(Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, handler);
  }

  private static void dieWhileWriting() {
    throw new CancellationException();
  }

  private void prepare(Site site, int partitions) throws Exception {
    site.createInput(partitions, "LogAppendTime");
    try (Admin admin = site.kafka().admin()) {
      var table = new NewTopic(limits, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      admin.createTopics(List.of(table)).all().get();
    }
    put(site, limits, "c0", "{\"most\":1}");
  }

  private static void put(Site site, String topic, String key, String value) throws Exception {
    try (var producer = site.kafka().patient().producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, key.getBytes(UTF_8), value.getBytes(UTF_8))).get();
    }
  }

  /** Gives the stamp of the last event. */
  private long send(Site site) throws Exception {
    try (var producer = site.kafka().patient().producer(Map.of("linger.ms", 0))) {
      for (int left = 100; left > 0; left--) {
        String campaign = "c" + random.nextInt(1 + random.nextInt(12));
        int cost = 2 + random.nextInt(999);
        byte[] json = "{\"c\":\"%s\",\"cost\":%d}".formatted(campaign, cost).getBytes(UTF_8);
        byte[] key = {(byte) left};
        var written = producer.send(new ProducerRecord<>(site.input(), key, json)).get();
        sent.add(new Event(written.timestamp(), campaign, cost));
      }
    }
    return sent.get(sent.size() - 1).stampMs();
  }

  private Map<String, Long> truth(long toMs) {
    return sent.stream()
        .filter(event -> event.stampMs() < toMs)
        .collect(groupingBy(Event::campaign, summingLong(Event::cost)));
  }

  private static Object[] range(Site site, long fromMs, long toMs) {
    return new Object[] {"--namespace", site.topics().namespace(), "--from", fromMs, "--to", toMs};
  }

  private static Map<String, Long> bill(Site site, long fromMs, long toMs) {
    return Site.succeed(site.start("bill", range(site, fromMs, toMs)))
        .lines()
        .filter(line -> line.contains(",\"c"))
        .map(line -> line.replace("\"", "").split(",", -1))
        .collect(groupingBy(cells -> cells[2], summingLong(cells -> Long.parseLong(cells[3]))));
  }

  private static String refusal(Site site, String command, Object... options) {
    return refusal(site.start(command, options));
  }

  private static String refusal(ChildProcess command) {
    assertThat(command.awaitExit(Site.PATIENCE)).as(command::output).isEqualTo(1);
    return command.output();
  }

  /** Waits until the gateway has every window of the range. */
  private JsonNode totals(int port, long fromMs, long toMs) {
    String path = "/api/queries/q/totals?by=c&from=%d&to=%d".formatted(fromMs, toMs);
    return await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .until(() -> get(port, path), answer -> answer.path("to").asLong() == toMs)
        .get("rows");
  }

  private JsonNode get(int port, String path) throws Exception {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path)).build();
    byte[] body = http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body();
    return JsonRecords.read(body, JsonNode.class);
  }

  private static Map<String, Long> exact(JsonNode rows) {
    Map<String, Long> spend = new TreeMap<>();
    for (JsonNode row : rows) {
      JsonNode bound = row.at("/measures/spend");
      assertThat(bound.get("high")).isEqualTo(bound.get("low"));
      spend.put(row.at("/group/c").asText(), bound.get("low").asLong());
    }
    return spend;
  }

  /** The campaigns that a consumer is told have surely spent their budgets. */
  private static List<String> alerts(Site site) {
    List<JsonNode> all = new ArrayList<>();
    try (TopicReader reader = new TopicReader(site.kafka())) {
      reader.readAll(
          site.topics().alerts(),
          RecordSink.of(record -> all.add(JsonRecords.read(record.value(), JsonNode.class))));
    }
    return all.stream()
        .filter(alert -> alert.path("certainty").asText().equals("surely"))
        .map(alert -> alert.at("/group/c").asText())
        .toList();
  }
}

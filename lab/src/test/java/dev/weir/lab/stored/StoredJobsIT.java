package dev.weir.lab.stored;

import static dev.weir.lab.stored.StoredJob.answersIn;
import static dev.weir.lab.stored.StoredJob.fixture;
import static dev.weir.lab.stored.StoredJob.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.faults.rig.SkewableHostClock;
import dev.weir.lab.stored.StoredJob.Answer;
import dev.weir.lab.stored.StoredJob.Answers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What earlier builds stored opens whole. Each fixture is a broker's disk, from {@link
 * StoredJobRecorder}, and must never be recorded again. Clocks are set back to just after it was
 * made, or its topics would have expired.
 */
class StoredJobsIT {

  private static final String IN_EVENT_TIME = "by_event_time";
  private static final long STOPPED_FOR_MS = 15_000;
  private static final int NEW_EVENTS = 100;
  private static final String EXPORT = "weir.rows.misjoined";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  @Test
  void aJobOfFormat1Resumes() throws IOException {
    assertResumes("format-1");
  }

  @Test
  void aJobOfFormat2Resumes() throws IOException {
    assertResumes("format-2");
  }

  @Test
  void aJobOfFormat3Resumes() throws IOException {
    assertResumes("format-3");
  }

  @Test
  void aRestartOfKafkaSinceFormat3LastRanIsInDoubt() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    Path fixture = InstallDirectory.path().resolve("lab/src/test/stored/format-3");
    Answers then =
        StoredJob.JSON.readValue(fixture.resolve(StoredJob.ANSWERS).toFile(), Answers.class);
    long behindMs = System.currentTimeMillis() - then.stoppedMs() - STOPPED_FOR_MS;
    try (var job = new StoredJob(folder, InstallDirectory.path().resolve("bin/weir"), behindMs)) {
      job.tar("-xzf", fixture.resolve(StoredJob.DISK));
      job.startKafka();

      ChildProcess accept = job.weir("accept");

      succeed(accept);
      assertThat(accept.output()).contains("Accepted");
    }
  }

  @Test
  void aComposedJobOfFormat3Resumes() throws IOException {
    assertResumes("format-3-composed");
  }

  @Test
  void aJobByArrivalOfFormat3Resumes() throws IOException {
    assertResumes("format-3-by-arrival", "pacing");
  }

  @Test
  void aChangedJobOfFormat3Resumes() throws IOException {
    assertResumes("format-3-changed");
  }

  @Test
  void aComposedJobOfFormat4Resumes() throws IOException {
    assertResumes("format-4-composed");
  }

  @Test
  void aBillInEventTimeIsRefusedWhileLaterInputIsInDoubt() throws IOException {
    Path fixture = fixture("format-4-composed");
    Answers then = answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      String from = "--from=" + then.fromMs();
      String to = "--to=" + then.toMs();
      String query = "--query=" + IN_EVENT_TIME;
      String sql = "SELECT COUNT(*) AS n FROM events GROUP BY TUMBLE(ts, INTERVAL '10' SECOND)";

      for (ChildProcess refused :
          List.of(
              job.weir("bill", query, from, to),
              job.weir("recount", query, from, to),
              job.weir("query", "--job", fixture.resolve("job.yaml"), from, to, sql))) {
        assertThat(refused.awaitExit(StoredJob.PATIENCE)).as(refused::output).isOne();
        assertThat(refused.output()).contains("the later time", "is in doubt", "'weir accept'");
      }

      succeed(job.weir("accept"));
      assertThat(job.bill("bill", query, from, to))
          .isEqualTo(then.queries().get(IN_EVENT_TIME).bill());
    }
  }

  @Test
  void whatFormat4JoinedToATableHasNoBoundUntilItIsAcceptedAndItsBillIsRight() throws Exception {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    Path fixture = InstallDirectory.path().resolve("lab/src/test/stored/format-4-tables");
    Answers then =
        StoredJob.JSON.readValue(fixture.resolve(StoredJob.ANSWERS).toFile(), Answers.class);
    long behindMs = System.currentTimeMillis() - then.stoppedMs() - STOPPED_FOR_MS;
    Answer sound = then.queries().get("sound");
    Object[] range = {"--query=misjoined", "--from", then.fromMs(), "--to", then.toMs()};
    try (var job = new StoredJob(folder, InstallDirectory.path().resolve("bin/weir"), behindMs)) {
      job.tar("-xzf", fixture.resolve(StoredJob.DISK));
      job.startKafka();
      assertThat(job.bill("bill", range))
          .isEqualTo(sound.bill())
          .isNotEqualTo(then.queries().get("misjoined").bill());

      job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway");

      assertUnverified(job, "sound", then);
      succeed(job.weir("accept", "--unverified=sound"));
      assertThat(job.answer("sound", then.fromMs(), then.toMs())).isEqualTo(sound);
      assertThat(succeed(job.weir("accept"))).contains("--unverified misjoined");
      assertUnverified(job, "misjoined", then);
      assertThat(job.bill("recount", range)).isEqualTo(sound.bill());

      try (Admin admin = job.kafka().settings().admin()) {
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, "drafts");
        var expiry =
            new AlterConfigOp(
                new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(topic, List.of(expiry))).all().get();
        await()
            .atMost(StoredJob.PATIENCE)
            .ignoreExceptions()
            .untilAsserted(() -> deleteRecords(admin, List.of(new TopicPartition("drafts", 0))));
      }
      ChildProcess refused = job.weir("bill", range);
      assertThat(refused.awaitExit(StoredJob.PATIENCE)).isOne();
      assertThat(refused.output()).contains("Some rows that drafts had");
    }
  }

  @Test
  void anExportWithdrawsTheBoundsThatAnEarlierOneWroteAndOnlyOnce() throws Exception {
    withMisreadTablesAndNoNode(
        job -> {
          long startMs =
              JobHistory.read(job.kafka().settings(), new TopicNames("weir"))
                  .orElseThrow()
                  .first()
                  .firstWindowMs();
          String id = startMs + "-result-0-old";
          String exact =
              ("{'id':'%s','source':'result','kind':'row','basis':'exact','window_start':%d,'window_end':%d,"
                      + "'shard':0,'degraded':false,'reasons':null,'spend':7,'spend_low':7,'spend_high':7}")
                  .formatted(id, startMs, startMs + 5000)
                  .replace('\'', '"');
          try (var producer = job.kafka().settings().promptProducer();
              Admin admin = job.kafka().settings().admin()) {
            KafkaFutures.await(
                admin.createTopics(List.of(new NewTopic(EXPORT, 1, (short) 1))).all());
            KafkaFutures.await(
                producer.send(
                    new ProducerRecord<>(
                        EXPORT, 0, job.nowMs(), id.getBytes(UTF_8), exact.getBytes(UTF_8))));
          }
          for (int run = 0; run < 2; run++) {
            try (ChildProcess export = job.weir("export", "--query=misjoined")) {
              await()
                  .atMost(StoredJob.PATIENCE)
                  .until(
                      () ->
                          export.output().contains("Exporting to") && rowsExported(job).size() > 2);
            }
          }

          List<String> rows = rowsExported(job);
          assertThat(rows.subList(1, rows.size()))
              .allMatch(row -> row.contains("misread") && row.contains("\"spend_high\":null"));
          assertThat(rows)
              .filteredOn(row -> row.contains('"' + id + '"') && row.contains("\"spend\":7"))
              .hasSize(2);
        });
  }

  private static List<String> rowsExported(StoredJob job) {
    List<String> rows = new ArrayList<>();
    try (var reader = new TopicReader(job.kafka().settings())) {
      reader.readAll(EXPORT, RecordSink.of(row -> rows.add(new String(row.value(), UTF_8))));
    }
    return rows.stream().filter(row -> row.contains("\"kind\":\"row\"")).toList();
  }

  private void withMisreadTablesAndNoNode(Consumer<StoredJob> check) throws Exception {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    Path fixture = InstallDirectory.path().resolve("lab/src/test/stored/format-4-tables");
    Answers then =
        StoredJob.JSON.readValue(fixture.resolve(StoredJob.ANSWERS).toFile(), Answers.class);
    long behindMs = System.currentTimeMillis() - then.stoppedMs() - STOPPED_FOR_MS;
    try (var job = new StoredJob(folder, InstallDirectory.path().resolve("bin/weir"), behindMs)) {
      job.tar("-xzf", fixture.resolve(StoredJob.DISK));
      job.startKafka();
      check.accept(job);
    }
  }

  @Test
  void whatFormat4MisreadIsNeitherCalledExactNorBilled() throws Exception {
    Path fixture = fixture("format-4-misread");
    Answers then = answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway");

      // Nobody has asked for the format to be raised.
      JobManifest raised =
          await()
              .atMost(StoredJob.PATIENCE)
              .until(
                  () ->
                      JobManifest.read(job.kafka().settings(), new TopicNames("weir"))
                          .orElseThrow(),
                  latest -> latest.format() == JobManifest.FORMAT);
      await().atMost(StoredJob.PATIENCE).until(() -> job.nowMs() > raised.firstWindowMs());
      Answer sound = job.answer("sound", then.fromMs(), then.toMs());
      JsonNode totals = job.totals("rounded", then.fromMs(), then.toMs());
      Object[] range = {"--query=rounded", "--from", then.fromMs(), "--to", then.toMs()};

      assertThat(sound).isEqualTo(then.queries().get("sound"));
      assertThat(totals.path("estimated_windows")).isEqualTo(totals.get("windows"));
      assertThat(totals.get("rows"))
          .hasSize(1)
          .allSatisfy(
              row -> {
                assertThat(row.get("reasons").toString()).contains("misread");
                assertThat(row.at("/measures/spend/estimate").asDouble()).isPositive();
                assertThat(row.at("/measures/spend/low").asDouble()).isNotPositive();
                assertThat(row.at("/measures/spend/high").isNull()).isTrue();
              });
      assertUnrounded(job.bill("bill", range), sound.bill());
      assertUnrounded(job.bill("recount", range), sound.bill());
      assertThat(
              job.bill(
                  "bill", Stream.concat(Stream.of(range), Stream.of("--accept=misread")).toArray()))
          .isEqualTo(then.queries().get("rounded").bill());

      long fromMs = Math.max(raised.firstWindowMs(), job.nextBoundaryMs());
      await().atMost(StoredJob.PATIENCE).until(() -> job.nowMs() > fromMs + 2000);
      job.send(NEW_EVENTS);
      long toMs = job.nextBoundaryMs();
      assertUnrounded(
          job.answer("rounded", fromMs, toMs).bill(), job.answer("sound", fromMs, toMs).bill());
    }
  }

  private static void assertUnverified(StoredJob job, String query, Answers then) {
    JsonNode totals =
        await()
            .atMost(StoredJob.PATIENCE)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> job.totals(query, then.fromMs(), then.toMs()), seen -> seen.has("rows"));
    assertThat(totals.path("estimated_windows")).isEqualTo(totals.get("windows"));
    assertThat(totals.at("/rows/0/reasons").toString()).contains("misread");
    assertThat(totals.at("/rows/0/measures/spend/high").isNull()).isTrue();
  }

  private static void assertUnrounded(List<String> quotients, List<String> sums) {
    assertThat(quotients).hasSameSizeAs(sums).hasSizeGreaterThan(1);
    for (int line = 1; line < sums.size(); line++) {
      assertThat(spendIn(quotients.get(line)) * 7e6)
          .isCloseTo(spendIn(sums.get(line)), within(1e-3));
    }
  }

  private static double spendIn(String line) {
    return Double.parseDouble(line.substring(line.lastIndexOf(',') + 1));
  }

  @Test
  void theSumsThatFormat3SavedBecomeDurableRollups() throws Exception {
    Path fixture = fixture("format-3");
    Answers then = answersIn(fixture);
    TopicNames topics = new TopicNames("weir");
    try (StoredJob job = StoredJob.open(folder, fixture, 20 * 60_000)) {
      try (Admin admin = job.kafka().settings().admin();
          var reader = new TopicReader(job.kafka().settings())) {
        deleteRecords(admin, reader.partitionsOf(topics.results()));
        ChildProcess first = job.startNode(fixture.resolve("job.yaml"), "gateway");
        JsonNode fromSums = awaitRows(job, then);
        await()
            .atMost(StoredJob.PATIENCE)
            .until(() -> reader.end(new TopicPartition(topics.rollups(), 0)) > 0);
        first.kill();
        deleteRecords(admin, reader.partitionsOf(topics.sums()));

        job.startNode(fixture.resolve("job.yaml"), "gateway");

        assertThat(fromSums.at("/0/measures/spend/low").asLong()).isPositive();
        assertThat(awaitRows(job, then)).isEqualTo(fromSums);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-4-day", "format-5-day"})
  void rollupsADoubtAndATableOpenWhole(String name) throws Exception {
    assertADayOpensWhole(name, /* isJoinUnverified= */ true);
  }

  @Test
  void soDoThoseOfFormat6WithAQueryThatDropsCopies() throws Exception {
    assertADayOpensWhole("format-6-day", /* isJoinUnverified= */ false);
  }

  private void assertADayOpensWhole(String name, boolean isJoinUnverified) throws Exception {
    Path fixture = fixture(name);
    Answers then = answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway");
      if (isJoinUnverified) {
        assertUnverified(job, "by_owner", then);
        succeed(job.weir("accept", "--unverified=by_owner"));
      }
      assertAnswersAre(then, job);
      succeed(job.weir("apply", "--raise-format"));

      long endMs = then.stoppedMs() / StoredJob.STEP_MS * StoredJob.STEP_MS;
      ChildProcess refused =
          job.weir("bill", "--query=pacing", "--from", then.toMs(), "--to", endMs);
      assertThat(refused.awaitExit(StoredJob.PATIENCE)).isOne();
      assertThat(refused.output()).contains("weir accept");
      succeed(job.weir("accept", "--from", then.toMs(), "--to", job.nowMs()));
      assertThat(eventsIn(job.answer("pacing", then.toMs(), endMs)))
          .isEqualTo(StoredDayRecorder.EVENTS_IN_DOUBT);
      assertAnswersAre(then, job);
    }
  }

  @ParameterizedTest
  @CsvSource({"format-4-day, true", "format-5-day, true", "format-6-day, false"})
  void rollupsAloneGiveTheBills(String name, boolean isJoinUnverified) throws Exception {
    Path fixture = fixture(name);
    Answers then = answersIn(fixture);
    TopicNames topics = new TopicNames("weir");
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS);
        Admin admin = job.kafka().settings().admin();
        var reader = new TopicReader(job.kafka().settings())) {
      for (String topic :
          List.of(StoredJob.INPUT, topics.results(), topics.recounts(), topics.sums())) {
        deleteRecords(admin, reader.partitionsOf(topic));
      }
      job.startNode(fixture.resolve("job.yaml"), "gateway");
      if (isJoinUnverified) {
        ChildProcess refused =
            job.weir("bill", "--query=by_owner", "--from", then.fromMs(), "--to", then.toMs());
        assertThat(refused.awaitExit(StoredJob.PATIENCE)).isOne();
        assertThat(refused.output()).contains("weir accept --unverified by_owner");
        succeed(job.weir("accept", "--unverified=by_owner"));
      }

      assertTotalsAndBillsAre(then, job);
    }
  }

  /** Unlike a recount, they need no input. */
  private static void assertTotalsAndBillsAre(Answers then, StoredJob job) {
    assertThat(then.queries())
        .hasSizeGreaterThanOrEqualTo(2)
        .allSatisfy(
            (query, answer) -> {
              assertThat(job.exactTotals(query, then.fromMs(), then.toMs()))
                  .isEqualTo(answer.totals());
              assertThat(
                      job.bill(
                          "bill", "--query", query, "--from", then.fromMs(), "--to", then.toMs()))
                  .isEqualTo(answer.bill());
            });
  }

  /** The load is done twice: from that copy, and then from one that this build has saved. */
  @Test
  void aCopyThatFormat6SavedLoadsWholeAndKnowsThatItLacksItsTable() throws Exception {
    Path fixture = fixture("format-6-day");
    Answers then = answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      Path again = folder.resolve("copy");
      assertThat(succeed(job.weir("totals", "save", "--to", again)))
          .doesNotContain("lacks the rows");
      long sentMs = job.nowMs();
      job.send(NEW_EVENTS);
      long endMs = job.nextBoundaryMs();
      job.skipTo(endMs + 3 * StoredJob.STEP_MS);
      Object[] range = {
        "--query=by_owner", "--from", sentMs / StoredJob.STEP_MS * StoredJob.STEP_MS, "--to", endMs
      };

      String said = replaceWith(job, fixture.resolve(StoredDayRecorder.COPY));

      assertThat(said).contains("lacks the rows of table owners");
      try (ChildProcess node =
          job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway")) {
        assertTotalsAndBillsAre(then, job);
        acceptTheMove(job, node);
        ChildProcess refused = job.weir("bill", range);
        assertThat(refused.awaitExit(StoredJob.PATIENCE)).isOne();
        assertThat(refused.output()).contains("invalid");
        node.stop(StoredJob.PATIENCE);
      }

      assertThat(replaceWith(job, again)).doesNotContain("lacks");
      ChildProcess node = job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway");
      assertTotalsAndBillsAre(then, job);
      acceptTheMove(job, node);
      assertThat(job.bill("bill", range)).hasSize(4).last().asString().contains("oak");
    }
  }

  /** Removes the job, and gives what the load of a copy says. */
  private static String replaceWith(StoredJob job, Path copy) {
    await().atMost(StoredJob.PATIENCE).untilAsserted(() -> succeed(job.weir("remove", "--yes")));
    return succeed(job.weir("totals", "load", "--from", copy));
  }

  private static void acceptTheMove(StoredJob job, ChildProcess node) {
    await().atMost(StoredJob.PATIENCE).until(() -> node.output().contains("weir accept"));
    succeed(job.weir("accept"));
  }

  private static void deleteRecords(Admin admin, List<TopicPartition> partitions) {
    var all =
        partitions.stream()
            .collect(Collectors.toMap(each -> each, each -> RecordsToDelete.beforeOffset(-1)));
    KafkaFutures.await(admin.deleteRecords(all).all());
  }

  private static JsonNode awaitRows(StoredJob job, Answers then) {
    return await()
        .atMost(StoredJob.PATIENCE)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> job.totals("pacing", 0, then.stoppedMs()), seen -> seen.has("rows"))
        .get("rows");
  }

  private void assertResumes(String name, String... unverified) throws IOException {
    Path fixture = fixture(name);
    Path jobFile = fixture.resolve("job.yaml");
    Answers then = answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      job.startNode(jobFile, "reader,merger,gateway");
      for (String query : unverified) {
        assertUnverified(job, query, then);
        assertThat(job.bill("bill", "--query", query, "--from", then.fromMs(), "--to", then.toMs()))
            .isEqualTo(then.queries().get(query).bill());
        succeed(job.weir("accept", "--unverified", query));
      }
      if (then.queries().containsKey(IN_EVENT_TIME)) {
        acceptTheRestart(job, then);
      }
      assertAnswersAre(then, job);

      assertThat(
              JobManifest.read(job.kafka().settings(), new TopicNames("weir"))
                  .orElseThrow()
                  .format())
          .isEqualTo(JobManifest.FORMAT);

      job.send(NEW_EVENTS);
      succeed(job.weir("apply", "--raise-format"));
      JobManifest raised =
          JobManifest.read(job.kafka().settings(), new TopicNames("weir")).orElseThrow();
      assertThat(raised.traits()).isEmpty();
      long fromMs = Math.max(raised.firstWindowMs(), job.nextBoundaryMs());
      await().atMost(StoredJob.PATIENCE).until(() -> job.nowMs() > fromMs + 2000);
      job.send(NEW_EVENTS);
      Answer since = job.answer("pacing", fromMs, job.nextBoundaryMs());
      assertThat(eventsIn(since)).isEqualTo(NEW_EVENTS);

      assertAnswersAre(then, job);
      succeed(job.weir("verify", "--job", jobFile));
    }
  }

  /**
   * Kafka was restarted with no merger running, so that time is in doubt. Events that it lost then
   * could have been late ones of any earlier window.
   */
  private static void acceptTheRestart(StoredJob job, Answers then) {
    Callable<JsonNode> totals = () -> job.totals(IN_EVENT_TIME, then.fromMs(), then.toMs());
    var waiting = await().atMost(StoredJob.PATIENCE).ignoreExceptionsInstanceOf(IOException.class);
    waiting.until(totals, seen -> seen.at("/rows/0/measures/spend/high").isNull());

    assertThat(succeed(job.weir("accept"))).contains("Accepted the log as it is");
    waiting.until(totals, seen -> !seen.path("past_tolerance").asBoolean(true));
  }

  private static void assertAnswersAre(Answers then, StoredJob job) {
    assertThat(then.queries())
        .isNotEmpty()
        .allSatisfy(
            (query, answer) ->
                assertThat(job.answer(query, then.fromMs(), then.toMs())).isEqualTo(answer));
  }

  /** The impressions and clicks in a bill of the pacing query. */
  private static int eventsIn(Answer answer) {
    return answer.bill().stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .mapToInt(cells -> Integer.parseInt(cells[5]) + Integer.parseInt(cells[6]))
        .sum();
  }
}

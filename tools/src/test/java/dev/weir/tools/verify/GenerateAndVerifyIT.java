package dev.weir.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.Tools;
import dev.weir.tools.common.WorkShare;
import dev.weir.tools.generate.AckedRange;
import dev.weir.tools.generate.InputTopicSpec;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import dev.weir.tools.verify.audit.ResultWithCommitTime;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.WindowRange;
import dev.weir.tools.verify.truth.WindowTruth;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both commands against a real broker, with one-second windows and results written by hand. */
class GenerateAndVerifyIT {

  private static final String HOSTILE = "transactional,broken,decoys,escapes,mixed-keys";

  @TempDir private static Path folder;
  private static LocalKafka kafka;

  private record Outcome(int exitCode, String out, String err) {
    List<JsonNode> lines() {
      return out.lines()
          .map(l -> JsonRecords.read(l.getBytes(StandardCharsets.UTF_8), JsonNode.class))
          .toList();
    }
  }

  @BeforeAll
  static void startKafka() {
    kafka = LocalKafka.in(folder).start();
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @Test
  void partsOfBothCommandsAddUpToEveryCommittedEvent() throws Exception {
    Path job = jobFile("parts");
    for (int part = 0; part < 2; part++) {
      Outcome sent =
          weir(
              "generate --topic parts --rate 3000 --partitions 3 --duration 3 --seed 5 --threads 2"
                  + " --max-lag 60 --scenario %s --part %d/2 --acks %s.acks%d",
              HOSTILE, part, job, part);
      assertThat(sent.lines().stream().map(line -> line.get("kind").asText()))
          .containsExactly("start", "burst_start", "burst_end", "summary");
    }
    publish(job, record -> {});

    for (int part = 0; part < 2; part++) {
      String save = "verify --job %1$s --acks %1$s.acks0 %1$s.acks1 --part %2$d/2 --save %1$s.%2$d";
      assertThat(weir(save, job, part).exitCode()).isZero();
    }
    Outcome verdict = weir("verify --job %1$s --merge %1$s.0 %1$s.1 --json", job);

    Traffic traffic =
        new Traffic(
            new BaseLoad(3_000, 1, 4, 3),
            BurstSchedule.of(Set.of(), 3_000),
            Set.of(Scenario.TRANSACTIONAL),
            5);
    long committed =
        LongStream.range(0, 3_000)
            .filter(ms -> !traffic.isAborted(ms))
            .map(ms -> traffic.eventsBefore(ms + 1) - traffic.eventsBefore(ms))
            .sum();
    assertThat(committed).as("some are aborted").isLessThan(traffic.eventsBefore(3_000));
    assertThat(verdict.exitCode()).as(verdict.out()).isZero();
    assertThat(verdict.lines().get(0).at("/queries/0/events").asLong()).isEqualTo(committed);
    assertThat(verdict.lines().get(0).at("/acks/saved").asLong()).isEqualTo(committed);
    assertThat(weir("verify --job %1$s --merge %1$s.0", job).err()).contains("do not cover");
  }

  @Test
  void aWrongAnswerFailsUnlessRetentionHasTakenItsInput() throws Exception {
    Path job = jobFile("lie");
    weir("generate --topic lie --rate 1000 --partitions 1 --duration 4 --max-lag 60");
    long first = census(job, List.of()).windows().firstKey();
    publish(
        job,
        record -> {
          if (record.get("window_start").asLong() == first && record.has("measures")) {
            record.withObject("/measures/spend").put("estimate", 1).put("low", 1).put("high", 1);
          }
        });

    Outcome caught = weir("verify --job %s", job);
    assertThat(caught.exitCode()).isEqualTo(1);
    assertThat(caught.out()).contains("FAIL: [EXACT_IS_WRONG]");

    try (var admin = kafka.settings().admin()) {
      var oneRecord = Map.of(new TopicPartition("lie", 0), RecordsToDelete.beforeOffset(1));
      admin.deleteRecords(oneRecord).all().get();
    }
    assertThat(weir("verify --job %s", job).out()).contains("retention may have deleted", "PASS");
  }

  @Test
  void aProducersStampInTheFutureNeitherHidesLaterWindowsNorIsWaitedFor() throws Exception {
    Path job = jobFile("ahead");
    new InputTopicSpec("ahead", 1, 0, 0).ensure(kafka.settings());
    String generate =
        "generate --topic ahead --rate 500 --scenario steady --duration 2 --max-lag 60";
    weir(generate);
    try (var producer = kafka.settings().producer(Map.of())) {
      setTimestampType("ahead", "CreateTime");
      long aheadMs = System.currentTimeMillis() + 1_800_000;
      producer.send(new ProducerRecord<>("ahead", 0, aheadMs, null, new byte[0])).get();
      setTimestampType("ahead", "LogAppendTime");
    }
    // Between two stamps of one window, the record would be placed in that window.
    Job parsed = JobFile.parse(Files.readString(job));
    long windowMs = parsed.windowOf(System.currentTimeMillis());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> parsed.windowOf(System.currentTimeMillis()) > windowMs);
    weir(generate);

    var windows = census(job, List.of()).windows().values();
    assertThat(windows.stream().mapToLong(WindowTruth::events).sum()).isEqualTo(2_000);
    assertThat(windows).anyMatch(WindowTruth::mayHoldUnplaced);
    publish(job, record -> {});
    assertThat(weir("verify --job %s", job).out()).contains("FAIL: [UNFLAGGED_STAMPS]");
  }

  private static void setTimestampType(String topic, String type) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var entry = new ConfigEntry("message.timestamp.type", type);
    try (var admin = kafka.settings().admin()) {
      var change = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  admin
                      .describeConfigs(List.of(resource))
                      .all()
                      .get()
                      .get(resource)
                      .get(entry.name())
                      .value()
                      .equals(type));
    }
  }

  @Test
  void acknowledgementsShowWindowsThatWereCalledEmptyAfterTheirTopicWasReplaced() throws Exception {
    Path job = jobFile("again");
    String generate =
        "generate --topic again --rate 500 --scenario steady --duration 2 --max-lag 60 --acks %s.%d";
    weir(generate + " --partitions 2 --stock-producer", job, 0);
    long fromMs = census(job, List.of()).windows().firstKey();
    try (var admin = kafka.settings().admin()) {
      var stamps = Map.of("message.timestamp.type", "LogAppendTime");
      admin.deleteTopics(List.of("again")).all().get();
      var again = List.of(new NewTopic("again", 1, (short) 1).configs(stamps));
      var id = admin.createTopics(again).topicId("again").get();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () ->
                  admin
                      .describeTopics(List.of("again"))
                      .allTopicNames()
                      .get()
                      .get("again")
                      .topicId()
                      .equals(id));
    }
    weir(generate, job, 1);
    publish(job, fromMs, record -> {});

    assertThat(weir("verify --job %s --from %d", job, fromMs).exitCode()).isZero();
    assertThat(weir("verify --job %1$s --from %2$d --acks %1$s.0 %1$s.1", job, fromMs).out())
        .contains("1,000 saved, 1,000 lost", "FAIL: [UNFLAGGED_LOSS, LOST_EVENT]");
  }

  @Test
  void timesAResultByItsCommitAndNotByItsRecords() throws Exception {
    Job job = JobFile.parse(Files.readString(jobFile("slow")));
    new InputTopicSpec("slow.results", 1, 0, 0).ensure(kafka.settings());
    long beforeCommitMs;
    try (var producer = transactionalProducer("slow")) {
      producer.beginTransaction();
      long appendedMs =
          producer.send(new ProducerRecord<>("slow.results", new byte[0])).get().timestamp();
      beforeCommitMs =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(System::currentTimeMillis, now -> now > appendedMs + 200);
      producer.commitTransaction();
    }

    List<ResultWithCommitTime> seen = new ArrayList<>();
    try (ResultTopicReader results =
        new ResultTopicReader(
            kafka.settings(), job, "slow.results", record -> true, record -> {})) {
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () -> {
                results.catchUp(seen::add);
                assertThat(seen).hasSize(1);
              });
    }
    assertThat(seen.get(0).appendedMs()).isLessThan(beforeCommitMs);
    assertThat(seen.get(0).committedMs()).isGreaterThanOrEqualTo(beforeCommitMs);
  }

  @Test
  void generateSavesEveryEventExactlyOnceAcrossABrokersDeath() throws Exception {
    Path job = jobFile("crash");
    Path acks = folder.resolve("crash.acks");
    String generate =
        "generate --topic crash --rate 10000 --duration 5 --scenario steady,broken,mixed-keys"
            + " --max-lag 120 --acks %s";
    var sending = CompletableFuture.supplyAsync(() -> weir(generate, acks));
    await().atMost(Duration.ofSeconds(60)).until(() -> acks.toFile().length() > 0);
    kafka.broker(0).kill();
    assertThat(sending).as("still sending when the broker died").isNotDone();
    kafka.broker(0).start();
    kafka.awaitReady();
    assertThat(sending.get().exitCode()).as(sending.get().err()).isZero();

    InputCensus census = census(job, AckedRange.read(acks));
    assertThat(census.acks()).isEqualTo(new AckOutcomeCounts(50_000, 0, 0));
    assertThat(census.windows().values().stream().mapToLong(WindowTruth::events).sum())
        .isEqualTo(50_000);
  }

  @Test
  void generateFailsLoudlyWhenItCannotKeepItsSchedule() {
    Outcome outcome = weir("generate --topic fast --rate 1e8 --threads 1 --max-lag 0.2");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err()).contains("behind its schedule");
  }

  private static Path jobFile(String name) throws IOException {
    String text =
        JobFile.defaultText()
            .replace("topic: impressions", "topic: " + name + "\nnamespace: " + name)
            .replace("FROM impressions", "FROM " + name)
            .replace("'10' SECOND", "'1' SECOND")
            .replace("deadline: 2s", "deadline: 500ms");
    return Files.writeString(folder.resolve(name + ".yaml"), text);
  }

  private static InputCensus census(Path jobFile, List<AckedRange> acked) throws Exception {
    Job job = JobFile.parse(Files.readString(jobFile));
    return new Verifier(kafka.settings(), job, Verifier.Options.EVERYTHING)
        .census(WorkShare.WHOLE, acked, 2);
  }

  private static void publish(Path jobFile, Consumer<ObjectNode> edit) throws Exception {
    publish(jobFile, Long.MAX_VALUE, edit);
  }

  /** Publishes exact results, marked late as they are, after one transaction that is aborted. */
  @SuppressWarnings("FutureReturnValueIgnored") // A commit fails if any of its sends did.
  private static void publish(Path jobFile, long noLaterThanMs, Consumer<ObjectNode> edit)
      throws Exception {
    Job job = JobFile.parse(Files.readString(jobFile));
    InputCensus census = census(jobFile, List.of());
    String topic = job.namespace() + ".results";
    new InputTopicSpec(topic, 1, 0, 0).ensure(kafka.settings());
    try (var producer = transactionalProducer(topic)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, new byte[0])).get();
      producer.abortTransaction();
      WindowRange span =
          new WindowRange(Math.min(noLaterThanMs, census.span().fromMs()), census.span().toMs());
      for (long start : span.windows(job.windowLengthMs())) {
        producer.beginTransaction();
        for (ObjectNode record : new ExactResults(job, 1).shard(start, 0, census.window(start))) {
          edit.accept(record.put("late", true));
          producer.send(new ProducerRecord<>(topic, JsonRecords.write(record)));
        }
        producer.commitTransaction();
      }
    }
  }

  private static Producer<byte[], byte[]> transactionalProducer(String id) {
    Producer<byte[], byte[]> producer = kafka.settings().producer(Map.of("transactional.id", id));
    producer.initTransactions();
    return producer;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static Outcome weir(String command, Object... values) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Tools.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute((command.formatted(values) + " --bootstrap " + kafka.bootstrap()).split(" "));
    return new Outcome(exitCode, out.toString(), err.toString());
  }
}

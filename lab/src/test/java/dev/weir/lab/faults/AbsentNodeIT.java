package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.faults.rig.SkewableHostClock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What happens while a job's node is stopped or frozen never makes a wrong answer exact. */
class AbsentNodeIT {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final long WINDOW_MS = WatchedJob.WINDOW_MS;
  private static final String JOB =
      """
      topic: impressions
      max_silence: off
      fields: {region: {type: text}}
      queries:
        q: {sql: "SELECT region, COUNT(*) AS n FROM impressions GROUP BY TUMBLE(INTERVAL '2' SECOND), region"}
      """;

  @TempDir private Path folder;

  @Test
  void aBillHasTheStragglersThatNoResultHasShown() throws Exception {
    try (WatchedJob job = withClocks()) {
      long windowMs = stragglerWithNoNode(job);

      String bill = run(job, "bill", "--from", windowMs, "--to", windowMs + WINDOW_MS);

      assertThat(bill).contains("\"eu\",2");
    }
  }

  @Test
  void aLoadOntoTheSameTopicFindsThoseThatCameSinceTheSave() throws Exception {
    try (WatchedJob job = withClocks()) {
      long windowMs = eventAndStop(job);
      run(job, "totals", "save", "--to", folder.resolve("copy"));
      sendStraggler(job, windowMs);
      await().atMost(WatchedJob.PATIENCE).untilAsserted(() -> run(job, "remove", "--yes"));

      assertThat(run(job, "totals", "load", "--from", folder.resolve("copy")))
          .contains("Since the save");

      assertThatThrownBy(() -> run(job, "bill", "--from", windowMs, "--to", windowMs + WINDOW_MS))
          .hasMessageContaining("another cluster");
    }
  }

  @Test
  void stragglersThatExpireBeforeTheirSearchOpenEveryWindowBackToTheLastEvent() throws Exception {
    try (WatchedJob job = withClocks();
        Admin admin = job.cluster.kafka().admin()) {
      long windowMs = stragglerWithNoNode(job);
      job.send();
      var input = new TopicPartition(WatchedJob.INPUT, 0);
      admin.deleteRecords(Map.of(input, RecordsToDelete.beforeOffset(2))).all().get();

      // A coordinator has noted that the last window is short, and has died before it could look.
      var notice = new StragglerNotice(windowMs + 4 * WINDOW_MS, 1);
      try (var producer = job.cluster.kafka().producer(Map.of())) {
        byte[] key = notice.key().getBytes(UTF_8);
        producer
            .send(
                new ProducerRecord<>(
                    TOPICS.inputEnds(), TopicNames.INPUT_LOSSES, key, notice.toBytes()))
            .get();
      }

      job.startNode();

      String path = "/api/queries/q/totals?from=%d&to=%d".formatted(windowMs, windowMs + WINDOW_MS);
      await()
          .atMost(WatchedJob.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(job.cluster.httpGet(job.node, path, ""))
                      .contains("\"low\":1,\"high\":null"));
    }
  }

  @Test
  void lateInputIsAcceptedOnlyUntilTheLogsTime() throws Exception {
    try (WatchedJob job = withClocks()) {
      job.startNode();
      job.node.stop();
      var fast = new SkewableHostClock(folder.resolve("fast-clock"));
      fast.shift(3600);

      runAfter(fast.prefix(), job, "accept", "--late-input");

      assertThat(history(job).unverified().lateInput())
          .singleElement()
          .matches(accepted -> accepted.toMs() < System.currentTimeMillis() + 600_000);
    }
  }

  @Test
  void aNodeThatSleptThroughARestoreWritesNothingIntoTheLoadedJob() throws Exception {
    try (WatchedJob job = new WatchedJob(folder, JOB, 1, false)) {
      job.startNode();
      awaitResultOf(job, job.send());
      run(job, "totals", "save", "--to", folder.resolve("copy"));
      job.node.pause();
      await().atMost(WatchedJob.PATIENCE).untilAsserted(() -> run(job, "remove", "--yes"));
      run(job, "totals", "load", "--from", folder.resolve("copy"));

      job.node.resume();
      await().atMost(WatchedJob.PATIENCE).until(() -> !job.node.isAlive());

      assertThat(windows(job)).isEmpty();
      try (var reader = new TopicReader(job.cluster.kafka())) {
        assertThat(reader.end(new TopicPartition(TOPICS.inputEnds(), 0))).isZero();
      }
    }
  }

  @Test
  void aMergerThatCannotReadTheDoubtsPublishesNothingAsExact() throws Exception {
    try (WatchedJob job = new WatchedJob(folder, JOB, 3, false);
        Admin admin = job.cluster.kafka().admin()) {
      job.startNode();
      job.node.stop();
      for (int partition = 0; partition < 2; partition++) {
        var alone = Optional.of(new NewPartitionReassignment(List.of(2)));
        admin
            .alterPartitionReassignments(
                Map.of(new TopicPartition(TOPICS.inputEnds(), partition), alone))
            .all()
            .get();
      }
      await()
          .atMost(WatchedJob.PATIENCE)
          .until(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      long windowMs = job.send();
      job.cluster.brokers().get(2).stop();

      job.node.start();
      awaitResultOf(job, windowMs);

      assertThat(windows(job))
          .filteredOn(window -> window.path("window_start").asLong() == windowMs)
          .singleElement()
          .matches(window -> window.path("events_missing").isNull());
    }
  }

  private WatchedJob withClocks() throws Exception {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    return new WatchedJob(folder, JOB, 1, true).withLog(true);
  }

  private static long stragglerWithNoNode(WatchedJob job) {
    long windowMs = eventAndStop(job);
    sendStraggler(job, windowMs);
    return windowMs;
  }

  /** Gives the window of the event, which is some before the last result's. */
  private static long eventAndStop(WatchedJob job) {
    job.startNode();
    awaitResultOf(job, history(job).first().firstWindowMs());
    long windowMs = job.send();
    for (int later = 0; later < 4; later++) {
      awaitResultOf(job, windowMs + later * WINDOW_MS);
    }
    job.node.stop();
    return windowMs;
  }

  /** It has an older stamp than the last event, and so is in that one's window. */
  private static void sendStraggler(WatchedJob job, long windowMs) {
    long stoppedMs = System.currentTimeMillis();
    job.broker.clock().shift(-300);
    await().atMost(WatchedJob.PATIENCE).until(() -> job.broker.readClockMs() < windowMs);
    assertThat(job.send()).isLessThan(windowMs);
    job.broker.clock().shift(0);
    await().atMost(WatchedJob.PATIENCE).until(() -> job.broker.readClockMs() > stoppedMs);
  }

  private static void awaitResultOf(WatchedJob job, long windowMs) {
    await()
        .atMost(WatchedJob.PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                windows(job).stream()
                    .anyMatch(window -> window.path("window_start").asLong() == windowMs));
  }

  private static List<JsonNode> windows(WatchedJob job) {
    List<JsonNode> all = new ArrayList<>();
    try (var reader = new TopicReader(job.cluster.kafka())) {
      reader.readAll(
          TOPICS.results(),
          RecordSink.of(
              record -> JsonRecords.parse(record.value(), JsonNode.class).ifPresent(all::add)));
    }
    return all.stream().filter(record -> record.path("kind").asText().equals("window")).toList();
  }

  private static JobHistory history(WatchedJob job) {
    return JobHistory.read(job.cluster.kafka(), TOPICS).orElseThrow();
  }

  private String run(WatchedJob job, Object... arguments) {
    return runAfter(List.of(), job, arguments);
  }

  /** Runs a command, which must succeed, behind some other words. */
  private String runAfter(List<String> prefix, WatchedJob job, Object... arguments) {
    List<String> words = new ArrayList<>(prefix);
    words.addAll(InstallDirectory.weir(arguments));
    words.addAll(List.of("--bootstrap", job.cluster.kafka().bootstrap()));
    try (var command = ChildProcess.start(words, folder.resolve(arguments[0] + ".log"))) {
      assertThat(command.awaitExit(WatchedJob.PATIENCE)).as(command::output).isZero();
      return command.output();
    }
  }
}

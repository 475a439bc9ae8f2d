package dev.weir.lab.stored;

import static dev.weir.lab.stored.StoredJob.PATIENCE;
import static dev.weir.lab.stored.StoredJob.succeed;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.node.JobChanger.Step;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.stored.StoredJob.Answers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The step from an earlier format to the newest, on the fixtures of {@link StoredJobsIT}. */
class UpgradeIT {

  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final long STOPPED_FOR_MS = 15_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  @Test
  void aDeathAtEachStepLeavesAllOrNothingAndWorkInHandIsFinishedOnce() throws IOException {
    Path fixture = StoredJob.fixture("format-5-backlog");
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      assertUpgradesThroughDeaths(job, fixture, 2, 4);
    }
  }

  @Test
  void soItDoesFromFormat6WhereNodesMayCreateNoTopic() throws IOException {
    Path fixture = StoredJob.fixture("format-6-backlog");
    try (StoredJob job = StoredJob.openLockedDown(folder, fixture, STOPPED_FOR_MS)) {
      assertUpgradesThroughDeaths(job, fixture, 3, 5);
      assertThat(historyOf(job).latest().topicsOf()).isEqualTo(2);
    }
  }

  private void assertUpgradesThroughDeaths(StoredJob job, Path fixture, int bills, int streams)
      throws IOException {
    Answers then = StoredJob.answersIn(fixture);
    assertThat(historyOf(job).unfinished()).hasSize(2);
    assertThat(windowsIn(job, TOPICS.results()))
        .anyMatch(window -> !window.reasons().isEmpty() && window.startMs() >= then.fromMs())
        .noneMatch(window -> window.endMs() >= then.toMs());

    for (Step step : Step.values()) {
      upgradeAndDie(job, step);
      if (step != Step.COMMITTED) {
        assertThat(historyOf(job).versions()).as(step.name()).hasSize(2);
      }
    }
    await().atMost(PATIENCE).until(() -> historyOf(job).latest().format() == JobManifest.FORMAT);
    // Kafka restarted unwatched, and could have lost late events of the query in event time.
    succeed(job.weir("accept"));
    job.startNode(fixture.resolve("job.yaml"), "reader,merger,gateway");

    assertThat(then.queries())
        .hasSize(bills)
        .allSatisfy(
            (query, answer) ->
                assertThat(job.answer(query, then.fromMs(), then.toMs()).bill())
                    .isEqualTo(answer.bill()));
    assertThat(historyOf(job).versions()).hasSize(3);
    assertEachWindowIsPublishedOnce(job, then.toMs(), streams);
    succeed(job.weir("verify", "--job", fixture.resolve("job.yaml"), "--to", then.toMs()));
  }

  @Test
  void nodesThatStartTogetherAddOneVersionAndALongWindowGoesOn() throws IOException {
    Path fixture = StoredJob.fixture("format-5-day");
    Answers then = StoredJob.answersIn(fixture);
    long hourMs = 3_600_000;
    long endMs = then.toMs() + hourMs;
    try (StoredJob job = StoredJob.open(folder, fixture, endMs - then.stoppedMs())) {
      job.startNode(fixture.resolve("job.yaml"), "reader");
      job.startNode(fixture.resolve("job.yaml"), "merger,gateway");

      assertEachWindowIsPublishedOnce(job, endMs, 4);
      assertThat(historyOf(job).versions()).hasSize(2);
      succeed(job.weir("accept"));
      Object[] range = {"--query=pacing", "--from", then.toMs(), "--to", endMs};
      long spend =
          job.bill("recount", range).stream()
              .skip(1)
              .mapToLong(line -> Long.parseLong(line.split(",", -1)[4]))
              .sum();
      assertThat(spend).isPositive();
      assertThat(job.exactTotals("hourly", then.toMs(), endMs))
          .containsExactly("spend=%1$d[%1$d,%1$d] degraded=false".formatted(spend));
    }
  }

  @Test
  void commandsThatOnlyReadNeedNoUpgradeAndMakeNone() throws IOException {
    Path fixture = StoredJob.fixture("format-5-day");
    Path file = fixture.resolve("job.yaml");
    Answers then = StoredJob.answersIn(fixture);
    try (StoredJob job = StoredJob.open(folder, fixture, STOPPED_FOR_MS)) {
      List<String> bill = then.queries().get("by_owner").bill();
      String from = "--from=" + then.fromMs();
      String to = "--to=" + then.toMs();

      assertThat(job.bill("bill", "--query=by_owner", from, to)).isEqualTo(bill);
      assertThat(job.bill("recount", "--query=by_owner", from, to)).isEqualTo(bill);
      assertThat(
              succeed(
                  job.weir(
                      "query",
                      "--job",
                      file,
                      from,
                      to,
                      "SELECT SUM(cost_micros) AS spend FROM events")))
          .contains("4145916,4145916,4145916");
      succeed(job.weir("verify", "--job", file, from, to));
      ChildProcess status = job.weir("status");
      status.awaitExit(PATIENCE);
      assertThat(status.output()).contains("Every Weir node is down");
      try (ChildProcess export = job.weir("export", "--query=pacing")) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> hasRow(job, "weir.rows.pacing"));
        assertThat(export.isAlive()).as(export::output).isTrue();
      }
      ChildProcess replay = job.weir("replay", "--into=again", from, to);
      assertThat(replay.awaitExit(PATIENCE)).isOne();
      assertThat(replay.output()).contains("another version of Weir");
      assertThat(hasRow(job, "again")).isFalse();

      succeed(job.weir("totals", "save", "--to", folder.resolve("copy")));

      assertThat(historyOf(job).versions()).hasSize(1);
    }
  }

  private void upgradeAndDie(StoredJob job, Step step) {
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            DyingUpgrade.class.getName(),
            job.kafka().bootstrap(),
            step.name());
    try (ChildProcess upgrade = ChildProcess.start(command, folder.resolve(step + ".log"))) {
      assertThat(upgrade.awaitExit(PATIENCE)).as(upgrade::output).isEqualTo(DyingUpgrade.DIED);
    }
  }

  /** Waits until every shard of every query has a result for each window that ends by a time. */
  private static void assertEachWindowIsPublishedOnce(StoredJob job, long untilMs, int streams) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(
                        windowsIn(job, TOPICS.results()).stream()
                            .filter(window -> window.endMs() <= untilMs)
                            .collect(
                                Collectors.groupingBy(
                                    window -> window.query() + " " + window.shard(),
                                    Collectors.mapping(
                                        ShardWindowRecord::endMs, Collectors.toList()))))
                    .hasSize(streams)
                    .allSatisfy(
                        (stream, endsMs) -> assertAreEvenlySpaced(stream, endsMs, untilMs)));
  }

  private static void assertAreEvenlySpaced(String stream, List<Long> endsMs, long untilMs) {
    List<Long> sorted = endsMs.stream().sorted().toList();
    assertThat(sorted).as(stream).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    long stepMs = sorted.get(1) - sorted.get(0);
    assertThat(sorted)
        .as(stream)
        .isEqualTo(
            LongStream.iterate(sorted.get(0), ms -> ms <= untilMs, ms -> ms + stepMs)
                .boxed()
                .toList());
  }

  private static List<ShardWindowRecord> windowsIn(StoredJob job, String topic) {
    List<ShardWindowRecord> windows = new ArrayList<>();
    try (var reader = new TopicReader(job.kafka().settings())) {
      reader.readAll(
          topic,
          RecordSink.of(record -> ShardWindowRecord.parse(record.value()).ifPresent(windows::add)));
    }
    return windows;
  }

  private static boolean hasRow(StoredJob job, String topic) {
    List<String> records = new ArrayList<>();
    try (var reader = new TopicReader(job.kafka().settings())) {
      reader.readAll(
          topic, RecordSink.of(record -> records.add(new String(record.value(), UTF_8))));
    }
    return records.stream().anyMatch(record -> record.contains("\"kind\":\"row\""));
  }

  private static JobHistory historyOf(StoredJob job) {
    return JobHistory.read(job.kafka().settings(), TOPICS).orElseThrow();
  }
}

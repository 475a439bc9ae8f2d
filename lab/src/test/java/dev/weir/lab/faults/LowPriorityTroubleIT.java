package dev.weir.lab.faults;

import static dev.weir.lab.faults.WatchedJob.PATIENCE;
import static dev.weir.lab.faults.WatchedJob.WINDOW_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.core.loss.InputGaps;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.SkewableHostClock;
import dev.weir.lab.faults.rig.Wait;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries of low priority over two sources, when one source or one of Weir's topics has a fault.
 */
class LowPriorityTroubleIT {
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String WINS = WatchedJob.INPUT;
  private static final String CLICKS = "clicks";
  private static final int SOURCE_OF_CLICKS = 1;
  private static final String WINDOW = " GROUP BY TUMBLE(INTERVAL '2' SECOND)";
  private static final String WITHOUT_BILLING =
      """
      sources:
        wins: {topic: impressions, fields: {id: {type: text}, cost: {type: integer, min: 0, max: 9}}}
        clicks: {topic: clicks, fields: {id: {type: text}}}
      queries:
        pacing:
          sql: SELECT COUNT(*) AS n FROM clicks%1$s
        report:
          priority: low
          sql: SELECT COUNT(*) AS n FROM clicks%1$s
      """
          .formatted(WINDOW);
  private static final String JOB =
      WITHOUT_BILLING
          + """
            billing:
              unique: {field: id, within: 10s}
              sql: SELECT SUM(cost) AS n FROM wins%s
          """
              .formatted(WINDOW);

  @TempDir private Path folder;

  @Test
  void anOpenTransactionOrADeletedTopicHoldsUpOnlyTheQueriesThatReadIt() throws Exception {
    String won = "  won:\n    sql: SELECT COUNT(*) AS n FROM wins" + WINDOW + "\n";
    try (var job = started(JOB + won, 1, false)) {
      long clickMs;
      try (var stuck =
          job.cluster
              .kafka()
              .producer(Map.of("transactional.id", "stuck", "transaction.timeout.ms", 600_000))) {
        stuck.initTransactions();
        stuck.beginTransaction();
        clickMs = send(stuck, CLICKS, "a", 1);
        Wait.untilTime(clickMs + 2 * WINDOW_MS);
        assertThat(awaitExact(job, TOPICS.results(), "billing", send(job, WINS, "a", 7)))
            .isEqualTo(7);
        stuck.commitTransaction();
      }
      assertThat(awaitExact(job, TOPICS.results(), "report", clickMs)).isOne();

      try (Admin admin = job.cluster.kafka().admin()) {
        KafkaFutures.await(admin.deleteTopics(List.of(CLICKS)).all());
      }
      Wait.millis(2 * WINDOW_MS);
      long winMs = send(job, WINS, "b", 5);
      assertThat(awaitExact(job, TOPICS.results(), "billing", winMs)).isEqualTo(5);
      assertThat(
              awaitRecord(job, TOPICS.results(), "window", "report", winMs)
                  .path("unrecountable")
                  .asText())
          .isEqualTo("input_lost");
      assertThat(awaitExact(job, TOPICS.recounts(), "won", winMs)).isOne();
    }
  }

  @Test
  void aWindowIsNotExactIfItsReadingWaitedForABrokerThatMayHaveLostEvents() throws Exception {
    try (var job = started(JOB, 3, false)) {
      long clickMs = send(job, CLICKS, "a", 1);
      awaitExact(job, TOPICS.results(), "report", clickMs);
      FaultableHost broker =
          job.cluster.brokers().stream()
              .filter(each -> each.holds(new TopicPartition(CLICKS, 0)))
              .findAny()
              .orElseThrow();
      broker.pause();
      long silentMs = WatchedJob.windowOf(System.currentTimeMillis()) + WINDOW_MS;
      // The first windows of an outage come last, and the lane reads none before the mergers do.
      for (long ms = clickMs; ms <= silentMs; ms += WINDOW_MS) {
        awaitRecord(job, TOPICS.results(), "window", "pacing", ms);
      }
      long readingMs = WatchedJob.windowOf(System.currentTimeMillis());
      awaitRecord(job, TOPICS.results(), "window", "pacing", readingMs + WINDOW_MS);
      broker.kill();
      broker.start();

      awaitRecord(job, TOPICS.results(), "window", "report", silentMs);
      // Until then a command goes by the saved ends, and may doubt more time than the node does.
      job.awaitWatchPast(SOURCE_OF_CLICKS, System.currentTimeMillis());
      InputGaps gaps = job.gaps();
      // The mergers got no proof of these windows' ends, so their reading had to wait.
      List<Long> waitedMs =
          records(job, TOPICS.results()).stream()
              .filter(its -> its.path("query").asText().equals("pacing") && its.has("shards"))
              .filter(its -> its.path("events_missing").isNull())
              .map(its -> its.path("window_start").asLong())
              .filter(ms -> ms <= silentMs && gaps.isInDoubt(ms, ms + WINDOW_MS))
              .toList();
      assertThat(waitedMs).as("windows without an end, in %s", gaps).contains(silentMs);
      for (long ms : waitedMs) {
        assertThat(
                awaitRecord(job, TOPICS.results(), "window", "report", ms)
                    .path("unrecountable")
                    .asText())
            .isEqualTo("in_doubt");
      }
    }
  }

  @Test
  void stragglersOfAnySourceCorrectEvenTheLastWindowOfARemovedQuery() throws Exception {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    try (var job = started(JOB, 1, true)) {
      long firstMs = send(job, WINS, "a", 1);
      job.awaitResult(firstMs + 8 * WINDOW_MS);
      job.apply(Files.writeString(folder.resolve("less.yaml"), WITHOUT_BILLING));
      long changeMs = job.latestVersionMs();
      awaitRecord(job, TOPICS.results(), "window", "report", changeMs + 2 * WINDOW_MS);

      job.broker.clock().shift((double) (firstMs - System.currentTimeMillis()) / 1e3);
      Wait.millis(2000); // The broker looks at its clock's setting once a second.
      long winMs = send(job, WINS, "b", 7);
      job.broker.clock().shift(0);

      assertThat(winMs).as("it was stamped into a window of the query").isLessThan(changeMs);
      assertThat(awaitExact(job, TOPICS.corrections(), "billing", winMs)).isEqualTo(7);
      for (String query : List.of("billing", "report")) {
        String path =
            "/api/queries/%s/totals?from=%d&to=%d&job_version=1"
                .formatted(query, firstMs, changeMs);
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .untilAsserted(
                () ->
                    assertThat(job.cluster.httpGet(job.node, path, ""))
                        .contains("\"open_windows\":0"));
      }
    }
  }

  @Test
  void aWindowInDoubtIsRecountedThoughTheRecountLedgerWasDeleted() throws Exception {
    try (var job = started(JOB, 1, false).withLog(false)) {
      awaitExact(job, TOPICS.results(), "billing", send(job, WINS, "a", 1));
      job.node.kill();
      long doubtMs = send(job, WINS, "b", 7);
      job.broker.kill();
      job.cluster.startBrokers();
      job.startNode();
      assertThat(
              awaitRecord(job, TOPICS.results(), "window", "billing", doubtMs)
                  .path("unrecountable")
                  .asText())
          .isEqualTo("in_doubt");

      job.node.kill();
      try (Admin admin = job.cluster.kafka().admin()) {
        KafkaFutures.await(admin.deleteTopics(List.of(TOPICS.recountLedger())).all());
      }
      job.startNode();
      WatchedJob.acceptAll(job.cluster.kafka());

      assertThat(awaitExact(job, TOPICS.recounts(), "billing", doubtMs)).isEqualTo(7);
    }
  }

  @Test
  void anEventThatIsInvalidOnlyAtLowPriorityHasADeadLetter() throws Exception {
    try (var job = started(JOB, 1, false)) {
      send(job, WINS, "a", -1);

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(records(job, TOPICS.deadLetters()))
                      .extracting(
                          its -> its.path("topic").asText() + " " + its.path("value").asText())
                      .containsExactly(WINS + " -1"));
    }
  }

  /** Clicks have one replica, which flushes nothing. */
  private WatchedJob started(String text, int brokers, boolean fakeClocks) throws Exception {
    var job = new WatchedJob(folder, text, brokers, fakeClocks);
    try (Admin admin = job.cluster.kafka().admin()) {
      var settings =
          Map.of(
              "message.timestamp.type", "LogAppendTime",
              "min.insync.replicas", "1",
              "flush.messages", Long.toString(Long.MAX_VALUE));
      var clicks = new NewTopic(CLICKS, 1, (short) 1).configs(settings);
      KafkaFutures.await(admin.createTopics(List.of(clicks)).all());
      job.startNode();
      return job;
    } catch (RuntimeException e) {
      job.close();
      throw e;
    }
  }

  /** Gives the event's window. */
  private static long send(WatchedJob job, String topic, String id, int cost) {
    try (var producer = job.cluster.kafka().producer(Map.of())) {
      return send(producer, topic, id, cost);
    }
  }

  private static long send(Producer<byte[], byte[]> producer, String topic, String id, int cost) {
    byte[] event = "{\"id\":\"%s\",\"cost\":%d}".formatted(id, cost).getBytes(UTF_8);
    var sent = producer.send(new ProducerRecord<>(topic, event));
    return WatchedJob.windowOf(KafkaFutures.await(sent).timestamp());
  }

  private static long awaitExact(WatchedJob job, String topic, String query, long windowMs) {
    JsonNode row = awaitRecord(job, topic, "row", query, windowMs);
    assertThat(row.path("basis").asText()).isEqualTo("exact");
    return row.at("/measures/n/low").asLong();
  }

  private static JsonNode awaitRecord(
      WatchedJob job, String topic, String kind, String query, long windowMs) {
    return await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                records(job, topic).stream()
                    .filter(its -> its.path("kind").asText().equals(kind))
                    .filter(its -> its.path("query").asText().equals(query))
                    .filter(its -> its.path("window_start").asLong() == windowMs)
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static List<JsonNode> records(WatchedJob job, String topic) {
    return job.read(topic, value -> Optional.of(json(value)));
  }

  private static JsonNode json(byte[] value) {
    try {
      return JSON.readTree(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.probe.TopicLeadersProbe;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.PowerCutEmulator;
import dev.weir.lab.faults.rig.SkewableHostClock;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.TopicSubscription;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Brokers lose events or stamp them too early. The truth is what the producer was told. */
class LostInputIT {

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long WINDOW_MS = 4000;
  private static final String INPUT = "impressions";
  private static final TopicPartition FIRST = new TopicPartition(INPUT, 0);
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final byte[] EVENT =
      "{\"type\":\"impression\",\"campaign_id\":\"c\",\"region\":\"eu\",\"cost_micros\":1}"
          .getBytes(UTF_8);

  // The window records, by the start of their window.
  private final NavigableMap<Long, JsonNode> results = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, JsonNode> recounts = new ConcurrentSkipListMap<>();
  private final List<JsonNode> repeats = new CopyOnWriteArrayList<>();
  private final List<TopicSubscription> subscriptions = new ArrayList<>();

  @TempDir private Path folder;
  private String jobText = JobFile.defaultText().replace("'10' SECOND", "'4' SECOND");
  private TestCluster cluster;
  private FaultableHost node;
  private long acknowledged;
  private int bills;

  @AfterEach
  void close() {
    subscriptions.forEach(TopicSubscription::close);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aWindowIsNotRecountedIfItsLeaderReturnsWithoutEventsThatWereRead() throws IOException {
    start(List.of(0, 1, 2), false, 0);
    try (TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      admin.set(INPUT, Map.of("min.insync.replicas", "1"));
      admin.reassign(Map.of(FIRST, List.of(2)));
    }
    FaultableHost leader = cluster.brokers().get(2);
    awaitExactWindowAfter(System.currentTimeMillis());
    send(0, 400);
    awaitExactWindowAfter(System.currentTimeMillis());
    Wait.untilTime(windowOf(System.currentTimeMillis()) + WINDOW_MS);
    long windowMs = windowOf(send(0, 100));
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                cluster
                    .httpGet(node, "/metrics", "")
                    .matches("(?s).*\nweir_events_total\\S* 500.*"));
    leader.kill();
    await().atMost(PATIENCE).until(() -> results.containsKey(windowMs + WINDOW_MS));
    leader.cutLog(FIRST, 400);
    leader.start();
    send(0, 400);

    await().atMost(PATIENCE).until(() -> results.containsKey(windowMs)); // A backlog comes last.
    WatchedJob.acceptAll(cluster.kafka()); // If only the reader saw them, the recount waits for it.
    await()
        .atMost(PATIENCE)
        .until(() -> recounts.containsKey(windowMs) || isExact(results.get(windowMs)));
    if (!isExact(
        results.get(windowMs))) { // Only on a machine so slow that the window closed first.
      assertThat(recounts.get(windowMs).path("unrecountable").asText()).isEqualTo("input_lost");
    }
    assertRefused();
  }

  @Test
  void aBillIsRefusedIfPublishedInputWasLostWhileNoNodeRan() throws IOException {
    start(List.of(0, 1, 2), false, 0);
    send(0, 400);
    awaitExactWindowAfter(send(0, 400));
    node.stop();
    assertThat(billed()).isEqualTo(800);

    cluster.brokers().forEach(FaultableHost::kill);
    cluster.brokers().forEach(broker -> broker.cutLog(FIRST, 400));
    cluster.startBrokers();
    send(0, 600);
    assertRefused();

    try (TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      admin.set(TopicNames.TRANSACTION_LOG, Map.of(TopicSpec.FLUSH, "1"));
      admin.set(TOPICS.decisions(), Map.of(TopicSpec.FLUSH, Long.toString(Long.MAX_VALUE)));
      assertThat(new PowerCutEmulator(cluster, admin).cut(0).get(TOPICS.decisions())).isPositive();
    }
    send(0, 2000);
    assertRefused();
  }

  @Test
  void stragglersInANewPartitionOrDuringARestartAreFlaggedAndBilled() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    start(List.of(0, 1), true, 0);
    cluster.brokers().get(2).clock().shift(-2.5 * WINDOW_MS / 1e3);
    send(0, 400);
    awaitExactWindowAfter(Math.max(System.currentTimeMillis(), results.firstKey() + 3 * WINDOW_MS));
    awaitThreeExactWindows();

    try (Admin admin = cluster.kafka().admin()) {
      var onSlowBroker = NewPartitions.increaseTo(2, List.of(List.of(2, 0)));
      KafkaFutures.await(admin.createPartitions(Map.of(INPUT, onSlowBroker)).all());
    }
    long stampedMs = windowOf(send(1, 300));
    assertThat(isExact(results.get(stampedMs))).as("their window was already final").isTrue();
    cluster.brokers().get(2).clock().shift(0);
    assertStragglersShow(stampedMs);

    awaitExactWindowAfter(System.currentTimeMillis() + WINDOW_MS);
    awaitThreeExactWindows();
    node.stop();
    long stoppedMs = System.currentTimeMillis();
    SkewableHostClock clock = leadersClock();
    clock.shift(-2.5 * WINDOW_MS / 1e3);
    Wait.millis(2000); // The broker looks at its clock's setting once a second.
    assertThat(isExact(results.get(windowOf(send(0, 100))))).isTrue();
    clock.shift(0);
    node.start();
    assertStragglersShow(stoppedMs - WINDOW_MS);
  }

  @Test
  @ExpectedToFail(
      value =
          "Known issue: KNOWN-5, events that are stamped inside a final window are in no result",
      withExceptions = AssertionError.class)
  void everyEventIsInAResultThoughItsBrokersClockSteppedBack() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    start(List.of(0, 1), true, 0);
    long firstMs = send(0, 400);
    awaitExactWindowAfter(firstMs + 3 * WINDOW_MS);
    sendStampedAbout(firstMs - WINDOW_MS);
    awaitExactWindowAfter(System.currentTimeMillis() + WINDOW_MS);

    assertThat(results.values().stream().mapToLong(each -> each.path("events").asLong()).sum())
        .isEqualTo(acknowledged);
  }

  @Test
  void aComposedTotalIsExactInTheEndThoughItsStragglersAreSomeWindowsBack() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    selectInPlaceOfSpend("AS spend, SUM(cost_micros) + COUNT(*) AS composed,");
    start(List.of(0, 1), true, 0);
    long fromMs = windowOf(send(0, 400));
    awaitExactWindowAfter(fromMs + 3 * WINDOW_MS);

    long lastMs = sendStampedAbout(fromMs);
    awaitNotice(lastMs, 100);
    awaitExactTotal(fromMs, lastMs);
    awaitExactTotal(fromMs, awaitExactWindowAfter(System.currentTimeMillis()));
  }

  @Test
  void aTotalIsExactInTheEndThoughItsStragglersComeAfterTheRecounts() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    start(List.of(0, 1), true, 0);
    long fromMs = windowOf(send(0, 400));
    awaitExactWindowAfter(fromMs + 3 * WINDOW_MS);
    long firstMs = sendStampedAbout(fromMs);
    await().atMost(PATIENCE).until(() -> recounts.containsKey(firstMs));
    awaitExactTotal(fromMs, firstMs);

    long lastMs = Math.max(firstMs, sendStampedAbout(fromMs));
    awaitNotice(lastMs, 200);
    awaitExactTotal(fromMs, lastMs);
    assertThat(repeats).isEmpty();
    assertThat(billed()).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(strings = {"AS spend,", "AS spend, SUM(cost_micros) + COUNT(*) AS composed,"})
  void aTotalOpensWithRecountsOffThoughItsStragglersAreSomeWindowsBack(String columns)
      throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    selectInPlaceOfSpend(columns);
    jobText += "\nrecounts: off\n";
    start(List.of(0, 1), true, 0);
    long fromMs = windowOf(send(0, 400));
    awaitExactWindowAfter(fromMs + 3 * WINDOW_MS);

    awaitOpenTotal(fromMs, sendStampedAbout(fromMs));
    assertThat(recounts).isEmpty();
  }

  private void selectInPlaceOfSpend(String columns) {
    assertThat(jobText).contains("AS spend,");
    jobText = jobText.replace("AS spend,", columns);
  }

  /**
   * Waits for the notice that opens totals over a window, with the number of stragglers up to its
   * end. With recounts on, a total can be mended before anybody has seen it open.
   */
  private void awaitNotice(long windowMs, int stragglers) {
    List<StragglerNotice> notices = new CopyOnWriteArrayList<>();
    subscriptions.add(
        new TopicSubscription(
            cluster.kafka(),
            TOPICS.inputEnds(),
            TopicNames.INPUT_LOSSES + 1,
            record -> {
              if (record.partition() == TopicNames.INPUT_LOSSES) {
                StragglerNotice.parse(record.value()).ifPresent(notices::add);
              }
            }));
    var expected = new StragglerNotice(windowMs + WINDOW_MS, stragglers);
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(notices).contains(expected));
  }

  /** Puts the leader's clock back to a time for one batch, and gives the window of its stamp. */
  private long sendStampedAbout(long timeMs) {
    SkewableHostClock clock = leadersClock();
    clock.shift((double) (timeMs - System.currentTimeMillis()) / 1e3);
    Wait.millis(2000); // The broker looks at its clock's setting once a second.
    long stampMs = send(0, 100);
    clock.shift(0);
    return windowOf(stampMs);
  }

  /** The first replica loses the lead for a while if it stalls for two seconds. */
  private SkewableHostClock leadersClock() {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                TopicLeadersProbe.await(cluster.kafka(), INPUT)
                    .leaderOf(0)
                    .filter(leader -> leader.id() == 0)
                    .isPresent());
    return cluster.brokers().get(0).clock();
  }

  private void awaitOpenTotal(long firstMs, long lastMs) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(totalOf(firstMs, lastMs)).contains("\"high\":null"));
  }

  private void awaitExactTotal(long firstMs, long lastMs) {
    String exact = "\"low\":%d,\"high\":%d".formatted(acknowledged, acknowledged);
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(totalOf(firstMs, lastMs)).contains(exact));
  }

  /** The gateway's answer for the windows from one start to another, both included. */
  private String totalOf(long firstMs, long lastMs) {
    String path = "/api/queries/pacing/totals?from=%d&to=%d";
    return cluster.httpGet(node, path.formatted(firstMs, lastMs + WINDOW_MS), "");
  }

  /** Some window since a time is flagged, and then recounts and the bill have every event. */
  private void assertStragglersShow(long sinceMs) {
    long lastMs = awaitExactWindowAfter(System.currentTimeMillis());
    await().atMost(PATIENCE).until(() -> isSettled(sinceMs, lastMs));

    assertThat(recounts.tailMap(sinceMs).values()).anyMatch(each -> each.has("stragglers_before"));
    await().atMost(PATIENCE).until(() -> eventsInBestRecords() == acknowledged);
    assertThat(billed()).isEqualTo(acknowledged);
  }

  private long eventsInBestRecords() {
    return results.entrySet().stream()
        .map(result -> recounts.getOrDefault(result.getKey(), result.getValue()))
        .mapToLong(window -> window.path("events").asLong())
        .sum();
  }

  /** Whether every window between two times has an exact result or a recount. */
  private boolean isSettled(long fromMs, long toMs) {
    return LongStream.iterate(windowOf(fromMs), w -> w < toMs, w -> w + WINDOW_MS)
        .allMatch(
            w -> recounts.containsKey(w) || (results.containsKey(w) && isExact(results.get(w))));
  }

  @Test
  void aNodeWhoseOwnClockIsHoursAheadPublishes() throws IOException {
    assumeThat(SkewableHostClock.isPossible()).as("libfaketime is installed").isTrue();
    start(List.of(0, 1, 2), true, 7200);
    long windowMs = windowOf(send(0, 1));

    awaitExactWindowAfter(windowMs);
    assertThat(results.get(windowMs).path("events").asLong()).isEqualTo(1);
    assertThat(node.readClockMs()).isGreaterThan(System.currentTimeMillis() + 7_000_000);
  }

  /** Starts Kafka, an input of one partition on some brokers, and a node that answers exactly. */
  private void start(List<Integer> replicas, boolean fakeClocks, int nodeAheadSeconds)
      throws IOException {
    Path job = Files.writeString(folder.resolve("job.yaml"), jobText);
    cluster =
        new TestCluster(
            new TestCluster.Spec(
                folder, job, 1, 2, false, 0, false, false, false, fakeClocks, Map.of()));
    cluster.startBrokers();
    try (Admin admin = cluster.kafka().admin()) {
      NewTopic input = new NewTopic(INPUT, Map.of(0, replicas));
      KafkaFutures.await(
          admin
              .createTopics(
                  List.of(input.configs(Map.of("message.timestamp.type", "LogAppendTime"))))
              .all());
    }
    node = cluster.nodes().get(0);
    if (nodeAheadSeconds > 0) {
      node.clock().shift(nodeAheadSeconds);
    }
    node.start();
    try (TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      TopicAdmin.require(
          "the job's topics",
          () -> admin.exists(TOPICS.recounts()) && admin.exists(TOPICS.results()));
    }
    follow(TOPICS.results(), results);
    follow(TOPICS.recounts(), recounts);
    // A new node waits for its readers for ten seconds, however late that makes it.
    awaitExactWindowAfter(System.currentTimeMillis() + WINDOW_MS);
  }

  private void follow(String topic, Map<Long, JsonNode> into) {
    subscriptions.add(
        new TopicSubscription(
            cluster.kafka(),
            topic,
            1,
            record ->
                RawResultRecord.parse(record.value(), record.timestamp())
                    .filter(each -> !each.isRow())
                    .map(window -> into.put(window.windowStart(), window.json()))
                    .ifPresent(repeats::add)));
  }

  /** Gives the stamp of the last event. */
  private long send(int partition, int events) {
    try (var producer =
        cluster
            .kafka()
            .producer(Map.of("linger.ms", 50, "batch.size", 1 << 20, "metadata.max.age.ms", 100))) {
      List<Future<RecordMetadata>> sent = new ArrayList<>();
      for (int i = 0; i < events; i++) {
        sent.add(producer.send(new ProducerRecord<>(INPUT, partition, null, EVENT)));
      }
      acknowledged += events;
      return sent.stream()
          .mapToLong(each -> KafkaFutures.await(each).timestamp())
          .max()
          .orElseThrow();
    }
  }

  private long awaitExactWindowAfter(long timeMs) {
    await()
        .atMost(PATIENCE)
        .until(() -> results.tailMap(timeMs).values().stream().anyMatch(LostInputIT::isExact));
    return results.lastKey();
  }

  /** They are the latest, so a clock that is 2.5 windows behind stamps into one of them. */
  private void awaitThreeExactWindows() {
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                LongStream.iterate(results.lastKey(), windowMs -> windowMs - WINDOW_MS)
                    .limit(3)
                    .allMatch(
                        windowMs ->
                            results.containsKey(windowMs) && isExact(results.get(windowMs))));
  }

  private static boolean isExact(JsonNode window) {
    return !window.path("degraded").asBoolean();
  }

  private static long windowOf(long timeMs) {
    return timeMs - timeMs % WINDOW_MS;
  }

  private ChildProcess bill() {
    List<String> command =
        InstallDirectory.weir(
            "recount",
            "--bootstrap",
            cluster.kafka().bootstrap(),
            "--from",
            results.firstKey(),
            "--to",
            System.currentTimeMillis());
    return ChildProcess.start(command, folder.resolve("bill-" + ++bills + ".log"));
  }

  private long billed() {
    try (ChildProcess bill = bill()) {
      assertThat(bill.awaitExit(PATIENCE)).as(bill::output).isZero();
      return bill.output()
          .lines()
          .filter(line -> line.contains("\"c\",\"eu\""))
          .mapToLong(line -> Long.parseLong(line.split(",", -1)[5]))
          .sum();
    }
  }

  private void assertRefused() {
    try (ChildProcess bill = bill()) {
      assertThat(bill.awaitExit(PATIENCE)).as(bill::output).isEqualTo(1);
      assertThat(bill.output()).contains("cannot be recounted").doesNotContain("from,to");
    }
  }
}

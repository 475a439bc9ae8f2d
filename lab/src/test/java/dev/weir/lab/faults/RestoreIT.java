package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.engine.JobHistory;
import dev.weir.engine.loss.InputLossWatcher;
import dev.weir.engine.recount.TimeRangeRecount;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kafka is restored from a backup, and an event that came since then is billed. */
class RestoreIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long WINDOW_MS = 4000;
  private static final String INPUT = "impressions";
  private static final TopicNames TOPICS = new TopicNames("weir");

  private static boolean wasRefusedBeforeAnyNode;
  private static boolean wasRefusedAfterTheNode;
  private static boolean isOlderInputNoticed;
  private static boolean isQuietInputNoticed;

  @BeforeAll
  static void restore(@TempDir Path folder) throws IOException, InterruptedException {
    try (TestCluster cluster = PowerCutIT.loneBroker(folder);
        TopicAdmin admin = new TopicAdmin(cluster.kafka())) {
      admin.set(INPUT, Map.of(TopicSpec.FLUSH, "1"));
      FaultableHost node = cluster.nodes().get(0);
      FaultableHost broker = cluster.brokers().get(0);
      Path note = folder.resolve(node.name()).resolve("input-ends.txt");
      node.start();
      await().atMost(PATIENCE).until(() -> notedMs(note) > 0);
      broker.kill();
      long backupMs = System.currentTimeMillis();
      broker.copyDisk();
      cluster.startBrokers();
      Wait.untilTime(backupMs + 2 * WINDOW_MS);
      long sentMs = send(cluster);
      await().atMost(PATIENCE).until(() -> notedMs(note) >= sentMs);
      node.kill();
      broker.kill();
      broker.restoreDisk();
      cluster.startBrokers();

      wasRefusedBeforeAnyNode = isRefused(cluster, sentMs);
      long startedMs = System.currentTimeMillis();
      node.start();
      await().atMost(PATIENCE).until(() -> notedMs(note) > startedMs);
      wasRefusedAfterTheNode = isRefused(cluster, sentMs);
      restoreAnOlderInput(cluster, note);
      restoreAQuietInput(cluster, note);
    }
  }

  /** One event comes just after the backup, and the node then runs on with nothing to read. */
  private static void restoreAQuietInput(TestCluster cluster, Path note) {
    FaultableHost node = cluster.nodes().get(0);
    FaultableHost broker = cluster.brokers().get(0);
    var topics =
        List.of(new TopicPartition(TOPICS.status(), 0), new TopicPartition(TOPICS.inputEnds(), 0));
    Map<TopicPartition, Long> backup;
    try (var consumer = cluster.kafka().consumer(Map.of())) {
      backup = consumer.endOffsets(topics);
    }
    RecordMetadata last = write(cluster);
    await().atMost(PATIENCE).until(() -> notedMs(note) >= last.timestamp());
    long quietMs = System.currentTimeMillis() + WINDOW_MS + 500;
    await().atMost(PATIENCE).until(() -> hasLookedSince(note, quietMs));
    node.kill();
    broker.kill();
    backup.forEach(broker::cutLog);
    broker.cutLog(new TopicPartition(INPUT, last.partition()), last.offset());
    cluster.startBrokers();

    long startedMs = System.currentTimeMillis();
    node.start();
    await().atMost(PATIENCE).until(() -> hasLookedSince(note, startedMs));
    var job = JobHistory.read(cluster.kafka(), TOPICS).orElseThrow().jobAt(startedMs);
    isQuietInputNoticed =
        InputLossWatcher.lookOnce(cluster.kafka(), job, System::currentTimeMillis).stream()
            .anyMatch(loss -> loss.fromMs() <= last.timestamp() && loss.toMs() > quietMs);
  }

  private static boolean hasLookedSince(Path note, long timeMs) throws IOException {
    String[] words = Files.readString(note).trim().split(" ", -1);
    return words.length > 3 && Long.parseLong(words[3]) > timeMs;
  }

  @Test
  void aRestoreIsNoticedThoughTheInputFellQuietJustAfterTheBackup() {
    assertThat(isQuietInputNoticed).isTrue();
  }

  /** As after a copy of a running broker, the backup's input lacks an event that its ends show. */
  private static void restoreAnOlderInput(TestCluster cluster, Path note)
      throws InterruptedException {
    FaultableHost node = cluster.nodes().get(0);
    FaultableHost broker = cluster.brokers().get(0);
    RecordMetadata early = write(cluster);
    await().atMost(PATIENCE).until(() -> notedMs(note) >= early.timestamp());
    broker.kill();
    long backupMs = System.currentTimeMillis();
    broker.copyDisk();
    cluster.startBrokers();
    Wait.untilTime(backupMs + 2 * WINDOW_MS);
    long sentMs = send(cluster);
    await().atMost(PATIENCE).until(() -> notedMs(note) >= sentMs);
    node.kill();
    broker.kill();
    broker.restoreDisk();
    broker.cutLog(new TopicPartition(INPUT, early.partition()), early.offset());
    cluster.startBrokers();

    long startedMs = System.currentTimeMillis();
    node.start();
    await().atMost(PATIENCE).until(() -> notedMs(note) > startedMs);
    send(cluster);
    long laterMs = send(cluster);
    await().atMost(PATIENCE).until(() -> notedMs(note) >= laterMs);
    var job = JobHistory.read(cluster.kafka(), TOPICS).orElseThrow().jobAt(sentMs);
    isOlderInputNoticed =
        InputLossWatcher.lookOnce(cluster.kafka(), job, System::currentTimeMillis).stream()
            .anyMatch(loss -> loss.fromMs() <= early.timestamp() && loss.toMs() > sentMs);
  }

  @Test
  void aBackupWhoseInputIsOlderThanItsEndsIsALossFromThatInputsEnd() {
    assertThat(isOlderInputNoticed).isTrue();
  }

  @Test
  void theBillIsRefusedOnceANodeHasStartedThatRanSinceTheBackup() {
    assertThat(wasRefusedAfterTheNode).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: INPUT-15, a restore that no node has noticed passes for a quiet time",
      withExceptions = AssertionError.class)
  void theBillIsRefusedWithoutSuchANode() {
    assertThat(wasRefusedBeforeAnyNode).isTrue();
  }

  private static long notedMs(Path note) throws IOException {
    String[] words = Files.exists(note) ? Files.readString(note).split(" ", -1) : new String[0];
    return words.length > 2 ? Long.parseLong(words[1]) : 0;
  }

  private static long send(TestCluster cluster) {
    return write(cluster).timestamp();
  }

  private static RecordMetadata write(TestCluster cluster) {
    try (var producer =
        cluster.kafka().producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      var event = new ProducerRecord<>(INPUT, "c|eu|click".getBytes(UTF_8), "{}".getBytes(UTF_8));
      return KafkaFutures.await(producer.send(event));
    }
  }

  private static boolean isRefused(TestCluster cluster, long timeMs) {
    JobHistory history = JobHistory.read(cluster.kafka(), TOPICS).orElseThrow();
    var query = history.jobAt(timeMs).queries().get(0);
    long fromMs = timeMs - timeMs % WINDOW_MS;
    try {
      new TimeRangeRecount(cluster.kafka(), history, query, fromMs, fromMs + WINDOW_MS).run();
      return false;
    } catch (TimeRangeRecount.Refusal refusal) {
      return true;
    }
  }
}

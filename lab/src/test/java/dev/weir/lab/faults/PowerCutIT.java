package dev.weir.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.core.loss.InputEnds;
import dev.weir.engine.bill.TimeRangeRecount;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterIds;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.Transactions;
import dev.weir.lab.faults.rig.FaultableHost;
import dev.weir.lab.faults.rig.PowerCutEmulator;
import dev.weir.lab.faults.rig.TestCluster;
import dev.weir.lab.faults.rig.TopicAdmin;
import dev.weir.lab.faults.rig.TopicSubscription;
import dev.weir.lab.faults.rig.Wait;
import dev.weir.query.JobFile;
import dev.weir.tools.generate.InputTopicSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A broker that flushes neither the input nor its transaction log loses power, with the node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PowerCutIT {

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long WINDOW_MS = 4000;
  private static final long SHORTEST_CUT_MS = 6000;
  private static final String INPUT = "impressions";
  private static final TopicNames TOPICS = new TopicNames("weir");
  private static final byte[] UNCOMMITTED = "uncommitted".getBytes(UTF_8);
  private static final byte[] EVENT =
      "{\"type\":\"click\",\"campaign_id\":\"c\",\"region\":\"eu\",\"cost_micros\":1}"
          .getBytes(UTF_8);

  private final NavigableMap<Long, JsonNode> results = new ConcurrentSkipListMap<>();

  /** Results that came twice, and records that are no result. */
  private final List<String> unwanted = new CopyOnWriteArrayList<>();

  private volatile long savedEnd;

  private TestCluster cluster;
  private FaultableHost node;
  private TopicAdmin admin;
  private PowerCutEmulator power;
  private List<TopicSubscription> subscriptions = List.of();

  @BeforeAll
  void start(@TempDir Path folder) throws IOException, InterruptedException {
    cluster = loneBroker(folder);
    admin = new TopicAdmin(cluster.kafka());
    power = new PowerCutEmulator(cluster, admin);
    node = cluster.nodes().get(0);
    node.start();
    TopicAdmin.require("the job's topics", () -> admin.exists(TOPICS.results()));
    subscriptions =
        List.of(
            new TopicSubscription(
                cluster.kafka(), TOPICS.results(), 1, record -> hear(record.value())),
            new TopicSubscription(
                cluster.kafka(),
                TOPICS.inputEnds(),
                1,
                record ->
                    InputEnds.parse(record.value())
                        .map(ends -> ends.byPartition().get(0))
                        .ifPresent(end -> savedEnd = end.offset())));
    awaitANodeThatPublishes();
  }

  /** It has started the broker and made the input, but not started the node. */
  static TestCluster loneBroker(Path folder) throws IOException, InterruptedException {
    String job = JobFile.defaultText().replace("'10' SECOND", "'4' SECOND");
    Path file = Files.writeString(folder.resolve("job.yaml"), job);
    TestCluster cluster =
        new TestCluster(
            new TestCluster.Spec(
                folder, file, 1, 2, false, 0, false, false, false, false, Map.of()),
            new TestCluster.Placement(
                1, folder, List.of("-Xmx400m"), (number, command) -> command));
    cluster.startBrokers();
    new InputTopicSpec(INPUT, 1, 0, 0).ensure(cluster.kafka());
    return cluster;
  }

  private void hear(byte[] value) {
    var record = RawResultRecord.parseWithMarks(value, 0);
    if (record.isEmpty()
        || (!record.get().isRow()
            && !record.get().isLateMark()
            && results.put(record.get().windowStart(), record.get().json()) != null)) {
      unwanted.add(new String(value, UTF_8));
    }
  }

  private void awaitANodeThatPublishes() {
    if (!node.isAlive()) {
      node.start();
    }
    resultOf(windowOf(System.currentTimeMillis()));
  }

  @AfterAll
  void stop() {
    subscriptions.forEach(TopicSubscription::close);
    admin.close();
    cluster.close();
  }

  /**
   * The coordinator comes back with the first transaction open, and the partitions with the third.
   */
  @Test
  void aShardPublishesAgainThoughItsCoordinatorCanNeverEndItsTransaction() {
    node.kill();
    var partition = new TopicPartition(TOPICS.results(), 0);
    try (var publisher = new Writer(TOPICS.transactionalId(0))) {
      publisher.begin(partition);
      power.writeBack();
      for (int later = 0; later < 2; later++) {
        publisher.producer.abortTransaction();
        publisher.begin(partition);
      }
    }
    assertThat(power.cut(0).get(TopicNames.TRANSACTION_LOG)).isPositive();

    awaitANodeThatPublishes();

    await()
        .atMost(PATIENCE)
        .until(() -> results.size() > (results.lastKey() - results.firstKey()) / WINDOW_MS);
    assertThat(unwanted).isEmpty();
  }

  @Test
  void theRemainsOfAWindowAreNeitherExactNorBilled() {
    awaitANodeThatPublishes();
    power.writeBack();
    long windowMs = sendAndAwaitItsEnd();
    node.kill();
    // A transaction that the cut left open would stop the bill before it looks at the input.
    var decisions = new TopicPartition(TOPICS.decisions(), 0);
    await().atMost(PATIENCE).until(() -> !hasOpenTransaction(decisions));
    power.cut(0);

    assertThatThrownBy(() -> bill(windowMs)).isInstanceOf(TimeRangeRecount.Refusal.class);
    node.start();
    JsonNode result = resultOf(windowMs);
    if (result.path("events").asLong() == 0) { // Else it was published before the cut.
      assertThat(result.path("reasons").toString()).contains("missing_input");
    }
    assertThatThrownBy(() -> bill(windowMs)).isInstanceOf(TimeRangeRecount.Refusal.class);
  }

  /** As after an unclean election, which flushing does not prevent. */
  @Test
  void aFlushedInputThatLosesATailWhichANodeHadHeardOfIsNotBilled() {
    admin.set(INPUT, Map.of(TopicSpec.FLUSH, "1"));
    try {
      awaitANodeThatPublishes();
      long windowMs = sendAndAwaitItsEnd();
      node.kill();
      var decisions = new TopicPartition(TOPICS.decisions(), 0);
      await().atMost(PATIENCE).until(() -> !hasOpenTransaction(decisions));
      cluster.brokers().get(0).kill();
      cluster.brokers().get(0).cutLog(new TopicPartition(INPUT, 0), savedEnd - 1);
      cluster.startBrokers();

      assertThatThrownBy(() -> bill(windowMs)).isInstanceOf(TimeRangeRecount.Refusal.class);
    } finally {
      admin.set(INPUT, Map.of(TopicSpec.FLUSH, Long.toString(Long.MAX_VALUE)));
    }
  }

  @Test
  void aRestartThatLosesNothingLeavesTheWindowBillableOnceAccepted() {
    awaitANodeThatPublishes();
    long windowMs = sendAndAwaitItsEnd();
    cluster.brokers().get(0).kill();
    cluster.startBrokers();

    resultOf(windowOf(System.currentTimeMillis()));
    WatchedJob.acceptAll(cluster.kafka());
    assertThat(bill(windowMs)).isEqualTo(1);
  }

  @Test
  void aBillIsRefusedIfItsInputCameAndWentWhileNoNodeRan() {
    awaitANodeThatPublishes(); // An earlier test's loss has no end until a node has seen it.
    node.kill();
    Wait.untilTime(windowOf(System.currentTimeMillis()) + WINDOW_MS); // Clear of any other loss.
    power.writeBack();
    long windowMs = windowOf(send().timestamp());
    power.cut(0);

    assertThatThrownBy(() -> bill(windowMs)).isInstanceOf(TimeRangeRecount.Refusal.class);
  }

  @Test
  void aTransactionIsAbortedThoughItsIdWasMadeJustBeforeTheCut() throws InterruptedException {
    TopicPartition partition = output("new", true);
    power.writeBack();
    try (var writer = new Writer("new")) {
      writer.begin(partition);
    }
    power.cut(0);

    usableId("new", List.of(partition));
    assertThat(hasOpenTransaction(partition)).isFalse();
  }

  /** The unflushed topic stands for one whose marker was yet to be written. */
  @Test
  void aCommitThatReachedOnePartitionIsCompletedInTheOthers() throws InterruptedException {
    List<TopicPartition> both = List.of(output("marked", true), output("unmarked", false));
    try (var writer = new Writer("torn")) {
      writer.begin(both.toArray(TopicPartition[]::new));
      power.writeBack();
      writer.producer.commitTransaction();
    }
    await().atMost(PATIENCE).until(() -> both.stream().noneMatch(this::hasOpenTransaction));
    power.cut(0);

    new Writer(usableId("torn", both)).close();
    await().atMost(PATIENCE).until(() -> both.stream().noneMatch(this::hasOpenTransaction));
    assertThat(committedIn(both.get(1))).isEqualTo(committedIn(both.get(0)));
  }

  @Test
  void aWriterThatAbortsAfterAnOutageMustFenceAgain() throws InterruptedException {
    TopicPartition partition = output("aborter", true);
    try (var writer = new Writer("aborter")) {
      writer.begin(partition);
      writer.producer.commitTransaction();
      cluster.brokers().get(0).kill();
      cluster.startBrokers();
      writer.begin(partition);

      assertThatThrownBy(() -> Transactions.abort(writer.producer))
          .isInstanceOf(Transactions.StrayRequestException.class);
    }
  }

  @Test
  void aBillNeedsNoNodeToAbortWhatKafkaForgot() {
    awaitANodeThatPublishes();
    node.kill();
    var decisions = new TopicPartition(TOPICS.decisions(), 0);
    long windowMs;
    try (Admin client = cluster.kafka().admin();
        var publisher = new Writer(usableId(TOPICS.transactionalId(0), List.of(decisions)));
        var marker =
            new Writer(
                WriterIds.ofLateMarkers(cluster.kafka(), client, TOPICS, List.of(), 0).current())) {
      Wait.untilTime(windowOf(System.currentTimeMillis()) + WINDOW_MS); // Clear of any loss.
      windowMs = windowOf(send().timestamp());
      power.writeBack();
      Wait.untilTime(windowMs + WINDOW_MS);
      publisher.begin(decisions);
      marker.begin(new TopicPartition(TOPICS.results(), 0));
    }
    power.cut(0);

    WatchedJob.acceptAll(cluster.kafka());
    assertThat(bill(windowMs)).isEqualTo(1);
  }

  /**
   * The coordinator is only one transaction behind, so the partition would take its marker once the
   * open transaction is gone. A coordinator that is elected sends its markers again.
   */
  @Test
  void anIdThatWasReplacedStaysFencedAfterItsCoordinatorRestarts() throws InterruptedException {
    TopicPartition partition = output("replaced", true);
    try (var writer = new Writer("replaced")) {
      writer.begin(partition);
      power.writeBack();
      writer.producer.abortTransaction();
      writer.begin(partition);
    }
    power.cut(0);
    assertThatThrownBy(() -> new Writer("replaced", 5000).close())
        .isInstanceOf(TimeoutException.class);
    await()
        .atMost(PATIENCE)
        .until(() -> !usableId("replaced", List.of(partition)).equals("replaced"));

    cluster.brokers().get(0).stop();
    cluster.startBrokers();

    usableId("replaced", List.of(partition));
    assertThatThrownBy(() -> new Writer("replaced", 5000).close())
        .isInstanceOf(TimeoutException.class);
  }

  @Test
  void aWriterThatOutlivesAShortCutDoesNotCommitWhatKafkaForgot() throws InterruptedException {
    TopicPartition partition = output("survivor", true);
    try (Admin client = cluster.kafka().admin()) {
      var id = new TransactionalId(cluster.kafka(), client, "survivor", List.of(partition));
      try (var writer = new Writer("survivor")) {
        power.writeBack();
        writer.begin(partition);
      }
      String name = id.current();
      long askedMs = System.currentTimeMillis();
      power.cut(0);
      Wait.untilTime(askedMs + SHORTEST_CUT_MS);

      try (var writer = new Writer(name)) {
        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> id.requireCurrent(name));
        writer.begin(partition);
        writer.producer.commitTransaction();
      }
    }

    await().atMost(PATIENCE).until(() -> !hasOpenTransaction(partition));
    assertThat(committedIn(partition)).isEqualTo(1);
  }

  @Test
  void anExportThatOutlivesACutGoesOn(@TempDir Path folder) {
    awaitANodeThatPublishes(); // An earlier test's cut may have left a result open for good.
    node.kill();
    List<String> command =
        InstallDirectory.weir("export", "--bootstrap", cluster.kafka().bootstrap());
    try (ChildProcess export = ChildProcess.start(command, folder.resolve("export.log"))) {
      await().atMost(PATIENCE).until(() -> export.output().contains("Exporting to"));
      awaitACommitOf(export);
      power.writeBack();
      awaitACommitOf(export);
      awaitACommitOf(export);
      power.cut(0);

      awaitACommitOf(export);
      assertThat(export.isAlive()).isTrue();
    }
  }

  /** Gives an export a record to pass, and waits until it has done so or has ended. */
  private void awaitACommitOf(ChildProcess export) {
    var results = new TopicPartition(TOPICS.results(), 0);
    var junk = new ProducerRecord<byte[], byte[]>(results.topic(), 0, null, UNCOMMITTED);
    junk.headers().add(TopicSubscription.JUNK, null);
    long offset = send(junk).offset();
    String group = "weir.export-pacing-" + admin.id("weir.rows.pacing");
    try (var consumer = cluster.kafka().consumer(Map.of("group.id", group))) {
      await()
          .atMost(PATIENCE)
          .pollInSameThread()
          .ignoreExceptions()
          .until(
              () ->
                  !export.isAlive()
                      || consumer.committed(Set.of(results)).get(results).offset() > offset);
    }
  }

  /** It has fenced its id's other writers. When it is closed it leaves its transaction open. */
  private final class Writer implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;

    Writer(String id) {
      this(id, PATIENCE.toMillis());
    }

    Writer(String id, long patienceMs) {
      producer =
          cluster.kafka().producer(Map.of("transactional.id", id, "max.block.ms", patienceMs));
      try {
        producer.initTransactions();
      } catch (TimeoutException stuck) {
        close();
        throw stuck;
      }
    }

    void begin(TopicPartition... partitions) {
      producer.beginTransaction();
      for (TopicPartition each : partitions) {
        KafkaFutures.await(producer.send(new ProducerRecord<>(each.topic(), 0, null, UNCOMMITTED)));
      }
    }

    @Override
    public void close() {
      producer.close(Duration.ZERO);
    }
  }

  /** A new topic for a test that needs no node. */
  private TopicPartition output(String topic, boolean isFlushed) throws InterruptedException {
    node.kill();
    new InputTopicSpec(topic, 1, 0, 0).ensure(cluster.kafka());
    if (isFlushed) {
      admin.set(topic, Map.of(TopicSpec.FLUSH, "1"));
    }
    return new TopicPartition(topic, 0);
  }

  private String usableId(String name, List<TopicPartition> partitions) {
    try (Admin client = cluster.kafka().admin()) {
      var id = new TransactionalId(cluster.kafka(), client, name, partitions);
      return await().atMost(PATIENCE).ignoreExceptions().until(id::current, Objects::nonNull);
    }
  }

  private boolean hasOpenTransaction(TopicPartition partition) {
    try (Admin client = cluster.kafka().admin()) {
      return KafkaFutures.await(
              client.describeProducers(List.of(partition)).partitionResult(partition))
          .activeProducers()
          .stream()
          .anyMatch(each -> each.currentTransactionStartOffset().isPresent());
    }
  }

  private int committedIn(TopicPartition partition) {
    try (var reader =
        new CommittedRecordReader<>(
            cluster.kafka(), partition.topic(), 0, (value, timeMs) -> Optional.of(value))) {
      int records = 0;
      while (!reader.isCaughtUp()) {
        records += reader.poll().size();
      }
      return records;
    }
  }

  /** Gives the event's window. */
  private long sendAndAwaitItsEnd() {
    RecordMetadata sent = send();
    await().atMost(PATIENCE).until(() -> savedEnd == sent.offset() + 1);
    return windowOf(sent.timestamp());
  }

  private RecordMetadata send() {
    return send(new ProducerRecord<>(INPUT, EVENT));
  }

  private RecordMetadata send(ProducerRecord<byte[], byte[]> record) {
    try (var producer =
        cluster.kafka().producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      return KafkaFutures.await(producer.send(record));
    }
  }

  private long bill(long windowMs) {
    JobHistory history = JobHistory.read(cluster.kafka(), TOPICS).orElseThrow();
    var query = history.jobAt(windowMs).queries().get(0);
    return new TimeRangeRecount(cluster.kafka(), history, query, windowMs, windowMs + WINDOW_MS)
        .run()
        .events();
  }

  private JsonNode resultOf(long windowMs) {
    await().atMost(PATIENCE).until(() -> results.containsKey(windowMs));
    return results.get(windowMs);
  }

  private static long windowOf(long timeMs) {
    return timeMs - timeMs % WINDOW_MS;
  }
}

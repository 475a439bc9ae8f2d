package dev.weir.lab.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.node.JobRemoval;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.lab.faults.rig.TopicAdmin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Topics that nodes did not create: an operator's, a copy, or another program's. */
class HandMadeTopicsIT {

  private Site site;
  private Admin admin;
  private TopicNames topics;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    site = new Site(folder);
    admin = site.kafka().admin();
    topics = site.topics();
    site.createInput(1, "LogAppendTime");
  }

  @AfterEach
  void close() {
    admin.close();
    site.close();
  }

  @Test
  void oneThatReplacesAStoppedJobsTopicIsNeitherChangedNorRemoved() throws Exception {
    startJob().stop(Site.PATIENCE);
    admin.deleteTopics(List.of(topics.plan())).all().get();
    create(topics.plan(), Map.of());
    writeAnOrder(topics.plan());

    MistakesIT.assertExplained(site.startNode(), "take over " + topics.plan());

    assertThat(setting(topics.plan(), "cleanup.policy")).isEqualTo("delete");
    assertThat(removable(true)).contains(topics.ledger()).doesNotContain(topics.plan());
  }

  @Test
  void aJobTopicWithRecordsAndNoManifestIsLeftAsItIs() throws Exception {
    create(topics.job(), Map.of());
    writeAnOrder(topics.job());

    MistakesIT.assertExplained(site.startNode(), "take over " + topics.job());

    assertThat(setting(topics.job(), "message.timestamp.type")).isEqualTo("CreateTime");
    assertThat(endOf(topics.job())).isOne();
  }

  @Test
  void norIsTheJobWrittenAgainToOneThatReplacesItsTopic() throws Exception {
    ChildProcess node = startJob();
    node.signal("STOP");
    admin.deleteTopics(List.of(topics.job())).all().get();
    create(topics.job(), Map.of());
    writeAnOrder(topics.job());
    node.signal("CONT");

    assertThat(node.awaitExit(Site.PATIENCE)).isNotZero();
    assertThat(node.output()).contains("take over " + topics.job());
    assertThat(endOf(topics.job())).isOne();
  }

  @Test
  void aJobWhoseTopicsWereAllCopiedGoesOn() throws Exception {
    startJob().stop(Site.PATIENCE);
    for (String topic : topics.all()) {
      List<ConsumerRecord<byte[], byte[]>> records = recordsOf(topic);
      admin.deleteTopics(List.of(topic)).all().get();
      create(topic, Map.of());
      write(topic, records.stream().filter(record -> record.partition() == 0).toList());
    }

    site.startNode("--roles", "reader,merger");

    site.awaitWindowsPast(System.currentTimeMillis());
    assertThat(removable()).isEmpty();
    assertThat(removable(true)).containsAll(topics.all());
  }

  @Test
  void anEarlierJobsTopicsAreJudgedOnceAndKeepResultsUntilTheyAreSaved() throws Exception {
    startJob().stop(Site.PATIENCE);
    var manifests =
        recordsOf(topics.job()).stream()
            .filter(record -> JobManifest.parse(record.value()).isPresent())
            .toList();
    write(topics.job(), manifests);
    var start = RecordsToDelete.beforeOffset(endOf(topics.job()) - manifests.size());
    admin.deleteRecords(Map.of(new TopicPartition(topics.job(), 0), start)).all().get();
    admin.deleteTopics(List.of(topics.plan())).all().get();
    create(topics.plan(), Map.of());
    keepForDays(topics.results(), 7);
    keepForDays(topics.corrections(), 7);
    keepForDays(topics.quarterHours(), 65);
    keepForDays(topics.recounts(), 30);
    assertThat(removable()).contains(topics.job(), topics.results()).doesNotContain(topics.plan());

    runForAWindow();

    assertThat(Stream.of(topics.results(), topics.corrections(), topics.quarterHours()))
        .allSatisfy(topic -> assertThat(daysKept(topic)).isEqualTo(400));
    assertThat(daysKept(topics.recounts())).isEqualTo(30);

    keepForDays(topics.results(), 7);
    runForAWindow();
    assertThat(daysKept(topics.results())).isEqualTo(7);
  }

  @Test
  void aRunningNodeStopsRatherThanWriteToIt() throws Exception {
    startJob().stop(Site.PATIENCE);
    ChildProcess gateway = site.startNode("--roles", "gateway");
    await().atMost(Site.PATIENCE).until(() -> gateway.output().contains("is running"));
    gateway.signal("STOP");
    admin.deleteTopics(List.of(topics.quarterHours())).all().get();
    create(topics.quarterHours(), Map.of());
    writeAnOrder(topics.quarterHours());
    gateway.signal("CONT");

    assertThat(gateway.awaitExit(Site.PATIENCE)).isNotZero();
    assertThat(gateway.output()).contains("take over " + topics.quarterHours());
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-5, nodes write to a topic that replaces theirs until they next look",
      withExceptions = AssertionError.class)
  void aRunningNodeAddsNothingToIt() throws Exception {
    ChildProcess node = startJob();
    node.signal("STOP");
    admin.deleteTopics(List.of(topics.status())).all().get();
    create(topics.status(), Map.of());
    node.signal("CONT");
    site.awaitWindowsPast(System.currentTimeMillis() + 5 * Site.WINDOW_MS);
    writeAnOrder(topics.status());
    node.stop(Site.PATIENCE);

    try (var reader = new TopicReader(site.kafka())) {
      assertThat(reader.end(new TopicPartition(topics.status(), 0))).isOne();
    }
  }

  @Test
  void oneThatWasTakenWhileEmptyLosesNothingThatItsOwnerWritesLater() throws Exception {
    List<String> all = topics.all();
    all.forEach(topic -> create(topic, Map.of()));
    startJob();
    assertThat(removable()).isEmpty();
    assertThat(removable(true)).containsAll(all);

    writeAnOrder(topics.plan());

    assertThat(removable()).doesNotContain(topics.plan());
    await()
        .atMost(Site.PATIENCE)
        .until(() -> setting(topics.plan(), "min.compaction.lag.ms"), lagMs -> !lagMs.equals("0"));
    assertThat(setting(topics.ledger(), "min.compaction.lag.ms")).isEqualTo("0");
  }

  @Test
  void junkDoesNotKeepAJobTopicThatNodesCreated() throws Exception {
    startJob();

    writeAnOrder(topics.job());

    assertThat(removable()).contains(topics.job());
  }

  @Test
  void norDoesOneWhoseCommonSettingsAreWeirsOnceItIsRepaired() throws Exception {
    List<String> others = List.of(topics.job(), topics.decisions(), topics.rollups());
    Map<String, String> template =
        Map.of(
            "cleanup.policy",
            "delete",
            "unclean.leader.election.enable",
            "false",
            "flush.messages",
            "1",
            "segment.ms",
            "604800000");
    others.forEach(topic -> create(topic, template));
    startJob();

    for (String topic : others) {
      writeAnOrder(topic);
    }

    assertThat(removable()).contains(topics.quarterHours()).doesNotContainAnyElementsOf(others);
  }

  @Test
  void oneWhoseRecordsHaveAllExpiredIsNotTakenForUnused() throws Exception {
    create(topics.deadLetters(), Map.of());
    writeAnOrder(topics.deadLetters());
    var partition = new TopicPartition(topics.deadLetters(), 0);
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1))).all().get();

    MistakesIT.assertExplained(site.startNode(), "take over " + topics.deadLetters());
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "compact,delete"})
  void anEmptyOneThatWasMadeToBeCompactedIsNotMadeToExpire(String policy) throws Exception {
    create(topics.status(), Map.of("cleanup.policy", policy));

    MistakesIT.assertExplained(site.startNode(), "take over " + topics.status());

    assertThat(setting(topics.status(), "cleanup.policy")).isEqualTo(policy);
  }

  @Test
  void aBrokersDefaultRetentionDoesNotEndTheTotalsButAnOperatorsChoiceStays() throws Exception {
    create(
        topics.rollups(),
        Map.of("cleanup.policy", "delete", "unclean.leader.election.enable", "false"));
    create(topics.quarterHours(), Map.of("retention.ms", "86400000"));

    startJob();

    assertThat(setting(topics.rollups(), "retention.ms"))
        .isEqualTo(Long.toString(Duration.ofDays(400).toMillis()));
    assertThat(setting(topics.rollups(), "retention.bytes")).isEqualTo("-1");
    assertThat(setting(topics.quarterHours(), "retention.ms")).isEqualTo("86400000");
    assertThat(removable()).contains(topics.sums()).doesNotContain(topics.rollups());
  }

  private ChildProcess startJob() {
    ChildProcess node = site.startNode("--roles", "reader,merger");
    site.awaitWindows(windows -> !windows.isEmpty());
    return node;
  }

  private void runForAWindow() {
    ChildProcess node = site.startNode("--roles", "reader,merger");
    site.awaitWindowsPast(System.currentTimeMillis());
    node.stop(Site.PATIENCE);
  }

  private List<ConsumerRecord<byte[], byte[]>> recordsOf(String topic) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try (var reader = new TopicReader(site.kafka())) {
      reader.readAll(topic, RecordSink.of(records::add));
    }
    return records;
  }

  private void write(String topic, List<ConsumerRecord<byte[], byte[]>> records) throws Exception {
    try (var producer = site.kafka().producer(Map.of("enable.idempotence", false))) {
      for (var its : records) {
        producer.send(new ProducerRecord<>(topic, 0, its.key(), its.value(), its.headers())).get();
      }
    }
  }

  private long endOf(String topic) {
    try (var reader = new TopicReader(site.kafka())) {
      return reader.end(new TopicPartition(topic, 0));
    }
  }

  private void keepForDays(String topic, int days) {
    try (var operator = new TopicAdmin(site.kafka())) {
      operator.set(topic, Map.of("retention.ms", Long.toString(Duration.ofDays(days).toMillis())));
    }
  }

  private long daysKept(String topic) {
    return Duration.ofMillis(Long.parseLong(setting(topic, "retention.ms"))).toDays();
  }

  private void create(String topic, Map<String, String> settings) {
    var made = List.of(new NewTopic(topic, 1, (short) 1).configs(settings));
    await()
        .atMost(Site.PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> admin.createTopics(made).all().get());
  }

  private static void writeAnOrder(String topic) throws Exception {
    try (var producer = Impressions.producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, 0, "order 7", "{\"state\":\"paid\"}")).get();
    }
  }

  private String setting(String topic, String name) {
    return InputSettingsWatcher.settingsOf(admin, topic, new DescribeConfigsOptions())
        .orElseThrow()
        .get(name)
        .value();
  }

  private Set<String> removable() {
    return removable(false);
  }

  private Set<String> removable(boolean withAdopted) {
    JobHistory history = JobHistory.read(site.kafka(), topics).orElseThrow();
    return new JobRemoval(site.kafka(), admin, topics, history, withAdopted).topics();
  }
}

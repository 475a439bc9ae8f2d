package dev.weir.engine.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.LogEndsProbe;
import dev.weir.kafka.probe.TopicEnds;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.lab.e2e.SharedKafka;
import dev.weir.lab.formats.LocalRegistry;
import dev.weir.query.JobFile;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.table.FollowedCellFormula;
import dev.weir.query.table.FollowedRowProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.SourceReach;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Keepers on a real broker, taking turns on one thread, with a clock that the test can advance. */
class TableKeeperIT {

  private static final String JOB =
      """
      namespace: NAME
      topic: ads
      fields: {campaign: {type: text}}
      tables: {campaigns: {topic: NAME, columns: {id: {type: text}, owner: {type: text}}}}
      queries:
        q:
          sql: >
            SELECT owner, COUNT(*) AS n FROM ads JOIN campaigns ON campaign = campaigns.id
            GROUP BY TUMBLE(INTERVAL '1' SECOND), owner
      """;

  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final String UNKNOWN = "unknown";

  /** A second that comes after any outage of these tests, however slowly they run. */
  private static final int LATER = 3600;

  private final KafkaSettings kafka = SharedKafka.get().settings();
  private final String name = "t" + UUID.randomUUID();
  private final FollowedTable table =
      FollowedTable.of(JobFile.parse(JOB.replace("NAME", name))).get(0);
  private final Admin admin = kafka.admin();
  private final Producer<byte[], byte[]> producer = kafka.patient().producer(Map.of());
  private final List<TableKeeper> keepers = new ArrayList<>();
  private long aheadMs;
  private long stoppedMs;
  private long spareBytes = 1;

  @BeforeEach
  void createTopics() {
    var topics =
        Stream.of(name, HistoryTopic.nameOf(table), new TopicNames(name).job())
            .map(topic -> new NewTopic(topic, 1, (short) 1));
    KafkaFutures.await(admin.createTopics(topics.toList()).all());
    put("moving", "first");
    put("staying", "first");
  }

  @AfterEach
  void stop() {
    keepers.forEach(TableKeeper::finish);
    producer.close();
    admin.close();
  }

  @Test
  void everyKeeperAndALaterReaderSeeTheSameRowsInEachPaneOfEachChapter() {
    TableKeeper one = start();
    TableKeeper other = start();
    long firstMs = settle();
    List<Long> panes = new ArrayList<>(List.of(firstMs));
    for (String owner : List.of("second", "third")) {
      long before = one.history().chapter().offset();
      aheadMs += DAY_MS + 10_000;
      runUntil(() -> keepers.stream().allMatch(k -> k.history().chapter().offset() > before));
      put("moving", owner);
      long paneMs = awaitOwner(one, "moving", owner);
      runUntil(() -> other.history().settledMs() >= paneMs);
      assertThat(ownerOf(other.history().rowsAt(paneMs).orElseThrow(), "moving", paneMs))
          .isEqualTo(owner);
      panes.add(paneMs);
    }

    PastRows past = new PastRows(kafka, table, () -> 0);
    assertThat(panes)
        .map(ms -> ownerOf(past.require(ms), "moving", ms))
        .containsExactly("first", "second", "third");
    assertThat(panes).map(ms -> ownerOf(past.require(ms), "staying", ms)).containsOnly("first");

    deleteBefore(HistoryTopic.nameOf(table), one.history().chapter().offset());
    assertThatThrownBy(() -> new PastRows(kafka, table, () -> 0).require(firstMs))
        .isInstanceOf(RowsGoneException.class);
    awaitOwner(start(), "staying", "first");
  }

  @Test
  void aRowWhoseTombstoneWasRemovedWhileNoNodeRanIsDeleted() {
    TableKeeper before = start();
    settle();
    before.finish();
    keepers.clear();
    put("moving", null);
    put("staying", "first");
    stoppedMs = nowMs();
    configure("delete.retention.ms", "0");
    compactAway(2);
    aheadMs = 60_000;

    TableKeeper after = start();
    settle();
    long paneMs = settle();

    TableRows rows = after.history().rowsAt(paneMs).orElseThrow();
    assertThat(ownerOf(rows, "moving", paneMs)).isNull();
    assertThat(ownerOf(rows, "staying", paneMs)).isEqualTo("first");
  }

  @Test
  void aValueThatWasRemovedWhileNoNodeRanDoesNotLeaveTheOneBeforeItInUse() {
    runAndStop();
    put("moving", "second");
    putAt(40, "moving", "third");
    deleteBefore(name, 3);

    TableRows rows = rowsAfterOutage();

    assertThat(ownersAt(rows, "moving", 0, 30, LATER)).containsExactly("first", UNKNOWN, "third");
  }

  @Test
  void compactionLeavesInDoubtOnlyTheKeysWrittenInTheOutageAndOnlyForThat() {
    runAndStop();
    putAt(15, "early", "first");
    putAt(20, "moving", "second");
    putAt(25, "new", "first");
    putAt(30, "moving", "third");
    compactAway(3);

    TableRows live = rowsAfterOutage();

    for (TableRows rows :
        List.of(live, new PastRows(kafka, table, () -> 0).require(nowMs() - 20_000))) {
      assertThat(ownersAt(rows, "moving", 0, 1, 29, 50, LATER))
          .containsExactly("first", UNKNOWN, UNKNOWN, UNKNOWN, "third");
      assertThat(ownersAt(rows, "new", 0, 22, LATER)).containsExactly(null, UNKNOWN, "first");
      assertThat(ownersAt(rows, "early", 0, 14, 22, LATER))
          .containsExactly(null, UNKNOWN, UNKNOWN, "first");
      assertThat(ownersAt(rows, "staying", 14, 22, 30)).containsOnly("first");
      assertThat(ownersAt(rows, "never", 14, 22, 30)).containsOnlyNulls();
    }
    assertThat(live.badRows()).isZero();
    assertThat(ownerOf(live, "moving", nowMs())).isEqualTo("third");
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, -15})
  void aLostValueIsInDoubtHoweverWrongItsProducersClockIs(int aheadSeconds) {
    runAndStop();
    putAt(20 + aheadSeconds, "moving", "second");
    putAt(40 + aheadSeconds, "moving", "third");
    deleteBefore(name, 3);

    assertThat(ownersAt(rowsAfterOutage(), "moving", 0, 20, 39, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN, "third");
  }

  @Test
  void aChangeInAnOutageIsInDoubtThroughoutItWhateverItsProducersClockSays() {
    runAndStop();
    putAt(-100, "staying", "second");
    putAt(20, "moving", "second");

    TableRows rows = rowsAfterOutage();

    assertThat(ownersAt(rows, "staying", 0, 1, 50, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN, "second");
    assertThat(ownersAt(rows, "moving", 0, 19, 20, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN, "second");
  }

  @Test
  void aValueInAnotherPartitionDoesNotEndOrHideTheDoubtOfALostOne() {
    KafkaFutures.await(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all());
    runAndStop();
    putAt(10, "moving", "lost");
    putAt(30, "moving", "last");
    putAfresh(1, 20, "moving", "elsewhere");
    deleteBefore(name, 3);

    assertThat(ownersAt(rowsAfterOutage(), "moving", 0, 15, 25, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN, "last");
  }

  @Test
  void aLostValueMayHaveReplacedAnyRowIfKeysDoNotNameRows() {
    writeTwoRowsUnderOneKeyInAnOutage();
    compactAway(2);

    assertThat(ownersAt(rowsAfterOutage(), "other", 0, 20, LATER))
        .containsExactly("first", UNKNOWN, "first");
  }

  @Test
  void aTrimmedValueMayReplaceAnyRowStill() {
    writeTwoRowsUnderOneKeyInAnOutage();
    deleteBefore(name, 3);

    assertThat(ownersAt(rowsAfterOutage(), "other", 0, 20, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN);
  }

  private void writeTwoRowsUnderOneKeyInAnOutage() {
    KafkaFutures.await(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all());
    stoppedMs = nowMs();
    putAfresh(1, 0, "other", "first");
    runAndStop();
    for (String id : List.of("other", "new")) {
      byte[] value = "{\"id\":\"%s\",\"owner\":\"second\"}".formatted(id).getBytes(UTF_8);
      KafkaFutures.await(producer.send(new ProducerRecord<>(name, 0, new byte[] {'7'}, value)));
    }
  }

  @Test
  void theFirstCopyReadsOnToTheRecordThatDisplacedOneBeforeItWasRead() {
    outrunConsumers();
    put("last", "first");
    TableRows rows =
        firstCopyDuring(
            () -> {
              outrunConsumers();
              put("last", "second");
              deleteBefore(name, 6);
            });

    assertThat(ownerOf(rows, "last", 0)).isEqualTo("second");
  }

  @Test
  void aFirstCopyThatOutlastsATombstoneDoesNotKeepItsRow() {
    configure("delete.retention.ms", "1000");
    outrunConsumers();
    put("moving", null);
    put("staying", "second");
    TableRows rows =
        firstCopyDuring(
            () -> {
              deleteBefore(name, 6);
              aheadMs = 60_000;
            });

    assertThat(ownerOf(rows, "moving", 0)).isNull();
    assertThat(ownerOf(rows, "staying", 0)).isEqualTo("second");
  }

  @Test
  void afterATopicWasDeletedInAnOutageNoRowIsKnownUntilItIsWrittenAgain() {
    runAndStop();
    putAt(10, "moving", "second");
    putAt(10, "new", "first");
    deleteTopic();

    TableRows rows = rowsAfterOutage();
    assertThat(ownersAt(rows, "moving", 0, 20, LATER)).containsExactly("first", UNKNOWN, UNKNOWN);
    assertThat(ownersAt(rows, "new", 0, 20, LATER)).containsExactly(null, UNKNOWN, UNKNOWN);

    createTopicAgain();
    putAfresh(0, 70, "moving", "third");
    runUntil(() -> ownersAt(rows, "moving", LATER).contains("third"));
    aheadMs += 10_000;
    runUntil(() -> rows.badRows() == 0);
    assertThat(ownersAt(rows, "moving", 20, LATER)).containsExactly(UNKNOWN, "third");
    assertThat(ownersAt(rows, "staying", 20, LATER)).containsExactly(UNKNOWN, null);
  }

  @Test
  void aTopicThatWasMadeAgainInAnOutageLeavesEveryRowOfThatInDoubt() {
    TableHistory history = runAndStop();
    putAt(10, "moving", "second");
    deleteTopic();
    createTopicAgain();
    putAfresh(0, 30, "moving", "third");
    aheadMs = 60_000;
    TableRows rows = history.rows();

    SourceReach halfway = copyUntil(rows, history.source(), any -> rows.badRows() > 0);
    copyUntil(rows, halfway, reach -> reach.freshMs() > stoppedMs);

    assertThat(ownersAt(rows, "moving", 0, 20, LATER)).containsExactly("first", UNKNOWN, "third");
    assertThat(ownersAt(rows, "staying", 0, 20)).containsExactly("first", UNKNOWN);
  }

  /** A topic that is made again with one other step stands for one that lost its tail. */
  @Test
  void aKeeperThatWasAwayNoticesThatAnotherStepHasTakenTheOffsetOfItsLast() {
    TableKeeper keeper = start();
    settle();
    keeper.finish();
    long lastOffset = keeper.history().lastOffset();
    String topic = HistoryTopic.nameOf(table);
    List<TableStep> steps = new ArrayList<>();
    try (var history = new HistoryTopic(kafka, table, Duration.ofSeconds(30))) {
      history.read(0, lastOffset + 1, (record, step) -> steps.add(step), () -> false);
    }
    TableStep lost = steps.remove(steps.size() - 1);
    List<RowChange> changes = new ArrayList<>(lost.changes());
    changes.add(new RowChange("moving".getBytes(UTF_8), null, lost.settledMs()));
    steps.add(
        new TableStep(
            lost.after(),
            lost.chapter(),
            lost.begins(),
            lost.completesFromMs(),
            lost.settledMs(),
            lost.source(),
            changes));
    KafkaFutures.await(admin.deleteTopics(List.of(topic)).all());
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () ->
                KafkaFutures.await(
                    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all()));
    try (var fresh = kafka.patient().producer(Map.of())) {
      steps.forEach(
          step -> KafkaFutures.await(fresh.send(new ProducerRecord<>(topic, step.toBytes()))));
    }
    aheadMs += 10_000;

    long paneMs = settle();

    assertThat(ownerOf(keeper.history().rowsAt(paneMs).orElseThrow(), "moving", paneMs)).isNull();
  }

  @Test
  void aTableWhoseTopicWasSeenToGoKeepsItsRowsThroughALaterOutage() {
    TableKeeper keeper = start();
    settle();
    deleteTopic();
    runUntil(() -> keeper.history().source().isAbsent());
    keeper.finish();
    keepers.clear();
    stoppedMs = keeper.history().settledMs();

    assertThat(ownersAt(rowsAfterOutage(), "moving", 0, 20, LATER)).containsOnly("first");
  }

  @Test
  void markersAndAbortedRecordsOfAnOutageLeaveNothingInDoubt() {
    runAndStop();
    try (var other = kafka.patient().producer(Map.of("transactional.id", name))) {
      other.initTransactions();
      other.beginTransaction();
      KafkaFutures.await(other.send(recordAt(15, "moving", "second")));
      other.commitTransaction();
      other.beginTransaction();
      KafkaFutures.await(other.send(recordAt(20, "moving", "aborted")));
      KafkaFutures.await(other.send(recordAt(20, "other", "aborted")));
      other.abortTransaction();
      other.beginTransaction();
      KafkaFutures.await(other.send(recordAt(30, "moving", "third")));
      other.commitTransaction();
    }
    runUntil(() -> offsetsInTopic().size() == 4);

    TableRows rows = rowsAfterOutage();

    assertThat(ownersAt(rows, "moving", 0, LATER)).containsExactly("first", "third");
    assertThat(ownersAt(rows, "other", 14, 25, LATER)).containsExactly(null, null, null);
    assertThat(ownersAt(rows, "staying", 14, 25, LATER)).containsOnly("first");
  }

  @Test
  void recordsThatWentBeforeTheFirstStartLeaveNothingInDoubt() {
    put("moving", "second");
    deleteBefore(name, 1);
    runAndStop();
    putAt(30, "moving", "third");

    assertThat(ownersAt(rowsAfterOutage(), "moving", -60, 0, LATER))
        .containsExactly("second", "second", "third");
  }

  @Test
  void anyKeyMayHaveHadARowInAGapThatIsOlderThanTombstonesAreKept() {
    configure("delete.retention.ms", "1000");
    runAndStop();
    putAt(15, "brief", "first");
    putAt(20, "brief", null);
    putAt(30, "moving", "first");
    putAt(30, "staying", "first");
    deleteBefore(name, 4);

    assertThat(ownersAt(rowsAfterOutage(), "brief", 0, 17, LATER))
        .containsExactly(null, UNKNOWN, UNKNOWN);
    awaitNoRowAfterDeleting("brief", "weir-lost-rows");
  }

  @Test
  void aRowWhoseTombstoneWasTrimmedUnreadIsUnknownUntilItIsWrittenAgain() {
    runAndStop();
    putAt(20, "moving", null);
    putAt(30, "staying", "first");
    deleteBefore(name, 3);

    assertThat(ownersAt(rowsAfterOutage(), "moving", 0, 17, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN);
    awaitNoRowAfterDeleting("moving", "moving", "weir-lost-rows");
  }

  @Test
  void aKeeperThatWasOnlyPausedAlsoFindsThatATombstoneIsGone() {
    TableKeeper keeper = start();
    settle();
    stoppedMs = keeper.history().settledMs();
    outrunConsumers();
    putAt(20, "moving", null);
    putAt(30, "staying", "first");
    deleteBefore(name, 6);
    aheadMs = 60_000;
    settle();

    assertThat(ownersAt(keeper.history().rows(), "moving", 0, 17, LATER))
        .containsExactly("first", UNKNOWN, UNKNOWN);
    awaitNoRowAfterDeleting("moving", "moving", "weir-lost-rows");
  }

  @Test
  void aCopierThatTakesOverBeyondAGapStillAllowsForIt() {
    TableHistory history = runAndStop();
    putAt(15, "moving", "second");
    putAt(20, "staying", "second");
    putAt(30, "moving", "third");
    deleteBefore(name, 3);
    aheadMs = 60_000;
    TableRows rows = history.rows();

    SourceReach halfway =
        copyUntil(
            rows, history.source(), any -> ownersAt(rows, "staying", LATER).contains("second"));
    copyUntil(rows, halfway, reach -> reach.freshMs() > stoppedMs);

    assertThat(ownersAt(rows, "moving", 0, 25, LATER)).containsExactly("first", UNKNOWN, "third");
    assertThat(ownersAt(rows, "staying", 0, 17, LATER)).containsExactly("first", UNKNOWN, "second");
  }

  @Test
  void aHistoryThatIsLostDoesNotBeginAgainForThePanesThatItHad() {
    TableKeeper before = start();
    long paneMs = settle();
    aheadMs = 2000;
    settle();
    before.finish();
    keepers.clear();
    deleteBefore(HistoryTopic.nameOf(table), -1);
    aheadMs = 10_000;

    TableKeeper after = start();
    awaitOwner(after, "staying", "first");

    assertThatThrownBy(() -> new PastRows(kafka, table, () -> 0).require(paneMs))
        .isInstanceOf(RowsGoneException.class);
  }

  @Test
  void aTableThatOutgrowsItsRoomHasNoRowsAndSaysWhy() {
    spareBytes = -1;
    TableKeeper keeper = start();

    runUntil(keeper::isTooLarge);

    assertThat(keeper.history().rowsAt(nowMs())).isEmpty();
    assertThatThrownBy(keeper::requireThatItFits).hasMessageContaining("larger heap");
  }

  @ParameterizedTest
  @CsvSource({"LogAppendTime, second", "CreateTime, " + UNKNOWN})
  void noPaneIsSettledOnOldRowsWhileTheTopicCannotBeRead(String stamps, String owner) {
    configure("message.timestamp.type", stamps);
    AtomicBoolean isCutOff = new AtomicBoolean();
    TableKeeper keeper =
        start(
            topic ->
                new TopicEndsProbe(kafka, topic) {
                  @Override
                  public CompletableFuture<TopicEnds> ask(Duration patience) {
                    if (isCutOff.get()) {
                      throw new TopicAuthorizationException("The test has taken the right away");
                    }
                    return super.ask(patience);
                  }
                });
    settle();

    isCutOff.set(true);
    put("moving", "second");
    long paneMs = nowMs() + 2000;
    runUntil(() -> nowMs() > paneMs + 1500);
    isCutOff.set(false);
    settle();

    assertThat(ownerOrUnknown(keeper.history().rowsAt(paneMs).orElseThrow(), "moving", paneMs))
        .isEqualTo(owner);
  }

  @Test
  void aChangeInAStallIsDatedByWhereItsPartitionWasSeenToEnd() {
    configure("message.timestamp.type", "CreateTime");
    TableKeeper keeper = start();
    settle();
    var schedule = new SettlingSchedule(List.of(1000L));
    var probe = new LogEndsProbe(kafka, name);
    long changedMs = nowMs() + 10_000;
    var watcher = new AppendWatcher(keeper, probe, () -> schedule, () -> changedMs);

    // Its clock stands still, so the machine's speed does not matter.
    watchUntilLogEnds(watcher, keeper, changedMs);
    put("moving", "second");
    watchUntilLogEnds(watcher, keeper, changedMs);
    watcher.finish();
    aheadMs += 20_000;
    settle();

    TableRows rows = keeper.history().rowsAt(changedMs).orElseThrow();
    assertThat(ownerOrUnknown(rows, "moving", changedMs - 2000)).isEqualTo("first");
    assertThat(ownerOrUnknown(rows, "moving", changedMs + 2000)).isEqualTo("second");
  }

  /** Until it has seen each partition's last record. */
  private void watchUntilLogEnds(AppendWatcher watcher, TableKeeper keeper, long timeMs) {
    TopicEnds ends = TopicEndsProbe.await(kafka, name);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInSameThread()
        .until(
            () -> {
              watcher.step();
              return IntStream.range(0, ends.offsets().size())
                  .filter(partition -> ends.offsets().get(partition) > 0)
                  .mapToObj(partition -> recordAt(partition, ends.offsets().get(partition) - 1))
                  .map(last -> keeper.appendTimes().spanOf(ends.topicId(), last, Long.MAX_VALUE))
                  .allMatch(span -> span.beforeMs() == timeMs);
            });
  }

  private static ConsumerRecord<byte[], byte[]> recordAt(int partition, long offset) {
    return new ConsumerRecord<>(
        "",
        partition,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        null,
        null,
        new RecordHeaders(),
        Optional.of(0));
  }

  @Test
  void itKnowsSinceWhenAnOpenTransactionHasHeldChangesBack() {
    TableKeeper keeper = start();
    settle();
    try (var other = kafka.patient().producer(Map.of("transactional.id", name))) {
      other.initTransactions();
      other.beginTransaction();
      KafkaFutures.await(other.send(new ProducerRecord<>(name, new byte[1], null)));
      put("moving", "second");
      runUntil(() -> keeper.heldSinceMs() < nowMs() - 500);
      other.abortTransaction();
    }

    awaitOwner(keeper, "moving", "second");
    runUntil(() -> keeper.heldSinceMs() == Long.MAX_VALUE);
  }

  @Test
  void aRowWaitsForASchemaThatTheRegistryDeniesAtFirst() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      FollowedTable binary = createTableOf(registry);
      byte[] value = LocalRegistry.framed(1, new byte[] {2, '7', 6, 'a', 'n', 'n'});
      KafkaFutures.await(producer.send(new ProducerRecord<>(binary.topic(), new byte[1], value)));
      TableRows rows = new TableRows(binary);
      long sentMs = nowMs();
      try (var copier =
          new TableCopier(KafkaTableTopic.of(kafka, binary), binary, SourceReach.NOTHING, sentMs)) {
        Runnable copy = () -> rows.apply(copier.next(rows, 0, 0, 1000, sentMs));
        runUntil(
            () -> {
              copy.run();
              return rows.rows() > 0 || copier.failure().toString().contains("registry");
            });
        registry.register(
            1,
            "AVRO",
            "{'type':'record','name':'C','fields':[{'name':'id','type':'string'},{'name':'owner','type':'string'}]}"
                .replace('\'', '"'));
        runUntil(
            () -> {
              copy.run();
              return rows.rows() > 0;
            });
      }

      assertThat(rows.badRows()).isZero();
    }
  }

  @Test
  void aRowThatIsWrittenAsSoonAsItsIdIsReusedIsBad() throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      FollowedTable binary = createTableOf(registry);
      registry.register(1, "AVRO", avroOf("id", "owner"));
      TableRows rows = new TableRows(binary);
      try (var copier = copierOf(binary)) {
        copyRow(copier, rows, binary, "first");
        SavedSchema.unsavedAt(registry.address()).forEach(SavedSchema::restore);
        assertThat(rows.badRows()).isZero();

        registry.register(1, "AVRO", avroOf("owner", "id"));
        copyRow(copier, rows, binary, "second");
      }

      assertThat(rows.badRows()).isOne();
    }
  }

  @Test
  void ifTheRegistryWasSilentThenEveryRowIsUnknownOnceItAnswers() throws Exception {
    assertThat(isUnknownAfterASilentReuse(/* changesWriter= */ false)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: TABLE-REUSED-ID, only the node that read a row knows it unconfirmed",
      withExceptions = AssertionError.class)
  void evenIfAnotherNodeCopiesTheTableByThen() throws Exception {
    assertThat(isUnknownAfterASilentReuse(/* changesWriter= */ true)).isTrue();
  }

  private boolean isUnknownAfterASilentReuse(boolean changesWriter) throws Exception {
    try (LocalRegistry registry = new LocalRegistry()) {
      FollowedTable binary = createTableOf(registry);
      registry.register(1, "AVRO", avroOf("id", "owner"));
      TableRows rows = new TableRows(binary);
      try (var copier = copierOf(binary)) {
        copyRow(copier, rows, binary, "first");
        SavedSchema.unsavedAt(registry.address()).forEach(SavedSchema::restore);
        registry.failWith(503);
        registry.register(1, "AVRO", avroOf("owner", "id"));
        copyRow(copier, rows, binary, "second");
        assertThat(rows.badRows()).isZero();

        registry.failWith(0);
        SavedSchema.checkAgainAt(registry.address());
        var topic = KafkaTableTopic.of(kafka, binary);
        try (var successor = new TableCopier(topic, binary, copier.reach(), nowMs())) {
          rows.apply((changesWriter ? successor : copier).next(rows, 0, 0, 1000, nowMs()));
        }
      }
      return rows.rowOf("weir-reused-id".getBytes(UTF_8)) != null;
    }
  }

  @Test
  void aRowThatIsReadAgainByARegistryWithTheSameIdsStaysAsItWas() throws Exception {
    assertThat(survivesARereadBy(avroOf("id", "owner"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: TABLE-OLD-IDS, every record is read by the registry of the present",
      withExceptions = AssertionError.class)
  void andSoItDoesIfTheIdMeansAnotherSchemaThere() throws Exception {
    assertThat(survivesARereadBy(avroOf("owner", "id"))).isTrue();
  }

  private boolean survivesARereadBy(String nextSchema) throws Exception {
    try (LocalRegistry old = new LocalRegistry();
        LocalRegistry next = new LocalRegistry()) {
      old.register(1, "AVRO", avroOf("id", "owner"));
      next.register(1, "AVRO", nextSchema);
      FollowedTable binary = createTableOf(old);
      TableRows rows = new TableRows(binary);
      SourceReach its;
      try (var copier = copierOf(binary)) {
        copyRow(copier, rows, binary, "first");
        catchUp(copier, rows);
        its = copier.reach();
      }
      byte[] before = rows.rowOf("first".getBytes(UTF_8));
      var again =
          new SourceReach(
              its.topicId(), its.offsets(), its.freshMs(), false, false, true, its.lastRecords());
      try (var heir =
          new TableCopier(KafkaTableTopic.of(kafka, binary), tableOf(next), again, nowMs())) {
        catchUp(heir, rows);
      }
      return Arrays.equals(before, rows.rowOf("first".getBytes(UTF_8)));
    }
  }

  private void catchUp(TableCopier copier, TableRows rows) {
    runUntil(
        () -> {
          rows.apply(copier.next(rows, 0, 0, 1000, nowMs()));
          return copier.hasCaughtUp() && !copier.reach().rereads();
        });
  }

  private FollowedTable tableOf(LocalRegistry registry) {
    String avro = "{topic: NAME-avro, format: avro, registry: '" + registry.address() + "'";
    var job = JobFile.parse(JOB.replace("{topic: NAME", avro).replace("NAME", name));
    return FollowedTable.of(job).get(0);
  }

  private FollowedTable createTableOf(LocalRegistry registry) {
    FollowedTable binary = tableOf(registry);
    KafkaFutures.await(
        admin.createTopics(List.of(new NewTopic(binary.topic(), 1, (short) 1))).all());
    return binary;
  }

  private TableCopier copierOf(FollowedTable binary) {
    return new TableCopier(KafkaTableTopic.of(kafka, binary), binary, SourceReach.NOTHING, nowMs());
  }

  private static String avroOf(String first, String second) {
    return "{'type':'record','name':'C','fields':[{'name':'%s','type':'string'},{'name':'%s','type':'string'}]}"
        .formatted(first, second)
        .replace('\'', '"');
  }

  private void copyRow(TableCopier copier, TableRows rows, FollowedTable binary, String key) {
    byte[] value = LocalRegistry.framed(1, new byte[] {2, '7', 2, '8'});
    byte[] keyBytes = key.getBytes(UTF_8);
    KafkaFutures.await(producer.send(new ProducerRecord<>(binary.topic(), keyBytes, value)));
    runUntil(
        () -> {
          rows.apply(copier.next(rows, 0, 0, 1000, nowMs()));
          return rows.rowOf(keyBytes) != null;
        });
  }

  @Test
  void aKeyThatIsInSeveralPartitionsHasItsLatestValue() {
    KafkaFutures.await(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all());
    long nowMs = nowMs();
    for (int first = 0; first < 2; first++) {
      byte[] key = ("from" + first).getBytes(UTF_8);
      for (int turn = 0; turn < 2; turn++) {
        byte[] value = ("{\"owner\":\"turn" + turn + "\"}").getBytes(UTF_8);
        long sentMs = nowMs + 2L * first + turn;
        try (var informed = kafka.patient().producer(Map.of("metadata.max.age.ms", 100))) {
          KafkaFutures.await(
              informed.send(new ProducerRecord<>(name, (first + turn) % 2, sentMs, key, value)));
        }
      }
    }

    TableRows rows = TableSnapshot.take(kafka, table).rows();

    assertThat(List.of("from0", "from1")).map(id -> ownerOf(rows, id, 0)).containsOnly("turn1");
  }

  private void awaitNoRowAfterDeleting(String id, String... keys) {
    List.of(keys).forEach(key -> put(key, null));
    runUntil(() -> ownersAt(keepers.get(0).history().rows(), id, LATER).get(0) == null);
  }

  /** Begins an outage, at the last time that was settled. */
  private TableHistory runAndStop() {
    TableKeeper keeper = start();
    settle();
    keeper.finish();
    keepers.clear();
    stoppedMs = keeper.history().settledMs();
    return keeper.history();
  }

  /** Makes a first copy, one record at a time, and interrupts it after the first. */
  private TableRows firstCopyDuring(Runnable interruption) {
    TableRows rows = new TableRows(table);
    AtomicBoolean isOver = new AtomicBoolean();
    try (var copier =
        new TableCopier(KafkaTableTopic.of(kafka, table), table, SourceReach.NOTHING, nowMs())) {
      runUntil(
          () -> {
            rows.apply(copier.next(rows, 0, 0, 16, nowMs()));
            if (rows.rows() > 0 && !isOver.getAndSet(true)) {
              interruption.run();
            }
            return copier.reach().freshMs() > 0;
          });
    }
    return rows;
  }

  /** Writes three records, which are more than a consumer can have asked for already. */
  private void outrunConsumers() {
    for (int i = 0; i < 3; i++) {
      put("staying", "x".repeat(600_000));
    }
  }

  private void compactAway(long offset) {
    configure("segment.ms", "1000");
    configure("min.cleanable.dirty.ratio", "0");
    configure("cleanup.policy", "compact");
    AtomicInteger seconds = new AtomicInteger(200);
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              // Its segment rolls, so the cleaner can begin.
              putAt(seconds.addAndGet(2), "filler" + seconds, "first");
              return !offsetsInTopic().contains(offset);
            });
  }

  private void deleteTopic() {
    KafkaFutures.await(admin.deleteTopics(List.of(name)).all());
    runUntil(() -> !KafkaFutures.await(admin.listTopics().names()).contains(name));
  }

  private void createTopicAgain() {
    KafkaFutures.await(admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all());
  }

  /** With a producer that knows the topic as it is now. */
  private void putAfresh(int partition, int second, String id, String owner) {
    long stampMs = stoppedMs + 1000L * second;
    try (var informed = kafka.patient().producer(Map.of("metadata.max.age.ms", 100))) {
      KafkaFutures.await(
          informed.send(
              new ProducerRecord<>(name, partition, stampMs, id.getBytes(UTF_8), valueOf(owner))));
    }
  }

  private TableRows rowsAfterOutage() {
    aheadMs = 60_000;
    TableKeeper keeper = start();
    long paneMs = settle();
    return keeper.history().rowsAt(paneMs).orElseThrow();
  }

  /** Copies one record at a time, until it has come far enough. */
  private SourceReach copyUntil(TableRows rows, SourceReach from, Predicate<SourceReach> isEnough) {
    try (var copier = new TableCopier(KafkaTableTopic.of(kafka, table), table, from, nowMs())) {
      runUntil(
          () -> {
            rows.apply(copier.next(rows, stoppedMs + 1, nowMs(), 16, nowMs()));
            return isEnough.test(copier.reach());
          });
      return copier.reach();
    }
  }

  /** At some seconds into the outage. */
  private List<Object> ownersAt(TableRows rows, String id, int... seconds) {
    return Arrays.stream(seconds)
        .mapToObj(second -> ownerOrUnknown(rows, id, stoppedMs + 1000L * second))
        .toList();
  }

  private Object ownerOrUnknown(TableRows rows, String id, long paneMs) {
    try {
      return ownerOf(rows, id, paneMs);
    } catch (IllegalArgumentException makesEventInvalid) {
      return UNKNOWN;
    }
  }

  private TableKeeper start() {
    return start(topic -> new TopicEndsProbe(kafka, topic));
  }

  private TableKeeper start(Function<String, TopicEndsProbe> probeOf) {
    var host = new TableKeeper.Host(kafka, probeOf, this::nowMs, () -> spareBytes);
    keepers.add(new TableKeeper(host, table, () -> new SettlingSchedule(List.of(1000L))));
    return keepers.get(keepers.size() - 1);
  }

  private long nowMs() {
    return System.currentTimeMillis() + aheadMs;
  }

  /** Gives the present time, once every keeper has its rows. */
  private long settle() {
    long paneMs = nowMs();
    runUntil(() -> keepers.stream().allMatch(each -> each.history().settledMs() >= paneMs));
    return paneMs;
  }

  /** Gives a settled pane in which a keeper has a row. */
  private long awaitOwner(TableKeeper keeper, String id, String owner) {
    runUntil(
        () -> {
          long paneMs = keeper.history().settledMs();
          return keeper.history().rowsAt(paneMs).stream()
              .anyMatch(rows -> owner.equals(ownerOf(rows, id, paneMs)));
        });
    return keeper.history().settledMs();
  }

  private void runUntil(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              keepers.forEach(TableKeeper::step);
              return condition.call();
            });
  }

  private Object ownerOf(TableRows rows, String id, long paneMs) {
    Object[] fields = {id, null};
    fields[1] =
        new FollowedRowProbe(
                table, List.of(0), List.of(0), rows, paneMs, rows.hasRowOfUnknownKey(paneMs))
            .evaluate(fields);
    return new FollowedCellFormula(table, 1, 1, false, rows).evaluate(fields);
  }

  private void put(String id, String owner) {
    KafkaFutures.await(
        producer.send(new ProducerRecord<>(name, id.getBytes(UTF_8), valueOf(owner))));
  }

  private void putAt(int second, String id, String owner) {
    KafkaFutures.await(producer.send(recordAt(second, id, owner)));
  }

  private ProducerRecord<byte[], byte[]> recordAt(int second, String id, String owner) {
    return new ProducerRecord<>(
        name, 0, stoppedMs + 1000L * second, id.getBytes(UTF_8), valueOf(owner));
  }

  private static byte[] valueOf(String owner) {
    return owner == null ? null : ("{\"owner\":\"" + owner + "\"}").getBytes(UTF_8);
  }

  private List<Long> offsetsInTopic() {
    List<Long> offsets = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(name, RecordSink.of(record -> offsets.add(record.offset())).withTombstones());
    }
    return offsets;
  }

  private void configure(String setting, String value) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    KafkaFutures.await(admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all());
    runUntil(
        () -> {
          var configs = KafkaFutures.await(admin.describeConfigs(List.of(topic)).all());
          return configs.get(topic).get(setting).source()
              == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG;
        });
  }

  private void deleteBefore(String topic, long offset) {
    var before = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset));
    KafkaFutures.await(admin.deleteRecords(before).all());
  }
}

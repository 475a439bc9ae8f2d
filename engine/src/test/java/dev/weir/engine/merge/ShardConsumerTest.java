package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.job.JobTrait;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.Partial;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.TopicReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class ShardConsumerTest {

  private static final TopicNames TOPICS = new TopicNames("test");
  private static final JobManifest VERSION =
      new JobManifest("", 0, 7, 1, "id").keeping(Set.of(JobTrait.UNNAMED_RECORDS));
  private static final Node DEPOSED = new Node(1, "deposed", 9092);
  private static final Node SUCCESSOR = new Node(2, "successor", 9092);

  private static final long FIRST_OWED_OFFSET = 7000;

  private final List<String> claimants = new ArrayList<>();
  private final List<LargestEventsReport> recounts = new ArrayList<>();
  private final List<Long> partialOffsets = new ArrayList<>();
  private final List<String> asked = new ArrayList<>();
  private final Map<String, MockConsumer<byte[], byte[]>> ledgerReaders = new HashMap<>();
  private final Map<String, MockConsumer<byte[], byte[]>> partialsReaders = new HashMap<>();
  private int readersMade;
  private final ShardConsumer log =
      new ShardConsumer(this::readerFrom, "any:9092", TOPICS, 0, VERSION);

  @Test
  void aReplicaThatReadsFromADeposedLeaderCarriesOnFromItsSuccessor() {
    log.followPartials(40);
    ledgerReaders.get("any:9092").updatePartitions(TOPICS.ledger(), ledBy(DEPOSED));
    claim("any:9092", 0, "first");
    log.poll(0, false, new Ear());

    log.savedBy(ledBy(SUCCESSOR));
    claim("successor:9092", 0, "first");
    claim("successor:9092", 1, "second");
    log.poll(0, false, new Ear());

    assertThat(claimants).containsExactly("first", "second");
    assertThat(ledgerReaders.get("any:9092").closed()).isTrue();
    assertThat(
            partialsReaders
                .get("successor:9092")
                .position(new TopicPartition(TOPICS.partials(), 0)))
        .isEqualTo(40);
  }

  @Test
  void theLedgerIsNotInTheSameFetchesAsThePartials() {
    log.followPartials(0);

    assertThat(ledgerReaders.get("any:9092").assignment())
        .containsExactly(new TopicPartition(TOPICS.ledger(), 0));
    assertThat(partialsReaders.get("any:9092").assignment())
        .containsExactly(new TopicPartition(TOPICS.partials(), 0));
  }

  @Test
  void theLedgersReaderLeavesADeposedLeaderThatThePartialsReaderHasLeftByItself() {
    ledgerReaders.get("any:9092").updatePartitions(TOPICS.ledger(), ledBy(DEPOSED));
    log.savedBy(partialsLedBy(DEPOSED));
    partialsReaders.get("any:9092").updatePartitions(TOPICS.partials(), partialsLedBy(SUCCESSOR));

    log.savedBy(partialsLedBy(SUCCESSOR));

    assertThat(asked).containsExactly("any:9092", "successor:9092");
  }

  private static List<PartitionInfo> partialsLedBy(Node leader) {
    return List.of(new PartitionInfo(TOPICS.partials(), 0, leader, new Node[0], new Node[0]));
  }

  @Test
  void aConsumerThatAgreesWithTheProducerIsKept() {
    ledgerReaders.get("any:9092").updatePartitions(TOPICS.ledger(), ledBy(SUCCESSOR));

    log.savedBy(ledBy(SUCCESSOR));

    assertThat(asked).containsExactly("any:9092");
  }

  @Test
  void aFreshConsumerIsGivenTimeToLearnTheLeaders() {
    log.savedBy(ledBy(SUCCESSOR));
    assertThat(asked).containsExactly("any:9092");
    ledgerReaders.get("any:9092").updatePartitions(TOPICS.ledger(), ledBy(DEPOSED));

    log.savedBy(ledBy(SUCCESSOR));
    log.savedBy(ledBy(SUCCESSOR));

    assertThat(asked).containsExactly("any:9092", "successor:9092");
  }

  @Test
  void aConsumerThatKnowsOnlyABrokerWhichHasGoneIsReplaced() {
    ledgerReaders.get("any:9092").updatePartitions(TOPICS.ledger(), ledBy(DEPOSED));
    log.savedBy(ledBy(SUCCESSOR));
    ledgerReaders.get("successor:9092").updatePartitions(TOPICS.ledger(), ledBy(SUCCESSOR));
    log.savedBy(ledBy(SUCCESSOR));

    ledgerReaders.get("successor:9092").updatePartitions(TOPICS.ledger(), List.of());
    log.savedBy(ledBy(new Node(3, "third", 9092)));

    assertThat(asked).containsExactly("any:9092", "successor:9092", "third:9092");
  }

  @Test
  void aDamagedBatchOfTheLedgerIsPassedOverAndLeavesItInDoubt() {
    hearLedger(0, PublicationLedger.startingAt(20_000).toBytes());
    String text =
        "Received exception when fetching the next record from test.ledger-0. If needed, please"
            + " seek past the record to continue consumption.";
    ledgerReaders.get("any:9092").setPollException(new KafkaException(text));

    log.poll(0, false, new Ear());

    assertThat(log.ledgerPosition()).isEqualTo(2);
    assertThat(log.ledger().isInDoubt()).isTrue();
  }

  @Test
  void thePartialsAndLedgersOfAnotherJobArePassedOver() {
    log.followPartials(0);
    byte[] key = ShardLedgers.KIND.stateKey().getBytes(UTF_8);
    hearFrom("other", TOPICS.partials(), 0, null, new byte[1]);
    hearFrom(VERSION.id(), TOPICS.partials(), 1, null, new byte[1]);
    hearFrom("other", TOPICS.ledger(), 0, key, PublicationLedger.startingAt(20_000).toBytes());

    assertThat(partialOffsets).containsExactly(1L);
    assertThat(log.ledger().last()).isEmpty();
    assertThat(log.ledger().isInDoubt()).isTrue();
  }

  /** No older build can run a job of this format, so such a partial is always another job's. */
  @Test
  void aPartialThatNamesNoJobIsPassedOverInAJobOfTheNewestFormat() {
    assertThat(hearsAPartial(VERSION, null)).isFalse();
  }

  @Test
  void ofAnEarlierReleasesVersionOnlyThisBuildsPartialsAreBelieved() {
    JobManifest version = VERSION.next("", 0, JobManifest.FORMAT - 1, false);

    assertThat(hearsAPartial(version, version.id())).isFalse();
    assertThat(hearsAPartial(version, version.idIn(TOPICS.partials()))).isTrue();
  }

  private boolean hearsAPartial(JobManifest version, String id) {
    var partial = new ConsumerRecord<byte[], byte[]>(TOPICS.partials(), 0, 0, null, new byte[1]);
    if (id != null) {
      JobIdHeader.mark(new ProducerRecord<>("any", null), id)
          .headers()
          .forEach(partial.headers()::add);
    }
    try (var shard = new ShardConsumer(this::readerFrom, "new:9092", TOPICS, 0, version)) {
      shard.followPartials(0);
      partialsReaders.get("new:9092").addRecord(partial);
      shard.poll(0, false, new Ear());
    }
    return !partialOffsets.isEmpty();
  }

  private void hearFrom(String jobId, String topic, long offset, byte[] key, byte[] value) {
    var record = new ConsumerRecord<>(topic, 0, offset, key, value);
    JobIdHeader.mark(new ProducerRecord<>(topic, value), jobId)
        .headers()
        .forEach(record.headers()::add);
    (topic.equals(TOPICS.ledger()) ? ledgerReaders : partialsReaders)
        .get("any:9092")
        .addRecord(record);
    log.poll(0, false, new Ear());
  }

  @Test
  void junkOrAnOldLedgerAfterTheLastGoodOneLeavesWhatWasPublishedInDoubt() {
    PublicationLedger good = PublicationLedger.startingAt(20_000);
    long offset = 0;
    for (byte[] junk :
        new byte[][] {null, new byte[9], PublicationLedger.startingAt(10_000).toBytes()}) {
      hearLedger(offset++, good.toBytes());
      assertThat(log.ledger().isInDoubt()).isFalse();

      hearLedger(offset++, junk);
      assertThat(log.ledger().isInDoubt()).isTrue();
      assertThat(log.ledger().last()).contains(good);
    }
  }

  @Test
  void aClaimBeforeWhatWasReadMeansThatTheLedgerIsANewOne() {
    hearLedger(40, PublicationLedger.startingAt(20_000).toBytes());

    log.expectClaimAt(3);

    assertThat(log.ledgerPosition()).isZero();
    assertThat(log.ledger().isInDoubt()).isTrue();
  }

  @Test
  void aRecountsLargestEventsAreHeardAmongThePartials() {
    var sent =
        new LargestEventsReport(List.of(new LargestEventsReport.OfGroup(1, -2, 30, 400, 50)));
    log.followPartials(0);

    hearFrom(VERSION.id(), TOPICS.partials(), 0, TopicNames.largestEventsKey(), sent.toBytes());

    assertThat(recounts).containsExactly(sent);
  }

  @Test
  void partialsMayHaveBeenMissedAtTheStartAndInEachNewEpoch() {
    log.followPartials(40);

    assertThat(mayHaveMissedAfter(40, 3, 0)).isTrue();
    assertThat(mayHaveMissedAfter(41, 3, 0)).isFalse();
    assertThat(mayHaveMissedAfter(42, 5, 0)).isTrue();
  }

  @Test
  void aConsumerThatFallsBackToTheOldestPartialsSkipsThoseOfPublishedWindows() {
    var partials = new TopicPartition(TOPICS.partials(), 0);
    hearLedger(0, PublicationLedger.startingAt(3_600_000).toBytes());
    log.followPartials(9000);
    var consumer = partialsReaders.get("any:9092");
    consumer.updateEndOffsets(Map.of(partials, 8000L));
    consumer.seek(partials, 0);

    assertThat(mayHaveMissedAfter(0, 3, 1000)).isTrue();

    assertThat(consumer.position(partials)).isEqualTo(FIRST_OWED_OFFSET);
  }

  private boolean mayHaveMissedAfter(long offset, int epoch, long stampMs) {
    byte[] value = new LargestEventsReport(List.of()).toBytes();
    var record =
        new ConsumerRecord<>(
            TOPICS.partials(),
            0,
            offset,
            stampMs,
            TimestampType.LOG_APPEND_TIME,
            0,
            0,
            TopicNames.largestEventsKey(),
            value,
            new RecordHeaders(),
            Optional.of(epoch));
    partialsReaders.get("any:9092").addRecord(record);
    log.poll(0, false, new Ear());
    return log.takeMayHaveMissed();
  }

  private void hearLedger(long offset, byte[] value) {
    byte[] key = ShardLedgers.KIND.stateKey().getBytes(UTF_8);
    ledgerReaders
        .get("any:9092")
        .addRecord(new ConsumerRecord<>(TOPICS.ledger(), 0, offset, key, value));
    log.poll(0, false, new Ear());
  }

  private TopicReader readerFrom(String address) {
    var consumer =
        new MockConsumer<byte[], byte[]>("earliest") {
          @Override
          public Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
              Map<TopicPartition, Long> times, Duration patience) {
            return Map.of(
                times.keySet().iterator().next(), new OffsetAndTimestamp(FIRST_OWED_OFFSET, 0));
          }
        };
    if (readersMade++ % 2 == 0) {
      asked.add(address);
      ledgerReaders.put(address, consumer);
    } else {
      partialsReaders.put(address, consumer);
    }
    return new TopicReader(null, consumer, Duration.ZERO);
  }

  private void claim(String address, long offset, String node) {
    byte[] key = ShardLedgers.KIND.claimKey().getBytes(UTF_8);
    ledgerReaders
        .get(address)
        .addRecord(
            new ConsumerRecord<>(
                TOPICS.ledger(), 0, offset, key, new LedgerClaimRecord(node).toBytes()));
  }

  private static List<PartitionInfo> ledBy(Node leader) {
    return List.of(new PartitionInfo(TOPICS.ledger(), 0, leader, new Node[0], new Node[0]));
  }

  private final class Ear implements ShardLog.Listener {
    @Override
    public void claimed(String node, long offset) {
      claimants.add(node);
    }

    @Override
    public void published(PublicationLedger ledger) {}

    @Override
    public void heartbeat(Heartbeat heartbeat) {}

    @Override
    public void recounted(LargestEventsReport recount) {
      recounts.add(recount);
    }

    @Override
    public void lossNoted(LossNote note) {}

    @Override
    public void partial(Optional<Partial> partial, long offset) {
      partialOffsets.add(offset);
    }
  }
}

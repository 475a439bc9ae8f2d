package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.KafkaInternalRules;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica reads: its shard's ledger from the start, and then its partials and heartbeats
 * too.
 *
 * <p>A partition leader that is cut off from its cluster is deposed without knowing it. It fails
 * every write, so producers find its successor. But it goes on answering fetches, with nothing new,
 * so a consumer never would: it has to be {@linkplain #savedBy told}.
 */
final class ShardConsumer implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(ShardConsumer.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A poll that brings less than this has most likely left nothing at the broker. */
  private static final int LARGE_POLL_BYTES = 64 << 10;

  private static final Map<String, Object> SETTINGS =
      Map.ofEntries(
          entry("fetch.max.wait.ms", 900),
          entry("max.partition.fetch.bytes", 4 << 20),
          entry("max.poll.records", 5000),
          entry("receive.buffer.bytes", -1));

  private final Function<String, Consumer<byte[], byte[]>> consumerFrom;
  private final TopicPartition ledger;
  private final TopicPartition partials;
  private final JobManifest version;

  /** For each partition that it follows, the offset after the last record heard. */
  private final Map<TopicPartition, Long> heardTo = new HashMap<>();

  private Consumer<byte[], byte[]> consumer;

  /** The only broker that the consumer was told of; null if it has the user's whole list. */
  private Node enteredAt;

  private Node restartedFrom;
  private Optional<PublicationLedger> lastLedger = Optional.empty();
  private boolean inDoubt = true;
  private long polledBytes;

  /** {@code consumerFrom} makes a consumer that first asks the brokers at some addresses. */
  ShardConsumer(
      Function<String, Consumer<byte[], byte[]>> consumerFrom,
      String bootstrap,
      TopicNames topics,
      int shard,
      JobManifest version) {
    this.version = version;
    this.consumerFrom = consumerFrom;
    ledger = new TopicPartition(topics.ledger(), shard);
    partials = new TopicPartition(topics.partials(), shard);
    heardTo.put(ledger, 0L);
    connect(bootstrap);
  }

  static ShardConsumer open(
      KafkaSettings kafka, TopicNames topics, int shard, JobManifest version) {
    return new ShardConsumer(
        address -> kafka.at(address).consumer(SETTINGS), kafka.bootstrap(), topics, shard, version);
  }

  private void connect(String bootstrap) {
    consumer = consumerFrom.apply(bootstrap);
    consumer.assign(heardTo.keySet());
    heardTo.forEach(consumer::seek);
  }

  /**
   * Takes the partition leaders of one of its topics, from a producer that has just written to the
   * shard. If it has been reading from another broker, it reconnects to the right one.
   */
  void savedBy(List<PartitionInfo> producersView) {
    Node leader = leaderIn(producersView);
    Node own = leaderIn(ownView(producersView.get(0).topic()));
    // A consumer that knows no leader will find one by itself, unless the only broker that it knows
    // has gone. It forgets all others whenever it has lost them all for a moment.
    boolean astray =
        own == null ? enteredAt != null && !enteredAt.equals(leader) : !own.equals(leader);
    if (leader == null || !astray) {
      restartedFrom = null;
    } else if (!leader.equals(restartedFrom)) {
      LOG.info(
          "Reading shard {} afresh, since broker {} leads it", ledger.partition(), leader.id());
      enteredAt = restartedFrom = leader;
      close();
      connect(KafkaInternalRules.address(leader));
    }
  }

  private List<PartitionInfo> ownView(String topic) {
    try {
      return consumer.partitionsFor(topic, Duration.ZERO);
    } catch (TimeoutException notKnownYet) {
      return List.of();
    }
  }

  /** The leader of the shard's partition, or null if it has none. */
  Node leaderIn(List<PartitionInfo> view) {
    return view.stream()
        .filter(info -> info.partition() == ledger.partition())
        .findAny()
        .map(PartitionInfo::leader)
        .orElse(null);
  }

  long ledgerEnd() {
    return consumer.endOffsets(List.of(ledger), TIMEOUT).get(ledger);
  }

  long ledgerPosition() {
    return consumer.position(ledger, TIMEOUT);
  }

  /** Reads the ledger to its end, for one who is no replica, and gives that offset. */
  long readLedger(Duration patience) {
    long end = ledgerEnd();
    long giveUpNs = System.nanoTime() + patience.toNanos();
    while (ledgerPosition() < end) {
      if (System.nanoTime() - giveUpNs > 0) {
        throw new TimeoutException("Cannot read " + ledger);
      }
      DamagedBatches.pollPast(consumer, Duration.ofMillis(20), this::skipped)
          .forEach(this::newLedgerIn);
    }
    return ledgerPosition();
  }

  void followPartials(long offset) {
    heardTo.put(partials, offset);
    consumer.assign(heardTo.keySet());
    consumer.seek(partials, offset);
  }

  void holdPartials(boolean hold) {
    if (hold) {
      consumer.pause(List.of(partials));
    } else {
      consumer.resume(List.of(partials));
    }
  }

  void poll(long timeoutMs, ShardLog.Listener listener) {
    polledBytes = 0;
    ObjLongConsumer<TopicPartition> damaged =
        (partition, offset) -> {
          skipped(partition, offset);
          if (partition.equals(partials)) {
            listener.partial(Optional.empty(), offset);
          }
        };
    for (var record : DamagedBatches.pollPast(consumer, Duration.ofMillis(timeoutMs), damaged)) {
      polledBytes += record.serializedValueSize();
      if (record.topic().equals(ledger.topic())) {
        hearLedger(record, listener);
      } else {
        heardTo.put(partials, record.offset() + 1);
        if (!version.isForeign(record)) {
          hearAmongPartials(record, listener);
        }
      }
    }
  }

  private static void hearAmongPartials(
      ConsumerRecord<byte[], byte[]> record, ShardLog.Listener listener) {
    if (Arrays.equals(record.key(), TopicNames.heartbeatKey())) {
      Heartbeat.parse(record.value()).ifPresent(listener::heartbeat);
    } else if (Arrays.equals(record.key(), TopicNames.largestEventsKey())) {
      LargestEventsReport.parse(record.value()).ifPresent(listener::recounted);
    } else {
      listener.partial(Partial.parse(record.value()), record.offset());
    }
  }

  private void skipped(TopicPartition partition, long offset) {
    heardTo.put(partition, offset + 1);
    inDoubt |= partition.equals(ledger);
  }

  boolean mayBeBehind() {
    return polledBytes >= LARGE_POLL_BYTES;
  }

  private void hearLedger(ConsumerRecord<byte[], byte[]> record, ShardLog.Listener listener) {
    newLedgerIn(record).ifPresent(listener::published);
    if (isKeyed(record, TransactionalPublisher.CLAIM_KEY)) {
      LedgerClaimRecord.parse(record.value(), version.format())
          .ifPresent(claim -> listener.claimed(claim.node(), record.offset()));
    }
  }

  private Optional<PublicationLedger> newLedgerIn(ConsumerRecord<byte[], byte[]> record) {
    boolean isForeign = version.isForeign(record);
    inDoubt |= record.offset() < heardTo.put(ledger, record.offset() + 1) || isForeign;
    if (isForeign || !isKeyed(record, TransactionalPublisher.LEDGER_KEY)) {
      return Optional.empty();
    }
    Optional<PublicationLedger> read =
        PublicationLedger.parse(record.value()).filter(this::isNoOlder);
    inDoubt = read.isEmpty();
    if (inDoubt) {
      LOG.warn(
          "The record at offset {} of {} is no ledger, or an old one", record.offset(), ledger);
    } else {
      lastLedger = read;
    }
    return read;
  }

  private boolean isNoOlder(PublicationLedger read) {
    return read.windowsMs() >= lastLedger.map(PublicationLedger::windowsMs).orElse(0L);
  }

  private static boolean isKeyed(ConsumerRecord<byte[], byte[]> record, String key) {
    return Arrays.equals(record.key(), key.getBytes(UTF_8));
  }

  /**
   * Takes the offset of this replica's new claim. If it has already read past that, the topic was
   * replaced or truncated.
   */
  void expectClaimAt(long offset) {
    if (ledgerPosition() > offset) {
      inDoubt = true;
      heardTo.put(ledger, 0L);
      consumer.seek(ledger, 0);
    }
  }

  /** Whether more may have been published than {@link #lastLedger} says. */
  boolean ledgerIsInDoubt() {
    return inDoubt;
  }

  Optional<PublicationLedger> lastLedger() {
    return lastLedger;
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}

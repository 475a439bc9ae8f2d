package dev.weir.engine.compose;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.ComposerLog;
import dev.weir.core.wire.MessageFragments;
import dev.weir.engine.JobHistoryFollower;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** What a composer reads: its ledger from the start, its latest snapshot, and then the panes. */
final class ComposerConsumer implements AutoCloseable {

  static final byte[] CLAIM_KEY = "composer".getBytes(UTF_8);
  static final byte[] LEDGER_KEY = "published".getBytes(UTF_8);

  /** Its value is the id of the topic that has the windows which the ledger lists. */
  static final byte[] OUTPUT_KEY = "output".getBytes(UTF_8);

  /** Voids the ledgers before it. */
  static final byte[] RESTART_KEY = "restart".getBytes(UTF_8);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(20);

  private static final Map<String, Object> SETTINGS =
      Map.of(
          "fetch.max.wait.ms",
          200,
          "max.partition.fetch.bytes",
          4 << 20,
          "receive.buffer.bytes",
          -1);

  private final KafkaSettings kafka;
  private final JobHistoryFollower history;
  private final ComposerTopics topics;

  /** For each partition that it follows, the offset after the last record heard. */
  private final Map<TopicPartition, Long> heardTo = new HashMap<>();

  private Consumer<byte[], byte[]> consumer;
  private long ownClaimOffset = -1;
  private long latestClosedMs;
  private boolean inDoubt = true;
  private Optional<String> outputId = Optional.empty();

  ComposerConsumer(KafkaSettings kafka, ComposerTopics topics, JobHistoryFollower history) {
    this.history = history;
    this.kafka = kafka;
    this.topics = topics;
    heardTo.put(topics.ledger(), 0L);
    connect();
  }

  private void connect() {
    consumer = kafka.consumer(SETTINGS);
    consumer.assign(heardTo.keySet());
    heardTo.forEach(consumer::seek);
  }

  /**
   * Replaces the consumer. A deposed broker may go on answering fetches with nothing new, and the
   * old consumer would never leave it.
   */
  void reconnect() {
    close();
    connect();
  }

  void readFrom(TopicPartition feed, long offset) {
    heardTo.put(feed, offset);
    consumer.assign(heardTo.keySet());
    consumer.seek(feed, offset);
  }

  long position(TopicPartition feed) {
    return consumer.position(feed, TIMEOUT);
  }

  void hold(TopicPartition feed, boolean hold) {
    if (hold) {
      consumer.pause(List.of(feed));
    } else {
      consumer.resume(List.of(feed));
    }
  }

  /** Says whether anything came. */
  boolean poll(Duration timeout, ComposerLog.Listener listener) {
    var records = DamagedBatches.pollPast(consumer, timeout, this::skipped);
    for (ConsumerRecord<byte[], byte[]> record : records) {
      var partition = new TopicPartition(record.topic(), record.partition());
      boolean wentBack = record.offset() < heardTo.put(partition, record.offset() + 1);
      if (partition.equals(topics.ledger())) {
        inDoubt |= wentBack;
        hearLedger(record, listener);
      } else if (!history.covering(record).isForeign(record)) {
        int feed = topics.feedOf(record.topic(), record.partition());
        listener.pane(feed, record.offset(), record.value());
      }
    }
    return !records.isEmpty();
  }

  private void skipped(TopicPartition partition, long offset) {
    heardTo.put(partition, offset + 1);
    inDoubt |= partition.equals(topics.ledger());
  }

  private void hearLedger(ConsumerRecord<byte[], byte[]> record, ComposerLog.Listener listener) {
    if (Arrays.equals(record.key(), CLAIM_KEY) && record.offset() > ownClaimOffset) {
      listener.rivalClaimed();
    } else if (Arrays.equals(record.key(), LEDGER_KEY)) {
      Optional<ComposerLedger> read =
          ComposerLedger.parse(record.value()).filter(each -> each.closedMs() >= latestClosedMs);
      inDoubt = read.isEmpty();
      latestClosedMs = read.map(ComposerLedger::closedMs).orElse(latestClosedMs);
      read.ifPresent(listener::published);
    } else if (Arrays.equals(record.key(), OUTPUT_KEY)) {
      outputId = Optional.of(new String(record.value(), UTF_8));
    } else if (Arrays.equals(record.key(), RESTART_KEY)) {
      latestClosedMs = 0;
      listener.restarted();
    }
  }

  void readLedgerToEnd(ComposerLog.Listener listener) {
    readLedgerTo(end(consumer, topics.ledger()), listener);
  }

  /**
   * Reads the ledger up to this replica's own claim. If it had already read past that offset, the
   * topic was replaced or truncated, and it starts again.
   */
  void readLedgerToClaim(long offset, ComposerLog.Listener listener) {
    ownClaimOffset = offset;
    if (consumer.position(topics.ledger(), TIMEOUT) > offset) {
      inDoubt = true;
      readFrom(topics.ledger(), 0);
    }
    readLedgerTo(offset + 1, listener);
  }

  void readLedgerTo(long offset, ComposerLog.Listener listener) {
    long untilNs = System.nanoTime() + TIMEOUT.toNanos();
    while (consumer.position(topics.ledger(), TIMEOUT) < offset) {
      if (System.nanoTime() - untilNs > 0) {
        throw new TimeoutException("Cannot read " + topics.ledger() + " to offset " + offset);
      }
      poll(GLANCE, listener);
    }
  }

  /** Whether more may have been published than {@link #latestClosedMs} says. */
  boolean ledgerIsInDoubt() {
    return inDoubt;
  }

  Optional<String> outputId() {
    return outputId;
  }

  long latestClosedMs() {
    return latestClosedMs;
  }

  /**
   * The last whole snapshot. The topic's end is looked up again after each poll, since compaction
   * may erase the snapshot that is being read once a newer one is written.
   */
  Optional<byte[]> latestSnapshot() {
    TopicPartition snapshots = topics.snapshots();
    MessageFragments fragments = new MessageFragments();
    Optional<byte[]> latest = Optional.empty();
    Consumer<byte[], byte[]> reader = kafka.consumer(SETTINGS);
    try {
      reader.assign(List.of(snapshots));
      while (reader.position(snapshots, TIMEOUT) < end(reader, snapshots)) {
        for (ConsumerRecord<byte[], byte[]> record : DamagedBatches.pollPast(reader, GLANCE)) {
          Optional<byte[]> joined = fragments.join(record.value(), record.offset());
          latest = joined.isPresent() ? joined : latest;
        }
      }
    } finally {
      KafkaSettings.closeNow(reader);
    }
    return latest;
  }

  private static long end(Consumer<byte[], byte[]> reader, TopicPartition partition) {
    return reader.endOffsets(List.of(partition), TIMEOUT).get(partition);
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}

package dev.weir.engine.compose;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.ComposerLog;
import dev.weir.core.format.FormatFeature;
import dev.weir.core.wire.MessageFragments;
import dev.weir.engine.JobHistoryFollower;
import dev.weir.engine.JobManifest;
import dev.weir.engine.transaction.Ledger;
import dev.weir.engine.transaction.LedgerConsumer;
import dev.weir.kafka.CommitLabel;
import dev.weir.kafka.DamagedBatches;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.KafkaSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** What a composer reads: its ledger from the start, its latest snapshot, and then the panes. */
final class ComposerConsumer implements AutoCloseable {

  private static final Ledger.Kind<ComposerLedger> KIND =
      new Ledger.Kind<>("composer", "published", ComposerLedger::parse, ComposerLedger::closedMs);

  /** Its value is the id of the topic that has the windows which the ledger lists. */
  static final String OUTPUT_KEY = "output";

  /** Voids the ledgers before it. */
  static final String RESTART_KEY = "restart";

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

  private final Supplier<Consumer<byte[], byte[]>> consumers;
  private final JobHistoryFollower history;
  private final ComposerTopics topics;
  private final Ledger<ComposerLedger> ledger;
  private final LedgerConsumer<ComposerLedger> consumer;

  private long ownClaimOffset = -1;
  private Optional<String> outputId = Optional.empty();

  ComposerConsumer(
      Supplier<Consumer<byte[], byte[]>> consumers,
      ComposerTopics topics,
      JobHistoryFollower history) {
    this.history = history;
    this.consumers = consumers;
    this.topics = topics;
    // A composer serves every version, and only the first is sure to outlive a restore of Kafka.
    JobManifest first = history.get().first();
    ledger =
        new Ledger<>(
            KIND,
            topics.ledger(),
            first.id(),
            record ->
                JobIdHeader.of(record).isEmpty()
                    ? FormatFeature.COMPOSERS_JOB_ID.isIn(first.format())
                    : history.covering(record).isForeign(record));
    consumer = new LedgerConsumer<>(ledger, consumers.get());
  }

  static ComposerConsumer open(
      KafkaSettings kafka, ComposerTopics topics, JobHistoryFollower history) {
    return new ComposerConsumer(() -> kafka.consumer(SETTINGS), topics, history);
  }

  Ledger<ComposerLedger> ledger() {
    return ledger;
  }

  void reconnect() {
    consumer.reconnect(consumers.get());
  }

  void readFrom(TopicPartition feed, long offset) {
    consumer.readFrom(feed, offset);
  }

  long position(TopicPartition feed) {
    return consumer.position(feed);
  }

  void hold(TopicPartition feed, boolean hold) {
    consumer.hold(feed, hold);
  }

  /** Says whether anything came. */
  boolean poll(Duration timeout, ComposerLog.Listener listener) {
    return consumer.poll(timeout, new Records(listener)) > 0;
  }

  void readLedgerToEnd(ComposerLog.Listener listener) {
    readLedgerTo(consumer.ledgerEnd(), listener);
  }

  void readLedgerToClaim(long offset, ComposerLog.Listener listener) {
    ownClaimOffset = offset;
    consumer.expectClaimAt(offset);
    readLedgerTo(offset + 1, listener);
  }

  void readLedgerTo(long offset, ComposerLog.Listener listener) {
    consumer.readLedgerTo(offset, new Records(listener));
  }

  Optional<String> outputId() {
    return outputId;
  }

  /**
   * The last whole snapshot. The topic's end is looked up again after each poll, since compaction
   * may erase the snapshot that is being read once a newer one is written.
   */
  Optional<byte[]> latestSnapshot() {
    TopicPartition snapshots = topics.snapshots();
    MessageFragments fragments = new MessageFragments();
    Optional<byte[]> latest = Optional.empty();
    Consumer<byte[], byte[]> reader = consumers.get();
    try {
      reader.assign(List.of(snapshots));
      while (reader.position(snapshots, TIMEOUT) < end(reader, snapshots)) {
        for (ConsumerRecord<byte[], byte[]> record : DamagedBatches.pollPast(reader, GLANCE)) {
          if (ledger.isOwn(record)) {
            Optional<byte[]> joined = fragments.join(record.value(), record.offset());
            latest = joined.isPresent() ? joined : latest;
          }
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
    consumer.close();
  }

  private final class Records implements LedgerConsumer.Listener<ComposerLedger> {
    private final ComposerLog.Listener listener;

    Records(ComposerLog.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void state(ComposerLedger state) {
      listener.published(state);
    }

    /** These are bare text, so only the label of a writer's transaction tells them from junk. */
    @Override
    public void inLedger(ConsumerRecord<byte[], byte[]> record) {
      if (CommitLabel.of(record).isEmpty()) {
        return;
      }
      if (ledger.isClaim(record) && record.offset() > ownClaimOffset) {
        listener.rivalClaimed();
      } else if (ledger.isOwn(record, OUTPUT_KEY)) {
        outputId = Optional.of(new String(record.value(), UTF_8));
      } else if (ledger.isOwn(record, RESTART_KEY)) {
        ledger.forget();
        listener.restarted();
      }
    }

    @Override
    public void inFeed(ConsumerRecord<byte[], byte[]> record) {
      if (record.value() != null && !history.covering(record).isForeign(record)) {
        int feed = topics.feedOf(record.topic(), record.partition());
        listener.pane(feed, record.offset(), record.value());
      }
    }
  }
}

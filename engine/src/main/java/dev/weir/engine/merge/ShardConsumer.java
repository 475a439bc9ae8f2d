package dev.weir.engine.merge;

import static java.util.Map.entry;

import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.JobManifest;
import dev.weir.engine.transaction.Ledger;
import dev.weir.engine.transaction.LedgerConsumer;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.log.KafkaInternalRules;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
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

  /** A poll that brings less than this has most likely left nothing at the broker. */
  private static final int LARGE_POLL_BYTES = 64 << 10;

  private static final Map<String, Object> SETTINGS =
      Map.ofEntries(
          entry("fetch.max.wait.ms", 900),
          entry("max.partition.fetch.bytes", 4 << 20),
          entry("max.poll.records", 5000),
          entry("receive.buffer.bytes", -1));

  private final Function<String, Consumer<byte[], byte[]>> consumerFrom;
  private final Ledger<PublicationLedger> ledger;
  private final TopicPartition partials;
  private final JobManifest version;
  private final LedgerConsumer<PublicationLedger> consumer;

  /** The only broker that the consumer was told of; null if it has the user's whole list. */
  private Node enteredAt;

  private Node restartedFrom;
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
    ledger = ShardLedgers.of(topics, version, shard);
    partials = new TopicPartition(topics.partials(), shard);
    consumer = new LedgerConsumer<>(ledger, consumerFrom.apply(bootstrap));
  }

  static ShardConsumer open(
      KafkaSettings kafka, TopicNames topics, int shard, JobManifest version) {
    return new ShardConsumer(
        address -> kafka.at(address).consumer(SETTINGS), kafka.bootstrap(), topics, shard, version);
  }

  /**
   * Takes the partition leaders of one of its topics, from a producer that has just written to the
   * shard. If it has been reading from another broker, it reconnects to the right one.
   */
  void savedBy(List<PartitionInfo> producersView) {
    Node leader = leaderIn(producersView);
    Node own = leaderIn(consumer.knownLeaders(producersView.get(0).topic()));
    // A consumer that knows no leader will find one by itself, unless the only broker that it knows
    // has gone. It forgets all others whenever it has lost them all for a moment.
    boolean astray =
        own == null ? enteredAt != null && !enteredAt.equals(leader) : !own.equals(leader);
    if (leader == null || !astray) {
      restartedFrom = null;
    } else if (!leader.equals(restartedFrom)) {
      LOG.info(
          "Reading shard {} afresh, since broker {} leads it", partials.partition(), leader.id());
      enteredAt = restartedFrom = leader;
      consumer.reconnect(consumerFrom.apply(KafkaInternalRules.address(leader)));
    }
  }

  /** The leader of the shard's partition, or null if it has none. */
  Node leaderIn(List<PartitionInfo> view) {
    return view.stream()
        .filter(info -> info.partition() == partials.partition())
        .findAny()
        .map(PartitionInfo::leader)
        .orElse(null);
  }

  Ledger<PublicationLedger> ledger() {
    return ledger;
  }

  long ledgerEnd() {
    return consumer.ledgerEnd();
  }

  long ledgerPosition() {
    return consumer.ledgerPosition();
  }

  void expectClaimAt(long offset) {
    consumer.expectClaimAt(offset);
  }

  void followPartials(long offset) {
    consumer.readFrom(partials, offset);
  }

  void holdPartials(boolean hold) {
    consumer.hold(partials, hold);
  }

  void poll(long timeoutMs, ShardLog.Listener listener) {
    polledBytes = consumer.poll(Duration.ofMillis(timeoutMs), new Records(listener));
  }

  boolean mayBeBehind() {
    return polledBytes >= LARGE_POLL_BYTES;
  }

  @Override
  public void close() {
    consumer.close();
  }

  private final class Records implements LedgerConsumer.Listener<PublicationLedger> {
    private final ShardLog.Listener listener;

    Records(ShardLog.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void state(PublicationLedger state) {
      listener.published(state);
    }

    @Override
    public void inLedger(ConsumerRecord<byte[], byte[]> record) {
      if (ledger.isClaim(record)) {
        LedgerClaimRecord.parse(record.value(), version.format())
            .ifPresent(claim -> listener.claimed(claim.node(), record.offset()));
      }
    }

    @Override
    public void inFeed(ConsumerRecord<byte[], byte[]> record) {
      if (version.isForeign(record)) {
        return;
      }
      if (Arrays.equals(record.key(), TopicNames.heartbeatKey())) {
        Heartbeat.parse(record.value()).ifPresent(listener::heartbeat);
      } else if (Arrays.equals(record.key(), TopicNames.largestEventsKey())) {
        LargestEventsReport.parse(record.value()).ifPresent(listener::recounted);
      } else {
        listener.partial(Partial.parse(record.value()), record.offset());
      }
    }

    @Override
    public void damagedInFeed(long offset) {
      listener.partial(Optional.empty(), offset);
    }
  }
}

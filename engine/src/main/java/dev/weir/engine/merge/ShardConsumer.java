package dev.weir.engine.merge;

import static java.util.Map.entry;

import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.failover.ShardLog;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.failover.Ledger;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.KafkaInternalRules;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica reads: its shard's ledger from the start, and then its partials and heartbeats
 * too. The ledger has a connection of its own, so that a claim or a commit is not seen late for
 * being behind megabytes of partials.
 *
 * <p>A partition leader that is cut off from its cluster is deposed without knowing it. It fails
 * every write, so producers find its successor. But it goes on answering fetches, with nothing new,
 * so a consumer never would: it has to be {@linkplain #savedBy told}.
 *
 * <p>The partials' log may lose its tail whenever its leader's epoch changes, and then uses those
 * offsets again. So it says when it {@linkplain #takeMayHaveMissed may have missed} some.
 */
final class ShardConsumer implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(ShardConsumer.class);

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A poll that brings less than this has most likely left nothing at the broker. */
  private static final int LARGE_POLL_BYTES = 64 << 10;

  private static final int NOTHING_READ = Integer.MIN_VALUE;

  private static final Map<String, Object> SETTINGS =
      Map.ofEntries(
          entry("fetch.max.wait.ms", 900),
          entry("max.partition.fetch.bytes", 4 << 20),
          entry("max.poll.records", 5000),
          entry("receive.buffer.bytes", -1));

  private final Function<String, TopicReader> readerFrom;
  private final Ledger<PublicationLedger> ledger;
  private final TopicPartition partials;
  private final JobManifest version;
  private TopicReader ledgerReader;
  private TopicReader partialsReader;
  private boolean followsPartials;

  /** The only broker that the consumer was told of; null if it has the user's whole list. */
  private Node enteredAt;

  private Node restartedFrom;
  private Node partialsLeader;

  private int partialsEpoch = NOTHING_READ;
  private long nextPartial;
  private boolean mayHaveMissed;
  private boolean wentBackTooFar;
  private long polledBytes;
  private long waitedNs;

  /** {@code readerFrom} makes a reader that first asks the brokers at some addresses. */
  ShardConsumer(
      Function<String, TopicReader> readerFrom,
      String bootstrap,
      TopicNames topics,
      int shard,
      JobManifest version) {
    this.version = version;
    this.readerFrom = readerFrom;
    ledger = ShardLedgers.of(topics, version, shard);
    partials = new TopicPartition(topics.partials(), shard);
    ledgerReader = readerFrom.apply(bootstrap);
    ledgerReader.readFrom(ledger.partition(), 0);
    partialsReader = readerFrom.apply(bootstrap);
  }

  static ShardConsumer open(
      KafkaSettings kafka, TopicNames topics, int shard, JobManifest version) {
    return new ShardConsumer(
        address -> new TopicReader(kafka, kafka.at(address).consumer(SETTINGS), PATIENCE),
        kafka.bootstrap(),
        topics,
        shard,
        version);
  }

  /**
   * Takes the partition leaders of one of its topics, from a producer that has just written to the
   * shard. If it has been reading from another broker, it reconnects to the right one.
   */
  void savedBy(List<PartitionInfo> producersView) {
    Node leader = leaderIn(producersView);
    String topic = producersView.get(0).topic();
    boolean isOfPartials = topic.equals(partials.topic());
    Node own = leaderIn((isOfPartials ? partialsReader : ledgerReader).knownLeaders(topic));
    // A consumer that knows no leader will find one by itself, unless the only broker that it knows
    // has gone. It forgets all others whenever it has lost them all for a moment.
    boolean astray =
        own == null ? enteredAt != null && !enteredAt.equals(leader) : !own.equals(leader);
    if (isOfPartials && leader != null && !leader.equals(partialsLeader)) {
      // One broker leads both topics as a rule, so the ledger has probably moved too.
      Node ofLedger = leaderIn(ledgerReader.knownLeaders(ledger.partition().topic()));
      astray |= ofLedger != null && ofLedger.equals(partialsLeader);
      partialsLeader = leader;
    }
    if (leader == null || !astray) {
      restartedFrom = null;
    } else if (!leader.equals(restartedFrom)) {
      LOG.info(
          "Reading shard {} afresh, since broker {} leads it", partials.partition(), leader.id());
      enteredAt = restartedFrom = leader;
      String address = KafkaInternalRules.address(leader);
      ledgerReader = ledgerReader.replaceWith(readerFrom.apply(address));
      partialsReader = partialsReader.replaceWith(readerFrom.apply(address));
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
    return ledgerReader.end(ledger.partition());
  }

  long ledgerPosition() {
    return ledgerReader.position(ledger.partition());
  }

  void expectClaimAt(long offset) {
    ledger.expectClaimAt(offset, ledgerReader);
  }

  void followPartials(long offset) {
    partialsReader.readFrom(partials, offset);
    nextPartial = offset;
    followsPartials = true;
  }

  void holdPartials(boolean hold) {
    partialsReader.hold(partials, hold);
  }

  /** It waits for partials, unless it follows none yet or awaits its own claim. */
  void poll(long timeoutMs, boolean awaitsClaim, ShardLog.Listener listener) {
    RecordSink sink =
        ledger.sink(
            listener::published,
            record -> inLedger(record, listener),
            record -> {
              long takenNs = System.nanoTime();
              noteContinuity(record);
              inPartials(record, listener);
              waitedNs -= System.nanoTime() - takenNs;
            },
            offset -> inPartials(Optional.empty(), offset, listener));
    long beganNs = System.nanoTime();
    Duration wait = Duration.ofMillis(timeoutMs);
    boolean awaitsLedger = !followsPartials || awaitsClaim;
    // The ledger comes first, since what is published need not be added up.
    polledBytes = ledgerReader.step(sink, awaitsLedger ? wait : Duration.ZERO);
    if (followsPartials) {
      polledBytes +=
          partialsReader.step(sink, awaitsLedger || polledBytes > 0 ? Duration.ZERO : wait);
    }
    waitedNs += System.nanoTime() - beganNs;
    if (wentBackTooFar) {
      long end = partialsReader.end(partials);
      followPartials(partialsReader.offsetAt(partials, owedRecordsFromMs()).orElse(end));
      wentBackTooFar = false;
    }
  }

  /** A consumer whose offset is past the end starts again from the oldest of hours of partials. */
  private void noteContinuity(ConsumerRecord<byte[], byte[]> record) {
    boolean wentBack = record.offset() < nextPartial;
    wentBackTooFar |= wentBack && record.timestamp() < owedRecordsFromMs();
    int epoch = record.leaderEpoch().orElse(-1);
    mayHaveMissed |= wentBack || epoch != partialsEpoch;
    partialsEpoch = epoch;
    nextPartial = record.offset() + 1;
  }

  /** No record about an unpublished window is stamped before this. */
  long owedRecordsFromMs() {
    long oldestMs =
        ledger.last().map(PublicationLedger::settledBeforeMs).orElse(version.firstWindowMs());
    return oldestMs - DecisionsTopicReader.SKEW_MS;
  }

  /** Whether, since the last call, it has read past a place at which partials may be lacking. */
  boolean takeMayHaveMissed() {
    boolean may = mayHaveMissed;
    mayHaveMissed = false;
    return may;
  }

  /** The broker that it reads partials from, or null if it knows none. */
  Node partialsSource() {
    return leaderIn(partialsReader.knownLeaders(partials.topic()));
  }

  /** How long its polls have taken in all, but for the listener's work on partials. */
  long waitedMs() {
    return TimeUnit.NANOSECONDS.toMillis(waitedNs);
  }

  boolean mayBeBehind() {
    return polledBytes >= LARGE_POLL_BYTES;
  }

  @Override
  public void close() {
    ledgerReader.close();
    partialsReader.close();
  }

  private void inLedger(ConsumerRecord<byte[], byte[]> record, ShardLog.Listener listener) {
    if (ledger.isClaim(record)) {
      LedgerClaimRecord.parse(record.value())
          .ifPresent(claim -> listener.claimed(claim.node(), record.offset()));
    }
  }

  private void inPartials(ConsumerRecord<byte[], byte[]> record, ShardLog.Listener listener) {
    if (version.isForeign(record)) {
      return;
    }
    if (Arrays.equals(record.key(), TopicNames.heartbeatKey())) {
      Heartbeat.parse(record.value()).ifPresent(listener::heartbeat);
    } else if (Arrays.equals(record.key(), TopicNames.largestEventsKey())) {
      LargestEventsReport.parse(record.value()).ifPresent(listener::recounted);
    } else {
      inPartials(Partial.parse(record.value()), record.offset(), listener);
    }
  }

  private void inPartials(Optional<Partial> partial, long offset, ShardLog.Listener listener) {
    mayHaveMissed |= partial.isEmpty();
    listener.partial(partial, offset);
  }
}

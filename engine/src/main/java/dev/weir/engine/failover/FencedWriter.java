package dev.weir.engine.failover;

import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.log.KafkaInternalRules;
import dev.weir.kafka.probe.TopicLeadersProbe;
import dev.weir.kafka.produce.Producers;
import dev.weir.kafka.produce.ReadyBatchWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one output in Kafka transactions. All who may write it share a {@link TransactionalId}, so
 * Kafka lets only the last to <i>claim</i> it commit. It has one Kafka client at most.
 *
 * <p>After any exception the owner must {@link #resign}: the outcome is unknown until somebody
 * claims again and reads the {@link Ledger}. One thread owns an instance.
 */
public final class FencedWriter implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(FencedWriter.class);

  private static final int MOST_CLAIMS_AT_ONCE = 50;

  /** An admin client asks for this much when it fences a writer. */
  private static final int SHORTEST_TRANSACTION_MS = 5000;

  /** The part of a {@link TransactionalId} that a writer needs. */
  public interface Id {
    String current();

    void prepareToFence();

    void requireCurrent(String id);
  }

  private final KafkaSettings kafka;
  private final Id id;
  private final Supplier<WriterTimeouts> timeouts;
  private final ClaimFailures failures;
  private final BiFunction<KafkaSettings, Map<String, Object>, Producer<byte[], byte[]>> producers;

  private Producer<byte[], byte[]> producer;
  private String producerId;
  private boolean hasAskedToFence;
  private boolean holdsClaim;
  private int staleEpochs;
  private int longestTransactionMs = Integer.MAX_VALUE;

  /** Asks Kafka nothing yet. Each new producer takes the {@code timeouts} as they then are. */
  public FencedWriter(KafkaSettings kafka, TransactionalId id, Supplier<WriterTimeouts> timeouts) {
    this(kafka, id, timeouts, id.newClaimFailures(), Producers::transactional);
  }

  FencedWriter(
      KafkaSettings kafka,
      Id id,
      Supplier<WriterTimeouts> timeouts,
      ClaimFailures failures,
      BiFunction<KafkaSettings, Map<String, Object>, Producer<byte[], byte[]>> producers) {
    this.kafka = kafka;
    this.id = id;
    this.timeouts = timeouts;
    this.failures = failures;
    this.producers = producers;
  }

  /**
   * Connects and finds some topics' leaders, unless it has, but fences nobody. A standby does this
   * so that a takeover need not wait for it.
   */
  public void prepare(KafkaSettings entry, List<String> topics) {
    if (producer == null) {
      open(entry);
      topics.forEach(producer::partitionsFor);
    }
  }

  /**
   * Connects through a topic's proven leaders. A bootstrap address may be that of a deposed broker,
   * which would hold the transaction until it timed out.
   */
  public void prepareAtLeadersOf(String topic) {
    String leaders =
        TopicLeadersProbe.await(kafka, topic).terms().values().stream()
            .flatMap(term -> term.leader().stream())
            .map(KafkaInternalRules::address)
            .distinct()
            .collect(Collectors.joining(","));
    prepare(leaders.isEmpty() ? kafka : kafka.at(leaders), List.of());
  }

  private void open(KafkaSettings entry) {
    producerId = id.current();
    producer =
        producers.apply(entry, timeouts.get().producerSettings(producerId, longestTransactionMs));
  }

  /** Fences every earlier writer, commits a claim to the ledger, and gives its offset. */
  public long claim(ProducerRecord<byte[], byte[]> claim) {
    long offset = claimAnd(() -> commit(List.of(claim)));
    if (!holdsClaim) { // Perhaps every commit is so slow that its request is sent twice.
      open(kafka.patient());
      offset = claimAnd(() -> commit(List.of(claim)));
      requireClaim();
    }
    return offset;
  }

  /** The same for a writer with no ledger. The fence also aborts what another has left open. */
  public void claim() {
    claimAnd(() -> null);
  }

  /**
   * Claims, and runs the first transaction.
   *
   * <p>A coordinator that has lost power may have forgotten producer epochs that the partitions
   * have on disk, and each claim raises the epoch by only one. So if two in a row are refused for
   * their epoch, which a rival would seldom cause, it tries again at once.
   */
  public <T> T claimAnd(Supplier<T> transaction) {
    while (true) {
      try {
        fence();
        T outcome = transaction.get();
        staleEpochs = 0;
        failures.claimed();
        return outcome;
      } catch (InvalidProducerEpochException stale) {
        resign();
        if (staleEpochs++ % MOST_CLAIMS_AT_ONCE == 0) {
          throw stale;
        }
      } catch (KafkaException e) {
        resign();
        if (!ClaimFailures.isOfTransactionTimeout(e)) {
          throw failures.explain(e);
        }
        shortenTransactions(e);
      }
    }
  }

  private void fence() {
    resign();
    if (producer == null) {
      open(kafka);
    }
    id.prepareToFence();
    hasAskedToFence = true;
    Transactions.fence(producer);
    id.requireCurrent(producerId);
    holdsClaim = true;
  }

  private void shortenTransactions(KafkaException refusal) {
    int askedMs = Math.min(longestTransactionMs, timeouts.get().transactionMs());
    if (askedMs <= SHORTEST_TRANSACTION_MS) {
      throw new SetupException(
          "Kafka allows no transaction of %d ms. Raise the brokers' transaction.max.timeout.ms to 60000."
              .formatted(askedMs),
          refusal);
    }
    longestTransactionMs = Math.max(SHORTEST_TRANSACTION_MS, askedMs / 2);
    LOG.warn(
        "The brokers' transaction.max.timeout.ms is under {}, so {} asks for {} ms. Raise it if large commits time out",
        askedMs,
        producerId,
        longestTransactionMs);
  }

  /** False once it has resigned. A rival may have fenced it even if this is true. */
  public boolean holdsClaim() {
    return holdsClaim;
  }

  public void requireClaim() {
    if (!holdsClaim) {
      throw new KafkaException("A connection was lost, so " + producerId + " must claim again");
    }
  }

  public void begin() {
    requireClaim();
    producer.beginTransaction();
  }

  /** The commit fails if any send did. An answer may not come before the {@link #flush}. */
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
    return producer.send(record);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public void send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    producer.send(record, callback);
  }

  public void send(Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    producer.sendOffsetsToTransaction(offsets, group);
  }

  /** Packs records of the open transaction itself. It must be finished before the flush. */
  public ReadyBatchWriter batchesTo(TopicPartition partition, String codec, int largestBatchBytes) {
    return ReadyBatchWriter.through(producer, partition, codec, largestBatchBytes);
  }

  public void flush() {
    producer.flush();
  }

  /** Writes some records in a transaction of their own, and gives the offset of the last. */
  public long commit(List<ProducerRecord<byte[], byte[]>> records) {
    begin();
    List<Future<RecordMetadata>> sent = records.stream().map(this::send).toList();
    commit();
    return KafkaFutures.await(sent.get(sent.size() - 1)).offset();
  }

  public void commit() {
    end(() -> Transactions.commit(producer));
  }

  /** As {@link Transactions#commitBy}. */
  public void commitBy(long deadlineMs, long nowMs) {
    end(() -> Transactions.commitBy(producer, deadlineMs, nowMs));
  }

  public void abort() {
    end(() -> Transactions.abort(producer));
  }

  /** If this returns, the transaction has ended as asked, but the writer may have resigned. */
  private void end(Runnable request) {
    try {
      request.run();
    } catch (Transactions.StrayRequestException endedAllTheSame) {
      resign();
    }
  }

  /** Those of the partitions to which it has just written are known to be right. */
  public List<PartitionInfo> leaders(String topic) {
    requireClaim();
    return producer.partitionsFor(topic);
  }

  /**
   * Forgets the claim and any open transaction. It keeps a producer that has not asked to fence,
   * since connections may be slow to come by. One that has asked might yet fence a rival.
   */
  public void resign() {
    if (hasAskedToFence) {
      close();
    }
  }

  /** Resigns, and drops its connections. It makes others when it needs them. */
  @Override
  public void close() {
    holdsClaim = false;
    hasAskedToFence = false;
    if (producer != null) {
      Producer<byte[], byte[]> closing = producer;
      producer = null;
      closing.close(Duration.ZERO);
    }
  }
}

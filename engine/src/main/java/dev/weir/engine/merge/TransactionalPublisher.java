package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.PartitionInfo;

/**
 * Writes one shard's results in Kafka transactions. Both of a shard's replicas use one
 * transactional id, so Kafka lets only the last to claim it commit. After any exception an instance
 * is finished: the outcome is unknown until somebody claims again and reads the ledger.
 */
public final class TransactionalPublisher implements AutoCloseable {

  static final String CLAIM_KEY = "publisher";
  static final String LEDGER_KEY = "published";

  private static final int TRANSACTION_TIMEOUT_MS = 15_000;

  /** Sends one record in the publisher's transaction. */
  interface Sender {
    Future<RecordMetadata> send(
        Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record);
  }

  private final Producer<byte[], byte[]> producer;
  private final TopicNames topics;
  private final String jobId;
  private final int shard;

  TransactionalPublisher(
      Producer<byte[], byte[]> producer, TopicNames topics, String jobId, int shard) {
    this.jobId = jobId;
    this.producer = producer;
    this.topics = topics;
    this.shard = shard;
  }

  /**
   * Creates a publisher without fencing the current one. A standby does so early, to have it ready.
   */
  static TransactionalPublisher open(
      NodeContext context, KafkaSettings kafka, int shard, String id) {
    return new TransactionalPublisher(
        producer(kafka, id), context.topics(), context.manifest().id(), shard);
  }

  /** A producer that is fit to publish results by a deadline. */
  public static Producer<byte[], byte[]> producer(KafkaSettings kafka, String transactionalId) {
    return producer(kafka, transactionalId, 1);
  }

  /** The same with its timeouts multiplied. */
  public static Producer<byte[], byte[]> producer(
      KafkaSettings kafka, String transactionalId, int patience) {
    Map<String, Object> settings =
        Map.ofEntries(
            entry("transactional.id", transactionalId),
            entry("transaction.timeout.ms", patience * TRANSACTION_TIMEOUT_MS),
            entry("delivery.timeout.ms", patience * 10_000),
            entry("max.block.ms", patience * 5000),
            entry("metadata.max.idle.ms", Integer.MAX_VALUE),
            entry("acks", "all"),
            entry("compression.type", "lz4"),
            entry("linger.ms", 1000), // Until the flush, so that a result goes in one request.
            entry("batch.size", 256 << 10),
            entry("max.request.size", TopicNames.LARGEST_RECORD_BYTES));
    return kafka.producer(settings);
  }

  /** Fences every earlier publisher. */
  void fence() {
    producer.initTransactions();
  }

  /** After the fence, commits a claim to the ledger, and gives its offset. */
  long claim(byte[] record) {
    producer.beginTransaction();
    Future<RecordMetadata> claim = send(topics.ledger(), CLAIM_KEY.getBytes(UTF_8), record);
    Transactions.commit(producer);
    return KafkaFutures.await(claim).offset();
  }

  /**
   * The leaders of the ledger topic's partitions. Just after a claim, this shard's is known to be
   * right.
   */
  List<PartitionInfo> ledgerLeaders() {
    return producer.partitionsFor(topics.ledger());
  }

  /** Writes all but the commit, and gives the time at which the log stamped the result. */
  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  long write(
      List<byte[]> records,
      Sender ofRecords,
      List<byte[]> pane,
      MergeDecision decision,
      PublicationLedger ledger) {
    producer.beginTransaction();
    byte[] published = ledger.windowsOnly().toBytes();
    sendAll(
        topics.decisions(),
        TopicNames.resultKey(),
        List.of(decision.toBytes()),
        topics.jobVersion(),
        published,
        Producer::send);
    send(topics.ledger(), LEDGER_KEY.getBytes(UTF_8), ledger.toBytes());
    // A composer must know where a version ends before it takes that version's last pane.
    int newestVersion = topics.jobVersion() + (ledger.isSealed() ? 1 : 0);
    var lastOfPane = sendAll(topics.panes(), null, pane, newestVersion, published, Producer::send);
    var lastOfResult =
        sendAll(topics.results(), null, records, topics.jobVersion(), published, ofRecords);
    producer.flush();
    return KafkaFutures.await(records.isEmpty() ? lastOfPane : lastOfResult).timestamp();
  }

  /** The last record says whose they are, and what is published. Null if there is none. */
  private Future<RecordMetadata> sendAll(
      String topic, byte[] key, List<byte[]> values, int version, byte[] published, Sender sender) {
    Future<RecordMetadata> last = null;
    for (int i = 0; i < values.size(); i++) {
      var record = new ProducerRecord<>(topic, shard, key, values.get(i));
      if (i == values.size() - 1) {
        JobIdHeader.mark(record, jobId).headers().add(LedgerRecovery.HEADER, published);
      }
      last = sender.send(producer, JobVersionHeader.mark(record, version));
    }
    return last;
  }

  /** For receipts, which go between its transactions. */
  Producer<byte[], byte[]> producer() {
    return producer;
  }

  void commitBy(long deadlineMs, long nowMs) {
    Transactions.commitBy(producer, deadlineMs, nowMs);
  }

  void abort() {
    Transactions.abort(producer);
  }

  private Future<RecordMetadata> send(String topic, byte[] key, byte[] value) {
    var record = JobIdHeader.mark(new ProducerRecord<>(topic, shard, key, value), jobId);
    return producer.send(JobVersionHeader.mark(record, topics.jobVersion()));
  }

  /** Fetches metadata now, which a takeover would otherwise wait for. */
  void prepare(boolean composes) {
    if (composes) {
      producer.partitionsFor(topics.panes());
    }
    List.of(topics.ledger(), topics.decisions(), topics.results()).forEach(producer::partitionsFor);
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}

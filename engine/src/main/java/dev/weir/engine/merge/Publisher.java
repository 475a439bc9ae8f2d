package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.Replies;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.PartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The right to write one shard's results. Both of a shard's seats use one transactional id, so
 * Kafka lets only the last to claim it commit. After any exception an instance is finished: the
 * outcome is unknown until somebody claims again and reads the ledger.
 */
final class Publisher implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  static final String CLAIM_KEY = "publisher";
  static final String LEDGER_KEY = "published";

  private static final int TRANSACTION_TIMEOUT_MS = 15_000;

  /** The most by which a slow Kafka widens the margin before the deadline. */
  private static final long MOST_ALLOWANCE_MS = 300;

  private final Producer<byte[], byte[]> producer;
  private final Topics topics;
  private final int shard;
  private final LongSupplier clock;
  private long noEarlierThanMs;

  Publisher(Producer<byte[], byte[]> producer, Topics topics, int shard, LongSupplier clock) {
    this.producer = producer;
    this.topics = topics;
    this.shard = shard;
    this.clock = clock;
  }

  /** Fences nobody yet. A standby makes one early, to have it ready. */
  static Publisher open(Context context, int shard) {
    Map<String, Object> settings =
        Map.ofEntries(
            entry("transactional.id", context.topics().transactionalId(shard)),
            entry("transaction.timeout.ms", TRANSACTION_TIMEOUT_MS),
            entry("delivery.timeout.ms", 10_000),
            entry("max.block.ms", 5000),
            entry("metadata.max.idle.ms", Integer.MAX_VALUE),
            entry("acks", "all"),
            entry("compression.type", "lz4"),
            entry("linger.ms", 1000), // Until the flush, so that a result goes in one request.
            entry("batch.size", 256 << 10),
            entry("max.request.size", Topics.LARGEST_RECORD_BYTES));
    return new Publisher(
        context.kafka().producer(settings), context.topics(), shard, context.clock()::nowMs);
  }

  /**
   * Fences every earlier publisher, and writes a node's name in the ledger. Whoever has read the
   * ledger up to that record has seen all that they published; an end offset would not do, since a
   * deposed broker could give a stale one.
   *
   * @return the offset of the claim
   */
  long claim(String node) {
    producer.initTransactions();
    producer.beginTransaction();
    Future<RecordMetadata> claim =
        send(topics.ledger(), CLAIM_KEY.getBytes(UTF_8), node.getBytes(UTF_8));
    producer.commitTransaction();
    return Replies.await(claim).offset();
  }

  /** Who leads the ledger. Just after a claim that is proven for this shard. */
  List<PartitionInfo> ledgerLeaders() {
    return producer.partitionsFor(topics.ledger());
  }

  /** The time by which to set a result's late marks. After an abort it is ahead of the clock. */
  long judgedMs() {
    return Math.max(clock.getAsLong(), noEarlierThanMs);
  }

  /**
   * Writes a result, its decision and the new ledger, all or nothing.
   *
   * @param stillTrue asked when everything is on the brokers and only the commit is left, so that a
   *     pause anywhere before that cannot leave a late result unmarked. It is given {@link
   *     #judgedMs}.
   * @return false if that said no, and nothing was published
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  boolean publish(List<byte[]> records, Decision decision, Ledger ledger, LongPredicate stillTrue) {
    long beganMs = clock.getAsLong();
    producer.beginTransaction();
    send(topics.decisions(), Topics.resultKey(), decision.toBytes());
    send(topics.ledger(), LEDGER_KEY.getBytes(UTF_8), ledger.toBytes());
    List<Future<RecordMetadata>> sent =
        records.stream().map(record -> send(topics.results(), null, record)).toList();
    producer.flush();
    long flushedMs = clock.getAsLong();
    // A commit becomes visible after two replicated writes in a row, just as the records were
    // saved.
    long allowanceMs = Math.min(MOST_ALLOWANCE_MS, flushedMs - beganMs);
    // A suspended machine's clock stands still until it is next set, but the log's does not.
    long stampMs = Replies.await(sent.get(sent.size() - 1)).timestamp();
    noEarlierThanMs = Math.max(noEarlierThanMs, Math.max(flushedMs + allowanceMs, stampMs));
    if (!stillTrue.test(noEarlierThanMs)) {
      LOG.info("Writing a result took {} ms, so it is written again", flushedMs - beganMs);
      producer.abortTransaction();
      return false;
    }
    producer.commitTransaction();
    noEarlierThanMs = 0;
    LOG.debug(
        "Writing took {} ms and committing {} ms",
        flushedMs - beganMs,
        clock.getAsLong() - flushedMs);
    return true;
  }

  private Future<RecordMetadata> send(String topic, byte[] key, byte[] value) {
    return producer.send(new ProducerRecord<>(topic, shard, key, value));
  }

  /** Fetches metadata now, which a takeover would otherwise wait for. */
  void prepare() {
    List.of(topics.ledger(), topics.decisions(), topics.results()).forEach(producer::partitionsFor);
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}

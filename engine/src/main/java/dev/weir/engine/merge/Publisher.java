package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Ledger;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.Topics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * The right to write one shard's results. Both of a shard's seats use one transactional id, so
 * Kafka lets only the last to claim it commit. After any exception an instance is finished: the
 * outcome is unknown until somebody claims again and reads the ledger.
 */
final class Publisher implements AutoCloseable {

  static final String CLAIM_KEY = "publisher";
  static final String LEDGER_KEY = "published";

  private static final int TRANSACTION_TIMEOUT_MS = 15_000;

  private final Context context;
  private final Topics topics;
  private final int shard;
  private final KafkaProducer<byte[], byte[]> producer;

  /** Fences nobody yet. A standby makes one early, to have it ready. */
  Publisher(Context context, int shard) {
    this.context = context;
    this.shard = shard;
    topics = context.topics();
    producer =
        context
            .kafka()
            .producer(
                Map.of(
                    "transactional.id",
                    topics.transactionalId(shard),
                    "transaction.timeout.ms",
                    TRANSACTION_TIMEOUT_MS,
                    "delivery.timeout.ms",
                    10_000,
                    "max.block.ms",
                    5000,
                    "acks",
                    "all",
                    "compression.type",
                    "lz4",
                    "linger.ms",
                    20,
                    "batch.size",
                    256 << 10,
                    "max.request.size",
                    Topics.LARGEST_RECORD_BYTES));
  }

  /**
   * Fences every earlier publisher, and writes this node's name in the ledger. Whoever has read the
   * ledger up to that record has seen all that they published; an end offset would not do, since a
   * deposed broker could give a stale one.
   *
   * @return the offset of the claim
   */
  long claim() {
    producer.initTransactions();
    producer.beginTransaction();
    Future<RecordMetadata> claim =
        send(topics.ledger(), CLAIM_KEY.getBytes(UTF_8), context.node().getBytes(UTF_8));
    producer.commitTransaction();
    return saved(claim).offset();
  }

  private static RecordMetadata saved(Future<RecordMetadata> record) {
    try {
      return record.get();
    } catch (ExecutionException e) {
      throw new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /**
   * Writes a result, its decision and the new ledger, all or nothing.
   *
   * @param stillTrue asked when everything is on the brokers and only the commit is left, so that a
   *     pause anywhere before that cannot leave a late result unmarked. It is given the log's stamp
   *     on the last record.
   * @return false if that said no, and nothing was published
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The commit fails if any send did.
  boolean publish(List<byte[]> records, Decision decision, Ledger ledger, LongPredicate stillTrue) {
    producer.beginTransaction();
    send(topics.decisions(), Topics.resultKey(), decision.toBytes());
    send(topics.ledger(), LEDGER_KEY.getBytes(UTF_8), ledger.toBytes());
    List<Future<RecordMetadata>> sent =
        records.stream().map(record -> send(topics.results(), null, record)).toList();
    producer.flush();
    if (!stillTrue.test(saved(sent.get(sent.size() - 1)).timestamp())) {
      producer.abortTransaction();
      return false;
    }
    producer.commitTransaction();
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

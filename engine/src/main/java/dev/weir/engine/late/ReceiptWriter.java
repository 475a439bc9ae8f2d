package dev.weir.engine.late;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.failover.AwaitedReceipts;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.log.ReadableEndProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/**
 * Watches one writer's unmarked results become readable, and appends their {@linkplain
 * AwaitedReceipts receipts}. It uses the producer that has just committed them, whose connections
 * are known to work. For that writer's thread.
 */
public final class ReceiptWriter implements AutoCloseable {

  /** A commit's marker usually becomes readable within milliseconds. */
  public static final long AFTER_COMMIT_MS = 100;

  /** How long a writer that is told to stop still waits for that. */
  private static final long AT_STOP_MS = 1000;

  /** It is well within a transaction's timeout. */
  private static final long LONGEST_TURN_MS = 3000;

  private static final long ANSWER_MS = 100;
  private static final byte[] RECEIPT = "{\"kind\":\"receipt\"}".getBytes(US_ASCII);

  private record Sent(Future<RecordMetadata> record, long dueMs) {}

  private final KafkaSettings kafka;
  private final TopicPartition partition;
  private final LongSupplier clock;
  private final List<Sent> sent = new ArrayList<>();
  private final NavigableMap<Long, Long> dueMsByOffset = new TreeMap<>();
  private Future<RecordMetadata> firstSent;
  private ReadableEndProbe probe;

  public ReceiptWriter(KafkaSettings kafka, TopicPartition partition, LongSupplier clock) {
    this.kafka = kafka;
    this.partition = partition;
    this.clock = clock;
  }

  /** Call before a transaction's first {@link #send}. */
  public void begin() {
    sent.clear();
    firstSent = null;
  }

  /**
   * Sends a record of a result.
   *
   * @param dueMs the deadline, for the {@code window} record of an unmarked result; otherwise
   *     {@link Transactions#NO_DEADLINE}
   */
  public Future<RecordMetadata> send(
      Producer<byte[], byte[]> producer, ProducerRecord<byte[], byte[]> record, long dueMs) {
    boolean isDue = dueMs != Transactions.NO_DEADLINE;
    var future = producer.send(isDue ? RecordKind.WINDOW.mark(record, dueMs) : record);
    firstSent = firstSent == null ? future : firstSent;
    if (isDue) {
      sent.add(new Sent(future, dueMs));
    }
    return future;
  }

  /**
   * After the flush, waits while an earlier transaction is open, since nobody could read these
   * records before that ends. If that takes too long, there is still time to write them marked.
   */
  public void awaitEarlierTransactions(Producer<byte[], byte[]> producer) {
    if (sent.isEmpty()) {
      return;
    }
    long firstOffset = KafkaFutures.await(firstSent).offset();
    long dueMs = sent.stream().mapToLong(Sent::dueMs).min().orElseThrow();
    long untilMs =
        Math.min(dueMs - DeadlineSchedule.LATE_MARGIN_MS, clock.getAsLong() + LONGEST_TURN_MS);
    long end = readableEnd(producer, ANSWER_MS).orElse(firstOffset);
    while (end < firstOffset && clock.getAsLong() <= untilMs) {
      WorkerThread.rest(5);
      end = readableEnd(producer, ANSWER_MS).orElse(end);
    }
  }

  /** Call just before the commit, which may take effect even if it fails. */
  public void committing() {
    sent.forEach(each -> dueMsByOffset.put(KafkaFutures.await(each.record).offset(), each.dueMs));
    sent.clear();
  }

  /** Whether a receipt may still come in time. */
  public boolean owesAny() {
    long nowMs = clock.getAsLong();
    dueMsByOffset.values().removeIf(dueMs -> dueMs < nowMs);
    return !dueMsByOffset.isEmpty();
  }

  /** Between transactions, writes what it owes, if those results become readable within a time. */
  public void settle(Producer<byte[], byte[]> producer, long waitMs) {
    long untilMs = clock.getAsLong() + waitMs;
    while (owesAny()) {
      long end = readableEnd(producer, waitMs).orElse(0);
      if (end > dueMsByOffset.firstKey()) {
        write(producer, partition, end);
        dueMsByOffset.headMap(end).clear();
      } else if (clock.getAsLong() < untilMs && !Thread.currentThread().isInterrupted()) {
        WorkerThread.rest(2);
      } else {
        return;
      }
    }
  }

  /** Without this, a handover just after a commit could get that result marked late. */
  public void settleBeforeStopping(Producer<byte[], byte[]> producer) {
    try {
      settle(producer, AT_STOP_MS);
    } catch (KafkaException | IllegalStateException failedOrInATransaction) {
      dueMsByOffset.clear(); // They will be marked.
    }
  }

  /** Writes a receipt for all that lies before an offset, which must have been seen readable. */
  static void write(Producer<byte[], byte[]> producer, TopicPartition partition, long end) {
    var receipt =
        new ProducerRecord<byte[], byte[]>(partition.topic(), partition.partition(), null, RECEIPT);
    producer.beginTransaction();
    Future<RecordMetadata> written = producer.send(RecordKind.RECEIPT.mark(receipt, end));
    producer.flush();
    KafkaFutures.await(written);
    Transactions.abort(producer);
  }

  private OptionalLong readableEnd(Producer<byte[], byte[]> producer, long timeoutMs) {
    Node leader =
        producer.partitionsFor(partition.topic()).stream()
            .filter(each -> each.partition() == partition.partition() && each.leader() != null)
            .map(PartitionInfo::leader)
            .findAny()
            .orElse(Node.noNode());
    if (leader.isEmpty()) {
      return OptionalLong.empty();
    }
    if (probe == null || !probe.asks(leader)) {
      close();
      probe = new ReadableEndProbe(kafka, partition, leader);
    }
    return probe.end(timeoutMs);
  }

  /** Drops its connection. It makes another when it needs one. */
  @Override
  public void close() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }
}

package dev.weir.engine.late;

import static dev.weir.kafka.produce.ReadyBatchWriter.USUAL_BATCH_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.failover.AwaitedReceipts;
import dev.weir.core.job.DeadlineSchedule;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultSender;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.Transactions;
import dev.weir.kafka.probe.ReadableEndProbe;
import dev.weir.kafka.produce.ReadyBatchWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * Writes results that have deadlines. It commits them only while they are on time, watches them
 * become readable, and then appends their {@linkplain AwaitedReceipts receipts} through the same
 * writer, whose connections are known to work. For that writer's thread.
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
  private final FencedWriter writer;
  private final TopicPartition partition;
  private final LongSupplier clock;
  private final List<Sent> sent = new ArrayList<>();
  private final NavigableMap<Long, Long> dueMsByOffset = new TreeMap<>();
  private final ResultBatchSize batchSize;
  private Future<RecordMetadata> firstSent;

  /** Null unless a write is under way, or has failed. */
  private ResultSender results;

  private boolean lacksRows;
  private ReadableEndProbe probe;

  public ReceiptWriter(
      KafkaSettings kafka, FencedWriter writer, TopicPartition partition, LongSupplier clock) {
    this.writer = writer;
    this.kafka = kafka;
    this.partition = partition;
    this.clock = clock;
    batchSize = new ResultBatchSize(clock);
  }

  /** Takes the size of the largest batch that the topic accepts. */
  public void begin(ResultLayout layout, int largestBatchBytes) {
    writer.begin();
    int batchBytes = Math.min(batchSize.begin(), largestBatchBytes);
    results = new ResultSender(writer.batchesTo(partition, layout.codec(), batchBytes), layout);
    sent.clear();
    lacksRows = false;
  }

  /** Sends rows to its own partition. */
  public void send(ResultBlock rows, Iterable<Header> headers) {
    results.send(rows, headers);
  }

  /**
   * The same in a transaction that cannot be committed once it is too late for a deadline. It then
   * leaves the remaining rows out, so that they can sooner be written with their mark.
   */
  public void send(ResultBlock rows, Iterable<Header> headers, long dueMs) {
    long untilMs = dueMs - DeadlineSchedule.LATE_MARGIN_MS;
    lacksRows |= !results.send(rows, headers, () -> clock.getAsLong() <= untilMs);
  }

  /**
   * Sends any other record of a result's transaction.
   *
   * @param dueMs the deadline, for the {@code window} record of an unmarked result; otherwise
   *     {@link Transactions#NO_DEADLINE}
   */
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, long dueMs) {
    if (!record.topic().equals(partition.topic())) {
      return writer.send(record);
    }
    if (dueMs == Transactions.NO_DEADLINE) {
      return results.send(record.value(), record.headers());
    }
    var fate = results.send(record.value(), RecordKind.WINDOW.mark(record, dueMs).headers());
    sent.add(new Sent(fate, dueMs));
    return fate;
  }

  /** Waits until what it has been given so far is acknowledged, or has failed. More may follow. */
  public void awaitSent() {
    results.finish();
    writer.flush();
  }

  /** Waits until all that it was given has been acknowledged. */
  public void flush() {
    awaitSent();
    results.last().ifPresent(KafkaFutures::await);
    sent.forEach(each -> KafkaFutures.await(each.record));
    batchSize.acknowledged();
    firstSent = results.first().orElse(null);
    results = null;
  }

  /**
   * After the flush, waits while an earlier transaction is open, since nobody could read these
   * records before that ends. If that takes too long, there is still time to write them marked.
   */
  public void awaitEarlierTransactions() {
    if (sent.isEmpty()) {
      return;
    }
    long firstOffset = KafkaFutures.await(firstSent).offset();
    long untilMs =
        Math.min(
            firstDueMs() - DeadlineSchedule.LATE_MARGIN_MS, clock.getAsLong() + LONGEST_TURN_MS);
    long end = readableEnd(ANSWER_MS).orElse(firstOffset);
    while (end < firstOffset && clock.getAsLong() <= untilMs) {
      WorkerThread.rest(5);
      end = readableEnd(ANSWER_MS).orElse(end);
    }
  }

  /** The receipts are owed even if this throws, since the commit may still take effect. */
  public void commit() {
    if (lacksRows) { // Only a clock that has stepped back gets here.
      throw new KafkaException("A result was cut short at its deadline, so it is not committed");
    }
    long dueMs = firstDueMs();
    sent.forEach(each -> dueMsByOffset.put(KafkaFutures.await(each.record).offset(), each.dueMs));
    sent.clear();
    writer.commitBy(dueMs, clock.getAsLong());
  }

  private long firstDueMs() {
    return sent.stream().mapToLong(Sent::dueMs).min().orElse(Transactions.NO_DEADLINE);
  }

  /** Whether it could still write a receipt in time. */
  public boolean owesAny() {
    long nowMs = clock.getAsLong();
    dueMsByOffset.values().removeIf(dueMs -> dueMs < nowMs);
    return writer.holdsClaim() && !dueMsByOffset.isEmpty();
  }

  /** Between transactions, writes what it owes, if those results become readable within a time. */
  public void settle(long waitMs) {
    long untilMs = clock.getAsLong() + waitMs;
    while (owesAny()) {
      long end = readableEnd(waitMs).orElse(0);
      if (end > dueMsByOffset.firstKey()) {
        write(writer, partition, end);
        dueMsByOffset.headMap(end).clear();
      } else if (clock.getAsLong() < untilMs && !Thread.currentThread().isInterrupted()) {
        WorkerThread.rest(2);
      } else {
        return;
      }
    }
  }

  /** Without this, a handover just after a commit could get that result marked late. */
  public void settleBeforeStopping() {
    try {
      settle(AT_STOP_MS);
    } catch (KafkaException | IllegalStateException failedOrInATransaction) {
      dueMsByOffset.clear(); // They will be marked.
    }
  }

  /** Writes a receipt for all that lies before an offset, which must have been seen readable. */
  static void write(FencedWriter writer, TopicPartition partition, long end) {
    var receipt =
        new ProducerRecord<byte[], byte[]>(partition.topic(), partition.partition(), null, RECEIPT);
    writer.begin();
    writeUncompressed(writer, partition, List.of(RecordKind.RECEIPT.mark(receipt, end)));
    writer.abort();
  }

  /** So that they suit a consumer of any codec. Gives the offset of the last record. */
  static long writeUncompressed(
      FencedWriter writer, TopicPartition partition, List<ProducerRecord<byte[], byte[]>> records) {
    ReadyBatchWriter out = writer.batchesTo(partition, "none", USUAL_BATCH_BYTES);
    var sent = records.stream().map(each -> out.send(each.value(), each.headers())).toList();
    out.finish();
    writer.flush();
    return KafkaFutures.await(sent.get(sent.size() - 1)).offset();
  }

  private OptionalLong readableEnd(long timeoutMs) {
    Node leader =
        writer.leaders(partition.topic()).stream()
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

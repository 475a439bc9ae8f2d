package dev.weir.tools.generate;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;

/** Sends through a stock producer, record by record. */
final class ProducerSink implements EventSink {

  /**
   * A stock producer reports one stamp, and not whose it is. A record that is this old when it is
   * sent cannot have the same as the broker's.
   */
  private static final long BACKDATED_MS = 60_000;

  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final boolean transactional;
  private final boolean keepsReceipts;
  private final AckRangeCollector receipts = new AckRangeCollector();
  private final Callback noteFailure = (metadata, error) -> noteFailure(error);
  private boolean inTransaction;

  /** Written by the producer's network thread. */
  private volatile Exception failure;

  ProducerSink(
      Producer<byte[], byte[]> producer,
      String topic,
      boolean transactional,
      boolean keepsReceipts) {
    this.producer = producer;
    this.topic = topic;
    this.transactional = transactional;
    this.keepsReceipts = keepsReceipts;
  }

  @Override
  public void connect() {
    producer.partitionsFor(topic);
    if (transactional) {
      producer.initTransactions();
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback hears of failures.
  public void send(int partition, byte[] key, byte[] value) {
    if (transactional && !inTransaction) {
      producer.beginTransaction();
      inTransaction = true;
    }
    if (keepsReceipts) {
      long createdMs = System.currentTimeMillis() - BACKDATED_MS;
      producer.send(
          new ProducerRecord<>(topic, partition, createdMs, key, value),
          receipt(createdMs, AckedRange.digest(key, value)));
    } else {
      producer.send(new ProducerRecord<>(topic, partition, key, value), noteFailure);
    }
  }

  @Override
  public void idle(long waitMs) {
    LockSupport.parkNanos(waitMs * 1_000_000);
  }

  @Override
  public List<AckedRange> endStretch(boolean abort) {
    if (failure != null) {
      throw new KafkaException(failure.getMessage(), failure);
    }
    if (!inTransaction) {
      return receipts.take();
    }
    inTransaction = false;
    if (!abort) {
      producer.commitTransaction();
      return receipts.take();
    }
    producer.flush(); // Or the events might never reach the log, and readers would have it easy.
    producer.abortTransaction();
    receipts.take();
    return List.of();
  }

  @Override
  public void flush() {
    producer.flush();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private Callback receipt(long createdMs, int digest) {
    return (metadata, error) -> {
      noteFailure(error);
      // A broker may confirm a retried batch without saying where it is.
      if (error == null && metadata.hasOffset()) {
        long stampMs =
            metadata.timestamp() == createdMs ? AckedRange.NO_STAMP : metadata.timestamp();
        receipts.add(metadata.partition(), metadata.offset(), stampMs, digest);
      }
    };
  }

  private void noteFailure(Exception error) {
    if (error != null && failure == null) {
      failure = error;
    }
  }
}

package dev.weir.kafka;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends records that may be lost, through a producer that would wait for ever for their topic. It
 * holds up neither its caller nor the producer's other users: a thread of its own sends one record
 * at a time, and ends when it is idle. What does not fit in its queue is dropped.
 */
public final class BestEffortSender {
  private static final Logger LOG = LoggerFactory.getLogger(BestEffortSender.class);
  private static final int MOST_WAITING = 200;
  private static final long IDLE_S = 10;

  private final Producer<byte[], byte[]> producer;
  private final Executor thread;

  public BestEffortSender(Producer<byte[], byte[]> producer, String threadName) {
    this.producer = producer;
    thread =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_S,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_WAITING),
            new DaemonThreads(threadName),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Never blocks. */
  public void offer(ProducerRecord<byte[], byte[]> record) {
    var unused = offerAll(List.of(record));
  }

  /**
   * The same for some that are sent together. What it gives never completes if they are dropped.
   */
  public CompletableFuture<Void> offerAll(List<ProducerRecord<byte[], byte[]>> records) {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    thread.execute(
        () -> {
          try {
            records.stream().map(producer::send).toList().forEach(KafkaFutures::await);
            saved.complete(null);
          } catch (KafkaException | IllegalStateException failedOrClosed) {
            LOG.debug("A record for {} was dropped", records.get(0).topic(), failedOrClosed);
          }
        });
    return saved;
  }
}

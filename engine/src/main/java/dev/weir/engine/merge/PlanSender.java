package dev.weir.engine.merge;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaFutures;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a shard's latest plan, summary or report of gaps on a thread of its own. A producer blocks
 * for as long as its topic is absent, and results must not wait for a plan. Each is saved before
 * the next is sent, so a slow Kafka gets fewer of them, and never a queue of stale ones. For any
 * thread.
 */
final class PlanSender implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(PlanSender.class);

  private static final long LAST_PLAN_MS = 500;

  private final Function<byte[], Future<?>> send;
  private final long restMs;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final AtomicReference<byte[]> unsent = new AtomicReference<>();
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          new DaemonThreads("weir-plan-sender"),
          new ThreadPoolExecutor.DiscardPolicy());

  /** After each it rests for so long, unless it is closed. */
  PlanSender(Function<byte[], Future<?>> send, long restMs) {
    this.restMs = restMs;
    this.send = send;
  }

  void announce(byte[] plan) {
    unsent.set(plan);
    thread.execute(this::sendLatest);
  }

  private void sendLatest() {
    byte[] plan = unsent.getAndSet(null);
    try {
      if (plan != null) {
        KafkaFutures.await(send.apply(plan));
        var unused = closed.await(restMs, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (KafkaException | IllegalStateException e) {
      LOG.debug("A plan is lost, which costs only accuracy", e);
    }
  }

  /** The last plan may still go, since it tells readers that a version has ended. */
  @Override
  public void close() {
    closed.countDown();
    thread.shutdown();
    try {
      if (!thread.awaitTermination(LAST_PLAN_MS, TimeUnit.MILLISECONDS)) {
        thread.shutdownNow();
      }
    } catch (InterruptedException e) {
      thread.shutdownNow();
      Thread.currentThread().interrupt();
    }
  }
}

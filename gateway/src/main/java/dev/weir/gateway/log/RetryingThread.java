package dev.weir.gateway.log;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.RepeatedFailure;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that tries its work again whenever Kafka fails it, until it is done or closed. */
final class RetryingThread implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(RetryingThread.class);

  private static final long RETRY_MS = 1000;
  private static final long LONGEST_PAUSE_MS = 60_000;

  interface Work {
    void run() throws InterruptedException;
  }

  private final Thread thread;
  private final RepeatedFailure failures;
  private volatile boolean outOfRange;

  /** For work that does not decide whether the gateway is ready. */
  RetryingThread(String name, Work work) {
    this(name, RepeatedFailure.tolerated("Kafka keeps failing the gateway's " + name), work);
  }

  RetryingThread(String name, RepeatedFailure failures, Work work) {
    this.failures = failures;
    thread = new DaemonThreads(name).newThread(() -> persist(work));
  }

  /**
   * The same work, begun again after any exception. It is for work that keeps nothing from one
   * attempt that the next could be misled by, and without which data would be lost.
   */
  static Work undying(Work work) {
    return () -> {
      for (long pauseMs = RETRY_MS; ; pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * pauseMs)) {
        try {
          work.run();
          return;
        } catch (KafkaException routine) {
          throw routine;
        } catch (RuntimeException e) {
          LOG.error(
              "Thread {} has failed, and will try again", Thread.currentThread().getName(), e);
        }
        Thread.sleep(pauseMs);
      }
    };
  }

  void start() {
    thread.start();
  }

  private void persist(Work work) {
    try {
      while (true) {
        try {
          work.run();
          return;
        } catch (InterruptException e) {
          return;
        } catch (KafkaException e) {
          outOfRange |= e instanceof OffsetOutOfRangeException;
          failures.failed(e);
          Thread.sleep(RETRY_MS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      failures.succeeded();
    }
  }

  boolean wasOutOfRange() {
    return outOfRange;
  }

  /** Closes it and waits. A Kafka client may swallow an interrupt, so it is repeated. */
  void stop() throws InterruptedException {
    while (thread.isAlive()) {
      thread.interrupt();
      thread.join(RETRY_MS);
    }
  }

  /** Work calls this between steps, since polling a socket does not notice an interrupt. */
  static void stopIfClosed() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}

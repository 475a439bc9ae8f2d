package dev.weir.gateway.log;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that tries its work again whenever Kafka fails it, until it is done or closed. */
final class RetryingThread implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(RetryingThread.class);
  private static final long RETRY_MS = 1000;

  interface Work {
    void run() throws InterruptedException;
  }

  private final Thread thread;
  private volatile boolean outOfRange;

  RetryingThread(String name, Work work) {
    thread = new Thread(() -> persist(work), name);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  private void persist(Work work) {
    String lastTrouble = "";
    try {
      while (true) {
        try {
          work.run();
          return;
        } catch (InterruptException e) {
          return;
        } catch (KafkaException e) {
          outOfRange |= e instanceof OffsetOutOfRangeException;
          String trouble = String.valueOf(e.getMessage());
          if (!trouble.equals(lastTrouble)) {
            LOG.warn(
                "Kafka failed the gateway's {}, which will keep trying: {}",
                thread.getName(),
                trouble);
          }
          lastTrouble = trouble;
          Thread.sleep(RETRY_MS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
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

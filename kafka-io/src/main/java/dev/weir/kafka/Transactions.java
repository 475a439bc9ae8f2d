package dev.weir.kafka;

import dev.weir.kafka.connect.SlowRequestHooks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Ends a producer's transactions, with two guards against the copies of a request that Kafka's
 * client sends of its own accord. After any exception the producer must be closed.
 */
public final class Transactions {

  /**
   * The transaction has ended as asked, but a copy of that request may still be on its way. Before
   * {@code transaction.version} 2 a request does not say which transaction it means, so the copy
   * would end the next one half written. Only a new producer epoch makes it harmless.
   */
  public static final class StrayRequestException extends KafkaException {
    private static final long serialVersionUID = 1;

    StrayRequestException() {
      super("A connection was lost as a transaction ended, so a new producer epoch is needed");
    }
  }

  /** For {@link #commitBy}: there is no deadline left to meet. */
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A publisher's waits then end before its standby takes it for stuck. */
  private static final int MOST_WAITS = 4;

  private Transactions() {}

  /** Fences every earlier producer with the same id. */
  public static void fence(Producer<?, ?> producer) {
    await(producer, producer::initTransactions);
  }

  /**
   * Waits again while the answer is only {@linkplain dev.weir.kafka.connect.SlowRequests slow}.
   * Kafka's client then sends nothing anew, whereas a failure would cost a claim.
   */
  private static void await(Producer<?, ?> producer, Runnable request) {
    for (int waits = 1; ; waits++) {
      long kept = SlowRequestHooks.lastKept(producer);
      double closed = KafkaSettings.connectionsClosed(producer.metrics());
      try {
        request.run();
        return;
      } catch (TimeoutException e) {
        if (waits == MOST_WAITS
            || SlowRequestHooks.lastKept(producer) == kept
            || KafkaSettings.connectionsClosed(producer.metrics()) > closed) {
          throw e;
        }
      }
    }
  }

  public static void commit(Producer<?, ?> producer) {
    end(producer, producer::commitTransaction);
  }

  /**
   * Before {@code transaction.version} 2, a producer can outlive a power cut in its last commit,
   * and this would abort what was left of that too. A new epoch begins by completing such a commit.
   */
  public static void abort(Producer<?, ?> producer) {
    end(producer, producer::abortTransaction);
    if (producer instanceof LabellingProducer own && own.hasDisconnectedSinceACommit()) {
      throw new StrayRequestException();
    }
  }

  /**
   * Commits records which say that they are on time. Once they no longer are it throws, so that the
   * producer is closed before it can ask again. The outcome is then unknown.
   */
  public static void commitBy(Producer<?, ?> producer, long deadlineMs, long nowMs) {
    if (nowMs >= deadlineMs) {
      throw tooLate();
    }
    if (deadlineMs == NO_DEADLINE) {
      commit(producer);
      return;
    }
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(() -> commit(producer), new DaemonThreads("weir-commit"));
    try {
      KafkaFutures.await(done.orTimeout(deadlineMs - nowMs, TimeUnit.MILLISECONDS));
    } catch (KafkaException e) {
      throw e.getCause() instanceof java.util.concurrent.TimeoutException ? tooLate() : e;
    }
  }

  private static TimeoutException tooLate() {
    return new TimeoutException("The commit was not confirmed by the result's deadline");
  }

  /** The client gives up on an unanswered request only by closing its connection. */
  private static void end(Producer<?, ?> producer, Runnable request) {
    double closedBefore = KafkaSettings.connectionsClosed(producer.metrics());
    await(producer, request);
    if (KafkaSettings.connectionsClosed(producer.metrics()) > closedBefore) {
      throw new StrayRequestException();
    }
  }
}

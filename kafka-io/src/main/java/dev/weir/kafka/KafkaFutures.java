package dev.weir.kafka;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/** Waits for what a Kafka client has promised. */
public final class KafkaFutures {

  private KafkaFutures() {}

  /** Waits for it to succeed or fail. An interrupt ends the wait, and stays set. */
  public static boolean isDoneWithin(Future<?> future, Duration time) {
    try {
      future.get(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | java.util.concurrent.TimeoutException e) {
      // The future itself says which.
    }
    return future.isDone();
  }

  /** The reply, or else Kafka's own exception, as a blocking call would have thrown it. */
  public static <T> T await(Future<T> reply) {
    try {
      T answer = reply.get();
      ThreadProgress.note();
      return answer;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}

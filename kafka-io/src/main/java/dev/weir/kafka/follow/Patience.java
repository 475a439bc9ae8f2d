package dev.weir.kafka.follow;

import dev.weir.kafka.ThreadProgress;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * When a read that blocks gives up: once it has got no further for some time, however long it has
 * taken in all.
 *
 * @param isExcused whether to go on all the same, as while an answer is on its way
 */
record Patience(Duration time, BooleanSupplier isExcused) {

  /** The least patience until a broker has first answered, since connecting may be slow. */
  private static final Duration CONNECTING = Duration.ofSeconds(10);

  Patience(Duration time) {
    this(time, () -> false);
  }

  Patience orWhile(BooleanSupplier excuse) {
    return new Patience(time, () -> isExcused.getAsBoolean() || excuse.getAsBoolean());
  }

  /** Leaves a client time, from now, to get its first answer. */
  Patience orWhileConnecting(BooleanSupplier hasBeenAnswered) {
    long untilNs = System.nanoTime() + CONNECTING.toNanos();
    return orWhile(() -> !hasBeenAnswered.getAsBoolean() && System.nanoTime() - untilNs <= 0);
  }

  /**
   * Repeats a step until no work is left.
   *
   * @throws TimeoutException with the complaint, if it gives up
   */
  void repeat(LongSupplier workLeft, Runnable step, Supplier<String> complaint) {
    long progressNs = System.nanoTime();
    for (long left = workLeft.getAsLong(); left > 0; ) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptException("Interrupted while reading from Kafka");
      }
      step.run();
      long before = left;
      left = workLeft.getAsLong();
      if (left < before) {
        progressNs = System.nanoTime();
        ThreadProgress.note();
      } else if (System.nanoTime() - progressNs > time.toNanos() && !isExcused.getAsBoolean()) {
        throw new TimeoutException(complaint.get());
      }
    }
  }
}

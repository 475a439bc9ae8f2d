package dev.weir.engine.node;

import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaFutures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A check that may take long, for a thread that has other things to do. That thread owns it. */
final class BackgroundCheck {

  private static final long PATIENCE_MS = 1000;

  private final Runnable check;
  private CompletableFuture<Void> attempt;

  BackgroundCheck(Runnable check) {
    this.check = check;
  }

  /**
   * Begins an attempt unless one is under way, and waits a moment for that.
   *
   * @throws org.apache.kafka.common.KafkaException if it has failed; the next call begins another
   */
  boolean hasPassed() {
    if (attempt == null) {
      attempt = CompletableFuture.runAsync(check, new DaemonThreads("weir-check"));
      KafkaFutures.await(
          attempt
              .exceptionally(reportedBelow -> null)
              .completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS));
    }
    if (!attempt.isDone()) {
      return false;
    }
    var ended = attempt;
    attempt = null;
    KafkaFutures.await(ended);
    return true;
  }
}

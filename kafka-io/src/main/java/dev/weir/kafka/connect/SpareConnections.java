package dev.weir.kafka.connect;

import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The connections of short-lived consumers that have just been closed, kept briefly for the next. A
 * start or a claim makes half a dozen reads in a row. Each gets a new consumer, which believes no
 * old metadata, and yet only the first waits for a connection. All must sign in as the same user.
 * For any thread.
 */
public final class SpareConnections {
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Runnable::run);

  private final Deque<AtomicReference<PatientSelector>> kept = new ConcurrentLinkedDeque<>();

  void keep(PatientSelector connections) {
    var thisTime = new AtomicReference<>(connections);
    kept.push(thisTime);
    LATER.execute(
        () -> {
          if (kept.remove(thisTime)) {
            connections.returnsTo(null);
            connections.close();
          }
        });
  }

  Optional<PatientSelector> take() {
    return Optional.ofNullable(kept.poll()).map(AtomicReference::get);
  }
}

package dev.weir.engine.node;

import dev.weir.engine.WorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries, for a starting node, every error that Kafka calls retriable, however long that takes.
 * After a power cut nodes are up long before brokers are, and one that gave up would need somebody
 * to start it.
 */
final class StartupRetrier {

  private static final Logger LOG = LoggerFactory.getLogger(StartupRetrier.class);

  private static final long FIRST_RETRY_MS = 30;
  private static final long LAST_RETRY_MS = 200;

  /**
   * A wait shorter than this is not reported, since some brokers take a moment to learn of a new
   * topic.
   */
  private static final long QUIET_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long REMINDER_NS = TimeUnit.SECONDS.toNanos(30);

  private final Consumer<String> onWaiting;

  /** {@code onWaiting} hears, as a sentence, what the node is waiting for. */
  StartupRetrier(Consumer<String> onWaiting) {
    this.onWaiting = onWaiting;
  }

  /** Makes a call again and again, until it succeeds or fails for good. */
  <T> T waitFor(String what, Supplier<T> call) {
    long tellAtNs = System.nanoTime() + QUIET_NS;
    for (long retryMs = FIRST_RETRY_MS; ; retryMs = Math.min(LAST_RETRY_MS, 2 * retryMs)) {
      try {
        return call.get();
      } catch (RetriableException e) {
        if (System.nanoTime() - tellAtNs > 0) {
          tellAtNs = System.nanoTime() + REMINDER_NS;
          LOG.warn("Waiting for {}. {}", what, e.getMessage());
          onWaiting.accept("This node is waiting for " + what + ".");
        }
        WorkerThread.rest(retryMs);
      }
    }
  }
}

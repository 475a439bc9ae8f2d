package dev.weir.engine.unique;

import dev.weir.engine.WorkerThread;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slows a thread down while its steps keep failing, and says so now and then. */
final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(UniquePublisher.class);
  private static final long REST_MS = 1000;
  private static final long QUIET_AFTER_WARNING_MS = 60_000;

  private int inARow;
  private long warnedMs;

  /**
   * The first may have left a transaction open, so the claim that aborts it must follow at once.
   */
  void note(List<String> queries, RuntimeException failure, long nowMs) {
    if (inARow++ == 0) {
      return;
    }
    if (nowMs - warnedMs > QUIET_AFTER_WARNING_MS) {
      warnedMs = nowMs;
      LOG.warn(
          "Queries of low priority{} are held up, and will go on: {}",
          queries.isEmpty() ? "" : " (" + String.join(", ", queries) + ")",
          failure.toString());
    }
    WorkerThread.rest(REST_MS);
  }

  void clear() {
    inARow = 0;
  }
}

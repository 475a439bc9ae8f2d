package dev.weir.gateway.log;

import dev.weir.core.job.Job;
import dev.weir.engine.JobHistory;
import dev.weir.gateway.totals.TotalsRules;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Begins a {@link RetentionHold} for a merger whose results no gateway is saving. Only a gateway
 * can end it.
 */
public final class AbsentGatewayWatch implements AutoCloseable {

  private static final long PAUSE_MS = 10_000;
  private static final long LOOK_EVERY_MS = Duration.ofMinutes(10).toMillis();
  private static final long LAST_LOOK_MS = 5000;

  private final RetentionHold hold;
  private final Supplier<JobHistory> history;
  private final LongSupplier clock;
  private final RetryingThread watching = new RetryingThread("weir-retention", this::watch);

  /** Takes the log's clock. */
  public AbsentGatewayWatch(RetentionHold hold, Supplier<JobHistory> history, LongSupplier clock) {
    this.hold = hold;
    this.history = history;
    this.clock = clock;
  }

  public void start() {
    watching.start();
  }

  private void watch() throws InterruptedException {
    for (long dueMs = 0; ; Thread.sleep(PAUSE_MS)) {
      long nowMs = clock.getAsLong();
      if (nowMs >= dueMs) {
        JobHistory now = history.get();
        look(nowMs - 2 * RetentionHold.savedWithinMs(now.outline(now.latest())));
        dueMs = nowMs + LOOK_EVERY_MS;
      }
    }
  }

  /** For a merger that has stopped, since no node may run again before its last results expire. */
  public void lookLast() throws InterruptedException {
    CountDownLatch done = new CountDownLatch(1);
    try (var last =
        new RetryingThread(
            "weir-retention",
            () -> {
              look(Long.MAX_VALUE);
              done.countDown();
            })) {
      last.start();
      var unused = done.await(LAST_LOOK_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void look(long beforeMs) {
    JobHistory now = history.get();
    if (now.unfinished().stream().map(now::outline).anyMatch(AbsentGatewayWatch::hasRollups)) {
      hold.holdIfUnsavedBefore(beforeMs);
    }
  }

  private static boolean hasRollups(Job job) {
    return job.queries().stream().anyMatch(query -> new TotalsRules(job, query).hasRollups());
  }

  @Override
  public void close() {
    watching.close();
  }
}
